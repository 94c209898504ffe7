package dashboard

import (
	"testing"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

func TestChangeOfAGroupAfterTheDeadlineKeepsTheVerdict(t *testing.T) {
	for _, jury := range []catalog.MemberSet{{1}, {1, 2, 3}} {
		f := newDeadlineFixture(t, 3)
		setJury := func(members catalog.MemberSet) {
			f.changeCatalog(func(next *catalog.Catalog) { next.Groups = map[string]catalog.MemberSet{"jury": members} })
		}
		f.job.Pack.Group = "jury"
		setJury(catalog.MemberSet{1, 2})
		f.reportPack(1, true, exits)
		f.runUntil(5)
		setJury(jury)
		f.expectOutcomes(t, OutcomeOnTime, OutcomeLate)
		f.publishCorrection(0)
		f.expectOutcomes(t, OutcomeOnTime, OutcomeLate)
	}
}

func TestAudienceOfARestoredBackupDoesNotReplaceALaterOne(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	backup := f.job.Catalog
	f.changeCatalog(func(next *catalog.Catalog) { next.MemberCount++ })
	f.reportPack(1, true, exits)
	f.runUntil(5)
	f.job.Catalog = backup
	f.changeCatalog(func(next *catalog.Catalog) { next.Sequence += 10 })
	f.expectVerdict(t, VerdictMissed)
}

func TestPunctualMemberStaysPunctualThroughTwoReplacements(t *testing.T) {
	f := newDeadlineFixture(t, 1)
	f.reportPack(1, true, exits)
	f.changeCatalog(func(next *catalog.Catalog) {
		next.Revoked, f.replacements = catalog.MemberSet{1, 2}, map[identity.MemberID]identity.MemberID{1: next.AddMember(), 2: next.AddMember()}
	})
	f.runUntil(5)
	f.expectOutcomes(t, OutcomeOnTime)
}

// The member is offline while its takedown is cancelled, repeated and perhaps cancelled again.
func TestRepetitionOfATakedownCountsOnlyAtTheDeadline(t *testing.T) {
	film := []manifest.Digest{1}
	for _, test := range []struct {
		repetitionTime, secondCancellationTime int64 // in seconds after the deadline, or 0 for never
		expected                               Outcome
	}{{-40, 0, OutcomeOnTime}, {40, 0, OutcomeLate}, {-40, -20, OutcomeLate}, {-40, 20, OutcomeOnTime}} {
		f := newDeadlineFixture(t, 1)
		f.setTakedowns(film)
		f.reportPack(1, true, exits, 1)
		f.setTakedowns(nil)
		f.runUntil(test.repetitionTime)
		if f.setTakedowns(nil, film); test.secondCancellationTime != 0 {
			f.runUntil(test.secondCancellationTime)
			f.setTakedowns(nil, nil)
		}
		f.runUntil(100)
		f.expectOutcomes(t, test.expected)
	}
}
