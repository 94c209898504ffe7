package sim

import (
	"cmp"
	"fmt"

	"pollen/internal/protocol/manifest"
	"pollen/internal/scenario"
)

// A scaled job needs these counts to behave like the full one.
const minScaledMemberCount, minScaledPieceCount = 100, 256

// ListScaleOverrides returns the overrides that leave full with 1/scale of its members and assist and 1/pieceScale
// of its pieces, for a run with those Options. The time of the first copy stays the same. With equal scales so does members × piece
// size, and with it the cost of whole first pieces and the most that uneven swaps can bring.
func ListScaleOverrides(full *scenario.Scenario, scale, pieceScale int) ([]string, error) {
	pieceSize := choosePieceSize(full)
	if limit := max(full.Members/minScaledMemberCount, 1); scale < 1 || scale > limit {
		return nil, fmt.Errorf("the scale is %d, expected 1 to %d so that %d members remain", scale, limit, minScaledMemberCount)
	}
	if limit := max(int(full.Pack.Size)/pieceSize/minScaledPieceCount, 1); pieceScale < 1 || pieceScale > limit || scale%pieceScale != 0 {
		return nil, fmt.Errorf("the piece scale is %d, expected a divisor of the scale up to %d so that %d pieces remain", pieceScale, limit, minScaledPieceCount)
	}
	header := manifest.Header{TotalSize: int64(full.Pack.Size), PieceSize: pieceSize}
	if pieceScale != scale && !header.UsesEntrySwaps(full.Members, full.BudgetRate()) {
		return nil, fmt.Errorf("the piece scale is %d, expected the scale of %d for a job without entry swaps", pieceScale, scale)
	}
	overrides := []string{fmt.Sprint("members=", full.Members/scale), fmt.Sprintf("pack.piece_size=%dB", pieceScale*pieceSize)}
	if full.Origin.AssistLimit > 0 {
		overrides = append(overrides, fmt.Sprintf("origin.assist_limit=%dB", max(int64(full.Origin.AssistLimit)/int64(scale), 1)))
	}
	return overrides, nil
}

func choosePieceSize(s *scenario.Scenario) int {
	return cmp.Or(int(s.Pack.PieceSize), manifest.ChooseDefaultPieceSize(int64(s.Pack.Size), s.Members, s.BudgetRate(), s.UnevenSwapsPercent > 0))
}
