package superseed

import (
	"slices"
	"testing"

	"pollen/internal/protocol/bitmap"
)

// Otherwise nobody has the whole table, and so nobody reuses a file, before the first copy has ended.
func TestUnchangedTablePieceIsSeededOnceForAMemberWithoutATable(t *testing.T) {
	for _, demand := range []Demand{{IsEmpty: true, HasEarlierVersion: true}, {MissingCount: 500, HasEarlierVersion: true}} {
		f := newSeederFixture(func(config *Config) {
			config.IsCorrection, config.Delivered = true, bitmap.New(config.PieceCount)
			config.Delivered.Set(1)
		})
		f.addMembers(1, demand)
		hasPiece := func(grant Grant) bool { return grant.Piece == 1 }
		if actual := slices.ContainsFunc(f.deliverGrants(2), hasPiece); actual != demand.IsEmpty {
			t.Errorf("%+v: the unchanged piece is among the first two: %v, expected %v", demand, actual, demand.IsEmpty)
		}
		f.addMembers(1, demand)
		if slices.ContainsFunc(f.deliverGrants(10), hasPiece) {
			t.Errorf("%+v: a second member gets the unchanged piece too", demand)
		}
	}
}
