package trade

import (
	"io"
	"testing"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

// abortingSwarm agrees swaps, and ends the session instead of sending a block.
type abortingSwarm struct{ *memorySwarm }

func (abortingSwarm) ReadPiece(wire.PieceID, []byte) (proof, data []byte, err error) {
	return nil, nil, io.ErrUnexpectedEOF
}

func TestPartnerThatKeepsLeavingWithoutABlockIsRefusedForAWhile(t *testing.T) {
	runPair(t, 30, func(t *testing.T, node, partner *testNode) {
		partner.AddSwarm(abortingSwarm{partner.pack})
		for range maxAbortCount {
			expectEqual(t, "skipped before the last abort", node.shouldSkip(partner.member, &swarmState{}), false)
			partner.connectTo(node, packInfo.Content)
			time.Sleep(2 * time.Second)
		}
		conn := node.acceptConn(partner.member)
		sendMessages(t, conn, &wire.Handshake{Content: packInfo.Content})
		receiveAnswer[*wire.Close](t, conn)
		time.Sleep(10 * time.Minute)
		openScriptedSession(t, node, partner)
	})
}

func TestFailedSyncsOfTheOwnLedgerRefuseNoPartner(t *testing.T) {
	runPair(t, 30, func(t *testing.T, node, partner *testNode) {
		ended := &session{engine: node.Engine, member: partner.member, swarm: node.swarms[packInfo.Content], reserved: []wire.PieceID{100}}
		node.mutex.Lock()
		for range maxAbortCount {
			node.recordBackoffLocked(time.Now(), ended, &ledger.SyncError{Err: disk.ErrFull})
		}
		node.mutex.Unlock()
		openScriptedSession(t, node, partner)
	})
}

func TestRepeatedRefusalsSlowTheRedials(t *testing.T) {
	runPair(t, 30, func(t *testing.T, node, partner *testNode) {
		const period = 10 * time.Minute
		swarm, dialCount := node.swarms[packInfo.Content], 0
		partner.RemoveSwarm(t.Context(), packInfo.Content)
		for start := time.Now(); time.Since(start) < period; time.Sleep(100 * time.Millisecond) {
			if !node.shouldSkip(partner.member, swarm) {
				node.connectTo(partner, packInfo.Content)
				dialCount++
			}
		}
		if limit := 2*promptRedialCount + int(period/(2*testStallTimeout)); dialCount > limit || dialCount < promptRedialCount {
			t.Errorf("actual %d dials in %v, expected %d to %d", dialCount, period, promptRedialCount, limit)
		}
	})
}
