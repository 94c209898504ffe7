// Package identity defines who a node is: the operator's root key, the
// credentials it signs, invitations, device keys and mutual TLS.
//
// The chain has two links. The operator signs a credential that binds a role
// and a member number to a key, and that key signs the X.509 certificate of a
// device. A member's credential may have a third link, an Issuer. Nothing expires, so a wrong device clock cannot lock a member out;
// revocation is the catalog's job.
//
// All values are immutable after construction and safe for concurrent use.
package identity

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
)

// MemberID is the number that the operator's roster gives a member. It is the
// same on every device key that the member's invitation certifies. Numbers
// start at 1; zero identifies a node that is not a member.
type MemberID uint32

// Role is what a credential allows its holder to do.
type Role uint8

// The roles that an operator certifies.
const (
	RoleMember Role = iota + 1
	RoleOrigin
	RoleCoordinator
	RoleFeed
)

func (r Role) String() string {
	if r < RoleMember || r > RoleFeed {
		return fmt.Sprintf("role(%d)", uint8(r))
	}
	return [...]string{"member", "origin", "coordinator", "feed"}[r-RoleMember]
}

const (
	credentialDomain      = "credential/1"
	credentialPayloadSize = 1 + 4 + ed25519.PublicKeySize
	credentialSize        = ed25519.SignatureSize + credentialPayloadSize
)

// credential is the operator's statement that key acts as role and member.
type credential struct {
	role   Role
	member MemberID
	key    ed25519.PublicKey
	// issuer has signed it instead of the operator, unless it is zero. Its certificate then follows the envelope.
	issuer DeviceKey
}

func (c credential) encodePayload() []byte {
	payload := binary.BigEndian.AppendUint32([]byte{byte(c.role)}, uint32(c.member))
	return append(payload, c.key...)
}

// decodeCredential reads a signed credential without checking its signature.
func decodeCredential(envelope []byte) (credential, error) {
	var issuer DeviceKey
	if len(envelope) == credentialSize+issuerCertificateSize && Role(envelope[ed25519.SignatureSize]) == RoleMember {
		issuer, envelope = DeviceKey(envelope[credentialSize+ed25519.SignatureSize:]), envelope[:credentialSize]
	}
	if len(envelope) != credentialSize {
		return credential{}, fmt.Errorf("credential has %d bytes, expected %d", len(envelope), credentialSize)
	}
	payload := envelope[ed25519.SignatureSize:]
	c := credential{role: Role(payload[0]), member: MemberID(binary.BigEndian.Uint32(payload[1:])), key: payload[5:], issuer: issuer}
	if c.role < RoleMember || c.role > RoleFeed || (c.role == RoleMember) != (c.member != 0) {
		return credential{}, fmt.Errorf("credential combines role %v with member %d", c.role, c.member)
	}
	return c, nil
}

func verifyCredential(operatorKey ed25519.PublicKey, envelope []byte) (credential, error) {
	signer, signed := operatorKey, envelope
	if len(envelope) == credentialSize+issuerCertificateSize {
		signer, _ = Verify(operatorKey, issuerDomain, envelope[credentialSize:]) // It is nil after an error, and verifies nothing.
		signed = envelope[:credentialSize]
	}
	if _, err := Verify(signer, credentialDomain, signed); err != nil {
		return credential{}, ErrWrongOperator
	}
	return decodeCredential(envelope)
}
