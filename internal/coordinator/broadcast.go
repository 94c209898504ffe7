package coordinator

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/exchange/metadata"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

const (
	// The pushes of all coordinators take at most pushShare of the budget, and one coordinator makes at most pushesPerSecond.
	pushShare       = 0.6
	pushesPerSecond = 4000
	// pushHeaderBytes is what a push costs besides its documents.
	pushHeaderBytes = 150
	// Pushes leave in bursts of pushBurstDuration at that rate. One push delays the next by at most maxPushPause.
	pushBurstDuration = 100 * time.Millisecond
	maxPushPause      = 2 * time.Second

	// Of the members that can tell each other, firstPushCount and one in seedDivisor are told at once. The others have
	// gossipDelay, and the time to confirm, before they are told too.
	firstPushCount = 4
	seedDivisor    = 256
	gossipDelay    = 3 * time.Second
	// A large update is offered in waves that double. Between two, a source can pass it on at waveRate bytes a second.
	minWaveInterval = 1500 * time.Millisecond
	waveRate        = 64 << 10
	// gossipWaveCount waves are added to gossipDelay for a large update.
	gossipWaveCount = 6

	broadcastInterval = 250 * time.Millisecond
)

// laggingSession is a member that lacks a document and has been told nothing of it.
type laggingSession struct {
	*session
	since time.Time
	sessionRole
}

// sessionRole is how a member can pass documents on.
type sessionRole struct{ isPublic, hasPartners bool }

// broadcast is the state of broadcastDocuments.
type broadcast struct {
	*Coordinator
	// lagging has the public members first, because each becomes a source.
	lagging []laggingSession
	// seedQuota and waveQuota are the pushes that may still be made to members with partners, and of a large update.
	seedQuota, waveQuota, waveSize int
	nextWaveTime                   time.Time
	// pause is what the pushes since the last sleep have cost.
	pause time.Duration
}

// broadcastDocuments makes sure that every member gets each new document, from its partners if possible.
func (c *Coordinator) broadcastDocuments(ctx context.Context) {
	b := &broadcast{Coordinator: c}
	changed := c.documents.Changed()
	for b.listLaggingSessions(); ctx.Err() == nil; {
		var tick <-chan time.Time
		if b.pushToDueSessions(ctx); len(b.lagging) > 0 {
			tick = time.After(broadcastInterval)
		}
		select {
		case <-ctx.Done():
		case <-tick:
		case <-changed:
			changed = c.documents.Changed()
			b.listLaggingSessions()
		}
	}
}

// listLaggingSessions keeps the time since which a member has lagged, so that a series of changes delays none.
func (b *broadcast) listLaggingSessions() {
	if len(b.lagging) == 0 {
		b.waveSize, b.waveQuota, b.nextWaveTime = firstPushCount/2, 0, time.Time{}
	}
	since, now := map[*session]time.Time{}, time.Now()
	for _, earlier := range b.lagging {
		since[earlier.session] = earlier.since
	}
	var public, others []laggingSession
	for current, role := range b.directory.listSessionRoles() {
		if added := (laggingSession{current, cmp.Or(since[current], now), role}); role.isPublic {
			public = append(public, added)
		} else {
			others = append(others, added)
		}
	}
	b.lagging = append(public, others...)
	b.seedQuota = firstPushCount + len(b.lagging)/seedDivisor
}

func (b *broadcast) pushToDueSessions(ctx context.Context) {
	b.lagging = slices.DeleteFunc(b.lagging, func(target laggingSession) bool {
		snapshot, known := b.documents.Snapshot(), target.getDocuments()
		isCurrent := !known.versions.Lacks(snapshot.Versions) && known.stated == b.describeCatalog(known.versions)
		if isCurrent || target.conn.IsClosed() || ctx.Err() != nil {
			return true
		}
		if !b.takeQuota(target, snapshot, known) {
			return false
		}
		byteCount := (pushHeaderBytes + b.pushDocuments(target.session, wire.MaxPushBytes)) * len(snapshot.Catalog.Coordinators)
		b.pause += min(max(catalogsync.ComputePause(snapshot.Catalog, byteCount, pushShare), time.Second/pushesPerSecond), maxPushPause)
		if b.pause >= pushBurstDuration {
			// The coordinator may have less of the budget, and a backlog would delay its answers.
			wait.Sleep(ctx, b.pause)
			for end := time.Now().Add(maxPushPause); target.outbox.IsSending() && time.Now().Before(end) && ctx.Err() == nil; {
				wait.Sleep(ctx, pushBurstDuration)
			}
			b.pause = 0
		}
		return true
	})
}

// takeQuota reports whether target, which has known, is to be told of snapshot now.
func (b *broadcast) takeQuota(target laggingSession, snapshot *metadata.Snapshot, known memberDocuments) bool {
	now, byteCount := time.Now(), snapshot.MeasureUpdate(known.versions)
	isLarge, delay := byteCount > wire.MaxPushBytes, gossipDelay+catalogsync.ComputeConfirmationPeriod(snapshot.Catalog)
	if isLarge {
		interval := max(minWaveInterval, time.Duration(byteCount)*time.Second/waveRate)
		if b.waveQuota == 0 && !now.Before(b.nextWaveTime) {
			b.waveSize = min(2*b.waveSize, math.MaxInt32)
			b.waveQuota, b.nextWaveTime = b.waveSize, now.Add(interval)
		}
		if delay += gossipWaveCount * interval; b.waveQuota == 0 {
			return false
		}
	}
	// A change of packs ends the sessions with partners, and needs a status anyway.
	if target.hasPartners && now.Sub(target.since) < delay && uint64(known.stated.content) == snapshot.Catalog.CombinedContentID() {
		if b.seedQuota == 0 {
			return false
		}
		b.seedQuota--
	}
	if isLarge {
		b.waveQuota--
	}
	return true
}

// listSessionRoles returns every session.
func (d *directory) listSessionRoles() map[*session]sessionRole {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	roles := make(map[*session]sessionRole, len(d.sessions))
	for member, current := range d.sessions {
		row := d.statusTable.rows[member].row
		roles[current] = sessionRole{row.Reachability == wire.Public, row.Report.IsTrading() && row.Report.Stall != wire.StallNoPartners}
	}
	return roles
}
