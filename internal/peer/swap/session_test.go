package swap

import (
	"bytes"
	"errors"
	"testing"

	"pollen/internal/protocol/wire"
)

const testPieceSize = 4 * wire.BlockSize

func openSession(t *testing.T, ownRecord, partnerRecord []byte) (*Session, error) {
	t.Helper()
	own, ownErr := DecodeAccount(ownRecord)
	partner, partnerErr := DecodeAccount(partnerRecord)
	if err := errors.Join(ownErr, partnerErr); err != nil {
		t.Fatal(err)
	}
	session, err := Open(Statement{Account: own}, Statement{Account: partner})
	if err != nil {
		return nil, err
	}
	return session, session.CheckLimits(testPieceSize)
}

func openPair(t *testing.T, firstRecord, secondRecord []byte) (first, second *Session) {
	t.Helper()
	first, firstErr := openSession(t, firstRecord, secondRecord)
	second, secondErr := openSession(t, secondRecord, firstRecord)
	if err := errors.Join(firstErr, secondErr); err != nil {
		t.Fatal(err)
	}
	deliverControl(t, first, second)
	deliverControl(t, second, first)
	return first, second
}

// deliverControl commits the sender's checkpoint, delivers its messages and
// returns its record.
func deliverControl(t *testing.T, sender, receiver *Session) []byte {
	t.Helper()
	checkpoint, ok := sender.TakeCheckpoint()
	if !ok {
		return nil
	}
	for _, message := range sender.CommitCheckpoint(checkpoint) {
		if err := handleControl(receiver, message); err != nil {
			t.Fatal(err)
		}
	}
	return checkpoint.Record
}

func handleControl(receiver *Session, message wire.Message) (err error) {
	switch message := message.(type) {
	case *wire.Request:
		_, _, err = receiver.HandleRequest(message)
	case *wire.Confirm:
		err = receiver.HandleConfirm(message)
	case *wire.Reject:
		_, err = receiver.HandleReject(message)
	case *wire.Close:
		err = receiver.HandleClose(message)
	}
	return err
}

func requestPieces(session *Session, count int) {
	for range count {
		session.RequestPiece(Swap{Content: 1, PieceSize: testPieceSize, DownloadPiece: wire.PieceID(session.lastRequested())})
	}
}

// agreeSwaps returns the records that a crash would leave.
func agreeSwaps(t *testing.T, first, second *Session, count int) (firstRecord, secondRecord []byte) {
	t.Helper()
	requestPieces(first, count)
	deliverControl(t, first, second)
	requestPieces(second, count)
	secondRecord = deliverControl(t, second, first)
	return deliverControl(t, first, second), secondRecord
}

// sendBlocks sends every permitted block. A nil receiver loses them.
func sendBlocks(t *testing.T, sender, receiver *Session) (blockCount int) {
	t.Helper()
	for position, ok := sender.NextBlock(); ok; position, ok = sender.NextBlock() {
		last := position.Offset+wire.BlockSize == testPieceSize
		sender.MarkSent(last)
		blockCount++
		if receiver != nil {
			block := &wire.Block{Sequence: position.Sequence, Index: position.Offset / wire.BlockSize}
			if _, err := receiver.ExpectBlock(block); err != nil {
				t.Fatal(err)
			}
			receiver.MarkReceived(wire.BlockSize, last)
		}
	}
	return blockCount
}

func finishSwaps(t *testing.T, first, second *Session) {
	t.Helper()
	for first.Sending() || second.Sending() {
		if sendBlocks(t, first, second)+sendBlocks(t, second, first) == 0 {
			t.Fatalf("deadlock: %+v and %+v", first, second)
		}
	}
}

// openTrustedPair returns a pair whose credit window exceeds two pieces.
func openTrustedPair(t *testing.T) (first, second *Session) {
	t.Helper()
	first, second = openPair(t, nil, nil)
	agreeSwaps(t, first, second, 30)
	closePair(t, first, second)
	return openPair(t, first.Encode(), second.Encode())
}

func closePair(t *testing.T, first, second *Session) {
	t.Helper()
	finishSwaps(t, first, second)
	first.QueueClose()
	second.QueueClose()
	deliverControl(t, first, second)
	deliverControl(t, second, first)
	if !first.Settled() || !second.Settled() {
		t.Fatalf("unsettled after both goodbyes: %+v and %+v", first, second)
	}
}

func expectBlockCount(t *testing.T, sender *Session, expected int) {
	t.Helper()
	actual := sendBlocks(t, sender, nil)
	if actual != expected {
		t.Fatalf("actual %d blocks sent, expected %d", actual, expected)
	}
}

func TestNewPeerGetsOneBlock(t *testing.T) {
	honest, newPeer := openPair(t, nil, nil)
	agreeSwaps(t, honest, newPeer, 5)
	expectBlockCount(t, honest, 1)
}

func TestTrustedPartnerGetsTwoPieces(t *testing.T) {
	honest, defector := openTrustedPair(t)
	agreeSwaps(t, honest, defector, 5)
	expectBlockCount(t, honest, MaxBalance*testPieceSize/wire.BlockSize)
}

func TestNothingIsSentBeforeBothLedgersRecordTheAgreement(t *testing.T) {
	first, second := openPair(t, nil, nil)
	requestPieces(first, 1)
	deliverControl(t, first, second)
	requestPieces(second, 1)
	expectBlockCount(t, second, 0)
	deliverControl(t, second, first)
	expectBlockCount(t, first, 0)
	expectBlockCount(t, second, 0)
	deliverControl(t, first, second)
	expectBlockCount(t, first, 1)
	expectBlockCount(t, second, 1)
}

func TestPartnerCannotBlockTransfersByWithholdingConfirm(t *testing.T) {
	first, second := openPair(t, nil, nil)
	requestPieces(first, 1)
	deliverControl(t, first, second)
	requestPieces(second, 1)
	deliverControl(t, second, first)
	checkpoint, _ := first.TakeCheckpoint()
	first.CommitCheckpoint(checkpoint)
	finishSwaps(t, first, second)
}

func TestRejectedNumberIsReused(t *testing.T) {
	first, second := openPair(t, nil, nil)
	requestPieces(first, 1)
	deliverControl(t, first, second)
	second.RejectOffers()
	requestPieces(first, 1) // Crosses the Reject.
	deliverControl(t, first, second)
	deliverControl(t, second, first)
	if _, offered := second.Offer(); offered || len(first.Outstanding()) > 0 {
		t.Fatalf("requests survive a reject: %+v and %+v", first, second)
	}
	agreeSwaps(t, second, first, 2)
	closePair(t, first, second)
}

func TestTwoApparentCreditorsSettleAfterACrash(t *testing.T) {
	first, second := openTrustedPair(t)
	for range 50 {
		firstRecord, secondRecord := agreeSwaps(t, first, second, 3)
		sendBlocks(t, first, nil)
		sendBlocks(t, second, nil)
		first, second = openPair(t, firstRecord, secondRecord)
		finishSwaps(t, first, second)
	}
	if first.lostPieces != 0 || second.lostPieces != 0 {
		t.Fatalf("actual %d and %d pieces written off, expected none", first.lostPieces, second.lostPieces)
	}
}

func TestResumedSwapsSettleWhenEachSessionDeliversOnePiece(t *testing.T) {
	const swapCount = 2
	first, second := openTrustedPair(t)
	firstRecord, secondRecord := agreeSwaps(t, first, second, swapCount)
	for range swapCount {
		first, second = openPair(t, firstRecord, secondRecord)
		second.MarkReceived(testPieceSize, true)
		record := deliverControl(t, second, first)
		if record != nil {
			secondRecord = record
		}
	}
	_, second = openPair(t, firstRecord, secondRecord)
	if len(second.Outstanding()) != 0 {
		t.Fatalf("actual %d pieces outstanding after a crash, expected none", len(second.Outstanding()))
	}
}

func TestLostAnswerIsRecoveredFromTheHandshake(t *testing.T) {
	first, second := openPair(t, nil, nil)
	requestPieces(first, 3)
	firstRecord := deliverControl(t, first, second)
	requestPieces(second, 2)
	checkpoint, _ := second.TakeCheckpoint()
	first, second = openPair(t, firstRecord, checkpoint.Record)
	closePair(t, first, second)
	if first.received != 2 || second.received != 2 {
		t.Fatalf("actual %d and %d pieces received, expected 2 each", first.received, second.received)
	}
}

func TestWipingTheLedgerGainsNoCredit(t *testing.T) {
	honest, defector := openTrustedPair(t)
	agreeSwaps(t, honest, defector, 5)
	sendBlocks(t, honest, nil)
	if _, err := openSession(t, honest.Encode(), nil); !errors.Is(err, ErrExhausted) {
		t.Fatalf("defector: actual error %v, expected ErrExhausted", err)
	}

	honest, newPeer := openPair(t, nil, nil)
	agreeSwaps(t, honest, newPeer, 1)
	sendBlocks(t, honest, nil)
	if _, err := openSession(t, honest.Encode(), nil); !errors.Is(err, ErrExhausted) {
		t.Fatalf("new peer: actual error %v, expected ErrExhausted", err)
	}
}

func TestOldLedgerCatchesUpWithASettledPartner(t *testing.T) {
	first, second := openTrustedPair(t)
	oldRecord := first.Encode()
	agreeSwaps(t, first, second, 10)
	closePair(t, first, second)
	for _, record := range [][]byte{oldRecord, nil} {
		restored, partner := openPair(t, record, second.Encode())
		agreeSwaps(t, restored, partner, 3)
		closePair(t, restored, partner)
	}
}

func TestOldLedgerDoesNotGiveTwoPiecesAgain(t *testing.T) {
	first, second := openTrustedPair(t)
	oldRecord := first.Encode()
	agreeSwaps(t, first, second, 5)
	sendBlocks(t, first, second)
	first, second = openPair(t, oldRecord, second.Encode())
	agreeSwaps(t, first, second, 3)
	expectBlockCount(t, first, 0)
	closePair(t, first, second) // The partner has given nothing, so it sends first.
}

// The old record ends in an unanswered request, so it has as many swaps as the partner's.
func TestOldLedgerWithAnUnansweredRequestCountsTheGivenPiece(t *testing.T) {
	for name, isReplaced := range map[string]bool{"answered and delivered": false, "rejected and replaced": true} {
		t.Run(name, func(t *testing.T) {
			first, second := openTrustedPair(t)
			requestPieces(first, 1)
			oldRecord, receiver := deliverControl(t, first, second), second
			if isReplaced {
				second.RejectOffers()
				deliverControl(t, second, first)
				first.RequestPiece(Swap{Content: 1, PieceSize: testPieceSize, DownloadPiece: 1000})
				deliverControl(t, first, second)
				receiver = nil
			}
			requestPieces(second, 1)
			deliverControl(t, second, first)
			deliverControl(t, first, second)
			sendBlocks(t, first, receiver)

			first, second = openPair(t, oldRecord, second.Encode())
			if first.lostPieces != 1 || second.partnerLostPieces != 1 {
				t.Fatalf("actual lostPieces %d and partnerLostPieces %d, expected 1 each", first.lostPieces, second.partnerLostPieces)
			}
		})
	}
}

func TestRestoredRecordThatResumesCountsEveryAgreedTransferAsStarted(t *testing.T) {
	first, second := openTrustedPair(t)
	requestPieces(first, 2)
	oldRecord := deliverControl(t, first, second)
	requestPieces(second, 2)
	deliverControl(t, second, first)
	deliverControl(t, first, second)
	sendBlocks(t, first, nil)

	first, _ = openPair(t, oldRecord, second.Encode())
	first, _ = openSession(t, first.Encode(), nil)
	if first.lostPieces != 2 {
		t.Fatalf("actual %d pieces written off after the partner's wipe, expected 2", first.lostPieces)
	}
}

func TestResponderRefusesANewPeerThatCannotSendFirst(t *testing.T) {
	responder, err := Open(Statement{Account: Account{partnerLostPieces: MaxBalance}}, Statement{Account: Account{lostPieces: MaxBalance}})
	if err := errors.Join(err, responder.CheckLimits(wire.BlockSize)); err != nil {
		t.Fatal(err)
	}
	responder.YieldFirstBlock()
	if err := responder.CheckLimits(wire.BlockSize); !errors.Is(err, ErrInitiatorExhausted) {
		t.Fatalf("actual error %v, expected ErrInitiatorExhausted", err)
	}
}

func TestProtocolViolationsAreRejected(t *testing.T) {
	session, partner := openPair(t, nil, nil)
	agreeSwaps(t, session, partner, 2)
	_, _, repeatedRequest := session.HandleRequest(&wire.Request{Sequence: 2})
	_, _, earlyAcknowledgement := session.HandleRequest(&wire.Request{Sequence: 3, Received: 1})
	_, agreedReject := session.HandleReject(&wire.Reject{Sequence: 2})
	earlyConfirm := session.HandleConfirm(&wire.Confirm{Sequence: 3})
	_, skippedSwap := session.ExpectBlock(&wire.Block{Sequence: 2})
	_, skippedBlock := session.ExpectBlock(&wire.Block{Sequence: 1, Index: 1})
	for index, err := range []error{repeatedRequest, earlyAcknowledgement, agreedReject, earlyConfirm, skippedSwap, skippedBlock} {
		if !errors.Is(err, ErrProtocol) {
			t.Errorf("violation %d: actual error %v, expected ErrProtocol", index, err)
		}
	}
}

// FuzzPartnerStatement checks that no statement makes a peer that has given two
// pieces send a block of any other swap.
func FuzzPartnerStatement(f *testing.F) {
	entry := Swap{Content: 1, PieceSize: testPieceSize}
	own := Account{log: []Swap{entry, entry, entry, entry}, agreed: 3, started: 2, deliveredBytes: 1 << 30}
	f.Add(own.Encode())
	f.Add((&Account{log: own.log, agreed: 4, received: 3}).Encode())
	f.Add((&Account{agreed: 9, received: 9, acknowledged: 9, pruned: 9}).Encode())
	f.Fuzz(func(t *testing.T, record []byte) {
		stated, err := DecodeAccount(record)
		if err != nil {
			return
		}
		if again, err := DecodeAccount(stated.Encode()); err != nil || !bytes.Equal(again.Encode(), stated.Encode()) {
			t.Fatalf("round trip of %+v: actual %+v, error %v", stated, again, err)
		}
		session, err := Open(Statement{Account: own}, Statement{Account: stated})
		if err != nil {
			return
		}
		checkpoint, _ := session.TakeCheckpoint()
		session.CommitCheckpoint(checkpoint)
		for position, ok := session.NextBlock(); ok; position, ok = session.NextBlock() {
			if position.Sequence > MaxBalance {
				t.Fatalf("statement %+v released swap %d", stated, position.Sequence)
			}
			session.MarkSent(true)
		}
	})
}
