package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

var (
	// ErrBadSignature reports an envelope that its claimed signer did not sign.
	ErrBadSignature = errors.New("invalid signature")
	// ErrWrongOperator reports a node certified by another operator key.
	ErrWrongOperator = errors.New("the remote node belongs to a different operator")
)

// Sign returns an envelope: the signature followed by payload. domain names the
// payload's format and version, such as "catalog/1"; it is signed but not
// stored, so an envelope is valid in one domain only.
func Sign(key ed25519.PrivateKey, domain string, payload []byte) []byte {
	return append(ed25519.Sign(key, buildSignedMessage(domain, payload)), payload...)
}

// Verify checks an envelope made by Sign and returns its payload, which
// aliases envelope.
func Verify(key ed25519.PublicKey, domain string, envelope []byte) ([]byte, error) {
	if len(key) == ed25519.PublicKeySize && len(envelope) >= ed25519.SignatureSize {
		signature, payload := envelope[:ed25519.SignatureSize], envelope[ed25519.SignatureSize:]
		if ed25519.Verify(key, buildSignedMessage(domain, payload), signature) {
			return payload, nil
		}
	}
	return nil, fmt.Errorf("%s: %w", domain, ErrBadSignature)
}

// Sign returns a server's envelope for payload, preceded by its credential so
// that VerifyRole needs only the operator's public key. A member device does
// not hold its credential's key, so its envelopes never verify.
func (i *Identity) Sign(domain string, payload []byte) []byte {
	return slices.Concat(i.credential, Sign(i.deviceKey, domain, payload))
}

// VerifyRole checks that a server which the operator certified for role made
// envelope with Identity.Sign, and returns the payload, which aliases envelope.
func VerifyRole(operatorKey ed25519.PublicKey, role Role, domain string, envelope []byte) ([]byte, error) {
	signer, err := verifyCredential(operatorKey, envelope[:min(len(envelope), credentialSize)])
	if err != nil || signer.role != role {
		return nil, fmt.Errorf("%s: signer is not certified as %v: %w", domain, role, ErrBadSignature)
	}
	return Verify(signer.key, domain, envelope[credentialSize:])
}

func buildSignedMessage(domain string, payload []byte) []byte {
	return append([]byte("pollen/"+domain+"\x00"), payload...)
}
