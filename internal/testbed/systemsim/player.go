package systemsim

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/live/hls"
	"pollen/internal/live/viewer"
	"pollen/internal/platform/wait"
	"pollen/internal/testbed/audit"
)

// reloadInterval is the resolution with which a player detects a late segment.
const reloadInterval = 100 * time.Millisecond

// player observes a member's stream through its HTTP handler, without trusting its trace.
// It outlives the member's processes, and is safe for concurrent use.
type player struct {
	member *member
	isIdle atomic.Bool // from shortly before a suspend until shortly after it

	mutex      sync.Mutex
	listings   []listing
	hasEndList bool
	resumeTime time.Time // of the last suspend
}

// listing is the first appearance of a segment in the playlist of one process.
type listing struct {
	number uint64
	// index is the encoder's, or -1 if the process ended before it served the segment.
	index int
	// absentUntil is the latest time at which the playlist is known to have lacked the segment.
	absentUntil time.Time
	// resumeTime is the end of the last suspend before the segment was fetched.
	resumeTime time.Time
}

func requestPath(ctx context.Context, handler http.Handler, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1/"+path, nil))
	return response
}

// playStream fetches every segment that one process lists, until it is killed or ctx is done.
func (p *player) playStream(ctx context.Context, handler http.Handler) {
	isListed, lastNumber := map[uint64]bool{}, uint64(0)
	for absentUntil := time.Now(); wait.Sleep(ctx, reloadInterval); absentUntil = time.Now() {
		if !p.waitUntilActive(ctx, handler) {
			return
		}
		requestTime := time.Now()
		playlist := requestPath(ctx, handler, hls.PlaylistName).Body.String()
		if p.member.process.isKilled.Load() {
			return
		}
		if time.Since(requestTime) > 0 {
			absentUntil = time.Now() // The handler blocks only while the playlist is empty.
		}
		for line := range strings.FieldsSeq(playlist) {
			number, err := strconv.ParseUint(strings.TrimSuffix(path.Base(line), ".ts"), 10, 64)
			if err != nil || isListed[number] {
				continue
			}
			if number < lastNumber {
				p.addViolation(audit.LiveOrder, "listed segment %d after segment %d", number, lastNumber)
			}
			isListed[number], lastNumber = true, number
			p.addListing(listing{number: number, index: p.fetchSegment(ctx, handler, line), absentUntil: absentUntil})
		}
		p.mutex.Lock()
		p.hasEndList = strings.Contains(playlist, "#EXT-X-ENDLIST")
		p.mutex.Unlock()
	}
}

// waitUntilActive returns false if ctx is done first. The viewer's timers run during a simulated
// suspend, so the player then reads the status, which keeps them from counting it as closed.
func (p *player) waitUntilActive(ctx context.Context, handler http.Handler) bool {
	for p.isIdle.Load() && wait.Sleep(ctx, reloadInterval) {
		if p.member.clock.suspendedAt.Load() != nil {
			requestPath(ctx, handler, "status.json")
		}
	}
	return ctx.Err() == nil
}

func (p *player) recordResume() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resumeTime = time.Now()
}

// fetchSegment returns listing.index for a listed segment.
func (p *player) fetchSegment(ctx context.Context, handler http.Handler, path string) int {
	response := requestPath(ctx, handler, path)
	if response.Code == http.StatusServiceUnavailable {
		return -1
	}
	if index := p.member.swarm.encoder.findSegment(response.Body.Bytes()); index >= 0 {
		return index
	}
	p.addViolation(audit.Integrity, "answered %s with status %d and %d bytes that are no segment of the encoder", path, response.Code, response.Body.Len())
	return -1
}

func (p *player) addViolation(rule audit.Rule, format string, arguments ...any) {
	p.member.swarm.evidence.addViolation(rule, p.member.name+" "+format, arguments...)
}

func (p *player) addListing(added listing) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added.resumeTime = p.resumeTime
	p.listings = append(p.listings, added)
}

func (p *player) readStatus() viewer.Status {
	if status := p.member.status.Load(); status != nil {
		return status.Live
	}
	return viewer.Status{}
}

// isSteady reports whether the last steadySegmentCount segments were consecutive, from firstIndex or later.
func (p *player) isSteady(firstIndex int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	recent := p.listings[max(0, len(p.listings)-steadySegmentCount):]
	return len(recent) == steadySegmentCount && recent[0].index >= firstIndex && recent[len(recent)-1].index-recent[0].index == len(recent)-1
}

// hasSeenEnd needs no playlist from a viewer that missed segments, because its playlist may be empty.
func (p *player) hasSeenEnd() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := p.readStatus()
	return status.State == viewer.StateEnded && !status.IsOnAir && (p.hasEndList || status.MissedCount > 0)
}

// checkPlayers compares what the players saw with the feed's trace. The history must have ended.
func (s *swarm) checkPlayers() Playback {
	if s.feed == nil {
		return Playback{}
	}
	deadlines := s.checkPublications()
	s.playback.EncodedCount = len(s.encoder.listSegments())
	for _, m := range s.members {
		status := m.player.readStatus()
		m.player.checkListings(deadlines, status)
		m.player.checkCounts(deadlines, status)
		s.playback.OnTimeCount += status.OnTimeCount
		s.playback.MissedCount += status.MissedCount
	}
	return s.playback
}

func (p *player) checkListings(deadlines map[uint64]time.Time, status viewer.Status) {
	previous := listing{index: -1}
	for _, listed := range p.listings {
		if deadline := deadlines[listed.number]; listed.absentUntil.After(deadline) {
			p.addViolation(audit.LiveOrder, "listed segment %d after %v, but its deadline is %v", listed.number, listed.absentUntil, deadline)
		}
		if listed.index < 0 {
			continue
		}
		if deadline := deadlines[listed.number]; listed.resumeTime.After(deadline) {
			p.addViolation(audit.LiveOrder, "served segment %d after a suspend that ended %v past its deadline",
				listed.number, listed.resumeTime.Sub(deadline))
		}
		if (listed.number > previous.number) != (listed.index > previous.index) {
			p.addViolation(audit.LiveOrder, "served the encoder's segments %d and %d as %d and %d", previous.index, listed.index, previous.number, listed.number)
		}
		previous = listed
	}
	if status.OnTimeCount > len(p.listings) && !p.member.isRevoked() {
		p.addViolation(audit.LiveOrder, "reports %d segments on time, but listed only %d", status.OnTimeCount, len(p.listings))
	}
}

// countEncodedSegments returns the number of segments that the encoder wrote from the first that the
// player got to the last, except for those between the end of a stream and the next start.
func (p *player) countEncodedSegments() (count int) {
	previousIndex := -1
	for _, listed := range p.listings {
		if listed.index <= previousIndex {
			continue
		}
		if count++; previousIndex >= 0 && !p.member.swarm.encoder.hasEndBetween(previousIndex, listed.index) {
			count += listed.index - previousIndex - 1
		}
		previousIndex = listed.index
	}
	return count
}

// checkCounts requires that the viewer has counted every published or encoded segment from the first that it
// listed, as on time or as missed. The counts are not synced, so they need a disk that lost nothing.
func (p *player) checkCounts(deadlines map[uint64]time.Time, status viewer.Status) {
	m := p.member
	losesPower := func(fault Fault) bool { return fault.Kind == PowerLoss && fault.Machine == m.name }
	if len(p.listings) == 0 || len(m.diskFaults) > 0 || m.isRevoked() || slices.ContainsFunc(m.swarm.plan.Faults, losesPower) {
		return
	}
	minCount := 0
	for number := range deadlines {
		if number >= p.listings[0].number {
			minCount++
		}
	}
	if minCount = max(minCount, p.countEncodedSegments()); status.OnTimeCount+status.MissedCount < minCount {
		p.addViolation(audit.LiveOrder, "counts %d segments on time and %d missed, expected a sum of at least %d",
			status.OnTimeCount, status.MissedCount, minCount)
	}
	// Two broadcasters that are on air at once both give a segment a number.
	if maxCount := len(m.swarm.encoder.listSegments()); m.swarm.plan.Stream.Standby == nil && status.OnTimeCount+status.MissedCount > maxCount {
		p.addViolation(audit.LiveOrder, "counts %d segments on time and %d missed, but the encoder wrote only %d", status.OnTimeCount, status.MissedCount, maxCount)
	}
}
