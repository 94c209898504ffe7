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

// openScriptedSession completes a handshake with node as a new peer, and returns node's Handshake.
func openScriptedSession(t *testing.T, node, newPeer *testNode) (*memoryConn, *wire.Handshake) {
	t.Helper()
	conn := node.acceptConn(newPeer.member)
	sendMessages(t, conn, &wire.Handshake{Content: packInfo.Content})
	return conn, receiveAnswer[*wire.Handshake](t, conn)
}

func TestHandshakeStatesOnlyADurableRecord(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, newPeer *testNode) {
		record := new(swap.Account).Encode()
		node.ledger.Put(newPeer.member, record)
		_, remote := openScriptedSession(t, node, newPeer)
		node.restartAfter(func() {})
		expectEqual(t, "stated record", string(remote.Account), string(record))
		expectEqual(t, "record after a power loss", string(node.ledger.Get(newPeer.member)), string(record))
	})
}

func TestOnlyARequestForAHeldPieceIsAgreed(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, newPeer *testNode) {
		const heldPiece, missingPiece, offeredPiece = 5, 200, 201
		node.AddSwarm(answeringSwarm{node.pack})
		conn, _ := openScriptedSession(t, node, newPeer)
		sendMessages(t, conn, &wire.Holdings{Data: []byte{offeredPiece}}, &wire.Request{Sequence: 1, Piece: missingPiece})
		receiveAnswer[*wire.Reject](t, conn)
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
	runPair(t, 0, func(t *testing.T, node, newPeer *testNode) {
		conn := node.acceptConn(newPeer.member)
		time.Sleep(9 * time.Second)
		expectEqual(t, "closed after 9 s", conn.closed.Err() != nil, false)
		time.Sleep(2 * time.Second)
		expectEqual(t, "closed after 11 s", conn.closed.Err() != nil, true)
	})
}

func TestPartnerThatDoesNotReadIsDisconnected(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, newPeer *testNode) {
		openScriptedSession(t, node, newPeer)
		synctest.Wait()
		s := node.sessions[newPeer.member]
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

// A complete member polls once in a stall timeout, so its partner would end a session that waits for the poll.
func TestConfirmationReleasesAProvisionalSessionWithoutAPoll(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, newPeer *testNode) {
		holdings := &wire.Holdings{Data: []byte{201}}
		conn, _ := openScriptedSession(t, node, newPeer)
		sendMessages(t, conn, holdings)
		receiveAnswer[*wire.Request](t, conn)

		conn, _ = openScriptedSession(t, node, newPeer) // This withdraws the request.
		sendMessages(t, conn, holdings)
		time.Sleep(20 * testSendDelay)
		sendMessages(t, conn, &wire.Confirm{})
		time.Sleep(20 * testSendDelay)
		expectEqual(t, "close error", conn.Close(), nil)
		expectEqual(t, "requested piece", receiveAnswer[*wire.Request](t, conn).Piece, 201)
	})
}
