package trade

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// extraBytes is what a donor gives beyond one for one in an uneven swap.
const extraBytes = 2 * testPieceSize

func (m *memorySwarm) AddUnevenPartner(now time.Time, stats *PartnerStats) Partner {
	return m.AddPartner(now, stats)
}

func newTestCap(maxBytes int64) DonationCap {
	return DonationCap{Pack: swap.NewPackKey(0), MaxBytes: maxBytes}
}

func (n *testNode) donateTo(recipient *testNode, capBytes int64) {
	conn := recipient.acceptConn(n.member)
	n.goroutines.Go(func() { _ = n.Donate(n.ctx, conn, packInfo.Content, newTestCap(capBytes)) })
}

func TestPairMakesOneUnevenSwapAndThenTradesOneForOne(t *testing.T) {
	runPair(t, 30, func(t *testing.T, donor, recipient *testNode) {
		for range 2 {
			donor.donateTo(recipient, 10*extraBytes)
			time.Sleep(time.Minute)
			recipient.donateTo(donor, 10*extraBytes)
			time.Sleep(time.Minute)
			expectEqual(t, "pieces of the donor", len(donor.pack.listHeld()), 101)
			expectEqual(t, "pieces of the recipient", len(recipient.pack.listHeld()), 33)
			expectEqual(t, "sessions", donor.countSessions()+recipient.countSessions(), 0)
			expectEqual(t, "donor's totals", donor.Totals().Donations, Donations{DonatedBytes: extraBytes})
			expectEqual(t, "recipient's totals", recipient.Totals().Donations, Donations{DonationReceivedBytes: extraBytes})
			expectEqual(t, "CanDonate", donor.CanDonate(recipient.member, packInfo.Content, newTestCap(10*extraBytes)), false)
			donor.restartAfter(func() {})
			recipient.restartAfter(func() {})
		}
		donor.connectTo(recipient, packInfo.Content)
		time.Sleep(time.Minute)
		expectEqual(t, "final pieces of the donor", len(donor.pack.listHeld()), 130)
		expectEqual(t, "final pieces of the recipient", len(recipient.pack.listHeld()), 62)
	})
}

func TestCapHoldsAcrossConcurrentSessionsAndRestarts(t *testing.T) {
	runPair(t, 0, func(t *testing.T, donor, _ *testNode) {
		const capBytes = 3*extraBytes + testPieceSize
		for batch := range identity.MemberID(2) {
			for index := range identity.MemberID(5) {
				member := 100 + 5*batch + index
				donor.donateTo(startNode(t, member, newMemorySwarm(packInfo, int(member), 1)), capBytes)
			}
			time.Sleep(time.Minute)
			expectEqual(t, "pieces of the donor", len(donor.pack.listHeld()), 103)
			donor.restartAfter(func() {})
		}
	})
}

func TestDonationCountsAgainstItsOwnPackUnlessThatIsUnknown(t *testing.T) {
	runPair(t, 30, func(t *testing.T, donor, recipient *testNode) {
		otherCap := DonationCap{Pack: swap.NewPackKey(7), MaxBytes: extraBytes}
		donor.donateTo(recipient, extraBytes)
		time.Sleep(time.Minute)
		for range 2 {
			expectEqual(t, "room of the same pack", donor.DonationRoom(newTestCap(extraBytes)), 0)
			expectEqual(t, "room of another pack", donor.DonationRoom(otherCap), extraBytes)
			donor.restartAfter(func() {})
		}
		conn := donor.runConn(recipient.member, func(conn Conn) { _ = donor.Donate(donor.ctx, conn, packInfo.Content, otherCap) })
		message, err := conn.Receive()
		handshake, isHandshake := message.(*wire.Handshake)
		if !isHandshake || handshake.Account[0] != 3 {
			t.Fatalf("actual message %+v with error %v, expected a Handshake with a record of version 3", message, err)
		}
		donor.restartAfter(func() {
			donor.ledger.Put(recipient.member, handshake.Account)
			expectEqual(t, "error of Sync", donor.ledger.Sync(), nil)
		})
		expectEqual(t, "room with a record of version 3", donor.DonationRoom(newTestCap(extraBytes))+donor.DonationRoom(otherCap), 0)
	})
}

func TestUnconfirmedSessionsFreeNoDonationRoom(t *testing.T) {
	runPair(t, 30, func(t *testing.T, donor, recipient *testNode) {
		donor.restartAfter(func() {
			unanswered := new(swap.Session)
			unanswered.RequestUnevenSwap(swap.Swap{Content: packInfo.Content, PieceSize: testPieceSize, DownloadPiece: 100}, swap.NewPackKey(0))
			donor.ledger.Put(recipient.member, unanswered.Encode())
			expectEqual(t, "error of Sync", donor.ledger.Sync(), nil)
		})
		for range 3 {
			conn := donor.acceptConn(recipient.member)
			expectEqual(t, "error of Send", conn.Send(&wire.Handshake{Content: packInfo.Content, History: recipient.ledger.History()}), nil)
			_, err := conn.Receive()
			expectEqual(t, "error", errors.Join(err, conn.Close()), nil)
			time.Sleep(time.Minute)
		}
		expectEqual(t, "room", donor.DonationRoom(newTestCap(extraBytes)), 0)
	})
}

func TestDonorThatMayHaveLostRecordsHasNoRoom(t *testing.T) {
	runPair(t, 1, func(t *testing.T, unverified, wiped *testNode) {
		unverified.isUnverified = true
		wiped.ledger.recordLoss()
		expectEqual(t, "room", unverified.DonationRoom(newTestCap(extraBytes))+wiped.DonationRoom(newTestCap(extraBytes)), 0)
	})
}

func TestRejectedUnevenSwapUsesNoRoomAndReservesNothing(t *testing.T) {
	runPair(t, 2, func(t *testing.T, recipient, donor *testNode) {
		donor.donateTo(recipient, extraBytes)
		time.Sleep(time.Minute)
		expectEqual(t, "bytes sent", donor.Totals().SentBytes+recipient.Totals().SentBytes, 0)
		expectEqual(t, "reservations", donor.pack.countReserved()+recipient.pack.countReserved(), 0)
		expectEqual(t, "CanDonate", donor.CanDonate(recipient.member, packInfo.Content, newTestCap(extraBytes)), true)
	})
}

func TestRecipientThatSendsNothingGetsOneBlock(t *testing.T) {
	runPair(t, 30, func(t *testing.T, donor, recipient *testNode) {
		recipient.intercept = func(*wire.Block) bool { return false }
		donor.donateTo(recipient, extraBytes)
		time.Sleep(time.Minute)
		expectEqual(t, "bytes sent", donor.Totals().SentBytes, wire.BlockSize)
	})
}

func TestUnevenSwapIsWholeOrAbsentAfterALossOfPowerAtAnyTime(t *testing.T) {
	for delay := time.Duration(0); delay < 30*testSendDelay; delay += testSendDelay / 2 {
		runPair(t, 1, func(t *testing.T, donor, recipient *testNode) {
			donor.donateTo(recipient, extraBytes)
			time.Sleep(delay)
			donor.restartAfter(func() { recipient.restartAfter(func() {}) })
			recipient.connectTo(donor, packInfo.Content)
			time.Sleep(time.Minute)
			donor.crash()
			expectEqual(t, "pieces of the donor", len(donor.pack.listHeld()), 101)
			expectEqual(t, "pieces of the recipient", len(recipient.pack.listHeld()), 2+2*int(donor.Totals().DonatedBytes/extraBytes))
		})
	}
}

func TestDonorSendsALivePieceOnlyAfterItHasReceivedOne(t *testing.T) {
	for isHonest, expected := range map[bool]int{true: 40, false: 20} {
		runPair(t, 1, func(t *testing.T, donor, recipient *testNode) {
			donor.donateTo(recipient, extraBytes)
			time.Sleep(time.Minute)
			stream := newMemorySwarm(liveInfo, 20, 20)
			donor.AddSwarm(newMemorySwarm(liveInfo, 0, 20))
			recipient.AddSwarm(stream)
			recipient.intercept = func(*wire.Block) bool { return isHonest }
			donor.connectTo(recipient, liveInfo.Content)
			time.Sleep(time.Minute)
			expectEqual(t, "live pieces of the recipient", len(stream.listHeld()), expected)
			expectEqual(t, "bytes sent beyond those received", donor.Totals().SentBytes-donor.Totals().ReceivedBytes, extraBytes)
		})
	}
}

func TestDeliveriesAreTakenOnceAndOmitExtraPieces(t *testing.T) {
	runPair(t, 30, func(t *testing.T, donor, recipient *testNode) {
		expectDeliveries := func(node *testNode, expected ...wire.Delivery) {
			t.Helper()
			if actual := node.TakeDeliveries(packInfo.Content); !slices.Equal(actual, expected) {
				t.Errorf("deliveries to member %d: actual %+v, expected %+v", node.member, actual, expected)
			}
		}
		donor.donateTo(recipient, extraBytes)
		time.Sleep(time.Minute)
		expectDeliveries(donor, wire.Delivery{Partner: recipient.member, ByteCount: testPieceSize, IsUneven: true})
		expectDeliveries(recipient)
		donor.connectTo(recipient, packInfo.Content)
		time.Sleep(time.Minute)
		expectDeliveries(recipient, wire.Delivery{Partner: donor.member, ByteCount: 29 * testPieceSize})
		expectDeliveries(recipient)
	})
}
