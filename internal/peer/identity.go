package peer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

const identityFileName = identity.FileName

// hasIdentity takes an unreadable file for present, so that loading it reports the cause.
func (p *Peer) hasIdentity() bool {
	_, err := p.config.Host.FS().Lstat(filepath.Join(p.config.StateDirectory, identityFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// checkIdentityAvailable precedes the creation of any directory, so that a mistyped
// path leaves nothing behind.
func (p *Peer) checkIdentityAvailable() error {
	if p.config.Invitation == nil && !p.hasIdentity() {
		return fmt.Errorf("%s has no member identity; the first start needs an invitation, and a later one the same drive or the location that the directory was moved to", p.config.StateDirectory)
	}
	return nil
}

// loadIdentity returns the device's identity, creating it from invitation on the
// first start.
func loadIdentity(fileSystem disk.FS, stateDirectory string, invitation *identity.Invitation) (*identity.Identity, error) {
	path := filepath.Join(stateDirectory, identityFileName)
	device, err := identity.Load(fileSystem, path)
	if invitation == nil || !errors.Is(err, fs.ErrNotExist) {
		return device, err
	}
	if device, err = identity.NewDevice(invitation, rand.Reader); err != nil {
		return nil, err
	}
	return device, device.Save(fileSystem, path)
}
