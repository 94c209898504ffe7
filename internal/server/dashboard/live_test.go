package dashboard

import (
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestLiveSummaryOmitsEarlierStreams(t *testing.T) {
	f := newFixture(t, 5)
	for index, stream := range []uint64{1, 900, 700, 900, 0} {
		f.applyReport(firstSource, identity.MemberID(index+1), false, wire.Report{CountedStream: stream, OnTimeChunkCount: 1 << index, MissedChunkCount: 1, IsStreamInterrupted: stream == 700})
	}
	if actual, expected := f.Summarize().Live, (LiveSummary{OnTimeChunkCount: 2 + 8 + 16, MissedChunkCount: 3}); actual != expected {
		t.Errorf("live summary is %+v, expected %+v", actual, expected)
	}
}
