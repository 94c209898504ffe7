package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"math/big"
	"time"
)

// credentialExtension identifies the X.509 extension that holds the credential.
// Pollen's certificates never reach another PKI, so the example arc is enough.
var credentialExtension = asn1.ObjectIdentifier{2, 999, 1}

// DeviceKey is a device's Ed25519 public key. A wiped device has a new one.
type DeviceKey [ed25519.PublicKeySize]byte

// Remote is the authenticated other end of a connection.
type Remote struct {
	Role      Role
	Member    MemberID
	DeviceKey DeviceKey
	// Issuer is zero unless an Issuer has signed the member's invitation.
	Issuer DeviceKey
}

// TLSConfig returns a new configuration for either side of a mutually
// authenticated TLS 1.3 connection. The handshake succeeds with any node of the
// same operator; the caller checks its role and revocation with ParseRemote.
//
// Handshakes are paid egress, so there are no session tickets and no
// post-quantum key shares, which would add over 1 kB in each direction.
func (i *Identity) TLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{i.certificate.Raw}, PrivateKey: i.deviceKey, Leaf: i.certificate}},
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, // VerifyConnection replaces the web PKI.
		VerifyConnection: func(state tls.ConnectionState) error {
			certificate, err := getPeerCertificate(state)
			if err == nil {
				_, err = verifyCertificate(i.operatorKey, certificate)
			}
			return err
		},
	}
}

// ParseRemote returns the other end of a handshake that completed under
// TLSConfig. It does not repeat the signature checks.
func ParseRemote(state tls.ConnectionState) (Remote, error) {
	certificate, err := getPeerCertificate(state)
	if err != nil {
		return Remote{}, err
	}
	holder, err := decodeCredential(findCredential(certificate))
	if err != nil {
		return Remote{}, err
	}
	return newRemote(holder, certificate)
}

func getPeerCertificate(state tls.ConnectionState) (*x509.Certificate, error) {
	if count := len(state.PeerCertificates); count != 1 {
		return nil, fmt.Errorf("remote node sent %d certificates, expected 1", count)
	}
	return state.PeerCertificates[0], nil
}

func createCertificate(credential []byte, credentialKey ed25519.PrivateKey, deviceKey ed25519.PublicKey) ([]byte, error) {
	template := &x509.Certificate{
		SerialNumber:    big.NewInt(1),
		NotBefore:       time.Unix(0, 0),
		NotAfter:        time.Unix(0, 0),
		ExtraExtensions: []pkix.Extension{{Id: credentialExtension, Value: credential}},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, deviceKey, credentialKey)
	if err != nil {
		return nil, fmt.Errorf("create device certificate: %w", err)
	}
	return certificate, nil
}

func verifyCertificate(operatorKey ed25519.PublicKey, certificate *x509.Certificate) (Remote, error) {
	holder, err := verifyCredential(operatorKey, findCredential(certificate))
	if err != nil {
		return Remote{}, err
	}
	if !ed25519.Verify(holder.key, certificate.RawTBSCertificate, certificate.Signature) {
		return Remote{}, fmt.Errorf("device certificate: %w", ErrBadSignature)
	}
	return newRemote(holder, certificate)
}

func newRemote(holder credential, certificate *x509.Certificate) (Remote, error) {
	deviceKey, ok := certificate.PublicKey.(ed25519.PublicKey)
	if !ok {
		return Remote{}, fmt.Errorf("device key has type %T, expected Ed25519", certificate.PublicKey)
	}
	return Remote{Role: holder.role, Member: holder.member, DeviceKey: DeviceKey(deviceKey), Issuer: holder.issuer}, nil
}

func findCredential(certificate *x509.Certificate) []byte {
	for _, extension := range certificate.Extensions {
		if extension.Id.Equal(credentialExtension) {
			return extension.Value
		}
	}
	return nil
}
