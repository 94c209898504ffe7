package systemsim

import (
	"context"
	"encoding/json"
	"fmt"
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
	"pollen/internal/protocol/trace"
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
	// absences has the periods in which the player could not reload. The last reload ended at reloadedAt.
	absences   [][2]time.Time
	reloadedAt time.Time
}

// listing is the first appearance of a segment in the playlist of one process.
type listing struct {
	number uint64
	// index is the encoder's, or -1 if the process ended before it served the segment.
	index    int
	identity segmentIdentity
	// status is the viewer's after it had served the segment.
	status viewer.Status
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
	isListed, lastNumber, hasReloaded := map[uint64]bool{}, uint64(0), false
	for absentUntil := time.Now(); wait.Sleep(ctx, reloadInterval); absentUntil = time.Now() {
		if !p.waitUntilActive(ctx, handler) {
			return
		}
		requestTime := time.Now()
		response := requestPath(ctx, handler, hls.PlaylistName)
		playlist := response.Body.String()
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
			added := listing{number: number, absentUntil: absentUntil}
			added.index, added.identity = p.fetchSegment(ctx, handler, line)
			if response := requestPath(ctx, handler, "status.json"); response.Code != http.StatusOK || json.Unmarshal(response.Body.Bytes(), &added.status) != nil {
				added.index = -1
			}
			p.addListing(added)
		}
		p.mutex.Lock()
		if response.Code == http.StatusOK {
			if !hasReloaded || requestTime.Sub(p.reloadedAt) > 2*reloadInterval {
				p.absences = append(p.absences, [2]time.Time{p.reloadedAt, time.Now()})
			}
			p.reloadedAt, hasReloaded = time.Now(), true
		}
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

// fetchSegment returns listing.index and listing.identity for a listed segment.
func (p *player) fetchSegment(ctx context.Context, handler http.Handler, path string) (int, segmentIdentity) {
	response := requestPath(ctx, handler, path)
	if response.Code == http.StatusServiceUnavailable {
		return -1, segmentIdentity{}
	}
	if index, identity := p.member.swarm.findSegment(response.Body.Bytes()); index >= 0 {
		return index, identity
	}
	p.addViolation(audit.Integrity, "answered %s with status %d and %d bytes that are no segment of the encoder", path, response.Code, response.Body.Len())
	return -1, segmentIdentity{}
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
	publications, deadlines := s.checkPublications()
	runs := s.checkIdentities(publications)
	s.playback.EncodedCount = s.countEncodedIndexes()
	for _, m := range s.members {
		status := m.player.readStatus()
		m.player.checkListings(deadlines, status)
		m.player.checkCounts(publications, deadlines, runs, status)
		s.playback.OnTimeCount += status.OnTimeCount
		s.playback.MissedCount += status.MissedCount
		s.playback.InterruptionCount += status.InterruptionCount
	}
	return s.playback
}

func (p *player) checkListings(deadlines map[uint64]time.Time, status viewer.Status) {
	latest := map[*encoder]listing{}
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
		// Only a viewer that has lost its state may serve a segment again, and only under the same number.
		previous, hasPrevious := latest[listed.identity.encoder]
		mayForget := len(p.member.diskFaults) > 0 && listed.number <= previous.number
		if hasPrevious && (listed.number > previous.number != (listed.index > previous.index) || listed.index <= previous.index && !mayForget) {
			p.addViolation(audit.LiveOrder, "served the encoder's segments %d and %d as %d and %d", previous.index, listed.index, previous.number, listed.number)
		}
		latest[listed.identity.encoder] = listed
	}
	// A segment that is released while the player is away may be withdrawn, or end with its process.
	releaseCount, unlisted := len(p.listings), []string{}
	p.member.visitEvents(func(event trace.Event) {
		releasedAt := time.Unix(0, event.Time)
		isAway := func(absence [2]time.Time) bool {
			return !releasedAt.Before(absence[0]) && releasedAt.Before(absence[1])
		}
		isListed := func(listed listing) bool { return listed.number == event.Sequence }
		if event.Kind != trace.ChunkPlayed || slices.ContainsFunc(p.listings, isListed) {
			return
		}
		if slices.ContainsFunc(p.absences, isAway) {
			releaseCount++
		} else {
			unlisted = append(unlisted, fmt.Sprint(event.Sequence, " at ", releasedAt.Sub(p.member.swarm.start)))
		}
	})
	if status.OnTimeCount > releaseCount && !p.member.isRevoked() {
		p.addViolation(audit.LiveOrder, "reports %d segments on time, but released only %d; unlisted: %v", status.OnTimeCount, releaseCount, unlisted)
	}
}
