package operator

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"pollen/internal/operator/roster"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/textfile"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

const (
	shopKeyFileName      = "shop.key"
	shopKeyFormatVersion = 1
	shopTokenPrefix      = "pollen-shop-"
)

// ShopKey is what a server of the ticket shop's API holds instead of the operator's key.
type ShopKey struct {
	*identity.Issuer
	personal embargo.Key
	// AddressKey is the result of roster.DeriveAddressKey. A file that 0.5.0 has written lacks it.
	AddressKey []byte
}

type shopKeyFile struct {
	Version     int    `json:"version"`
	Issuer      []byte `json:"issuer"`
	PersonalKey []byte `json:"personal_key"`
	AddressKey  []byte `json:"address_key,omitempty"`
}

// Token returns the secret with which the ticket shop authenticates. It does not reveal k.
func (k *ShopKey) Token() string {
	return shopTokenPrefix + hex.EncodeToString(k.DeriveSecret("pollen/shop-token/1"))
}

// IsActive reports whether k is the shop key of current.
func (k *ShopKey) IsActive(current *catalog.Catalog) bool {
	return k.PublicKey() == current.ShopKey.PublicKey
}

// GetShopKeyPath returns the file of the shop key in the operator directory at path.
func GetShopKeyPath(path string) string {
	return filepath.Join(path, PrivateDirectoryName, shopKeyFileName)
}

// LoadShopKey reads the shop key of the operator directory at path.
func LoadShopKey(path string) (*ShopKey, error) {
	encoded, err := textfile.ReadFile(GetShopKeyPath(path), maxKeyFileSize)
	if err != nil {
		return nil, fmt.Errorf(`load the shop key, which "pollen shop issue-key" writes: %w`, err)
	}
	var file shopKeyFile
	var issuer *identity.Issuer
	if err = json.Unmarshal(encoded, &file); err == nil && (file.Version != shopKeyFormatVersion || len(file.PersonalKey) != embargo.KeySize) {
		err = fmt.Errorf("format version is %d with a personal key of %d bytes, expected %d and %d", file.Version, len(file.PersonalKey), shopKeyFormatVersion, embargo.KeySize)
	}
	if err == nil {
		issuer, err = identity.DecodeIssuer(file.Issuer)
	}
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", GetShopKeyPath(path), err)
	}
	return &ShopKey{issuer, embargo.Key(file.PersonalKey), file.AddressKey}, nil
}

// IssueShopKey writes the shop key to the directory, and first creates one if none is in force.
func (d *Directory) IssueShopKey() (key *ShopKey, err error) {
	err = d.Update(func(t *Transaction) error {
		if t.Catalog.ShopKey == (catalog.ShopKey{}) {
			nonce := rand.Uint64() // A restored backup must not arrive at a revoked key again.
			t.Catalog.ShopKey = catalog.ShopKey{PublicKey: t.Authority.NewIssuer(nonce).PublicKey(), Nonce: nonce}
			t.draft.IsSnapshot = true // Readers look for summaries only after a snapshot with a delegate.
		}
		key = &ShopKey{t.Authority.NewIssuer(t.Catalog.ShopKey.Nonce), d.keys.PersonalKey(), roster.DeriveAddressKey(t.Authority)}
		return nil
	})
	if err != nil {
		return nil, err
	}
	encoded, _ := json.Marshal(shopKeyFile{shopKeyFormatVersion, key.Encode(), key.personal[:], key.AddressKey}) // The type can be encoded.
	return key, disk.WriteFile(GetShopKeyPath(d.Path), append(encoded, '\n'), 0o600)
}

// RevokeShopKey ends the shop key's token and its right to change the log. If includesInvitations, no node accepts an
// invitation of that key or an earlier one any more.
func (d *Directory) RevokeShopKey(includesInvitations bool) error {
	return d.Update(func(t *Transaction) error {
		next := t.Catalog
		if next.RevokeShopKey(next.ShopKey); len(next.FormerShopKeys) == 0 {
			return errors.New("no shop key was issued")
		}
		if includesInvitations {
			next.RevokedKeys = slices.Concat(next.RevokedKeys, slices.DeleteFunc(slices.Clone(next.FormerShopKeys), next.IsKeyRevoked))
		}
		return nil
	})
}

// listDelegates returns the keys that may sign the entries after current.
func listDelegates(current *catalog.Catalog) []ed25519.PublicKey {
	if current.ShopKey == (catalog.ShopKey{}) {
		return nil
	}
	return []ed25519.PublicKey{bytes.Clone(current.ShopKey.PublicKey[:])}
}

func (k *ShopKey) newLogKeys(operatorKey ed25519.PublicKey) *changelog.Keys {
	return changelog.NewDelegateKeys(operatorKey, k.PrivateKey(), k.personal)
}
