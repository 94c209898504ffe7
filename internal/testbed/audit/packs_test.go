package audit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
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

func TestPiecesOfAGroupMayBeLostOnlyOnAFullDiskAfterLeavingIt(t *testing.T) {
	const juryContent, tablePiece, finishedPiece, partialPiece = testContent + 1, 0, 1, 2
	opened := trace.Event{Kind: trace.StoreOpened, Content: juryContent, Sequence: 2, Length: 4}
	heldTime := time.Unix(int64(len(newEvidence().events[0])+3), 0)
	early, late := time.Unix(1, 0), heldTime.Add(time.Second)
	for name, test := range map[string]struct {
		absences           []GroupAbsence
		fullUntil          time.Time
		lostPiece          uint64
		expectedViolations int
	}{
		"full disk after the exit":      {[]GroupAbsence{{Pack: "jury", Start: heldTime}}, late, partialPiece, 0},
		"return not yet applied":        {[]GroupAbsence{{"jury", heldTime, heldTime.Add(time.Millisecond)}}, late, partialPiece, 0},
		"full disk after a second exit": {[]GroupAbsence{{"jury", early, early}, {Pack: "jury", Start: heldTime}}, late, partialPiece, 0},
		"no exit":                       {nil, late, partialPiece, 1},
		"full disk before the exit":     {[]GroupAbsence{{Pack: "jury", Start: late}}, heldTime, partialPiece, 1},
		"full disk before the opening":  {[]GroupAbsence{{Pack: "jury", Start: early}}, time.Unix(2, 0), partialPiece, 1},
		"full disk after the return":    {[]GroupAbsence{{"jury", early, early}}, late, partialPiece, 1},
		"exit from another group":       {[]GroupAbsence{{Pack: "press", Start: heldTime}}, late, partialPiece, 1},
		"piece of a finished file":      {[]GroupAbsence{{Pack: "jury", Start: heldTime}}, late, finishedPiece, 1},
		"piece of the file table":       {[]GroupAbsence{{Pack: "jury", Start: heldTime}}, late, tablePiece, 1},
	} {
		e := newEvidence()
		e.run.RequireCompletion = false
		e.run.NamedPacks = []NamedPack{{Name: "jury", Contents: []uint64{juryContent}, Audience: []identity.MemberID{1}}}
		e.run.Members[0].PartialFiles = []PartialFile{
			{Content: juryContent, FirstPiece: partialPiece, LastPiece: partialPiece + 1},
			{Time: early, Content: juryContent, FirstPiece: finishedPiece, LastPiece: finishedPiece}, // of another period
		}
		e.run.Members[0].GroupAbsences, e.run.Members[0].FullDiskPeriods = test.absences, []Period{{End: test.fullUntil}}
		e.appendEvents(opened, trace.Event{Kind: trace.PieceGranted, Content: juryContent, Piece: test.lostPiece})
		e.appendEvents(trace.Event{Kind: trace.PieceHeld, Content: juryContent, Piece: test.lostPiece}, trace.Event{Kind: trace.ProcessStarted}, opened)
		if actual := e.runAudit(t); actual.ViolationCount() != test.expectedViolations {
			t.Errorf("%s: violations = %+v, expected %d", name, actual.Violations, test.expectedViolations)
		}
	}
}
