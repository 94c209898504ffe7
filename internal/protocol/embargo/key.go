// Package embargo has the cryptography of files that members receive before they may read them.
//
// Each embargo has one Key. A file's contents are encrypted with AES-256-CTR under a key that
// depends on their hash, and its entry in the file table with AES-256-GCM under a nonce that
// depends on the entry. Equal plaintext therefore has equal ciphertext in every version of a pack,
// and different plaintext never shares a keystream. Piece hashes authenticate the ciphertext.
//
// All types are immutable and safe for concurrent use.
package embargo

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// KeySize is the size of a Key in bytes.
const KeySize = 32

// ID identifies an embargo, and reveals nothing of its Key.
type ID uint64

// Key is the secret that the operator releases to end an embargo.
type Key [KeySize]byte

// ID returns the ID of the key's embargo.
func (k Key) ID() ID { return ID(binary.BigEndian.Uint64(k.ComputeMAC("id", nil))) }

// ComputeMAC returns the HMAC-SHA-256 of data. The results for different purposes are independent.
func (k Key) ComputeMAC(purpose string, data []byte) []byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(fmt.Appendf(nil, "pollen/embargo/1/%s\x00%s", purpose, data))
	return mac.Sum(nil)
}

// Seal returns a nonce followed by the authenticated encryption of plaintext.
func (k Key) Seal(plaintext []byte) []byte {
	aead := k.newAEAD()
	nonce := slices.Clip(k.ComputeMAC("nonce", plaintext)[:aead.NonceSize()])
	return aead.Seal(nonce, nonce, plaintext, nil)
}

// Open reverses Seal.
func (k Key) Open(sealed []byte) ([]byte, error) {
	aead := k.newAEAD()
	if len(sealed) < aead.NonceSize() {
		return nil, fmt.Errorf("encrypted data has %d bytes, expected at least %d", len(sealed), aead.NonceSize())
	}
	return aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], nil)
}

func (k Key) newAEAD() cipher.AEAD {
	block, _ := aes.NewCipher(k.ComputeMAC("seal", nil)) // The key size is valid.
	aead, _ := cipher.NewGCM(block)                      // The block size is valid.
	return aead
}

// PadText appends zero bytes up to a multiple of 64, so that ciphertext hides the length of a title.
func PadText(text string) []byte { return append([]byte(text), make([]byte, -len(text)&63)...) }

// UnpadText reverses PadText.
func UnpadText(padded []byte) string { return string(bytes.TrimRight(padded, "\x00")) }

// ContentKey encrypts the contents of one file.
type ContentKey [KeySize]byte

// DeriveContentKey returns the key of the contents that have contentHash, which must be collision resistant.
func (k Key) DeriveContentKey(contentHash [sha256.Size]byte) ContentKey {
	return ContentKey(k.ComputeMAC("content", contentHash[:]))
}

// XORKeyStream encrypts or decrypts source, which is at fileOffset in the file, into target. The two may be the same slice.
func (k ContentKey) XORKeyStream(target, source []byte, fileOffset int64) {
	var counter, discarded [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[aes.BlockSize/2:], uint64(fileOffset/aes.BlockSize))
	block, _ := aes.NewCipher(k[:]) // The key size is valid.
	stream := cipher.NewCTR(block, counter[:])
	stream.XORKeyStream(discarded[:], discarded[:fileOffset%aes.BlockSize])
	stream.XORKeyStream(target, source)
}
