package peer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// deferralTime is how long a pack that nobody can supply leaves its turn to the later ones.
const deferralTime = 2 * time.Minute

// tableTurnTimeout ends the turn of claimTableTurnLocked if it passes without a new piece of the file table.
const tableTurnTimeout = 15 * time.Second

// memberPack is one pack that the member gets. All are open at once, but only the current one
// agrees swaps and asks the origins. The others maintain their files and settle open swaps.
type memberPack struct {
	peer *Peer
	name string
	// isEdition marks the smaller edition of the next of Peer.packs.
	isEdition bool
	changed   wait.Signal
	cache     store.Cache // owned by the open download

	// Owned by followVersions.
	purgeStart  time.Time      // of the first purgeClosedPack since one succeeded, or zero
	purgedState *takedownState // of the last purgeClosedPack that succeeded
	lastPurge   time.Time
	outagePatch fetchedPatch // for the next runDownload

	audience atomic.Pointer[func(identity.MemberID) bool]

	packState // guarded by peer.mutex
}

type packState struct {
	published  catalog.Pack
	download   *download.Download // of published, or nil
	openStatus download.Status    // reported while download is nil
	isCurrent  bool
	// deferredUntil and isDeferredByOutage are set by deferTurn.
	deferredUntil      time.Time
	isDeferredByOutage bool
	tableTurn          tableTurn
	tableRequest       tableRequest
	owedTurn           owedTurn
	// needsOnlyTable means that the pack is current only for its tableRequest.
	needsOnlyTable bool
	editionPlan    editionPlan
	// isSuspended marks an edition that the member may neither fetch nor decrypt.
	isSuspended bool
	// lacksFirstFile means that a file with selection.PreferFirst lacks a piece.
	lacksFirstFile bool
	storedFiles    *storedFilesCache
}

// tableTurn is the state of claimTableTurnLocked.
type tableTurn struct {
	end       time.Time
	heldCount int // of the file table's pieces when end was set
}

func (s packState) hasVersion(header *manifest.Header) bool {
	return s.published.Manifest.ContentID() == header.ContentID()
}

func (s packState) readProgress(getStatus func(*download.Download) download.Status) download.Status {
	status := s.openStatus
	if s.download != nil {
		status = getStatus(s.download)
	}
	status.NeedsPieces = status.NeedsPieces && !s.isSuspended
	return status
}

func (p *Peer) setCatalog(next *catalog.Catalog) {
	storedEditions := p.listStoredEditions(next)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setCatalogLocked(next, storedEditions)
}

// setCatalogLocked takes the result of listStoredEditions.
func (p *Peer) setCatalogLocked(next *catalog.Catalog, storedEditions map[string]bool) {
	var packs []*memberPack
	for _, published := range p.listPacksLocked(next, storedEditions) {
		pack := p.findPackLocked(published.Name)
		if pack == nil {
			pack = &memberPack{peer: p, name: published.Name, isEdition: published.IsEdition(), changed: wait.NewSignal()}
			pack.storedFiles = new(storedFilesCache)
			pack.cache.Handles = &p.handlePool
		}
		pack.audience.Store(new(func(member identity.MemberID) bool { return next.IsInAudience(published, member) }))
		pack.setPublishedLocked(published)
		pack.isSuspended = next.IsSuspended(published)
		packs = append(packs, pack)
	}
	p.catalog, p.packs = next, packs
	p.engine.SetRevoked(next.IsRevoked)
	p.updater.NotifyChange()
	p.endpoint.SetCoordinators(next.Coordinators)
	p.packsChanged.Notify()
	p.statusChanged.Notify()
}

func (m *memberPack) setPublishedLocked(next catalog.Pack) {
	if header := next.Manifest; !m.hasVersion(&header) {
		// The old version must not be reported complete again. Its progress stands
		// in until the store has counted what the correction keeps.
		progress := m.readProgress((*download.Download).Status)
		m.deferredUntil, m.tableTurn, m.tableRequest = time.Time{}, tableTurn{}, tableRequest{}
		m.download, m.openStatus = nil, download.Status{
			State:             wire.StateStarting,
			NeedsPieces:       true,
			HeldBytes:         min(progress.HeldBytes, header.TotalSize-header.DataOffset()),
			FinishedFileCount: min(progress.FinishedFileCount, header.FileCount),
			SkippedFileCount:  min(progress.SkippedFileCount, header.FileCount),
			SkippedBytes:      min(progress.SkippedBytes, max(header.TotalSize-progress.HeldBytes, 0)),
		}
	}
	if m.published = next; m.download != nil {
		m.download.SetHeader(next.Manifest)
		m.download.Store().SetOrder(next.Order)
	}
	m.changed.Notify()
}

// Catalog returns the one that the member enforces, or nil before the first.
func (p *Peer) Catalog() *catalog.Catalog { return p.getCatalog() }

func (p *Peer) getCatalog() *catalog.Catalog {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.catalog
}

// getPackStates returns the catalog, which may be nil, and the member's packs in it, earliest deadline first.
func (p *Peer) getPackStates() (current *catalog.Catalog, states []packState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pack := range p.packs {
		states = append(states, pack.packState)
	}
	return p.catalog, states
}

// followCatalog runs each pack of the member until ctx is done or one fails.
func (p *Peer) followCatalog(ctx context.Context) (err error) {
	packContext, stopPacks := context.WithCancel(ctx)
	running, removeArchives := map[*memberPack]func() error{}, func(context.Context) {}
	defer func() {
		stopPacks()
		for _, stop := range running {
			err = errors.Join(err, stop())
		}
	}()
	takedownTimer := time.NewTimer(0)
	defer takedownTimer.Stop()
	for applied := (*catalog.Catalog)(nil); packContext.Err() == nil; {
		p.mutex.Lock()
		current, packs, released := p.catalog, p.packs, p.releasedKeys
		p.mutex.Unlock()
		if current.IsRevoked(p.identity.Member()) || current.IsKeyRevoked(p.identity.Issuer()) {
			return ErrRevoked
		}
		if editionNames := listEditionNames(packs); current != applied || !slices.Equal(editionNames, p.followedEditions) {
			p.followedEditions = editionNames
			if err := p.stopFormerPacks(running, packs); err != nil {
				return err
			}
			removeArchives(packContext)
			applied, removeArchives = current, p.addArchives(nil, p.markActivePacks(packs))
			p.saveTakedowns(current, takedownTimer)
		}
		p.passKeysToStores(released)
		p.selectCurrentPack()
		for _, pack := range packs {
			if running[pack] == nil {
				running[pack] = pack.startFollowing(packContext, stopPacks)
			}
		}
		select {
		case <-packContext.Done():
		case <-p.packsChanged:
		case <-takedownTimer.C:
			p.checkTakedowns(current, takedownTimer)
		}
	}
	return nil
}

// startFollowing calls onFailure if followVersions fails. stop returns that error.
func (m *memberPack) startFollowing(ctx context.Context, onFailure func()) (stop func() error) {
	var err error
	stopTask := wait.StartTask(ctx, func(ctx context.Context) {
		if err = m.followVersions(ctx); err != nil {
			onFailure()
		}
	})
	return func() error {
		stopTask()
		return err
	}
}

// stopFormerPacks stops those of running that are not in packs. Their files stay.
func (p *Peer) stopFormerPacks(running map[*memberPack]func() error, packs []*memberPack) (err error) {
	for pack, stop := range running {
		if !slices.Contains(packs, pack) {
			delete(running, pack)
			err = errors.Join(err, stop())
		}
	}
	return err
}

// markActivePacks returns the stored versions of all other packs.
func (p *Peer) markActivePacks(packs []*memberPack) []manifest.Header {
	var names []string
	for _, pack := range packs {
		names = append(names, pack.name)
	}
	inactive, err := layout.SetActivePacks(p.config.Host.FS(), p.config.StateDirectory, names)
	if err != nil {
		p.config.Logger.Warn(`"pollen verify" may include a pack that this member no longer gets`, "error", err)
	}
	return inactive
}

// deferTurn lets the later packs go first for up to deferralTime.
func (m *memberPack) deferTurn(isOutage bool) {
	m.peer.mutex.Lock()
	defer m.peer.mutex.Unlock()
	delay := computeDeferral(m.peer.config.Host.WallTime())
	m.deferredUntil, m.isDeferredByOutage = time.Now().Add(delay), isOutage
	m.peer.packsChanged.Notify()
	time.AfterFunc(delay, m.peer.packsChanged.Notify)
}

// endOutageDeferrals is called when an origin answers. The outage may have been that of the member's own link.
func (p *Peer) endOutageDeferrals() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, pack := range p.packs {
		if pack.isDeferredByOutage {
			pack.deferredUntil, pack.isDeferredByOutage = time.Time{}, false
			p.packsChanged.Notify()
		}
	}
}

// computeDeferral ends at a multiple of deferralTime on the wall clock, so that members which can supply each other return together.
func computeDeferral(now time.Time) time.Duration {
	return now.Truncate(deferralTime).Add(deferralTime).Sub(now)
}

// claimTableTurnLocked reports whether the pack goes first because a takedown awaits its file table.
// Each version gets one such turn, since it delays the earlier packs and nobody may be trading this one.
func (m *memberPack) claimTableTurnLocked() bool {
	return m.download != nil && m.download.Store().Status().TakedownsAwaitTable && m.continueTurnLocked(&m.tableTurn)
}

// continueTurnLocked starts turn, or extends it after a new piece of the file table, and reports whether it lasts.
func (m *memberPack) continueTurnLocked(turn *tableTurn) bool {
	now, heldCount := time.Now(), m.countHeldTablePieces()
	if turn.end.IsZero() || !now.Before(turn.end) && heldCount > turn.heldCount {
		*turn = tableTurn{now.Add(tableTurnTimeout), heldCount}
		time.AfterFunc(tableTurnTimeout, m.peer.packsChanged.Notify)
	}
	return now.Before(turn.end)
}

func (s packState) countHeldTablePieces() int {
	return s.download.CloneHeld().CountRange(0, s.published.Manifest.TablePieceCount())
}

// selectCurrentPack chooses a pack of claimTableTurnLocked, one that is played, one of claimOwedTurnLocked, one of findFirstFileLocked, or else the first of findTurnLocked that needs
// pieces, preferably one that is not deferred. One of findRequestedTableLocked precedes the last two kinds. It pauses the others.
func (p *Peer) selectCurrentPack() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isPaused := p.isPausedByMember.Load() || p.getNoticeLocked().IsOutdated
	needsPieces := func(pack *memberPack) bool {
		progress := pack.readProgress((*download.Download).Status)
		return progress.NeedsPieces && !progress.AwaitsPatch
	}
	currentIndex := slices.IndexFunc(p.packs, func(pack *memberPack) bool { return !isPaused && pack.claimTableTurnLocked() })
	if currentIndex < 0 {
		currentIndex = slices.IndexFunc(p.packs, (*memberPack).isPlayedLocked)
	}
	if currentIndex < 0 && !isPaused {
		currentIndex = slices.IndexFunc(p.packs, (*memberPack).claimOwedTurnLocked)
	}
	mayFetchTables := currentIndex < 0 && !isPaused
	if currentIndex < 0 {
		currentIndex = p.findFirstFileLocked(needsPieces)
	}
	if currentIndex < 0 {
		currentIndex = p.findTurnLocked(func(pack *memberPack) bool { return !time.Now().Before(pack.deferredUntil) && needsPieces(pack) })
	}
	if currentIndex < 0 {
		currentIndex = p.findTurnLocked(needsPieces)
	}
	if currentIndex < 0 {
		currentIndex = max(0, slices.IndexFunc(p.packs, func(pack *memberPack) bool { return pack.isCurrent }))
		if currentIndex < len(p.packs) && p.packs[currentIndex].isEdition {
			currentIndex++
		}
	}
	regularIndex := currentIndex
	if mayFetchTables {
		currentIndex = p.findRequestedTableLocked(regularIndex)
	}
	for index, pack := range p.packs {
		pack.needsOnlyTable = index == currentIndex && index != regularIndex
		if pack.isCurrent != (index == currentIndex) {
			pack.isCurrent = index == currentIndex
			pack.changed.Notify()
			p.statusChanged.Notify()
		}
		if shouldPause := isPaused || !pack.isCurrent; pack.download != nil && pack.download.Status().IsPaused != shouldPause {
			pack.download.SetPaused(shouldPause)
			pack.download.Store().ReloadPreferences() // Another pack may have used the free space.
		}
	}
}
