package trade

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

// testPaddingSize ends a transfer within its first block.
const testPaddingSize = testPieceSize - 1000

// paddedSwarm has testPaddingSize zeros at the end of each piece for which isPadded is true.
type paddedSwarm struct {
	*memorySwarm
	isPadded func(wire.PieceID) bool
}

func (m paddedSwarm) MeasurePadding(piece wire.PieceID) int {
	if m.isPadded(piece) {
		return testPaddingSize
	}
	return 0
}

func (m paddedSwarm) ReadPiece(piece wire.PieceID, _ []byte) (proof, data []byte, err error) {
	data = bytes.Repeat([]byte{byte(piece) | 1}, testPieceSize)
	clear(data[testPieceSize-m.MeasurePadding(piece):])
	return nil, data, nil
}

func (m paddedSwarm) VerifyProof(piece wire.PieceID, _ []byte) (BlockVerifier, error) {
	_, data, err := m.ReadPiece(piece, nil)
	return exactVerifier(data), err
}

func (m paddedSwarm) WritePiece(piece wire.PieceID, proof, data []byte) error {
	if _, expected, _ := m.ReadPiece(piece, nil); !bytes.Equal(data, expected) {
		return errors.New("the piece differs")
	}
	return m.memorySwarm.WritePiece(piece, proof, data)
}

func (m paddedSwarm) AddPartner(now time.Time, stats *PartnerStats) Partner {
	return ascendingPartner{m.memorySwarm.AddPartner(now, stats)}
}

// ascendingPartner picks the pieces in the order of their indexes.
type ascendingPartner struct{ Partner }

func (p ascendingPartner) ApplyAnnouncement(data []byte) error {
	return p.Partner.ApplyAnnouncement(slices.Sorted(slices.Values(data)))
}

type exactVerifier []byte

func (v exactVerifier) Length() int { return len(v) }

func (v exactVerifier) VerifyBlock(blockIndex int, data []byte) error {
	if !bytes.Equal(data, v[blockIndex*wire.BlockSize:min((blockIndex+1)*wire.BlockSize, len(v))]) {
		return errors.New("hash mismatch")
	}
	return nil
}

func runPaddedPair(t *testing.T, isPadded func(wire.PieceID) bool, test func(t *testing.T, first, second *testNode)) {
	t.Helper()
	runPair(t, 100, func(t *testing.T, first, second *testNode) {
		first.AddSwarm(paddedSwarm{first.pack, isPadded})
		second.AddSwarm(paddedSwarm{second.pack, isPadded})
		test(t, first, second)
	})
}

func TestPartnersOmitEachOthersPadding(t *testing.T) {
	const paddedCount = 4 // of each side's 100 pieces
	runPaddedPair(t, func(piece wire.PieceID) bool { return piece%25 == 24 }, func(t *testing.T, first, second *testNode) {
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Minute)
		for _, node := range []*testNode{first, second} {
			expectEqual(t, "pieces", len(node.pack.listHeld()), 200)
			expectEqual(t, "sent bytes", node.Totals().SentBytes, 100*testPieceSize-paddedCount*testPaddingSize)
		}
	})
}

func TestPartnerWithOnlyPaddedPiecesSavesTwoPiecesOverAllSessions(t *testing.T) {
	runPaddedPair(t, func(piece wire.PieceID) bool { return piece >= 100 }, func(t *testing.T, first, second *testNode) {
		for range 10 {
			first.connectTo(second, packInfo.Content)
			time.Sleep(30 * testSendDelay)
		}
		time.Sleep(time.Minute)
		expectEqual(t, "pieces", len(second.pack.listHeld()), 200)
		if actual, limit := first.Totals().ReceivedBytes, int64(98*testPieceSize); actual < limit {
			t.Errorf("actual %d bytes received for 100 whole pieces, expected at least %d", actual, limit)
		}
	})
}

func TestShortBlockOfAnotherLengthBansThePartner(t *testing.T) {
	runPaddedPair(t, func(piece wire.PieceID) bool { return piece >= 100 }, func(t *testing.T, first, second *testNode) {
		second.intercept = func(block *wire.Block) bool {
			if block.Index < 2 && len(block.Data) < wire.BlockSize {
				block.Data = append(bytes.Clone(block.Data), 0) // It still matches the piece.
			}
			return true
		}
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Second)
		expectEqual(t, "banned", isBanned(t, first, second), true)
	})
}

func TestPartnerOfAnEarlierReleaseIsAskedForNoOmission(t *testing.T) {
	for _, canOmitPadding := range []bool{false, true} {
		runPaddedPair(t, func(wire.PieceID) bool { return true }, func(t *testing.T, node, newPeer *testNode) {
			conn := node.acceptConn(newPeer.member)
			sendMessages(t, conn, &wire.Handshake{Content: packInfo.Content, CanOmitPadding: canOmitPadding}, &wire.Holdings{Data: []byte{201, 202}})
			receiveAnswer[*wire.Handshake](t, conn)
			receiveAnswer[*wire.Request](t, conn)
			expectEqual(t, "the second request has an omission", receiveAnswer[*wire.Request](t, conn).OmittedSize > 0, canOmitPadding)
		})
	}
}

// The first delivery may have omitted them, and a crash may have lost that receipt.
func TestZerosAtTheEndOfAResumedTransferEarnNoCredit(t *testing.T) {
	isPadded := func(wire.PieceID) bool { return true }
	runPaddedPair(t, isPadded, func(t *testing.T, first, second *testNode) {
		restartSecond := func() {
			second.restartAfter(func() { second.pack = newMemorySwarm(packInfo, 100, 1) })
			second.AddSwarm(paddedSwarm{second.pack, isPadded})
		}
		restartSecond()
		second.intercept = func(*wire.Block) bool { return false }
		first.connectTo(second, packInfo.Content)
		time.Sleep(time.Second)
		restartSecond()
		second.intercept = nil
		second.connectTo(first, packInfo.Content)
		time.Sleep(time.Second)
		first.crash()
		expectEqual(t, "pieces", len(first.pack.listHeld()), 101)
		record := wire.NewCursor(first.ledger.Get(second.member))
		for range 5 { // The version and the counters precede the delivered bytes.
			record.ReadUvarint(math.MaxUint64)
		}
		expectEqual(t, "delivered bytes", record.ReadUvarint(math.MaxUint64), testPieceSize-testPaddingSize)
	})
}
