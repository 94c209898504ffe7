package identity

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
)

// NewNamedServer returns the identity for role of the server called name, after generation
// replacements. The empty name at generation 0 gives that of NewServer.
func (a *Authority) NewNamedServer(role Role, name string, generation int) (*Identity, error) {
	if name == "" && generation == 0 {
		return a.NewServer(role)
	}
	seed, err := hkdf.Expand(sha256.New, a.key.Seed(), fmt.Sprintf("pollen/server-key/1/%d/%d/%s", role, generation, name), ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive the %v key of %q: %w", role, name, err)
	}
	key := ed25519.NewKeyFromSeed(seed)
	return certifyDevice(a.PublicKey(), a.Sign(credentialDomain, credential{role: role, key: getPublicKey(key)}.encodePayload()), key, key, nil)
}

// ReadSigner returns the key of the server that made envelope, which VerifyRole must have accepted.
func ReadSigner(envelope []byte) DeviceKey {
	return DeviceKey(envelope[credentialSize-ed25519.PublicKeySize : credentialSize])
}
