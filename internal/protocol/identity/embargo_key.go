package identity

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
)

// DeriveEmbargoKey returns the key of the embargo with salt, so that no backup has to include it.
func (a *Authority) DeriveEmbargoKey(salt uint64) [sha256.Size]byte {
	return a.deriveKey(fmt.Sprintf("pollen/embargo-key/1/%d", salt))
}

// DerivePatternKey returns the key of the pattern of the embargo with salt. It is never released.
func (a *Authority) DerivePatternKey(salt uint64) [sha256.Size]byte {
	return a.deriveKey(fmt.Sprintf("pollen/pattern-key/1/%d", salt))
}

// DeriveTakedownKey returns the key of the takedowns' paths in the catalog of an earlier release. It is never released.
func (a *Authority) DeriveTakedownKey() [sha256.Size]byte {
	return a.deriveKey("pollen/takedown-key/1")
}

func (a *Authority) deriveKey(purpose string) [sha256.Size]byte {
	derivation := hmac.New(sha256.New, a.key.Seed())
	derivation.Write([]byte(purpose))
	return [sha256.Size]byte(derivation.Sum(nil))
}
