package identity

import "crypto/sha256"

// DeriveLogKey returns the key that encrypts the part of the change log called partName.
func (a *Authority) DeriveLogKey(partName string) [sha256.Size]byte {
	return a.deriveKey("pollen/changelog/1/" + partName)
}
