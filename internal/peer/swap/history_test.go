package swap

import (
	"errors"
	"testing"

	"pollen/internal/protocol/wire"
)

// The partner has lost its ledger too, and learns of that only after the first session.
func TestRecordStaysStaleUntilASwapIsAgreed(t *testing.T) {
	for isAnswered, expected := range map[bool]error{false: ErrHistoryLost, true: nil} {
		afterLoss := wire.LedgerHistory{LossCount: 1}
		session, err := Open(Statement{History: afterLoss}, Statement{})
		if err == nil && isAnswered {
			_, _, err = session.HandleRequest(&wire.Request{Sequence: 1, Piece: 2})
		}
		if err != nil {
			t.Fatal(err)
		}
		session.RequestPiece(Swap{PieceSize: wire.BlockSize, DownloadPiece: 1})
		checkpoint, _ := session.TakeCheckpoint()
		for name, record := range map[string][]byte{"checkpoint": checkpoint.Record, "final record": session.Encode()} {
			stored, err := DecodeAccount(record)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := Open(Statement{Account: stored, History: afterLoss}, Statement{History: afterLoss}); !errors.Is(err, expected) {
				t.Errorf("%s, isAnswered %t: actual error %v, expected %v", name, isAnswered, err, expected)
			}
		}
	}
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
