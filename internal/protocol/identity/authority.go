package identity

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
)

// Authority is the operator's private key. Member and server keys are derived
// from it, so issuing the same credential twice gives the same result and no
// issued secret needs storing.
type Authority struct {
	key ed25519.PrivateKey
}

// NewAuthority generates an operator key from 32 bytes of random.
func NewAuthority(random io.Reader) (*Authority, error) {
	key, err := generateKey(random)
	if err != nil {
		return nil, err
	}
	return &Authority{key: key}, nil
}

// DecodeAuthority reads the output of Authority.Encode.
func DecodeAuthority(encoded []byte) (*Authority, error) {
	block, _ := pem.Decode(encoded)
	if block == nil {
		return nil, errors.New("operator key is not in PEM format")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse operator key: %w", err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("operator key has type %T, expected Ed25519", parsed)
	}
	return &Authority{key: key}, nil
}

// Encode returns the private key as PKCS #8 in PEM.
func (a *Authority) Encode() ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(a.key)
	if err != nil {
		return nil, fmt.Errorf("encode operator key: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}

// PublicKey returns the key that every node of the swarm trusts.
func (a *Authority) PublicKey() ed25519.PublicKey { return getPublicKey(a.key) }

// Sign returns the operator's envelope for payload.
func (a *Authority) Sign(domain string, payload []byte) []byte { return Sign(a.key, domain, payload) }

// Invite returns the invitation of member, which must not be zero.
func (a *Authority) Invite(member MemberID, coordinators []string) *Invitation {
	key, envelope := a.issueCredential(RoleMember, member)
	return &Invitation{Member: member, OperatorKey: a.PublicKey(), Coordinators: coordinators, memberKey: key, credential: envelope}
}

// NewServer returns the identity of the origins, the coordinators or the feed.
func (a *Authority) NewServer(role Role) (*Identity, error) {
	key, envelope := a.issueCredential(role, 0)
	return certifyDevice(a.PublicKey(), envelope, key, key, nil)
}

func (a *Authority) issueCredential(role Role, member MemberID) (key ed25519.PrivateKey, envelope []byte) {
	derivation := hmac.New(sha256.New, a.key.Seed())
	derivation.Write(fmt.Appendf(nil, "pollen/key/1/%d/%d", role, member))
	key = ed25519.NewKeyFromSeed(derivation.Sum(nil))
	return key, a.Sign(credentialDomain, credential{role: role, member: member, key: getPublicKey(key)}.encodePayload())
}

func generateKey(random io.Reader) (ed25519.PrivateKey, error) {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey {
	return key.Public().(ed25519.PublicKey)
}
