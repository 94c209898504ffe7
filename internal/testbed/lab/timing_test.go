package lab

import (
	"maps"
	"testing"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/trace"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

func TestOnlineTimeIsDividedByTraceAndUplink(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse("one.toml", nil, "members=2", "deadline=3000s", "pack.size=10MB", `links=[{upload="1MB/s", share=1}]`)
	if err != nil {
		t.Fatal(err)
	}
	plan := s.Expand()
	plan.Members[0].Downtime = []scenario.Interval{{Start: 11 * time.Second, End: 14 * time.Second}}
	reader := timingReader{plan: plan, member: &plan.Members[0], tablePieceCount: 1, activity: report.Starting, samples: []uplinkSample{
		{End: 10 * time.Second, SentBytes: map[int]int64{0: 2e6, 1: 9e6}}, {End: 20 * time.Second}, {End: 30 * time.Second},
	}}
	held := bitmap.New(2)
	for _, step := range []struct {
		second int
		event  trace.Event
	}{
		{1, trace.Event{Kind: trace.ProcessStarted}},
		{3, trace.Event{Kind: trace.Registered, Sequence: 2e9}},
		{3, trace.Event{Kind: trace.StoreOpened}},
		{6, trace.Event{Kind: trace.PieceHeld, Piece: 1}},
		{7, trace.Event{Kind: trace.SwapRequested, Partner: 2, Sequence: 1}},
		{7, trace.Event{Kind: trace.TradingChanged, Offset: uint32(trace.HasUnsent)}},
		{10, trace.Event{Kind: trace.TradingChanged, Offset: uint32(trace.AllSent)}},
		{16, trace.Event{Kind: trace.PieceReceived, Partner: 2, Sequence: 1}},
		{17, trace.Event{Kind: trace.DiskSynced, Sequence: 1e9}},
		{18, trace.Event{Kind: trace.DiskSynced, Sequence: 2e9}},
		{18, trace.Event{Kind: trace.PieceHeld}},
		{22, trace.Event{Kind: trace.Complete}},
		{25, trace.Event{Kind: trace.RegistrationEnded}},
	} {
		if step.event.Kind == trace.PieceHeld {
			held.Set(int(step.event.Piece))
		}
		reader.addEvent(step.event, time.Duration(step.second)*time.Second, held)
	}
	reader.finishReading()
	expected := report.Timing{Activities: report.ActivityTimes{
		report.Starting: 1e9, report.AwaitingRegistration: 2e9, report.AwaitingFirstPiece: 3e9, report.AwaitingPartner: 1e9,
		report.Sending: 2e9, report.AwaitingOwnBlocks: 1e9, report.AwaitingPartnerBlocks: 5e9, report.Verifying: 4e9, report.Syncing: 2e9,
	}}
	expected.Phases = [...]time.Duration{
		report.PhaseRegistered: 3e9, report.PhaseFirstPiece: 6e9, report.PhaseFileTable: 18e9,
		report.PhaseFirstSwap: 16e9, report.PhaseHalf: 6e9, report.PhaseLastPiece: 18e9,
	}
	if reader.timing != expected {
		t.Errorf("actual %v, expected %v", reader.timing, expected)
	}
	if len(reader.timeline) != 3 || reader.timeline[0][report.Sending] != 2 || reader.timeline[2][report.Verifying] != 2 {
		t.Errorf("timeline: actual %v, expected 2 s of sending in the first of 3 intervals and 2 s of verifying in the last", reader.timeline)
	}
	var expectedLatencies report.Latencies
	expectedLatencies.AddDuration(report.RequestSwap, 9*time.Second)
	if actual := reader.latencies[report.RequestSwap]; !maps.Equal(actual, expectedLatencies[report.RequestSwap]) {
		t.Errorf("swaps: actual %v, expected %v", actual, expectedLatencies)
	}
}
