package swap

import (
	"errors"
	"testing"

	"pollen/internal/protocol/wire"
)

// The partner has lost its ledger too, and learns of that only after the first session.
func TestRecordStaysStaleUntilThePartnerDeliversAPiece(t *testing.T) {
	afterLoss := wire.LedgerHistory{LossCount: 1}
	wiped, wipedErr := Open(Statement{History: afterLoss}, Statement{})
	partner, partnerErr := Open(Statement{}, Statement{History: afterLoss})
	if err := errors.Join(wipedErr, partnerErr); err != nil {
		t.Fatal(err)
	}
	checkRecord := func(step string, record []byte, expected error) {
		t.Helper()
		stored, err := DecodeAccount(record)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Open(Statement{Account: stored, History: afterLoss}, Statement{History: afterLoss}); !errors.Is(err, expected) {
			t.Errorf("%s: actual error %v, expected %v", step, err, expected)
		}
	}
	checkRecord("handshake", wiped.Encode(), ErrHistoryLost)
	checkpoint, _ := agreeSwaps(t, wiped, partner, 1)
	checkRecord("checkpoint of the agreement", checkpoint, ErrHistoryLost)
	checkRecord("confirmed agreement", wiped.Encode(), ErrHistoryLost)
	finishSwaps(t, wiped, partner)
	checkRecord("delivery", wiped.Encode(), nil)
	wiped.QueueClose()
	checkRecord("checkpoint after the delivery", deliverControl(t, wiped, partner), nil)
}

func TestWipedMemberMaySendFirstAfterOneOpenSwap(t *testing.T) {
	first, second := openTrustedPair(t)
	agreeSwaps(t, first, second, 1)
	wiped, err := Open(Statement{History: wire.LedgerHistory{LossCount: 1}}, Statement{Account: second.Account})
	if err != nil {
		t.Fatal(err)
	}
	if wiped.lostPieces != 1 || wiped.availableCredit() != wire.BlockSize {
		t.Errorf("actual lostPieces %d and credit %d, expected 1 and one block", wiped.lostPieces, wiped.availableCredit())
	}
}
