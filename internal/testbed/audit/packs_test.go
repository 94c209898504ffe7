package audit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pollen/internal/platform/trace"
	"pollen/internal/protocol/identity"
)

func TestEachPackHasItsOwnVersionsCompletionAndAudience(t *testing.T) {
	const juryContent = testContent + 1
	opened := trace.Event{Kind: trace.StoreOpened, Content: juryContent, Sequence: 2, Length: 1}
	finished := []trace.Event{
		opened, {Kind: trace.PieceGranted, Content: juryContent}, {Kind: trace.PieceHeld, Content: juryContent}, {Kind: trace.Complete, Content: juryContent},
	}
	leaked := slices.Concat(finished, []trace.Event{{Kind: trace.BlockSent, Content: juryContent, Partner: 2, Sequence: 9}})
	for name, test := range map[string]struct {
		juror                 identity.MemberID
		events                []trace.Event
		expectedCompleteCount int
		expected              []Rule
	}{
		"both packs":            {1, finished, 2, nil},
		"only the default pack": {1, finished[:1], 1, nil},
		"received by another":   {2, finished, 1, []Rule{Audience}},
		"sent to another":       {1, leaked, 2, []Rule{Audience, TradeRule}},
		"taken for a correction": {
			1, []trace.Event{{Kind: trace.PieceRestored, Content: juryContent, Length: 1}, opened}, 1, []Rule{Integrity},
		},
	} {
		e := newEvidence()
		e.run.RequireCompletion, e.run.Members[0].OutputVerified = false, true
		e.run.NamedPacks = []NamedPack{{Name: "jury", Contents: []uint64{juryContent}, Deadline: time.Unix(1000, 0), Audience: []identity.MemberID{test.juror}}}
		e.insertAfter(trace.StoreOpened, 0, test.events...)
		result := e.runAudit(t)
		if actual := slices.Sorted(maps.Keys(result.Violations)); !slices.Equal(actual, test.expected) || result.CompleteCount != test.expectedCompleteCount {
			t.Errorf("%s: actual %v and %d complete, expected %v and %d", name, result.Violations, result.CompleteCount, test.expected, test.expectedCompleteCount)
		}
	}
}
