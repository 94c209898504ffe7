package peer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// takedownInterval separates the checks of the wall clock, which a suspend or the member can advance.
const takedownInterval = 5 * time.Second

// takedownState is the result of saveTakedowns. It is immutable.
type takedownState struct {
	// saved has each value that this process has passed to the stores, oldest first, without the
	// digests that have since been cancelled.
	saved []store.Takedowns
	// isApplied means that the last of saved is stored, and that only the packs in packNames may have its files.
	isApplied bool
	packNames []string
	copyPaths []string // of the member's own copies in the other packs
	keyCount  int      // of the released keys that the search for copyPaths has used
}

// checkTakedowns calls saveTakedowns if another one has become due, or the last call was incomplete.
func (p *Peer) checkTakedowns(current *catalog.Catalog, timer *time.Timer) {
	state := p.takedowns.Load()
	if state == nil || state.isApplied && len(current.Takedowns) == 0 {
		return
	}
	timer.Reset(takedownInterval)
	_, digests := catalog.FindDueTakedowns(current.Takedowns, p.config.Host.WallTime())
	if !state.isApplied || state.keyCount != p.getReleasedKeys().Len() || !slices.Equal(slices.Compact(digests), state.saved[len(state.saved)-1].Digests) ||
		!slices.Equal(listDueIDs(current.Takedowns, p.config.Host.WallTime()), state.saved[len(state.saved)-1].CatalogIDs) {
		p.saveTakedowns(current, timer)
	}
}

func listDueIDs(takedowns []catalog.Takedown, now time.Time) (ids []uint32) {
	for _, takedown := range takedowns {
		if takedown.IsDue(now) {
			ids = append(ids, takedown.ID)
		}
	}
	return ids
}

// saveTakedowns passes the due takedowns to the stores, and sets timer for checkTakedowns.
func (p *Peer) saveTakedowns(current *catalog.Catalog, timer *time.Timer) {
	defer timer.Reset(takedownInterval)
	var next takedownState
	if previous := p.takedowns.Load(); previous != nil {
		next.saved = previous.saved
	}
	for _, pack := range current.ListPacksOf(p.identity.Member()) {
		next.packNames = append(next.packNames, pack.Name)
	}
	err := p.storeTakedowns(current, &next)
	if err != nil {
		p.config.Logger.Debug("could not apply the takedowns", "error", err)
	}
	next.isApplied = err == nil && len(next.copyPaths) == 0
	p.takedowns.Store(&next)
	p.statusChanged.Notify()
}

func (p *Peer) storeTakedowns(current *catalog.Catalog, state *takedownState) error {
	if !p.moveMutex.TryLock() {
		return errors.New("the files are being moved")
	}
	defer p.moveMutex.Unlock()
	fileSystem, versions := p.config.Host.FS(), map[string]uint64{}
	for _, pack := range current.ListPacks() {
		versions[pack.Name] = pack.Manifest.Version
	}
	_, digests := catalog.FindDueTakedowns(current.Takedowns, p.config.Host.WallTime())
	if len(state.saved) > 0 {
		if err := store.RepairTakedowns(fileSystem, p.config.StateDirectory, state.saved[len(state.saved)-1]); err != nil {
			return err
		}
	}
	takedowns, err := store.PrepareTakedowns(fileSystem, p.config.StateDirectory, digests, versions, listDueIDs(current.Takedowns, p.config.Host.WallTime())...)
	if err != nil {
		return err
	}
	state.saved = appendTakedowns(state.saved, takedowns)
	err = store.AddLostPacks(fileSystem, p.config.StateDirectory, p.config.OutputDirectory, slices.Collect(maps.Keys(versions)), state.packNames)
	if err := errors.Join(err, store.SetTakedowns(fileSystem, p.config.StateDirectory, takedowns, p.trace)); err != nil {
		return err
	}
	released := p.getReleasedKeys()
	state.keyCount = released.Len()
	state.copyPaths, err = p.inactiveCopies.FindInactiveCopies(fileSystem, p.config.StateDirectory, released.Keys()...)
	if err != nil || !p.inactiveCopies.HasUnidentifiedFile() {
		return err
	}
	// A server sends its keys before it confirms the catalog.
	if mayLackReleasedKey(current, released, p.discovery.IsConfirmed(current) && p.discovery.ReleasedKeys().Len() == released.Len()) {
		return errors.New("a file of a lost pack may be taken down under a released key that has yet to arrive")
	}
	return nil
}

// mayLackReleasedKey reports whether an embargo of current may have ended although released lacks its key.
// hasServersKeys means that released has every key that a server has had since this process started.
func mayLackReleasedKey(current *catalog.Catalog, released embargo.KeySet, hasServersKeys bool) bool {
	return slices.ContainsFunc(current.Embargoes, func(entry catalog.Embargo) bool {
		return !entry.IsRetired && !released.Contains(entry.ID) && (!hasServersKeys || entry.MayBeReleased)
	})
}

// appendTakedowns returns takedownState.saved after added.
func appendTakedowns(saved []store.Takedowns, added store.Takedowns) (next []store.Takedowns) {
	isCancelled := func(digest manifest.Digest) bool { return !added.Covers([]manifest.Digest{digest}) }
	for _, earlier := range saved {
		if earlier.ID != added.ID {
			earlier.Digests = slices.DeleteFunc(slices.Clone(earlier.Digests), isCancelled)
			next = append(next, earlier)
		}
	}
	return append(next, added)
}

// findAppliedTakedowns returns a bit for each due takedown of current, which may be nil, that no pack has a file of.
func (p *Peer) findAppliedTakedowns(current *catalog.Catalog) uint64 {
	state := p.takedowns.Load()
	if current == nil || state == nil || len(current.Takedowns) == 0 {
		return 0
	}
	_, packs := p.readProgress((*download.Download).Status)
	return state.findApplied(current.Takedowns, packs, p.config.Host.WallTime())
}

func (s *takedownState) findApplied(takedowns []catalog.Takedown, packs []packProgress, now time.Time) (mask uint64) {
	hasLeft := func(name string) bool {
		return !slices.ContainsFunc(packs, func(pack packProgress) bool { return pack.Name == name })
	}
	if !s.isApplied || slices.ContainsFunc(s.packNames, hasLeft) {
		return 0
	}
	applied := []store.Takedowns{s.saved[len(s.saved)-1]}
	for _, pack := range packs {
		index := slices.IndexFunc(s.saved, func(saved store.Takedowns) bool { return saved.ID == pack.TakedownsID })
		if index < 0 {
			return 0
		}
		applied = append(applied, s.saved[index])
	}
	for index, takedown := range takedowns {
		lacksTakedown := func(deleted store.Takedowns) bool {
			return !deleted.Covers(takedown.Digests) || !slices.Contains(deleted.CatalogIDs, takedown.ID)
		}
		if takedown.IsDue(now) && !slices.ContainsFunc(applied, lacksTakedown) {
			mask |= 1 << index
		}
	}
	return mask
}

func (p *Peer) hasAppliedDueTakedowns(current *catalog.Catalog) bool {
	dueMask, _ := catalog.FindDueTakedowns(current.Takedowns, p.config.Host.WallTime())
	return dueMask&^p.findAppliedTakedowns(current) == 0
}

// listTakenDownCopies returns Status.TakenDownCopies.
func (p *Peer) listTakenDownCopies(packs []packProgress) (paths []string) {
	if state := p.takedowns.Load(); state != nil {
		paths = slices.Clone(state.copyPaths)
	}
	for _, pack := range packs {
		paths = append(paths, pack.TakenDownCopies...)
	}
	const maxPathCount = 5
	return paths[:min(len(paths), maxPathCount)]
}

// purgeClosedPack applies the takedowns while the store cannot be opened. That confirms none of them.
func (m *memberPack) purgeClosedPack() {
	p, state := m.peer, m.peer.takedowns.Load()
	if state == nil || state == m.purgedState || time.Since(m.lastPurge) < takedownInterval {
		return
	}
	p.moveMutex.Lock()
	defer p.moveMutex.Unlock()
	if m.lastPurge = time.Now(); store.PurgePack(p.config.Host.FS(), p.config.StateDirectory, m.name, p.findOwedPieces, p.trace) == nil {
		m.purgedState = state
	}
}

// purgeStoppedPacks applies the due takedowns of the catalog that has revoked the member. No store may be open.
func (p *Peer) purgeStoppedPacks() {
	current := p.getCatalog()
	if len(listDueIDs(current.Takedowns, p.config.Host.WallTime())) == 0 {
		return
	}
	timer := time.NewTimer(takedownInterval)
	defer timer.Stop()
	p.saveTakedowns(current, timer)
	for _, pack := range current.ListPacks() {
		if err := store.PurgePack(p.config.Host.FS(), p.config.StateDirectory, pack.Name, p.findOwedPieces, p.trace); err != nil {
			p.config.Logger.Warn("could not apply the takedowns", "pack", pack.Name, "error", err)
		}
	}
}
