package sim

import (
	"cmp"
	"fmt"

	"pollen/internal/protocol/manifest"
	"pollen/internal/testbed/scenario"
)

// A scaled job needs these counts to behave like the full one.
const minScaledMemberCount, minScaledPieceCount = 100, 256

// ListScaleOverrides returns the overrides that leave full with 1/scale of its members, pieces and
// assist, for a run with that Options.Scale. Members × piece size stays the same, and with it the cost
// of first pieces and the most that uneven swaps can bring. So does the time of the first copy.
func ListScaleOverrides(full *scenario.Scenario, scale int) ([]string, error) {
	pieceSize := choosePieceSize(full)
	if limit := max(min(full.Members/minScaledMemberCount, int(full.Pack.Size)/pieceSize/minScaledPieceCount), 1); scale < 1 || scale > limit {
		return nil, fmt.Errorf("the scale is %d, expected 1 to %d so that %d members and %d pieces remain", scale, limit, minScaledMemberCount, minScaledPieceCount)
	}
	overrides := []string{fmt.Sprint("members=", full.Members/scale), fmt.Sprintf("pack.piece_size=%dB", scale*pieceSize)}
	if full.Origin.AssistLimit > 0 {
		overrides = append(overrides, fmt.Sprintf("origin.assist_limit=%dB", max(int64(full.Origin.AssistLimit)/int64(scale), 1)))
	}
	return overrides, nil
}

func choosePieceSize(s *scenario.Scenario) int {
	return cmp.Or(int(s.Pack.PieceSize), manifest.ChooseDefaultPieceSize(int64(s.Pack.Size), s.Members, s.UnevenSwapsPercent > 0))
}
