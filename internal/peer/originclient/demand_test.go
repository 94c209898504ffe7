package originclient

import (
	"slices"
	"testing"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// reservedConsumer has reserved every piece that it would name to an origin.
type reservedConsumer struct {
	Consumer
	held           *bitmap.Bitmap
	unsyncedPieces []int
}

func (c reservedConsumer) CloneReceived() *bitmap.Bitmap {
	received := c.held.Clone()
	for _, piece := range c.unsyncedPieces {
		received.Set(piece)
	}
	return received
}

func (reservedConsumer) RarestMissing(int) []int     { return nil }
func (c reservedConsumer) CloneHeld() *bitmap.Bitmap { return c.held.Clone() }

func TestStalledMemberNamesReservedDataOnlyOnceItHasTheTable(t *testing.T) {
	header := manifest.Header{PieceSize: 1024, TableSize: 2048, TotalSize: 4096}
	held := bitmap.New(header.PieceCount())
	l := &link{client: &client{Config: Config{Consumer: reservedConsumer{held: held}}, header: header}}
	l.isStalled.Store(true)
	for piece, expected := range [][]int{{1}, {2, 3}} {
		held.Set(piece)
		if actual := l.chooseCandidates(); !slices.Equal(actual, expected) {
			t.Errorf("%d pieces held: actual candidates %v, expected %v", held.Count(), actual, expected)
		}
	}
}

func TestStalledMemberNamesNoSkippedPiece(t *testing.T) {
	header := manifest.Header{PieceSize: 1024, TotalSize: 4096}
	consumer, skipped := reservedConsumer{held: bitmap.New(4)}, bitmap.New(4)
	skipped.SetRange(1, 3)
	l := &link{client: &client{Config: Config{Consumer: consumer}, header: header}}
	l.isStalled.Store(true)
	l.lastDemand.Store(&Demand{Skipped: skipped})
	if actual, expected := l.chooseCandidates(), []int{0, 3}; !slices.Equal(actual, expected) {
		t.Errorf("actual candidates %v, expected %v", actual, expected)
	}
}

func TestStalledMemberNamesNoPieceThatWaitsForItsSync(t *testing.T) {
	header := manifest.Header{PieceSize: 1024, TotalSize: 4096}
	l := &link{client: &client{Config: Config{Consumer: reservedConsumer{held: bitmap.New(4), unsyncedPieces: []int{0, 2}}}, header: header}}
	l.isStalled.Store(true)
	if actual, expected := l.chooseCandidates(), []int{1, 3}; !slices.Equal(actual, expected) {
		t.Errorf("actual candidates %v, expected %v", actual, expected)
	}
}
