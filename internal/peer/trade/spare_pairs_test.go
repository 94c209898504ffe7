package trade

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

// newViewerEngine returns an engine whose members 1 to urgentCount have sessions of a stream that can spare pairs, and the next packCount ones of a pack.
func newViewerEngine(urgentCount, packCount int) (e *Engine, stream, pack *swarmState) {
	e = &Engine{sessions: map[identity.MemberID]*session{}}
	stream = &swarmState{info: liveInfo, config: RoundConfig{CanSparePairs: true, StallTimeout: time.Hour}}
	pack = &swarmState{info: packInfo}
	for member := identity.MemberID(1); int(member) <= urgentCount+packCount; member++ {
		if e.sessions[member] = (&session{member: member, swarm: stream, hasReceivedPiece: true}); int(member) > urgentCount {
			e.sessions[member].swarm = pack
		}
	}
	return e, stream, pack
}

func TestStreamSparesAThirdOfItsPairsAndKeepsThree(t *testing.T) {
	for _, test := range []struct {
		urgentCount, packCount int
		expected               bool
	}{{3, 0, false}, {4, 0, true}, {4, 1, false}, {5, 1, true}, {15, 3, true}, {15, 4, false}} {
		e, _, pack := newViewerEngine(test.urgentCount, test.packCount)
		if actual := e.mayDialOverLocked(pack, e.sessions[1]); actual != test.expected {
			t.Errorf("%+v: the pack may take a pair: %v", test, actual)
		}
	}
}

func TestPackTakesNoPairThatTheStreamMayNeed(t *testing.T) {
	for name, change := range map[string]func(*Engine, *swarmState){
		"the stream is short":      func(_ *Engine, stream *swarmState) { stream.config.CanSparePairs = false },
		"a pair was just taken":    func(e *Engine, _ *swarmState) { e.sparePairTime = time.Now() },
		"a partner has not traded": func(e *Engine, _ *swarmState) { e.sessions[2].hasReceivedPiece = false },
	} {
		e, stream, pack := newViewerEngine(4, 0)
		change(e, stream)
		expectEqual(t, name, e.mayDialOverLocked(pack, e.sessions[1]), false)
	}
}

func TestStreamTakesBackAPairThatIsIdleOrThatItNeeds(t *testing.T) {
	e, stream, _ := newViewerEngine(3, 1)
	packSession := e.sessions[4]
	expectEqual(t, "dials a busy pair", e.mayDialOverLocked(stream, packSession), false)
	packSession.idleStart = time.Now().Add(-2 * stream.config.StallTimeout)
	expectEqual(t, "dials an idle pair", e.mayDialOverLocked(stream, packSession), true)
	packSession.idleStart, stream.config.CanSparePairs = time.Now(), false
	expectEqual(t, "dials a busy pair while it is short", e.mayDialOverLocked(stream, packSession), true)
}
