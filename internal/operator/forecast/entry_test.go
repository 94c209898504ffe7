package forecast

import "testing"

func TestTenfoldFestivalBartersForItsFirstPieces(t *testing.T) {
	release := festival
	release.MemberCount *= 10
	actual := computeForAudience(t, release, `links = [{ upload = "20Mbit/s", share = 1.0 }]`)
	// Whole first pieces of 256 KiB would take 6.9 copies and 4.6 hours.
	assertNear(t, "origin copies", actual.OriginCopies, 1.05, 0.01)
	assertNear(t, "p90 of completion in hours", actual.CompletionSecondsP90/3600, 6.1, 0.15)
}
