package peer

import (
	"maps"
	"testing"

	"pollen/internal/peer/swap"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

func TestDonationsOfReplacedInvitationsCount(t *testing.T) {
	fileSystem, pack := disktest.New(), swap.NewPackKey(7)
	donation, err := swap.Open(swap.Statement{}, swap.Statement{})
	if err != nil {
		t.Fatal(err)
	}
	donation.RequestUnevenSwap(swap.Swap{PieceSize: 1000}, pack)
	writeLedger := func(name string, lost wire.LedgerPosition) {
		records, err := ledger.Open(fileSystem, "/"+name)
		if err != nil {
			t.Fatal(err)
		}
		records.Put(9, donation.Encode())
		records.CheckPosition(lost)
		if err := records.Close(); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"ledger", "ledger-1", "ledger-2", "ledger-2.tmp"} {
		writeLedger(name, wire.LedgerPosition{})
	}
	expected := map[swap.PackKey]int64{pack: 2 * swap.ExtraPieceCount * 1000}
	if actual, err := sumFormerDonations(fileSystem, "/"); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("actual %v (error %v), expected %v", actual, err, expected)
	}
	writeLedger("ledger-3", wire.LedgerPosition{Run: 1, Sequence: 1})
	if actual, err := sumFormerDonations(fileSystem, "/"); err == nil {
		t.Errorf("actual %v, expected an error for a ledger that may lack donations", actual)
	}
}
