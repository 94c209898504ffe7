package audit

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

// evidence is the record of a correct run, into which a test plants a violation.
// Members 1 and 2 are granted three pieces each and swap them.
type evidence struct {
	run    Run
	events [2][]trace.Event
	output string // the contents of the one file

	liveDeadlineMilliseconds uint32 // of the published segments 1 to 3
}

const testContent = 7

// The events of a further swap, in which member 1 gives piece 0.
var (
	fourthRequest   = trace.Event{Kind: trace.SwapRequested, Partner: 2, Sequence: 4, Piece: 9}
	fourthAgreement = trace.Event{Kind: trace.SwapAgreed, Partner: 2, Sequence: 4, OtherPiece: 9}
)

func newEvidence() *evidence {
	e := &evidence{output: "film", liveDeadlineMilliseconds: 100_000, run: Run{
		Deadline: time.Unix(1000, 0), RequireCompletion: true, Members: []Member{{ID: 1}, {ID: 2}},
		Origins: []Origin{{Name: "main", BytesPerSecond: 100, Window: 2 * time.Second}},
	}}
	for second, byteCount := range []int64{0, 150, 200, 300, 300} {
		at := time.Unix(int64(second), 0)
		e.run.Origins[0].Samples = append(e.run.Origins[0].Samples, CounterSample{at, at, byteCount})
	}
	for side := range uint64(2) {
		addEvent := func(kind trace.Kind, sequence, piece, otherPiece uint64) {
			e.events[side] = append(e.events[side], trace.Event{
				Kind: kind, Partner: identity.MemberID(2 - side), Sequence: sequence, Piece: piece, OtherPiece: otherPiece,
			})
		}
		e.events[side] = listStartEvents(0)
		for index := range uint64(3) {
			addEvent(trace.PieceGranted, 0, 3*side+index, 0)
			addEvent(trace.PieceHeld, 0, 3*side+index, 0)
		}
		for index := range uint64(3) {
			given, taken := 3*side+index, 3*(1-side)+index
			addEvent(trace.SwapRequested, index+1, taken, 0)
			addEvent(trace.SwapAgreed, index+1, given, taken)
			addEvent(trace.BlockSent, index+1, given, 0)
			addEvent(trace.PieceReceived, index+1, taken, 0)
			addEvent(trace.PieceHeld, 0, taken, 0)
		}
		addEvent(trace.Complete, 0, 0, 0)
	}
	return e
}

func listStartEvents(restoredCount uint32) []trace.Event {
	return []trace.Event{{Kind: trace.ProcessStarted}, {Kind: trace.PieceRestored, Length: restoredCount}, {Kind: trace.StoreOpened, Sequence: 1, Length: 6}}
}

// findEvent returns the index of one of member 1's events.
func (e *evidence) findEvent(kind trace.Kind, piece uint64) int {
	return slices.IndexFunc(e.events[0], func(event trace.Event) bool { return event.Kind == kind && event.Piece == piece })
}

func (e *evidence) removeEvent(kind trace.Kind, piece uint64) trace.Event {
	index := e.findEvent(kind, piece)
	removed := e.events[0][index]
	e.events[0] = slices.Delete(e.events[0], index, index+1)
	return removed
}

func (e *evidence) insertAfter(kind trace.Kind, piece uint64, events ...trace.Event) {
	e.events[0] = slices.Insert(e.events[0], e.findEvent(kind, piece)+1, events...)
}

func (e *evidence) appendEvents(events ...trace.Event) { e.events[0] = append(e.events[0], events...) }

func (e *evidence) playSegments(segments ...uint64) {
	for _, segment := range segments {
		e.appendEvents(trace.Event{Kind: trace.ChunkReady, Sequence: segment}, trace.Event{Kind: trace.ChunkPlayed, Sequence: segment, Piece: 1})
	}
}

// skipSegmentInRestart leaves segment 2 without an outcome, on a disk that has stored no live piece.
func (e *evidence) skipSegmentInRestart() {
	e.appendEvents(trace.Event{Kind: trace.ChunkMissed, Sequence: 1})
	e.appendEvents(listStartEvents(6)...)
	e.playSegments(3)
}

// planStream makes member 1 a viewer of three segments, of which the last is
// published 5 s after the member's other events.
func (e *evidence) planStream() {
	e.run.Stream = Stream{[]string{"a", "b", "c"}, time.Unix(int64(len(e.events[0])+5), 0), time.Minute}
	e.run.Members[0].WatchingSince = time.Unix(1, 0)
}

// watchStream plays the planned stream, and returns a player that fetched all of it.
func (e *evidence) watchStream() *Player {
	e.planStream()
	player := &e.run.Members[0].Player
	for index, hash := range e.run.Stream.SegmentHashes {
		segment := uint64(index + 1)
		e.playSegments(segment)
		player.AddPlaylist(time.Unix(int64(len(e.events[0])), 0), segment)
		player.AddSegment(segment, hash)
	}
	return player
}

// resizeFirstSwaps gives both transfers of member 1's first swap firstSize bytes, and its second gift secondSize.
func (e *evidence) resizeFirstSwaps(firstSize, secondSize uint32) {
	e.events[0][e.findEvent(trace.BlockSent, 0)].Length = firstSize
	e.events[0][e.findEvent(trace.BlockSent, 1)].Length = secondSize
	e.insertAfter(trace.BlockSent, 0, trace.Event{Kind: trace.BlockReceived, Partner: 2, Sequence: 1, Piece: 3, Length: firstSize})
}

// deferReceipts moves the receipt of pieces after member 1's third gift.
func (e *evidence) deferReceipts(pieces ...uint64) {
	for _, piece := range pieces {
		e.insertAfter(trace.BlockSent, 2, e.removeEvent(trace.PieceReceived, piece), e.removeEvent(trace.PieceHeld, piece))
	}
}

func (e *evidence) runAudit(t *testing.T) Result {
	t.Helper()
	directory, output := t.TempDir(), t.TempDir()
	failure := os.WriteFile(filepath.Join(output, "a"), []byte("film"), 0o600)
	files, err := HashDirectory(output)
	e.run.Files, failure = files, errors.Join(failure, err, os.WriteFile(filepath.Join(output, "a"), []byte(e.output), 0o600))
	for side, events := range e.events {
		e.run.Members[side].OutputDirectory = output
		recorder, err := trace.Open(MemberDirectory(directory, e.run.Members[side].ID))
		for index, event := range events {
			event.Time, event.Content = int64(index+1)*int64(time.Second), cmp.Or(event.Content, testContent)
			recorder.Record(event)
		}
		failure = errors.Join(failure, err, recorder.Close())
	}
	feed, err := trace.Open(FeedDirectory(directory))
	for segment := range uint64(3) {
		feed.Record(trace.Event{Kind: trace.ChunkPublished, Time: 1, Sequence: segment + 1, Length: e.liveDeadlineMilliseconds})
	}
	failure = errors.Join(failure, err, feed.Close(), WriteRun(directory, e.run))
	result, err := Check(directory)
	if err := errors.Join(failure, err); err != nil {
		t.Fatal(err)
	}
	result.CheckWholeRun()
	return result
}

func TestCorrectRunsHaveNoViolation(t *testing.T) {
	for name, change := range map[string]func(*evidence){
		"plain":                 func(*evidence) {},
		"balance of two":        func(e *evidence) { e.deferReceipts(4) },
		"exposure at the limit": func(e *evidence) { e.resizeFirstSwaps(1<<14, 18432) },
		"paid swaps repeated": func(e *evidence) {
			e.appendEvents(e.events[0][e.findEvent(trace.PieceReceived, 3)])
			e.appendEvents(trace.Event{Kind: trace.BlockSent, Partner: 2, Sequence: 3, Piece: 2, Length: 1 << 15})
		},
		"paid swap repeated after two rollbacks": func(e *evidence) {
			end := time.Unix(int64(len(e.events[0])), 0)
			e.run.Members[0].DiskFaults = []DiskFault{
				{Time: end.Add(2), Kind: DiskRolledBack, SnapshotTime: end.Add(1)}, {Time: end.Add(4), Kind: DiskRolledBack, SnapshotTime: end.Add(3)},
			}
			e.appendEvents(trace.Event{Kind: trace.BlockSent, Partner: 2, Sequence: 3, Piece: 2, Length: 1 << 15})
		},
		"watched stream": func(e *evidence) { e.watchStream() },
		"true report":    func(e *evidence) { e.run.Observed.ReportedCompletions = CompletionTimes{1: 25_000} },
		"restart and resend": func(e *evidence) {
			e.appendEvents(listStartEvents(6)...)
			for piece := range uint64(3) {
				e.appendEvents(e.events[0][e.findEvent(trace.BlockSent, piece)])
			}
		},
		"missed segment": func(e *evidence) {
			e.playSegments(1)
			e.appendEvents(trace.Event{Kind: trace.ChunkMissed, Sequence: 2})
			e.playSegments(3)
		},
		"answer that crosses a removal": func(e *evidence) {
			e.run.Members[0].RemovesFiles = true
			e.appendEvents(fourthRequest, trace.Event{Kind: trace.PieceRemoved}, fourthAgreement)
		},
		"counts lost on a disk that was always full": func(e *evidence) {
			e.run.Members[0].FullDiskPeriods = []Period{{End: e.run.Deadline}}
			e.skipSegmentInRestart()
		},
		"wiped disk": func(e *evidence) {
			e.run.Members[0].DiskFaults = []DiskFault{{Time: time.Unix(int64(len(e.events[0])), 1), Kind: DiskWiped}}
			e.appendEvents(listStartEvents(0)...)
		},
		"misbehaving member banned": func(e *evidence) {
			e.run.Misbehaving = []identity.MemberID{9}
			e.appendEvents(trace.Event{Kind: trace.PartnerBanned, Partner: 9})
		},
	} {
		e := newEvidence()
		change(e)
		if actual := e.runAudit(t); actual.ViolationCount() != 0 || actual.CompleteCount != 2 || actual.CrossCheckedCount != 6 {
			t.Errorf("%s: result = %+v, expected 2 complete members, 6 cross-checked pieces and no violation", name, actual)
		}
	}
}

func TestEachCheckFindsItsPlantedViolation(t *testing.T) {
	for _, test := range []struct {
		rule    Rule
		message string
		plant   func(*evidence)
	}{
		{Integrity, "holds piece 0, which never arrived", func(e *evidence) { e.removeEvent(trace.PieceGranted, 0) }},
		{Integrity, "restored piece 6", func(e *evidence) { e.appendEvents(listStartEvents(7)...) }},
		{Integrity, "lost piece 5 in a restart", func(e *evidence) { e.appendEvents(listStartEvents(5)...) }},
		{Integrity, "lost piece 5 in a restart", func(e *evidence) {
			end := time.Unix(int64(len(e.events[0])), 0)
			e.run.Members[0].DiskFaults = []DiskFault{{Time: end.Add(1), Kind: DiskRolledBack, SnapshotTime: end, IsAtomic: true}}
			e.appendEvents(listStartEvents(5)...)
		}},
		{Integrity, "undamaged disk", func(e *evidence) { e.appendEvents(trace.Event{Kind: trace.PieceWithdrawn}) }},
		{Integrity, "undamaged disk", func(e *evidence) { e.appendEvents(trace.Event{Kind: trace.PieceRemoved}) }},
		{Integrity, "undamaged disk", func(e *evidence) {
			e.run.Members[0].RemovesFiles = true
			e.appendEvents(trace.Event{Kind: trace.PieceWithdrawn})
		}},
		{Integrity, "sent while not held", func(e *evidence) { e.insertAfter(trace.BlockSent, 0, e.removeEvent(trace.PieceHeld, 0)) }},
		{Integrity, "banned honest member", func(e *evidence) { e.appendEvents(trace.Event{Kind: trace.PartnerBanned, Partner: 2}) }},
		{PairBound, "3 pieces more", func(e *evidence) { e.deferReceipts(3, 4) }},
		{PairBound, "3 pieces more", func(e *evidence) {
			e.deferReceipts(3, 4)
			e.insertAfter(trace.BlockSent, 1, listStartEvents(3)...)
		}},
		{PairBound, "partner never sent", func(e *evidence) { e.removeEvent(trace.BlockSent, 0) }},
		{TradeRule, "requested while held", func(e *evidence) { e.appendEvents(trace.Event{Kind: trace.SwapRequested, Sequence: 4}) }},
		{TradeRule, "agreed to give while not held", func(e *evidence) { e.insertAfter(trace.SwapAgreed, 0, e.removeEvent(trace.PieceHeld, 0)) }},
		{TradeRule, "agreed to give while not held", func(e *evidence) {
			e.run.Members[0].RemovesFiles = true
			e.appendEvents(trace.Event{Kind: trace.PieceRemoved}, fourthRequest, fourthAgreement)
		}},
		{TradeRule, "without a request", func(e *evidence) { e.removeEvent(trace.SwapRequested, 3) }},
		{TradeRule, "partner never requested", func(e *evidence) { e.removeEvent(trace.SwapRequested, 3) }},
		{TradeRule, "without an agreement", func(e *evidence) { e.removeEvent(trace.SwapAgreed, 0) }},
		{LiveOrder, "after its deadline", func(e *evidence) { e.playSegments(1); e.liveDeadlineMilliseconds = 12_000 }},
		{LiveOrder, "outcome after segment 2", func(e *evidence) { e.playSegments(2, 1) }},
		{LiveOrder, "neither played segment 2", func(e *evidence) { e.playSegments(1, 3) }},
		{LiveOrder, "neither played segment 2", func(e *evidence) { e.playSegments(1); e.appendEvents(listStartEvents(6)...); e.playSegments(3) }},
		{LiveOrder, "neither played segment 2", (*evidence).skipSegmentInRestart},
		{LiveOrder, "did not publish", func(e *evidence) { e.playSegments(4) }},
		{Integrity, "was never verified", func(e *evidence) { e.playSegments(1); e.removeEvent(trace.ChunkReady, 0) }},
		{LiveOrder, "any segment in the last", func(e *evidence) { e.planStream() }},
		{LiveOrder, "any segment in the last", func(e *evidence) { e.planStream(); e.playSegments(1) }},
		{LiveOrder, "playlist lacked it", func(e *evidence) { e.watchStream().Playlists[0].LastRequest = time.Unix(90, 0) }},
		{LiveOrder, "after its deadline", func(e *evidence) { e.watchStream().Playlists[0].LastRequest = time.Unix(101, 0) }},
		{LiveOrder, "did not count as played", func(e *evidence) { e.watchStream().AddSegment(4, "d") }},
		{Integrity, "differ from the broadcast", func(e *evidence) { e.watchStream().AddSegment(2, "a") }},
		{Exposure, "16385 bytes more", func(e *evidence) { e.resizeFirstSwaps(1<<14+1, 0) }},
		{Exposure, "the limit is 18432", func(e *evidence) { e.resizeFirstSwaps(1<<14, 18433) }},
		{Exposure, "32768 bytes more", func(e *evidence) {
			e.run.Members[0].DiskFaults = []DiskFault{{Time: time.Unix(int64(len(e.events[0])), 1), Kind: DiskWiped}}
			e.appendEvents(trace.Event{Kind: trace.BlockSent, Partner: 2, Sequence: 1, Length: 1 << 15})
		}},
		{MissingEvidence, "0 counter samples", func(e *evidence) { e.run.Origins[0].Samples = nil }},
		{MissingEvidence, "has no trace", func(e *evidence) { e.run.Members[0].HasRun, e.events[0] = true, nil }},
		{MissingEvidence, "no status_reports", func(e *evidence) { e.run.Observed.CountEvidence(StatusReports, 0) }},
		{Completion, "to a coordinator", func(e *evidence) { e.run.Observed.ReportedCompletions = CompletionTimes{1: 24_000} }},
		{Completion, "to a coordinator", func(e *evidence) {
			e.run.Observed.ReportedCompletions = CompletionTimes{1: 25_000}
			e.removeEvent(trace.Complete, 0)
		}},
		{Budget, "sent 201 bytes", func(e *evidence) { e.run.Origins[0].Samples[2].Bytes++ }},
		{Budget, "decreases", func(e *evidence) { e.run.Origins[0].Samples[4].Bytes-- }},
		{Completion, "without piece 5", func(e *evidence) { e.removeEvent(trace.PieceHeld, 5) }},
		{Completion, "newest version", func(e *evidence) { e.removeEvent(trace.StoreOpened, 0) }},
		{Completion, "differs from the source", func(e *evidence) { e.output = "file" }},
		{Completion, "0 of 2 members", func(e *evidence) { e.run.Deadline = time.Unix(5, 0) }},
	} {
		e := newEvidence()
		test.plant(e)
		if actual := e.runAudit(t).Violations; !strings.Contains(strings.Join(actual[test.rule].Examples, "\n"), test.message) {
			t.Errorf("violations = %+v, expected %s: %s", actual, test.rule, test.message)
		}
	}
}

func TestExcessIsAViolationUnlessBothLostHistoryAndARollbackWasUndetected(t *testing.T) {
	for name, test := range map[string]struct {
		faults             [2]DiskFaultKind
		isDetected         bool
		deadlineSeconds    int64
		expectedViolations int
	}{
		"one wipe":               {[2]DiskFaultKind{DiskWiped, DiskCorrupted}, false, 100, 1},
		"the giver's rollback":   {[2]DiskFaultKind{DiskRolledBack, DiskCorrupted}, false, 100, 1},
		"the taker's rollback":   {[2]DiskFaultKind{DiskCorrupted, DiskRolledBack}, false, 100, 1},
		"two wipes":              {[2]DiskFaultKind{DiskWiped, DiskWiped}, false, 100, 1},
		"two detected rollbacks": {[2]DiskFaultKind{DiskRolledBack, DiskRolledBack}, true, 100, 1},
		"missed detection":       {[2]DiskFaultKind{DiskRolledBack, DiskRolledBack}, false, 25, 1},
		"undetected rollbacks":   {[2]DiskFaultKind{DiskRolledBack, DiskRolledBack}, false, 100, 0},
	} {
		e := newEvidence()
		e.deferReceipts(4)
		// Before the faults, member 1 starts a transfer of swap 9, whose agreement member 2 never learns.
		e.insertAfter(trace.PieceHeld, 2, trace.Event{Kind: trace.SwapRequested, Partner: 2, Sequence: 9, Piece: 3},
			trace.Event{Kind: trace.SwapAgreed, Partner: 2, Sequence: 9, OtherPiece: 3}, trace.Event{Kind: trace.BlockSent, Partner: 2, Sequence: 9})
		e.events[1] = slices.Insert(e.events[1], 3, trace.Event{Kind: trace.SwapRequested, Partner: 1, Sequence: 9})
		index := e.findEvent(trace.BlockSent, 0) + 1
		for side, kind := range test.faults {
			e.run.Members[side].DiskFaults = []DiskFault{{Time: time.Unix(int64(index), 1), Kind: kind, DetectionDeadline: time.Unix(test.deadlineSeconds, 0)}}
			if test.isDetected {
				e.events[side] = slices.Insert(e.events[side], index, trace.Event{Kind: trace.HistoryLost})
			}
		}
		actual := e.runAudit(t)
		if actual.MaxPairImbalance != 3 || actual.ViolationCount() != test.expectedViolations || actual.ResidualExcessCount != 1-test.expectedViolations {
			t.Errorf("%s: result = %+v, expected a highest balance of 3 and %d violations", name, actual, test.expectedViolations)
		}
	}
}

func TestExcessIsAViolationUnlessBothLostASwapOfThePair(t *testing.T) {
	// Each member's first request is its event at 10 s, and it starts that swap's transfer at 12 s.
	lossy := DiskFault{Time: time.Unix(12, 1), Kind: DiskRolledBack, SnapshotTime: time.Unix(9, 1), DetectionDeadline: time.Unix(100, 0)}
	lossless := lossy
	lossless.Time, lossless.SnapshotTime = time.Unix(12, 2), time.Unix(12, 1)
	earlyWipe := DiskFault{Time: time.Unix(0, 1), Kind: DiskWiped}
	for faults, expected := range map[[2]DiskFault]int{{lossy, lossy}: 0, {lossy, lossless}: 1, {lossless, lossy}: 1, {lossy, earlyWipe}: 1} {
		e := newEvidence()
		e.deferReceipts(3, 4)
		e.run.Members[0].DiskFaults, e.run.Members[1].DiskFaults = faults[:1], faults[1:]
		if actual := e.runAudit(t); actual.MaxPairImbalance != 3 || actual.ViolationCount() != expected {
			t.Errorf("%+v: result = %+v, expected a highest balance of 3 and %d violations", faults, actual, expected)
		}
	}
}

func TestResentTransferCountsAgainOnlyOnAnotherDevice(t *testing.T) {
	for snapshotOffset, expected := range map[time.Duration]int{-1: 1, 1: 3} {
		e := newEvidence()
		wipeTime := time.Unix(int64(len(e.events[0])), 10)
		e.run.Members[0].DiskFaults = []DiskFault{
			{Time: wipeTime, Kind: DiskWiped}, {Time: wipeTime.Add(2), Kind: DiskRolledBack, SnapshotTime: wipeTime.Add(snapshotOffset)},
		}
		for piece := range uint64(3) {
			e.appendEvents(e.events[0][e.findEvent(trace.BlockSent, piece)])
		}
		if actual := e.runAudit(t).MaxPairImbalance; actual != expected {
			t.Errorf("snapshot %v after the wipe: highest balance = %d, expected %d", snapshotOffset, actual, expected)
		}
	}
}

func TestOnlyACorruptedMemberMayKeepAnEditedFile(t *testing.T) {
	for name, isAllowed := range map[string]bool{"a (edited).bin": true, "b.bin": false} {
		member := Member{OutputDirectory: t.TempDir(), DiskFaults: []DiskFault{{Kind: DiskCorrupted}}}
		if err := os.WriteFile(filepath.Join(member.OutputDirectory, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if corrupted, intact := member.CompareOutput(nil), CompareOutput(member.OutputDirectory, nil); corrupted == nil != isAllowed || intact == nil {
			t.Errorf("%s: actual %v after a corruption and %v without one", name, corrupted, intact)
		}
	}
}

func TestPieceOfAnOlderVersionMustBeRestoredBeforeItIsSent(t *testing.T) {
	for restoredCount, expected := range map[uint32]int{0: 1, 1: 0} {
		e := newEvidence()
		e.insertAfter(trace.SwapRequested, 5,
			trace.Event{Kind: trace.ProcessStarted},
			trace.Event{Kind: trace.StoreOpened, Content: testContent + 1, Sequence: 2, Length: 6})
		e.insertAfter(trace.SwapAgreed, 2, trace.Event{Kind: trace.PieceRestored, Piece: 2, Length: restoredCount})
		e.removeEvent(trace.Complete, 0)
		e.run.RequireCompletion = false
		if actual := e.runAudit(t); actual.ViolationCount() != expected || actual.Violations[Integrity].Count != expected {
			t.Errorf("%d pieces restored: actual %+v, expected %d violations of integrity only", restoredCount, actual.Violations, expected)
		}
	}
}

func TestOlderVersionMayBeCompleteOnlyOnADiskThatNeverHadTheNewer(t *testing.T) {
	for snapshotOffset, expected := range map[time.Duration]int{-1: 0, 1: 1} {
		e := newEvidence()
		e.run.RequireCompletion = false
		e.appendEvents(trace.Event{Kind: trace.StoreOpened, Content: testContent + 1, Sequence: 2, Length: 6})
		opened := time.Unix(int64(len(e.events[0])), 0)
		e.run.Members[0].DiskFaults = []DiskFault{{Time: opened.Add(2), Kind: DiskRolledBack, SnapshotTime: opened.Add(snapshotOffset)}}
		e.appendEvents(append(listStartEvents(6), trace.Event{Kind: trace.Complete})...)
		if actual := e.runAudit(t); actual.ViolationCount() != expected || actual.CompleteCount != 1 {
			t.Errorf("snapshot %v after the correction: actual %+v, expected %d violations and 1 complete member", snapshotOffset, actual, expected)
		}
	}
}

func TestPieceThatARollbackDiscardedMayBeAgreedButNotSent(t *testing.T) {
	e := newEvidence()
	rollbackTime := time.Unix(int64(e.findEvent(trace.SwapRequested, 5)+1), 1)
	snapshotTime := time.Unix(int64(e.findEvent(trace.PieceHeld, 2)), 1)
	e.run.Members[0].DiskFaults = []DiskFault{{Time: rollbackTime, Kind: DiskRolledBack, SnapshotTime: snapshotTime, IsAtomic: true}}
	e.insertAfter(trace.SwapRequested, 5, listStartEvents(2)...)
	e.removeEvent(trace.Complete, 0)
	e.run.RequireCompletion = false
	if actual := e.runAudit(t); actual.ViolationCount() != 1 || actual.Violations[Integrity].Count != 1 {
		t.Errorf("violations = %+v, expected one of integrity, for sending piece 2", actual.Violations)
	}
}

// A member that has left a pack's group does not open its store again.
func TestPieceOfAnUnopenedPackMayOnlyAnswerARequestOfAnEarlierProcess(t *testing.T) {
	restart := trace.Event{Kind: trace.ProcessStarted}
	for expected, events := range [][]trace.Event{{fourthRequest, restart, fourthAgreement}, {restart, fourthRequest, fourthAgreement}} {
		e := newEvidence()
		e.appendEvents(events...)
		if actual := e.runAudit(t); actual.ViolationCount() != expected || actual.Violations[TradeRule].Count != expected {
			t.Errorf("violations = %+v, expected %d of the trade rule", actual.Violations, expected)
		}
	}
}

func TestCompletionShareIsJudgedAfterMerging(t *testing.T) {
	total := Result{RequireCompletion: true, MemberCount: 10}
	total.Merge(Result{MemberCount: 90, CompleteCount: 90})
	if total.CheckWholeRun(); total.ViolationCount() != 0 {
		t.Errorf("violations = %+v, expected none with 90 of 100 complete", total.Violations)
	}
}

func TestBudgetCheckAgreesWithComparingAllPairs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		origin := Origin{BytesPerSecond: 10, Window: 5 * time.Second}
		sample, expected := CounterSample{}, false
		for range 12 {
			sample.Before = sample.After.Add(time.Duration(rapid.IntRange(1, 4).Draw(t, "gap")) * time.Second)
			sample.After = sample.Before.Add(time.Duration(rapid.IntRange(0, 1).Draw(t, "read")) * time.Second)
			sample.Bytes += rapid.Int64Range(10, 45).Draw(t, "bytes")
			for _, start := range origin.Samples {
				expected = expected || float64(sample.Bytes-start.Bytes) > 10*max(5, sample.After.Sub(start.Before).Seconds())
			}
			origin.Samples = append(origin.Samples, sample)
		}
		if actual := checkBudget(origin); actual.ViolationCount() > 0 != expected {
			t.Fatalf("result = %+v, expected a violation: %v", actual, expected)
		}
	})
}
