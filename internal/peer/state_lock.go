package peer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
)

// ErrStateLost is returned by Run when the state directory is no longer the one that New has locked, as after its drive
// was unplugged. Another process may have advanced the ledger since, so only a new Peer can continue, with Config.IsResumed.
var ErrStateLost = errors.New("the state directory was moved or unplugged")

// lockState creates the state directory only at a first start.
func (p *Peer) lockState() (io.Closer, error) {
	fileSystem, directory := p.config.Host.FS(), p.config.StateDirectory
	if p.config.IsResumed || p.hasIdentity() {
		return disk.LockExistingDirectory(fileSystem, directory)
	}
	return disk.LockDirectory(fileSystem, directory)
}

// checkResumedState fails with layout.ErrOutputUnavailable while the state of a resumed member is absent.
func (p *Peer) checkResumedState() error {
	if !p.config.IsResumed || p.hasIdentity() {
		return nil
	}
	return fmt.Errorf("%s %w; connect its drive, or start Pollen again with its new location as --output, or with --download-again if the files are lost", p.config.StateDirectory, layout.ErrOutputUnavailable)
}

// isStartFaultTransient reports whether NewWithRetry waits after err. The directories of a resumed member have
// worked before, so no fault of theirs means that they were badly chosen.
func isStartFaultTransient(config Config, err error) bool {
	return errors.Is(err, space.ErrNoSpace) || disk.IsMediumError(err) || disk.IsSharingViolation(err) || config.IsResumed && isStorageFault(err)
}

// isStorageFault reports whether err is that of a call on a file, or of an absent drive.
func isStorageFault(err error) bool {
	return errors.Is(err, layout.ErrOutputUnavailable) || errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError))
}
