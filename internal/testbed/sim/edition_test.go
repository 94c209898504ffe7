package sim

import (
	"testing"

	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

// In 400 s the links carry 2.3, 10.2 and 93 MB. The ordered files have 5.7 MB, and 9.5 MB with the random ones between them.
const lateMembersScenario = `
members = 200
deadline = "400s"
pack = { size = "32MB", files = 16, films = 16, ordered_files = 3, piece_size = "32KiB" }
origin = { budget = "4MB/s" }
links = [{ upload = "0.05Mbit/s", share = 0.1 }, { upload = "0.2Mbit/s", share = 0.3 }, { upload = "2Mbit/s", share = 0.6 }]
crashes = { per_member = 0.5, downtime = "2s" }
`

func summarizeLateMembers(t *testing.T, overrides ...string) *report.Summary {
	t.Helper()
	parsed, err := scenario.Parse("test.toml", []byte(lateMembersScenario), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	plan := parsed.Expand()
	measurements, err := Run(t.Context(), plan, Options{})
	if err != nil || measurements.ViolationCount > 0 {
		t.Fatalf("actual error %v and measurements %+v, expected no violation", err, measurements)
	}
	summary := report.Summarize(plan, measurements)
	// The origin sends lost pieces again, which can complete the last slow member that still trades the full pack.
	assertBetween(t, "complete share", summary.CompleteShare, 0.6, 0.62)
	return summary
}

func TestEditionReachesOnlyTheMembersThatCannotFinish(t *testing.T) {
	t.Parallel()
	summary := summarizeLateMembers(t, "pack.edition_size=6MB")
	assertBetween(t, "share with the pack or the edition", summary.PackOrEditionShare, 0.9, 0.9)
	assertBetween(t, "share that began the edition", summary.EditionBegunShare, 0.39, 0.4)
	assertBetween(t, "share that began it and completed", summary.EditionUnneededShare, 0, float64(summary.CompleteShare)-0.599)
}

func TestLateMembersGetTheOrderedFiles(t *testing.T) {
	t.Parallel()
	assertBetween(t, "share with the ordered files", *summarizeLateMembers(t).OrderedFilesShare, 0.89, 0.9)
}
