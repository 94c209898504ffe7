package sim

import (
	"testing"
	"time"

	"pollen/internal/scenario"
)

func TestTenfoldFestivalIsAdmittedByEntrySwaps(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	const path, scale, pieceScale = "../../../scenarios/festival.toml", 2048, 128
	overrides := []string{"members=1200000", "deadline=40m", "pack.files=10", "crashes.per_member=0.013"}
	full, err := scenario.Load(path, overrides...)
	if err != nil {
		t.Fatal(err)
	}
	scaling, err := ListScaleOverrides(full, scale, pieceScale)
	if err != nil {
		t.Fatal(err)
	}
	scaled, err := scenario.Load(path, append(overrides, scaling...)...)
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), scaled.Expand(), Options{Scale: scale, PieceScale: pieceScale, Step: 30 * time.Second, MaxSessions: 16 * scale})
	if err != nil || result.ViolationCount > 0 {
		t.Fatal(err, result.Violations)
	}
	// Whole first pieces would admit a tenth of the members in that time.
	if actual, limit := result.Details["admission_seconds_p90"], 30.0*60; actual > limit || result.Details["seeds_per_member"] < 0.8 {
		t.Errorf("90%% had a piece after %v s, with %v seeds each; expected at most %v s and about one", actual, result.Details["seeds_per_member"], limit)
	}
}
