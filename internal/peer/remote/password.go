package remote

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"golang.org/x/crypto/bcrypt"
	"golang.org/x/text/unicode/norm"

	"pollen/internal/platform/disk"
)

const (
	// hashFileName has a bcrypt hash, whose text names its version and cost. Unlike a memory-hard one, it suits a NAS.
	hashFileName    = "page-password"
	maxHashFileSize = 1 << 10

	minPasswordLength = 10 // characters
	// MaxPasswordSize is the limit of bcrypt, in bytes.
	MaxPasswordSize = 72
)

// normalizePassword makes the same characters equal on every keyboard, and removes the spaces round a pasted password.
func normalizePassword(password string) []byte {
	return []byte(norm.NFC.String(strings.TrimSpace(password)))
}

// SetPassword replaces the profile's password. A running Gate ends every session at once.
func SetPassword(profileDirectory, password string) error {
	normalized := normalizePassword(password)
	if length := utf8.RuneCount(normalized); length < minPasswordLength || len(normalized) > MaxPasswordSize {
		return fmt.Errorf("the password has %d characters in %d bytes, expected at least %d characters and at most %d bytes",
			length, len(normalized), minPasswordLength, MaxPasswordSize)
	}
	hash, err := bcrypt.GenerateFromPassword(normalized, bcrypt.DefaultCost)
	if err == nil {
		err = os.MkdirAll(profileDirectory, 0o700)
	}
	if err == nil {
		err = disk.CheckOwner(profileDirectory)
	}
	if err == nil {
		err = disk.WriteFile(filepath.Join(profileDirectory, hashFileName), hash, 0o600)
	}
	if err != nil {
		return fmt.Errorf("save the password: %w", err)
	}
	return nil
}

// EnsurePassword sets and returns a random password if the profile has none, and otherwise returns "".
func EnsurePassword(profileDirectory string) (generated string, err error) {
	if _, err := readHash(profileDirectory); !errors.Is(err, fs.ErrNotExist) {
		return "", nil // The Gate reports any other error.
	}
	generated = rand.Text()
	return generated, SetPassword(profileDirectory, generated)
}

func readHash(profileDirectory string) ([]byte, error) {
	hash, err := disk.ReadFile(disk.OS{}, filepath.Join(profileDirectory, hashFileName), maxHashFileSize)
	if err == nil {
		_, err = bcrypt.Cost(hash)
	}
	return hash, err
}
