package superseed

import (
	"slices"
	"testing"
)

func TestOwedPiecesAreAMembersNextPiecesOfTheFirstCopy(t *testing.T) {
	f := newSeederFixture(func(*Config) {})
	f.addMembers(3, Demand{IsEmpty: true})
	earlier := f.deliverGrants(12)
	assigned := earlier[slices.IndexFunc(earlier, func(grant Grant) bool { return grant.Member == 2 })].Piece
	unassigned, _ := f.findUnassigned(pieceRange{fixturePieceCount / 2, fixturePieceCount})
	expected := []int{unassigned, assigned}
	f.Update(f.now, 1, Demand{MissingCount: 100, IsStarved: true, IsOwing: true, Candidates: slices.Clone(expected)})
	var actual []int
	for _, grant := range f.deliverGrants(12) {
		if grant.Member == 1 {
			actual = append(actual, grant.Piece)
		}
	}
	if len(actual) < 3 || !slices.Equal(actual[:2], expected) || slices.Contains(expected, actual[2]) {
		t.Errorf("member 1 got the pieces %v, expected %v first and only once", actual, expected)
	}
}
