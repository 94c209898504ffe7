package trade

import (
	"bytes"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/wire"
)

// deltaSwarm has the blocks of local for every piece. Reading one fails with readErr.
type deltaSwarm struct {
	*memorySwarm
	local   delta.BlockSet
	readErr error
}

func (deltaSwarm) HasDeltaBase(wire.PieceID) bool { return true }

func (m deltaSwarm) FindLocalBlocks(piece wire.PieceID, _ *wire.DeltaOffer) delta.LocalBlocks {
	return delta.LocalBlocks{Set: m.local, Read: func(blockIndex int, buffer []byte) ([]byte, error) {
		length := copy(buffer, bytes.Repeat([]byte{byte(piece)}, testPieceSize-blockIndex*wire.BlockSize))
		return buffer[:length], m.readErr
	}}
}

func isBanned(t *testing.T, node, partner *testNode) bool {
	account, err := swap.DecodeAccount(node.ledger.Get(partner.member))
	if err != nil {
		t.Fatal(err)
	}
	return account.Banned()
}

func TestDeltaTransfersOmitLocalBlocksAndStayOneForOne(t *testing.T) {
	for local, expectedBytes := range map[delta.BlockSet]int64{0: testPieceSize, 0b101: wire.BlockSize, 0b011: 100, 0b111: 0} {
		runPair(t, 100, func(t *testing.T, first, second *testNode) {
			first.AddSwarm(deltaSwarm{first.pack, local, nil})
			first.connectTo(second, packInfo.Content)
			time.Sleep(time.Minute)
			expectEqual(t, "pieces with a base", len(first.pack.listHeld()), 200)
			expectEqual(t, "pieces without one", len(second.pack.listHeld()), 200)
			expectEqual(t, "received bytes", first.Totals().ReceivedBytes, 100*expectedBytes)
			expectEqual(t, "sent bytes of the partner", second.Totals().SentBytes, 100*expectedBytes)
			expectEqual(t, "sent bytes", first.Totals().SentBytes, 100*testPieceSize)
		})
	}
}

func TestLostLocalBlockBansNobodyAndItsTransferIsRepeatedWhole(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.AddSwarm(deltaSwarm{first.pack, 0b111, fs.ErrNotExist})
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Second)
		expectEqual(t, "sessions", first.countSessions(), 0)
		expectEqual(t, "banned", isBanned(t, first, second), false)
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Second)
		if count := len(first.pack.listHeld()); count <= 100 {
			t.Errorf("holds %d pieces, expected those of the resumed swaps beyond 100", count)
		}
	})
}

func TestOmittedBlockThatIsNotLocalBansThePartner(t *testing.T) {
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.AddSwarm(sizedSwarm{deltaSwarm{first.pack, 0b001, nil}})
		second.intercept = func(block *wire.Block) bool { block.Data = nil; return true }
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Second)
		expectEqual(t, "banned", isBanned(t, first, second), true)
		expectEqual(t, "pieces", len(first.pack.listHeld()), 100)
	})
}

// sizedSwarm rejects an empty block, as a Merkle proof does.
type sizedSwarm struct{ deltaSwarm }

type sizedVerifier struct{ fillVerifier }

func (sizedSwarm) VerifyProof(piece wire.PieceID, _ []byte) (BlockVerifier, error) {
	return sizedVerifier{fillVerifier(piece)}, nil
}

func (v sizedVerifier) VerifyBlock(blockIndex int, data []byte) error {
	if len(data) == 0 {
		return fs.ErrInvalid
	}
	return v.fillVerifier.VerifyBlock(blockIndex, data)
}

// An offer can be all that a partner needs of a piece, so it is limited like a block.
func TestPartnerThatNeverDeliversGetsOneOffer(t *testing.T) {
	runPair(t, 0, func(t *testing.T, node, newPeer *testNode) {
		node.AddSwarm(answeringSwarm{node.pack})
		conn, _ := openScriptedSession(t, node, newPeer)
		sendMessages(t, conn, &wire.Holdings{Data: []byte{201, 202, 203, 204}})
		for sequence := range uint64(4) {
			sendMessages(t, conn, &wire.Request{Sequence: sequence + 1, Piece: wire.PieceID(sequence), IsDelta: true})
		}
		time.Sleep(100 * time.Millisecond)
		sendMessages(t, conn, &wire.Confirm{Sequence: 4}, &wire.Block{Sequence: 1, Data: []byte{201}})
		offerCount := 0
		for range 10 {
			time.Sleep(10 * time.Millisecond)
			for synctest.Wait(); len(conn.inbound) > 0; {
				if message, _ := conn.Receive(); hasType[*wire.DeltaOffer](message) {
					offerCount++
					sendMessages(t, conn, &wire.DeltaReply{Transfer: uint64(offerCount), Local: 0b111})
				}
			}
		}
		expectEqual(t, "offers", offerCount, 1)
		sendMessages(t, conn, &wire.DeltaReply{Transfer: 1})
		synctest.Wait()
		expectEqual(t, "sessions after a second reply", node.countSessions(), 0)
	})
}
