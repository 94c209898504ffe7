package trade

import (
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

func TestPartnerThatKeepsLeavingWithoutABlockIsRefusedForAWhile(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, newPeer *testNode) {
		const offeredPiece = 201
		for range maxAbortCount {
			conn, _ := openScriptedSession(t, node, newPeer)
			sendMessages(t, conn, &wire.Holdings{Data: []byte{offeredPiece}})
			receiveAnswer[*wire.Request](t, conn)
			_ = conn.Close()
			time.Sleep(2 * time.Second)
		}
		conn := node.acceptConn(newPeer.member)
		sendMessages(t, conn, &wire.Handshake{Content: packInfo.Content})
		time.Sleep(100 * time.Millisecond)
		expectEqual(t, "closed at once", conn.closed.Err() != nil, true)
		time.Sleep(10 * time.Minute)
		openScriptedSession(t, node, newPeer)
	})
}
