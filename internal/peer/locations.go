package peer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/manifest"
)

// locationDirectoryName, in the profile directory, has an empty file for each pair of an
// operator and a state directory. The suffix is the format version.
const locationDirectoryName = "locations-1"

func (p *Peer) getLocationPath(operatorKey ed25519.PublicKey) string {
	stateDirectory, _ := filepath.Abs(p.config.StateDirectory) // The store reports a failure.
	digest := sha256.Sum256(slices.Concat(operatorKey, []byte(stateDirectory)))
	return filepath.Join(p.config.ProfileDirectory, locationDirectoryName, fmt.Sprintf("%x", digest))
}

// checkLocationIsNew refuses a first start where an earlier download has disappeared. With
// the state inside it, an output directory that was moved or unplugged leaves no other trace.
func (p *Peer) checkLocationIsNew() error {
	config, fileSystem := p.config, p.config.Host.FS()
	if config.ProfileDirectory == "" || config.Invitation == nil || config.DownloadAgain || p.hasIdentity() {
		return nil
	}
	names, _ := fileSystem.ListDirectory(config.OutputDirectory) // none if it is absent
	hasMarker := layout.Location{FS: fileSystem, OutputDirectory: config.OutputDirectory}.HasOutputMarker()
	names = slices.DeleteFunc(names, func(name string) bool { // An empty mount point can have these.
		return !hasMarker && (name == layout.DefaultStateName || manifest.IsSystemPath(name))
	})
	_, err := fileSystem.Lstat(p.getLocationPath(config.Invitation.OperatorKey))
	_, parentErr := fileSystem.Lstat(filepath.Dir(filepath.Clean(config.StateDirectory)))
	if err == nil && len(names) > 0 && errors.Is(parentErr, fs.ErrNotExist) { // A deleted state directory leaves its parent.
		return fmt.Errorf("the state of the earlier download in %s is unavailable; connect its drive, give its new location as --state, "+
			"or add --download-again if it is lost", config.StateDirectory)
	}
	if err == nil && len(names) == 0 {
		return fmt.Errorf("the earlier download in %s is unavailable; connect its drive, give its new location as --output, "+
			"or add --download-again if the files are lost", config.OutputDirectory)
	}
	return nil
}

// recordLocation only logs a failure, because a member needs no writable profile.
func (p *Peer) recordLocation() {
	if p.config.ProfileDirectory == "" {
		return
	}
	fileSystem, path := p.config.Host.FS(), p.getLocationPath(p.identity.OperatorKey())
	err := disk.MakeDirectories(fileSystem, filepath.Dir(path), 0o700)
	if err == nil {
		err = disk.ReplaceFile(fileSystem, path, nil, 0o600)
	}
	if err != nil {
		p.config.Logger.Debug("could not record the state directory in the profile", "error", err)
	}
}

// readLocationID returns wire.Report.LocationID.
func readLocationID(machine host.Host, stateDirectory, outputDirectory string) uint64 {
	if _, hasFileIDs := machine.FS().(disk.OS); !hasFileIDs {
		return 0
	}
	parts := []string{machine.ReadBootID(), disk.ReadMountedFileID(stateDirectory), disk.ReadMountedFileID(outputDirectory)}
	if slices.Contains(parts, "") {
		return 0
	}
	digest := sha256.Sum256(fmt.Append(nil, parts))
	return binary.BigEndian.Uint64(digest[:])
}
