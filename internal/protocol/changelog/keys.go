package changelog

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

// Keys sign entries and decrypt payloads. A nil *Keys reads only Payload.Public.
type Keys struct {
	operatorKey ed25519.PublicKey
	delegate    ed25519.PublicKey // nil for the operator
	sign        func(domain string, payload []byte) []byte
	private     *embargo.Key // nil for a delegate
	personal    embargo.Key
}

// NewOperatorKeys returns keys that read everything and may sign any entry.
func NewOperatorKeys(authority *identity.Authority) *Keys {
	return &Keys{
		operatorKey: authority.PublicKey(), sign: authority.Sign,
		private: new(embargo.Key(authority.DeriveLogKey("private"))), personal: authority.DeriveLogKey("personal"),
	}
}

// NewDelegateKeys returns keys that sign changes with key while Header.Delegates lists it. They neither read nor write Payload.Private.
func NewDelegateKeys(operatorKey ed25519.PublicKey, key ed25519.PrivateKey, personal embargo.Key) *Keys {
	return &Keys{
		operatorKey: operatorKey, delegate: ed25519.PublicKey(key[ed25519.SeedSize:]), personal: personal,
		sign: func(domain string, payload []byte) []byte { return identity.Sign(key, domain, payload) },
	}
}

// deriveEntryKey binds key to one entry, so that a ciphertext is valid in no other.
func deriveEntryKey(key embargo.Key, salt []byte, id ID) embargo.Key {
	return embargo.Key(key.ComputeMAC("changelog", append(binary.BigEndian.AppendUint64(nil, uint64(id)), salt...)))
}

func (k *Keys) sealPayload(payload Payload, salt []byte, id ID) (Payload, error) {
	sealed := Payload{Public: payload.Public}
	if len(payload.Private) > 0 {
		if k.private == nil {
			return Payload{}, fmt.Errorf("the payload has a private part of %d bytes, which needs the operator's key", len(payload.Private))
		}
		sealed.Private = deriveEntryKey(*k.private, nil, id).Seal(payload.Private)
	}
	if len(payload.Personal) > 0 {
		sealed.Personal = deriveEntryKey(k.personal, salt, id).Seal(payload.Personal)
	}
	return sealed, nil
}

// openPayload leaves out the parts for which k has no key.
func (k *Keys) openPayload(sealed Payload, salt []byte, id ID) (payload Payload, err error) {
	payload.Public = sealed.Public
	if k == nil {
		return payload, nil
	}
	if len(sealed.Private) > 0 && k.private != nil {
		if payload.Private, err = deriveEntryKey(*k.private, nil, id).Open(sealed.Private); err != nil {
			return Payload{}, fmt.Errorf("decrypt the private part: %w", err)
		}
	}
	if len(sealed.Personal) > 0 {
		if payload.Personal, err = deriveEntryKey(k.personal, salt, id).Open(sealed.Personal); err != nil {
			return Payload{}, fmt.Errorf("decrypt the personal part: %w", err)
		}
	}
	return payload, nil
}
