package peer

import (
	"context"
	"errors"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/space"
	"pollen/internal/protocol/wire"
)

// OutputStatus describes the output directory.
type OutputStatus struct {
	// IsUnavailable means that the peer is paused until the directory is back, or the
	// member gives its new location or chooses DownloadAgain.
	IsUnavailable bool `json:"unavailable,omitempty"`
	// IsMoving is set while the files come from the previous directory, and MovedShare
	// then goes from 0 to 1.
	IsMoving   bool    `json:"moving,omitempty"`
	MovedShare float64 `json:"moved_share,omitempty"`
}

// DownloadAgain gives up the files in an unavailable output directory. It changes
// nothing if the directory is present.
func (p *Peer) DownloadAgain() error {
	p.moveMutex.Lock()
	defer p.moveMutex.Unlock()
	return output.Reset(p.config.Host.FS(), p.config.StateDirectory, p.config.OutputDirectory)
}

// moveOutput brings the files from the previous output directory, if there is one.
func (p *Peer) moveOutput(ctx context.Context) error {
	p.moveMutex.Lock()
	defer p.moveMutex.Unlock()
	defer p.movedShare.Store(nil)
	return output.MoveFiles(ctx, p.config.Host.FS(), p.config.StateDirectory, p.config.OutputDirectory, func(share float64) {
		if p.movedShare.Swap(&share) == nil {
			p.clearConflicts()
		}
	})
}

// clearConflicts withdraws each request to move a file away. A move that has begun has found none in its way,
// and now puts the pack's files at those paths.
func (p *Peer) clearConflicts() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pack := range p.packs {
		status := &pack.openStatus
		if _, isConflict := errors.AsType[*fileio.ConflictError](status.StorageError); isConflict {
			status.State, status.Stall, status.StorageError = wire.StateStarting, wire.StallNone, nil
			p.statusChanged.Notify()
		}
	}
}

func (p *Peer) describeOutput(storageError error) OutputStatus {
	if share := p.movedShare.Load(); share != nil {
		return OutputStatus{IsMoving: true, MovedShare: *share}
	}
	return OutputStatus{IsUnavailable: errors.Is(storageError, layout.ErrOutputUnavailable)}
}

// reclaimSpaceAfter applies the member's removals if err means that the disk is too full to start.
func (p *Peer) reclaimSpaceAfter(err error) {
	if errors.Is(space.ExplainNoSpace(err), space.ErrNoSpace) {
		var openPackNames []string
		_, states := p.getPackStates()
		for _, state := range states {
			if state.download != nil {
				openPackNames = append(openPackNames, state.published.Name)
			}
		}
		purge.ReclaimSpace(p.config.Host.FS(), p.config.StateDirectory, p.trace, openPackNames...)
	}
}
