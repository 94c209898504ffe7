package trade

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/wire"
)

// backlogRecordingSwarm records PartnerStats.UnsentCount at each successful Pick.
type backlogRecordingSwarm struct {
	*memorySwarm
	unsentCounts *[]int
}

func (m backlogRecordingSwarm) AddPartner(_ time.Time, stats *PartnerStats) Partner {
	return backlogRecordingPartner{&memoryPartner{swarm: m.memorySwarm, stats: stats}, m.unsentCounts}
}

type backlogRecordingPartner struct {
	*memoryPartner
	unsentCounts *[]int
}

func (p backlogRecordingPartner) Pick(now time.Time, isAnswer bool) (wire.PieceID, bool) {
	piece, ok := p.memoryPartner.Pick(now, isAnswer)
	if ok {
		*p.unsentCounts = append(*p.unsentCounts, p.stats.UnsentCount)
	}
	return piece, ok
}

// A swarm's backlog limit holds within a round only if each request is counted before the next Pick.
func TestUnsentCountIncludesEarlierRequestsOfTheRound(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, newPeer *testNode) {
		var actual []int
		node.AddSwarm(backlogRecordingSwarm{node.pack, &actual})
		conn, _ := openScriptedSession(t, node, newPeer)
		sendMessages(t, conn, &wire.Holdings{Data: []byte{201, 202, 203}})
		time.Sleep(2 * time.Second)
		synctest.Wait()
		if expected := []int{0, 1, 2}; !slices.Equal(actual, expected) {
			t.Errorf("UnsentCount at each Pick = %v, expected %v", actual, expected)
		}
	})
}

// The request depth hides only as much delay as this reports.
func TestAgreementDelayCoversASyncOnEachSide(t *testing.T) {
	const syncDelay = 200 * time.Millisecond
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.ledger.syncDelay.Store(int64(syncDelay))
		second.ledger.syncDelay.Store(int64(syncDelay))
		first.connectTo(second, packInfo.Content)
		for len(first.pack.listHeld()) < 160 {
			time.Sleep(syncDelay)
		}
		first.mutex.Lock()
		defer first.mutex.Unlock()
		if actual := first.listOpenSessionsLocked()[0].stats.AgreementDelay; actual < 2*syncDelay {
			t.Errorf("actual %v, expected at least %v", actual, 2*syncDelay)
		}
	})
}
