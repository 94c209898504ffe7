package peer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pollen/internal/protocol/identity"
)

const identityFileName = "identity"

// checkIdentityAvailable precedes the creation of any directory, so that a mistyped
// path leaves nothing behind.
func checkIdentityAvailable(stateDirectory string, invitation *identity.Invitation) error {
	if _, err := os.Lstat(filepath.Join(stateDirectory, identityFileName)); invitation == nil && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has no member identity; the first start needs an invitation, and a later one the same drive or the location that the directory was moved to", stateDirectory)
	}
	return nil
}

// loadIdentity returns the device's identity, creating it from invitation on the
// first start.
func loadIdentity(stateDirectory string, invitation *identity.Invitation) (*identity.Identity, error) {
	path := filepath.Join(stateDirectory, identityFileName)
	device, err := identity.Load(path)
	if invitation == nil || !errors.Is(err, fs.ErrNotExist) {
		return device, err
	}
	if device, err = identity.NewDevice(invitation, rand.Reader); err != nil {
		return nil, err
	}
	return device, device.Save(path)
}
