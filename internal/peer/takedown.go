package peer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// takedownInterval separates the checks of the wall clock, which a suspend or the member can advance.
const takedownInterval = 5 * time.Second

// An unfinished search for copies continues after searchRetryInterval. A finished one is repeated after
// searchIdleRatio times its duration, up to maxSearchInterval.
const (
	searchRetryInterval = time.Second
	searchIdleRatio     = 500
	maxSearchInterval   = 10 * time.Minute
)

// takedownState is the result of saveTakedowns. It is immutable.
type takedownState struct {
	// saved has each value that this process has passed to the stores, oldest first, without the
	// digests that have since been cancelled.
	saved []takedown.Set
	// isApplied means that the last of saved is stored, and that only the packs in packNames may have written files of it.
	isApplied bool
	packNames []string

	search         copies.SearchResult // of the last search that finished
	keyCount       int                 // of the released keys that are stored with them
	nextSearchTime time.Time           // zero while a search is unfinished

	// purgeStart is when the last of saved was first applied.
	purgeStart time.Time
}

// checkTakedowns calls saveTakedowns if another takedown has become due, a key has arrived or the last call was
// incomplete. Otherwise it repeats an outdated search.
func (p *Peer) checkTakedowns(current *catalog.Catalog, timer *time.Timer) {
	state := p.takedowns.Load()
	if state == nil || state.isApplied && len(current.Takedowns) == 0 {
		return
	}
	timer.Reset(takedownInterval)
	p.purgeFragments(current)
	if time.Since(state.purgeStart) < purge.SettlementTimeout && !p.isPausedByMember.Load() && !p.hasAppliedDueTakedowns(current) {
		p.settlementDue.Notify()
	}
	released := p.getReleasedKeys()
	if !state.isApplied || state.keyCount != released.Len() || !isSameDueSet(state.saved[len(state.saved)-1], current.Takedowns, p.config.Host.WallTime()) {
		p.saveTakedowns(current, timer)
		return
	}
	if !p.isSearchOutdated(state) || !p.moveMutex.TryLock() {
		return
	}
	defer p.moveMutex.Unlock()
	next := *state
	p.scheduleTakedownCheck(timer, p.searchCopies(current, released, &next))
	p.takedowns.Store(&next)
	hasSamePath := func(a, b copies.Copy) bool { return a.Path == b.Path }
	if next.search.TakedownsID != state.search.TakedownsID || !slices.EqualFunc(next.search.Copies, state.search.Copies, hasSamePath) {
		p.statusChanged.Notify() // It causes a report.
	}
}

// purgeFragments erases the fragments in the ledger once a takedown is due. A newcomer may have had no file table to tell whose they are.
func (p *Peer) purgeFragments(current *catalog.Catalog) {
	if len(listDueIDs(current.Takedowns, p.config.Host.WallTime())) == 0 || !p.engine.DiscardFragments(purge.SettlementTimeout) {
		return
	}
	if err := p.ledger.Compact(); err != nil { // The engine repeats a failed sync.
		p.config.Logger.Debug("could not rewrite the ledger without its fragments", "error", err)
	}
}

// scheduleTakedownCheck takes the result of the last attempt.
func (p *Peer) scheduleTakedownCheck(timer *time.Timer, err error) {
	if timer.Reset(takedownInterval); errors.Is(err, copies.ErrSearchUnfinished) {
		timer.Reset(searchRetryInterval)
	} else if err != nil {
		p.config.Logger.Debug("could not apply the takedowns", "error", err)
	}
}

func isSameDueSet(saved takedown.Set, takedowns []catalog.Takedown, now time.Time) bool {
	_, digests := catalog.FindDueTakedowns(takedowns, now)
	return slices.Equal(slices.Compact(digests), saved.Digests) && slices.Equal(listDueIDs(takedowns, now), saved.CatalogIDs)
}

func (p *Peer) isSearchOutdated(state *takedownState) bool {
	hasChanged := func(found copies.Copy) bool { return !found.IsUnchanged(p.config.Host.FS()) }
	return !time.Now().Before(state.nextSearchTime) || slices.ContainsFunc(state.search.Copies, hasChanged)
}

func listDueIDs(takedowns []catalog.Takedown, now time.Time) (ids []uint32) {
	for _, entry := range takedowns {
		if entry.IsDue(now) {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// saveTakedowns passes the due takedowns to the stores, searches for other copies, and sets timer for checkTakedowns.
func (p *Peer) saveTakedowns(current *catalog.Catalog, timer *time.Timer) {
	var next takedownState
	if previous := p.takedowns.Load(); previous != nil {
		next.saved, next.search, next.purgeStart = previous.saved, previous.search, previous.purgeStart
	}
	for _, pack := range current.ListPacksOf(p.identity.Member()) {
		next.packNames = append(next.packNames, pack.Name)
	}
	next.packNames = append(next.packNames, p.followedEditions...)
	err := errors.New("the files are being moved")
	if p.moveMutex.TryLock() {
		released := p.getReleasedKeys()
		err = p.storeTakedowns(current, released, &next)
		next.isApplied, next.keyCount = err == nil, released.Len()
		err = errors.Join(err, p.searchCopies(current, released, &next))
		p.moveMutex.Unlock()
	}
	p.scheduleTakedownCheck(timer, err)
	p.takedowns.Store(&next)
	p.statusChanged.Notify()
}

func (p *Peer) storeTakedowns(current *catalog.Catalog, released embargo.KeySet, state *takedownState) error {
	fileSystem, now := p.config.Host.FS(), p.config.Host.WallTime()
	versions, err := p.listFirstKeptVersions(current, now)
	if err != nil {
		return err
	}
	_, digests := catalog.FindDueTakedowns(current.Takedowns, now)
	if len(state.saved) > 0 {
		if err := takedown.Repair(fileSystem, p.config.StateDirectory, state.saved[len(state.saved)-1]); err != nil {
			return err
		}
	}
	takedowns, err := takedown.Prepare(fileSystem, p.config.StateDirectory, digests, versions, listDueIDs(current.Takedowns, now)...)
	if err != nil {
		return err
	}
	if len(digests) > 0 {
		takedowns.Sizes, takedowns.Keys = catalog.FindDueSizes(current.Takedowns, now), released.Keys()
	}
	if len(state.saved) == 0 || state.saved[len(state.saved)-1].ID != takedowns.ID {
		state.purgeStart = time.Now()
	}
	state.saved = appendTakedowns(state.saved, takedowns)
	err = output.AddLostPacks(fileSystem, p.config.StateDirectory, p.config.OutputDirectory, state.packNames)
	return errors.Join(err, purge.SetTakedowns(fileSystem, p.config.StateDirectory, takedowns, p.trace), p.purgeClosedEditions(state))
}

// listFirstKeptVersions returns takedown.Set.Versions for the takedowns of current that are due at now.
func (p *Peer) listFirstKeptVersions(current *catalog.Catalog, now time.Time) (map[string]uint64, error) {
	versions := map[string]uint64{}
	due := slices.DeleteFunc(slices.Clone(current.Takedowns), func(entry catalog.Takedown) bool { return !entry.IsDue(now) })
	if len(due) == 0 {
		return versions, nil
	}
	for _, pack := range current.ListPacks() {
		stored, err := layout.Location{FS: p.config.Host.FS(), StateDirectory: p.config.StateDirectory, PackName: pack.Name}.ListVersions()
		if err != nil {
			return nil, err
		}
		var numbers []uint64
		for _, version := range stored {
			numbers = append(numbers, version.Header.Version)
		}
		for _, entry := range due {
			versions[pack.Name] = max(versions[pack.Name], entry.FindFirstKeptVersion(numbers, pack.Manifest.Version))
		}
	}
	return versions, nil
}

// purgeClosedEditions keeps the owed pieces for purge.SettlementTimeout, like an open store.
func (p *Peer) purgeClosedEditions(state *takedownState) error {
	return purge.ApplyToClosedEditions(p.config.Host.FS(), p.config.StateDirectory, purge.LimitAnswerWait(p.findOwedPieces, p.hasUnansweredRequest, state.purgeStart), p.trace)
}

// searchCopies replaces state.search if the search finishes. It requires moveMutex.
func (p *Peer) searchCopies(current *catalog.Catalog, released embargo.KeySet, state *takedownState) error {
	start := time.Now()
	state.nextSearchTime = time.Time{}
	result, err := p.copyFinder.FindCopies(p.config.Host.FS(), p.config.StateDirectory, p.config.OutputDirectory)
	if errors.Is(err, copies.ErrSearchUnfinished) && len(result.Copies) > len(state.search.Copies) { // They need not wait for the rest of the search.
		state.search.Copies = result.Copies
	}
	if err != nil {
		return err
	}
	// A server sends its keys before it confirms the catalog.
	if result.HasUnidentifiedFile && mayLackReleasedKey(current, released, p.discovery.IsConfirmed(current) && p.discovery.ReleasedKeys().Len() == released.Len()) {
		state.search.Copies = result.Copies
		return errors.New("one of the member's own files may be taken down under a released key that has yet to arrive")
	}
	state.search = result
	state.nextSearchTime = start.Add(min(searchIdleRatio*time.Since(start), maxSearchInterval))
	return nil
}

// DeleteCopies is copies.Delete for paths of Status.TakenDownCopies. The status follows within takedownInterval.
func (p *Peer) DeleteCopies(paths ...string) error {
	_, err := copies.Delete(p.config.Host.FS(), p.config.StateDirectory, paths...)
	return err
}

// ForgetDirectories is output.ForgetDirectories for paths of Status.AbsentDirectories. The status follows within takedownInterval.
func (p *Peer) ForgetDirectories(directories ...string) error {
	return output.ForgetDirectories(p.config.Host.FS(), p.config.StateDirectory, directories...)
}

// mayLackReleasedKey reports whether an embargo of current may have ended although released lacks its key.
// hasServersKeys means that released has every key that a server has had since this process started.
func mayLackReleasedKey(current *catalog.Catalog, released embargo.KeySet, hasServersKeys bool) bool {
	return slices.ContainsFunc(current.Embargoes, func(entry catalog.Embargo) bool {
		return !entry.IsRetired && !released.Contains(entry.ID) && (!hasServersKeys || entry.MayBeReleased)
	})
}

// appendTakedowns returns takedownState.saved after added.
func appendTakedowns(saved []takedown.Set, added takedown.Set) (next []takedown.Set) {
	isCancelled := func(digest manifest.Digest) bool { return !added.Covers([]manifest.Digest{digest}) }
	for _, earlier := range saved {
		if earlier.ID != added.ID {
			earlier.Digests = slices.DeleteFunc(slices.Clone(earlier.Digests), isCancelled)
			next = append(next, earlier)
		}
	}
	return append(next, added)
}

// findAppliedTakedowns is findDeletedTakedowns without those of which a pack must keep a part of a file.
func (p *Peer) findAppliedTakedowns(current *catalog.Catalog) bitmap.Mask {
	deleted := p.findDeletedTakedowns(current)
	if deleted.IsZero() {
		return deleted
	}
	var keptFiles []manifest.File
	_, states := p.getPackStates()
	for _, state := range states {
		if state.download != nil {
			keptFiles = append(keptFiles, state.download.Store().Status().PartlyKeptFiles...)
		}
	}
	return omitTakedownsOf(keptFiles, deleted, current.Takedowns)
}

// omitTakedownsOf returns deleted, a mask of takedowns, without those that list one of keptFiles.
func omitTakedownsOf(keptFiles []manifest.File, deleted bitmap.Mask, takedowns []catalog.Takedown) bitmap.Mask {
	if len(keptFiles) == 0 {
		return deleted
	}
	var indexes []int
	for index, entry := range takedowns {
		digests := sorted.Unique(slices.Clone(entry.Digests))
		if deleted.Has(index) && !slices.ContainsFunc(keptFiles, func(file manifest.File) bool { return file.IsListedIn(digests) }) {
			indexes = append(indexes, index)
		}
	}
	return bitmap.NewMask(indexes...)
}

// findDeletedTakedowns returns a bit for each due takedown of current, which may be nil, that no pack has a file of.
func (p *Peer) findDeletedTakedowns(current *catalog.Catalog) bitmap.Mask {
	state := p.takedowns.Load()
	if current == nil || state == nil || len(current.Takedowns) == 0 {
		return bitmap.Mask{}
	}
	_, packs := p.readProgress((*download.Download).Status)
	return state.findApplied(current.Takedowns, appendEditions(packs), p.config.Host.WallTime())
}

func (s *takedownState) findApplied(takedowns []catalog.Takedown, packs []packProgress, now time.Time) bitmap.Mask {
	hasLeft := func(name string) bool {
		return !slices.ContainsFunc(packs, func(pack packProgress) bool { return pack.Name == name })
	}
	if !s.isApplied || slices.ContainsFunc(s.packNames, hasLeft) {
		return bitmap.Mask{}
	}
	applied := []takedown.Set{s.saved[len(s.saved)-1]}
	appliedIDs := []uint64{s.search.TakedownsID}
	for _, pack := range packs {
		appliedIDs = append(appliedIDs, pack.TakedownsID)
	}
	for _, id := range appliedIDs {
		index := slices.IndexFunc(s.saved, func(saved takedown.Set) bool { return saved.ID == id })
		if index < 0 {
			return bitmap.Mask{}
		}
		applied = append(applied, s.saved[index])
	}
	return bitmap.SelectIndexes(takedowns, func(entry catalog.Takedown) bool {
		lacksTakedown := func(deleted takedown.Set) bool {
			return !deleted.Covers(entry.Digests) || !slices.Contains(deleted.CatalogIDs, entry.ID)
		}
		isCopy := func(found copies.Copy) bool { return found.MayHaveContentsOf(entry.Digests) }
		return entry.IsDue(now) && !slices.ContainsFunc(applied, lacksTakedown) && !slices.ContainsFunc(s.search.Copies, isCopy)
	})
}

func (p *Peer) hasAppliedDueTakedowns(current *catalog.Catalog) bool {
	dueMask, _ := catalog.FindDueTakedowns(current.Takedowns, p.config.Host.WallTime())
	return p.findDeletedTakedowns(current).Includes(dueMask)
}

// describeTakedowns sets the fields of status that follow from its AppliedTakedowns, which the reports also have.
func (p *Peer) describeTakedowns(current *catalog.Catalog, status *Status) {
	if current == nil {
		return
	}
	dueMask, _ := catalog.FindDueTakedowns(current.Takedowns, status.Time)
	status.IsTakedownPending = !status.AppliedTakedowns.Includes(dueMask)
	switch {
	case status.Cause != "":
	case len(status.TakenDownCopies) > 0:
		status.Cause = fmt.Sprintf(`the organizer has taken down the contents of %q; "pollen files delete-copies" deletes it`, status.TakenDownCopies[0])
	case len(status.UnsearchedDirectories) > 0:
		status.Cause = fmt.Sprintf("%q cannot be searched for taken-down files; make it readable, or move it elsewhere", status.UnsearchedDirectories[0])
	case len(status.AbsentDirectories) > 0:
		status.Cause = fmt.Sprintf(`the former output directory %q had a taken-down file, and is absent; connect its drive, or run "pollen files forget" if you have deleted it`, status.AbsentDirectories[0])
	case status.IsTakedownPending && status.IsPartial() && p.findDeletedTakedowns(current) != p.findAppliedTakedowns(current):
		status.Cause = "a part of a taken-down file shares a piece with other files, and stays until the organizer publishes the pack without it"
	case status.IsTakedownPending && (status.IsComplete() || status.IsPartial()):
		status.Cause = "taken-down files may still be on this computer, and are being deleted"
	}
}

// listCopyPaths returns the first distinct paths of kind that the last search found.
func (p *Peer) listCopyPaths(kind copies.Kind) (paths []string) {
	const maxPathCount = 20
	if state := p.takedowns.Load(); state != nil {
		for _, found := range state.search.Copies {
			if found.Kind == kind && len(paths) < maxPathCount && !slices.Contains(paths, found.Path) {
				paths = append(paths, found.Path)
			}
		}
	}
	return paths
}

// purgeClosedPack applies the takedowns while the store cannot be opened. That confirms none of them.
func (m *memberPack) purgeClosedPack() {
	p, state := m.peer, m.peer.takedowns.Load()
	if state == nil || state == m.purgedState || time.Since(m.lastPurge) < takedownInterval {
		return
	}
	p.moveMutex.Lock()
	defer p.moveMutex.Unlock()
	m.lastPurge, m.purgeStart = time.Now(), cmp.Or(m.purgeStart, time.Now())
	findOwed := purge.LimitAnswerWait(p.findOwedPieces, p.hasUnansweredRequest, m.purgeStart)
	if purge.ApplyToPack(p.config.Host.FS(), p.config.StateDirectory, m.name, findOwed, p.trace) == nil {
		m.purgedState, m.purgeStart = state, time.Time{}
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
	findOwed := purge.LimitAnswerWait(p.findOwedPieces, nil, time.Now()) // No partner answers a revoked member.
	for _, pack := range current.ListPacks() {
		if err := purge.ApplyToPack(p.config.Host.FS(), p.config.StateDirectory, pack.Name, findOwed, p.trace); err != nil {
			p.config.Logger.Warn("could not apply the takedowns", "pack", pack.Name, "error", err)
		}
	}
}
