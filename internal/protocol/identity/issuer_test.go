package identity

import (
	"crypto/rand"
	"slices"
	"testing"
)

func TestIssuerInvitesMembersAndCertifiesNothingElse(t *testing.T) {
	authority, _ := NewAuthority(rand.Reader)
	other, _ := NewAuthority(rand.Reader)
	issuer, err := DecodeIssuer(authority.NewIssuer(1).Encode())
	if err != nil {
		t.Fatal(err)
	}
	coordinators := []string{"a.example.org:7400", "b.example.org:7400"}
	invitation, err := ParseInvitation("Your ticket: " + issuer.Invite(7, coordinators).Encode() + ". Enjoy!")
	if err != nil || !slices.Equal(invitation.Coordinators, coordinators) {
		t.Fatalf("actual invitation %+v, %v, expected the coordinators %q", invitation, err, coordinators)
	}
	device, err := NewDevice(invitation, rand.Reader)
	if err != nil || device.Member() != 7 || !device.local.HasAnyKey([]DeviceKey{issuer.PublicKey()}) {
		t.Errorf("actual device %+v, %v, expected member 7 of the issuer", device, err)
	}
	if (Remote{DeviceKey: DeviceKey{1}}).HasAnyKey([]DeviceKey{{}}) {
		t.Error("a node without an issuer has the zero key")
	}
	server := credential{role: RoleOrigin, key: getPublicKey(issuer.key)}
	for name, envelope := range map[string][]byte{
		"server":                    append(Sign(issuer.key, credentialDomain, server.encodePayload()), issuer.certificate...),
		"another operator's issuer": other.NewIssuer(1).Invite(7, nil).credential,
		"another certificate":       slices.Concat(issuer.Invite(7, nil).credential[:credentialSize], authority.NewIssuer(2).certificate),
		"no certificate":            issuer.Invite(7, nil).credential[:credentialSize],
	} {
		if holder, err := verifyCredential(authority.PublicKey(), envelope); err == nil {
			t.Errorf("%s: actual credential %+v, expected a refusal", name, holder)
		}
	}
}
