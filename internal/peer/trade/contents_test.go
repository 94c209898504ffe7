package trade

import (
	"errors"
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

var buildInfo = SwarmInfo{Content: 3, PieceSize: testPieceSize, IsPreferred: true}

// seekingSwarm is a memorySwarm with a free slot. Its engine must not dial.
type seekingSwarm struct{ *memorySwarm }

func (s seekingSwarm) PlanRound(now time.Time) RoundConfig {
	config := s.memorySwarm.PlanRound(now)
	config.FreeSlots = 1
	return config
}

func (n *testNode) seekPackPartners() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	swarm := n.swarms[packInfo.Content]
	swarm.Swarm, swarm.dialCount = seekingSwarm{n.pack}, maxConcurrentDials
}

func TestBuildWithNothingToSwapLeavesThePairToThePack(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		for _, node := range []*testNode{first, second} {
			node.seekPackPartners()
			node.AddSwarm(newMemorySwarm(buildInfo, 0, 5))
		}
		first.connectTo(second, buildInfo.Content)
		time.Sleep(5 * time.Second)
		expectEqual(t, "skipped for the pack", first.shouldSkip(second.member, first.swarms[packInfo.Content]), false)
		expectEqual(t, "skipped for the build", second.shouldSkip(first.member, second.swarms[buildInfo.Content]), true)
		first.connectTo(second, packInfo.Content)
		time.Sleep(5 * time.Second)
		expectEqual(t, "pieces of the pack", len(first.pack.listHeld()), 200)
	})
}

// stallAfter has the staller deliver no block beyond the swap of lastSequence, and waits until its partner has ended the session.
func stallAfter(node, staller *testNode, content wire.ContentID, lastSequence uint64) {
	staller.intercept = func(block *wire.Block) bool { return block.Sequence <= lastSequence }
	node.connectTo(staller, content)
	time.Sleep(3 * testStallTimeout)
}

func TestStallAfterShortPiecesIsNoRefusal(t *testing.T) {
	runPair(t, 0, func(t *testing.T, first, second *testNode) {
		preRoll := SwarmInfo{Content: liveInfo.Content, PieceSize: 4 * testPieceSize, IsUrgent: true}
		first.AddSwarm(shortPieceSwarm{newMemorySwarm(preRoll, 0, 10)})
		second.AddSwarm(shortPieceSwarm{newMemorySwarm(preRoll, 10, 10)})
		stallAfter(first, second, preRoll.Content, 1)
		expectEqual(t, "bytes received", first.Totals().ReceivedBytes, shortPieceSize)
		expectEqual(t, "skipped", first.shouldSkip(second.member, first.swarms[preRoll.Content]), false)
	})
}

const shortPieceSize = 64

// shortPieceSwarm has pieces far below their nominal size, as the pre-roll of a stream has.
type shortPieceSwarm struct{ *memorySwarm }

func (s shortPieceSwarm) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	return s.memorySwarm.ReadPiece(piece, buffer[:shortPieceSize])
}

func (shortPieceSwarm) VerifyProof(piece wire.PieceID, _ []byte) (BlockVerifier, error) {
	return shortVerifier{fillVerifier(piece)}, nil
}

type shortVerifier struct{ fillVerifier }

func (shortVerifier) Length() int { return shortPieceSize }

func TestRefusalForAPackDoesNotBarAStream(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.AddSwarm(newMemorySwarm(liveInfo, 0, 1))
		second.pack.extraStallTimeout.Store(int64(time.Hour)) // Otherwise both time out at once, and either may close first.
		stallAfter(first, second, packInfo.Content, 0)
		expectEqual(t, "skipped for the pack", first.shouldSkip(second.member, first.swarms[packInfo.Content]), true)
		laterPack := SwarmInfo{Content: packInfo.Content + 100, PieceSize: packInfo.PieceSize}
		first.AddSwarm(newMemorySwarm(laterPack, 0, 1))
		expectEqual(t, "skipped for another pack", first.shouldSkip(second.member, first.swarms[laterPack.Content]), true)
		expectEqual(t, "skipped for the stream", first.shouldSkip(second.member, first.swarms[liveInfo.Content]), false)
	})
}

func TestStreamThatAnOpenSwapOfAnAbsentPackBlocksIsReported(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		stallAfter(first, second, packInfo.Content, 2)
		first.RemoveSwarm(t.Context(), packInfo.Content)
		for _, node := range []*testNode{first, second} {
			node.AddSwarm(newMemorySwarm(liveInfo, int(node.member), 1))
		}
		second.connectTo(first, liveInfo.Content)
		time.Sleep(time.Second)
		expectEqual(t, "the member without the pack is blocked", first.GetBlockedStreamTime().IsZero(), false)
		expectEqual(t, "its partner is blocked", second.GetBlockedStreamTime().IsZero(), true)
	})
}

// owingSwarm cannot read any piece, and awaits each.
type owingSwarm struct{ *memorySwarm }

func (owingSwarm) ReadPiece(wire.PieceID, []byte) (_, _ []byte, _ error) {
	return nil, nil, errors.New("the piece is not held")
}

func (owingSwarm) IsAwaited(wire.PieceID) bool { return true }

func TestPartnerDoesNotPenalizeAMemberThatFetchesAnOwedPieceAgain(t *testing.T) {
	runPair(t, 100, func(t *testing.T, debtor, creditor *testNode) {
		debtor.RemoveSwarm(t.Context(), packInfo.Content)
		debtor.AddSwarm(owingSwarm{debtor.pack})
		for range 2 * maxAbortCount {
			creditor.connectTo(debtor, packInfo.Content)
			time.Sleep(2 * time.Second)
		}
		expectEqual(t, "skipped while it owes", debtor.shouldSkip(creditor.member, debtor.swarms[packInfo.Content]), true)
		debtor.RemoveSwarm(t.Context(), packInfo.Content)
		debtor.AddSwarm(debtor.pack)
		debtor.connectTo(creditor, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "pieces of the creditor", len(creditor.pack.listHeld()), 200)
	})
}

func TestRequestForAFragmentThatCrossesOneForAPieceEndsNoSession(t *testing.T) {
	runPair(t, 100, func(t *testing.T, node, _ *testNode) {
		conn := node.acceptConn(2)
		expectEqual(t, "error", conn.Send(&wire.Handshake{Content: packInfo.Content}, &wire.Holdings{Data: []byte{200}}), nil)
		receiveRequest := func() *wire.Request {
			for {
				message, err := conn.Receive()
				if request, isRequest := message.(*wire.Request); isRequest || err != nil {
					return request
				}
			}
		}
		crossed := *receiveRequest()
		expectEqual(t, "error", conn.Send(&wire.Request{Sequence: crossed.Sequence, Piece: wire.NewFragmentID(7, 0)}), nil)
		if repeated := receiveRequest(); repeated == nil || *repeated != crossed {
			t.Errorf("actual next request %+v, expected %+v again", repeated, crossed)
		}
	})
}
