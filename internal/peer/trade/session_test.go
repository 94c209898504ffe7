package trade

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

func sendMessages(t *testing.T, conn *memoryConn, messages ...wire.Message) {
	t.Helper()
	if err := conn.Send(messages...); err != nil {
		t.Fatal(err)
	}
}

// receiveAnswer returns the next message other than Holdings, which must be an M.
func receiveAnswer[M wire.Message](t *testing.T, conn *memoryConn) M {
	t.Helper()
	for {
		message, err := conn.Receive()
		answer, matches := message.(M)
		if matches {
			return answer
		}
		if !hasType[*wire.Holdings](message) {
			t.Fatalf("actual %T and error %v, expected %T", message, err, answer)
		}
	}
}

// openScriptedSession completes a handshake with node as a stranger, and returns node's Hello.
func openScriptedSession(t *testing.T, node, stranger *testNode) (*memoryConn, *wire.Hello) {
	t.Helper()
	conn := node.acceptConn(stranger.member)
	sendMessages(t, conn, &wire.Hello{Content: packInfo.Content})
	return conn, receiveAnswer[*wire.Hello](t, conn)
}

func TestHelloStatesOnlyADurableRecord(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, stranger *testNode) {
		record := new(swap.Account).Encode()
		node.ledger.Put(stranger.member, record)
		_, hello := openScriptedSession(t, node, stranger)
		node.restartAfter(func() {})
		expectEqual(t, "stated record", string(hello.Account), string(record))
		expectEqual(t, "record after a power loss", string(node.ledger.Get(stranger.member)), string(record))
	})
}

func TestOnlyARequestForAHeldPieceIsAgreed(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, stranger *testNode) {
		const heldPiece, missingPiece, offeredPiece = 5, 200, 201
		node.AddSwarm(answeringSwarm{node.pack})
		conn, _ := openScriptedSession(t, node, stranger)
		sendMessages(t, conn, &wire.Holdings{Data: []byte{offeredPiece}}, &wire.Request{Sequence: 1, Piece: missingPiece})
		receiveAnswer[*wire.Decline](t, conn)
		sendMessages(t, conn, &wire.Request{Sequence: 1, Piece: heldPiece})
		expectEqual(t, "piece of the answer", receiveAnswer[*wire.Request](t, conn).Piece, offeredPiece)
	})
}

// answeringSwarm requests a piece only in answer to a request.
type answeringSwarm struct{ *memorySwarm }

func (m answeringSwarm) AddPartner(_ time.Time, stats *PartnerStats) Partner {
	return answeringPartner{&memoryPartner{swarm: m.memorySwarm, stats: stats}}
}

type answeringPartner struct{ *memoryPartner }

func (p answeringPartner) Pick(now time.Time, isAnswer bool) (wire.PieceID, bool) {
	if !isAnswer {
		return 0, false
	}
	return p.memoryPartner.Pick(now, isAnswer)
}

func TestSilentConnectionIsClosedAfterTenSeconds(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, stranger *testNode) {
		conn := node.acceptConn(stranger.member)
		time.Sleep(9 * time.Second)
		expectEqual(t, "closed after 9 s", conn.closed.Err() != nil, false)
		time.Sleep(2 * time.Second)
		expectEqual(t, "closed after 11 s", conn.closed.Err() != nil, true)
	})
}

func TestPartnerThatDoesNotReadIsDisconnected(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, stranger *testNode) {
		openScriptedSession(t, node, stranger)
		synctest.Wait()
		s := node.sessions[stranger.member]
		for range connBufferLength + 2000 {
			s.postMessage(&wire.PeerInfo{})
			time.Sleep(testSendDelay)
		}
		expectEqual(t, "cause", s.updateState(func() error { return nil }), errStalled)
	})
}

// fullSwarm has no free slot.
type fullSwarm struct{ *memorySwarm }

func (fullSwarm) AddPartner(time.Time, *PartnerStats) Partner { return nil }

func TestPairWithoutARequestLeavesNoRecord(t *testing.T) {
	for name, isRefused := range map[string]bool{"no free slot": true, "nothing to trade": false} {
		runPair(t, 0, func(t *testing.T, first, second *testNode) {
			second.AddSwarm(newMemorySwarm(packInfo, 0, 100))
			if isRefused {
				second.AddSwarm(fullSwarm{second.pack})
			}
			first.connectTo(second, packInfo.Content)
			time.Sleep(time.Minute)
			first.crash()
			second.crash()
			expectEqual(t, name+": records", len(first.ledger.Members())+len(second.ledger.Members()), 0)
		})
	}
}
