package dashboard

import (
	"testing"
	"time"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// newJuryFixture returns a dashboard whose pack is for jurors, of four members.
func newJuryFixture(t *testing.T, jurors ...identity.MemberID) *fixture {
	const created = changelog.ID(1)
	f, pack := newFixture(t, 4), catalog.Pack{Name: "Jury"}
	f.job.Pack, f.job.Deadline = PackSummary{Name: pack.Name, Group: "jury", Content: testContent}, f.now.Add(100*time.Second)
	f.revisions = map[string]changelog.ID{state.FormatAudienceRevision(pack): created, state.FormatRecordRevision(state.FormatCreationRecord(pack.Name)): created}
	f.setJury(jurors...)
	f.runUntil(-99)
	return f
}

func TestMemberThatLeavesAGroupAfterTheDeadlineStaysInItsLists(t *testing.T) {
	f := newJuryFixture(t, 1, 2, 3, 4)
	f.reportPack(1, true, exits)
	f.reportPack(2, false, exits)
	f.runUntil(5)
	f.setJury(4)
	f.expectExport(t, "", "1", "2 offline", "3 not joined", "4 not joined")
	f.expectExport(t, "cause=any", "2 offline", "3 not joined", "4 not joined")
	f.expectExport(t, "status=not+joined", "4 not joined")
	if actual := f.Summarize().CauseCounts; actual[string(StatusOffline)] != 1 || actual[string(StatusNotJoined)] != 2 {
		t.Errorf("actual causes %v, expected those of the three late members", actual)
	}
}

func TestMemberThatJoinsAndLeavesAGroupWhileTheServerIsCutOffIsUnknown(t *testing.T) {
	f := newJuryFixture(t, 1, 2)
	f.setJury(1)
	f.runUntil(-50)
	f.isCutOff = true
	f.runUntil(5)
	f.changeCatalog(func(next *catalog.Catalog) { next.Sequence++ })
	f.revisions[state.FormatSetRevision("jury")] = 2
	f.exclusions = map[state.ExclusionKey]state.Exclusion{{Set: "jury", Member: 3}: {}}
	f.isCutOff = false
	f.runUntil(10)
	f.expectExport(t, "outcome=late", "1 not joined")
	f.expectExport(t, "outcome=unknown", "2 not joined", "3 not joined")
}
