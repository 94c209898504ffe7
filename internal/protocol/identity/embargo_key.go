package identity

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
)

// DeriveEmbargoKey returns the key of the embargo with salt, so that no backup has to include it.
func (a *Authority) DeriveEmbargoKey(salt uint64) [sha256.Size]byte {
	derivation := hmac.New(sha256.New, a.key.Seed())
	derivation.Write(fmt.Appendf(nil, "pollen/embargo-key/1/%d", salt))
	return [sha256.Size]byte(derivation.Sum(nil))
}
