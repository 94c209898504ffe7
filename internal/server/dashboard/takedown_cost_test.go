package dashboard

import (
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// Every comparison of the takedowns' digests allocates, so the allocations show whether there is one for each member.
func TestCancelledTakedownIsComparedOnceForAllMembers(t *testing.T) {
	const memberCount = 500
	f, film, otherFilm := newDeadlineFixture(t, memberCount), []manifest.Digest{1}, []manifest.Digest{2}
	f.setTakedowns(film, otherFilm)
	for member := range identity.MemberID(memberCount) {
		f.reportPack(member+1, true, exits, 1, 2)
	}
	f.setTakedowns(film, nil)
	f.runUntil(5)
	if actual := testing.AllocsPerRun(1, func() { f.Summarize() }); actual >= memberCount {
		t.Errorf("actual %.0f allocations for a summary, expected fewer than the %d members", actual, memberCount)
	}
}
