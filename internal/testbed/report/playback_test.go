package report

import (
	"testing"
	"time"

	"pollen/internal/scenario"
)

func TestPlaybackCountsChunksWhileTheViewerIsOnline(t *testing.T) {
	parsed, err := scenario.Parse("test.toml", []byte(`members = 1
live = { bitrate = "1Mbit/s", pre_roll = "8s", duration = "20s" }
arrivals = [{ share = 1, start = "10s" }]
faults = [{ kind = "crash", start = "33s", permanent = true }]`))
	if err != nil {
		t.Fatal(err)
	}
	// Published at 8 (before the arrival), 12, 16, 20 and 24 s (due after the crash).
	var outcome Outcome
	outcome.CountPlayback(parsed.Expand(), ListPublications(parsed.Live), []time.Duration{0, 21 * time.Second, 29 * time.Second, 0, 0})
	if expected := (Playback{OnTime: 1, Missed: 2, LatePlayed: 1, Started: true, Startup: 11 * time.Second}); outcome.Playback != expected {
		t.Errorf("actual %+v, expected %+v", outcome.Playback, expected)
	}
}
