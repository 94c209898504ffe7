package peer

import (
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/protocol/catalog"
)

// takedownInterval separates the checks of the wall clock, which a suspend or the member can advance.
const takedownInterval = 5 * time.Second

// checkTakedowns calls saveTakedowns if another one has become due, or the last call failed.
func (p *Peer) checkTakedowns(current *catalog.Catalog, timer *time.Timer) {
	if current == nil || len(current.Takedowns) == 0 {
		return
	}
	timer.Reset(takedownInterval)
	// A failed call also leaves zero, so that value does not show that a cancellation was saved.
	if mask, _ := catalog.FindDueTakedowns(current.Takedowns, p.config.Host.WallTime()); mask == 0 || mask != p.savedTakedowns.Load() {
		p.saveTakedowns(current, timer)
	}
}

// saveTakedowns passes the due takedowns to the stores, and sets timer for checkTakedowns.
func (p *Peer) saveTakedowns(current *catalog.Catalog, timer *time.Timer) {
	defer timer.Reset(takedownInterval)
	if !p.moveMutex.TryLock() {
		p.savedTakedowns.Store(0)
		return
	}
	defer p.moveMutex.Unlock()
	mask, digests := catalog.FindDueTakedowns(current.Takedowns, p.config.Host.WallTime())
	if err := store.SetTakedowns(p.config.Host.FS(), p.config.StateDirectory, store.Takedowns{ID: mask, Digests: digests}, p.trace); err != nil {
		p.config.Logger.Debug("could not apply the takedowns", "error", err)
		mask = 0
	}
	p.savedTakedowns.Store(mask)
}

// findAppliedTakedowns returns a bit for each of the catalog's takedowns that no pack has a file of.
func (p *Peer) findAppliedTakedowns() uint64 {
	mask := p.savedTakedowns.Load()
	_, packs := p.readProgress((*download.Download).Status)
	for _, pack := range packs {
		mask &= pack.TakedownsID
	}
	return mask
}

func (p *Peer) hasAppliedDueTakedowns(current *catalog.Catalog) bool {
	dueMask, _ := catalog.FindDueTakedowns(current.Takedowns, p.config.Host.WallTime())
	return dueMask&^p.findAppliedTakedowns() == 0
}
