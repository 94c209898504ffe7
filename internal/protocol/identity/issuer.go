package identity

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
)

const (
	issuerDomain          = "issuer/1"
	issuerCertificateSize = ed25519.SignatureSize + ed25519.PublicKeySize
)

// Inviter is an Authority or an Issuer.
type Inviter interface {
	Invite(member MemberID, coordinators []string) *Invitation
}

// Issuer is a key that the operator has certified to invite members. It can certify no server.
type Issuer struct {
	operatorKey ed25519.PublicKey
	key         ed25519.PrivateKey
	certificate []byte
}

// NewIssuer derives the issuer with nonce.
func (a *Authority) NewIssuer(nonce uint64) *Issuer {
	seed := a.deriveKey(fmt.Sprint("pollen/issuer/1/", nonce))
	key := ed25519.NewKeyFromSeed(seed[:])
	return &Issuer{a.PublicKey(), key, a.Sign(issuerDomain, getPublicKey(key))}
}

// Encode returns the issuer with its private key.
func (i *Issuer) Encode() []byte {
	return slices.Concat([]byte(i.operatorKey), i.key.Seed(), i.certificate[:ed25519.SignatureSize])
}

// DecodeIssuer verifies the output of Issuer.Encode.
func DecodeIssuer(encoded []byte) (*Issuer, error) {
	const signatureOffset = ed25519.PublicKeySize + ed25519.SeedSize
	if len(encoded) != signatureOffset+ed25519.SignatureSize {
		return nil, fmt.Errorf("issuer has %d bytes, expected %d", len(encoded), signatureOffset+ed25519.SignatureSize)
	}
	key := ed25519.NewKeyFromSeed(encoded[ed25519.PublicKeySize:signatureOffset])
	issuer := &Issuer{slices.Clone(encoded[:ed25519.PublicKeySize]), key, slices.Concat(encoded[signatureOffset:], getPublicKey(key))}
	_, err := Verify(issuer.operatorKey, issuerDomain, issuer.certificate)
	return issuer, err
}

// PrivateKey returns the key that also signs what else the operator has delegated.
func (i *Issuer) PrivateKey() ed25519.PrivateKey { return i.key }

// PublicKey returns the Remote.Issuer of the members that i has invited.
func (i *Issuer) PublicKey() DeviceKey { return DeviceKey(getPublicKey(i.key)) }

// DeriveSecret returns a secret for purpose, which reveals nothing about i.
func (i *Issuer) DeriveSecret(purpose string) []byte {
	derivation := hmac.New(sha256.New, i.key.Seed())
	derivation.Write([]byte(purpose))
	return derivation.Sum(nil)
}

// Invite returns the same invitation for member each time. Its text differs from that of Authority.Invite, and admits the same member.
func (i *Issuer) Invite(member MemberID, coordinators []string) *Invitation {
	key := ed25519.NewKeyFromSeed(i.DeriveSecret(fmt.Sprint("pollen/member/1/", member)))
	envelope := Sign(i.key, credentialDomain, credential{role: RoleMember, member: member, key: getPublicKey(key)}.encodePayload())
	return &Invitation{Member: member, OperatorKey: i.operatorKey, Coordinators: coordinators, memberKey: key, credential: append(envelope, i.certificate...)}
}

// Issuer returns the node's Remote.Issuer.
func (i *Identity) Issuer() DeviceKey { return i.local.Issuer }

// HasAnyKey reports whether keys has the device's key, or that of the issuer of its invitation.
func (r Remote) HasAnyKey(keys []DeviceKey) bool {
	return slices.Contains(keys, r.DeviceKey) || r.Issuer != DeviceKey{} && slices.Contains(keys, r.Issuer)
}
