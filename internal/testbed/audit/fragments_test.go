package audit

import (
	"maps"
	"slices"
	"testing"

	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

func TestEntrySwapsAreChecked(t *testing.T) {
	getID := func(piece, index int) uint64 { return uint64(wire.NewFragmentID(piece, index)) }
	listSwapEvents := func(given, taken uint64) []trace.Event {
		return []trace.Event{
			{Kind: trace.SwapRequested, Partner: 2, Sequence: 1, Piece: taken},
			{Kind: trace.SwapAgreed, Partner: 2, Sequence: 1, Piece: given, OtherPiece: taken},
			{Kind: trace.PieceReceived, Partner: 2, Sequence: 1, Piece: taken},
		}
	}
	seed := []trace.Event{{Kind: trace.PieceGranted, Piece: getID(5, 0)}}
	restoration := []trace.Event{{Kind: trace.FragmentRestored, Piece: getID(5, 0)}}
	assembly := []trace.Event{{Kind: trace.PieceAssembled, Piece: 5, Length: 2 * fragmentBytes}, {Kind: trace.PieceHeld, Piece: 5}}
	for name, test := range map[string]struct {
		events   []trace.Event
		expected []Rule
	}{
		"a seed is swapped":          {slices.Concat(seed, listSwapEvents(getID(5, 0), getID(5, 1)), assembly), nil},
		"part of a held piece":       {listSwapEvents(getID(0, 3), getID(5, 0)), nil},
		"a fragment is not held":     {slices.Concat(seed, listSwapEvents(getID(5, 1), getID(6, 0))), []Rule{TradeRule}},
		"a restart loses the seed":   {slices.Concat(seed, listStartEvents(1), listSwapEvents(getID(5, 0), getID(6, 0))), []Rule{TradeRule}},
		"the ledger has the seed":    {slices.Concat(seed, listStartEvents(1), restoration, listSwapEvents(getID(5, 0), getID(6, 0))), nil},
		"a restored seed never came": {restoration, []Rule{Integrity}},
		"a fragment for a piece":     {slices.Concat(seed, listSwapEvents(getID(5, 0), 6)), []Rule{TradeRule}},
		"its piece is already held":  {slices.Concat(seed, listSwapEvents(getID(5, 0), getID(0, 0))), []Rule{TradeRule}},
		"a fragment is missing":      {slices.Concat(seed, assembly), []Rule{Integrity}},
	} {
		h := newHistory(&Run{}, Member{ID: 1})
		for _, event := range slices.Concat([]trace.Event{{Kind: trace.PieceGranted}}, listStartEvents(1), test.events) {
			event.Content = testContent
			h.applyEvent(event)
		}
		if actual := slices.Sorted(maps.Keys(h.result.Violations)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: actual violations %v, expected %v", name, h.result.Violations, test.expected)
		}
	}
}
