// Package identitytest creates identities for tests.
package identitytest

import (
	"crypto/rand"
	"testing"

	"pollen/internal/protocol/identity"
)

// NewAuthority returns a random operator key.
func NewAuthority(t testing.TB) *identity.Authority {
	t.Helper()
	authority, err := identity.NewAuthority(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

// NewMember returns a new device of member.
func NewMember(t testing.TB, authority *identity.Authority, member identity.MemberID, coordinators ...string) *identity.Identity {
	t.Helper()
	device, err := identity.NewDevice(authority.Invite(member, coordinators), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return device
}

// NewServer returns the identity of role.
func NewServer(t testing.TB, authority *identity.Authority, role identity.Role) *identity.Identity {
	t.Helper()
	server, err := authority.NewServer(role)
	if err != nil {
		t.Fatal(err)
	}
	return server
}
