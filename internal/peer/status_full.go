package peer

import (
	"io"
	"path/filepath"

	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/wire"
)

// fullLockName is locked while a full disk keeps the status file from being written. On a
// copy-on-write volume even an overwrite or a truncation needs space, and a lock needs none.
const fullLockName = "status-full.lock"

// fullSignal holds that lock for one goroutine.
type fullSignal struct {
	fileSystem disk.FS
	path       string
	lock       io.Closer // nil unless held
}

// newFullSignal creates the lock's file while there may be space for it.
func (p *Peer) newFullSignal() *fullSignal {
	signal := &fullSignal{fileSystem: p.config.Host.FS(), path: filepath.Join(p.config.StateDirectory, fullLockName)}
	signal.recordWrite(disk.ErrFull)
	signal.recordWrite(nil)
	return signal
}

// observeWrites returns write with a call of recordWrite.
func (s *fullSignal) observeWrites(write statusWriter) statusWriter {
	return func(fileSystem disk.FS, path string, data []byte) error {
		err := write(fileSystem, path, data)
		s.recordWrite(err)
		return err
	}
}

// recordWrite takes the result of a write of the status file.
func (s *fullSignal) recordWrite(writeErr error) {
	switch isFull := disk.IsFull(writeErr); {
	case isFull && s.lock == nil:
		if lock, err := s.fileSystem.LockFile(s.path, true); err == nil {
			s.lock = lock
		}
	case !isFull && s.lock != nil:
		_ = s.lock.Close() // It ends with the process at the latest.
		s.lock = nil
	}
}

// markFull returns the status of a running peer whose last written one is status.
func markFull(status Status) Status {
	status = markStopped(status)
	status.State, status.Cause = wire.StatePaused.String(), space.ErrNoSpace.Error()+"; "+space.NoSpaceRemedy
	for index := range status.Packs {
		status.Packs[index].State = status.State
	}
	return status
}
