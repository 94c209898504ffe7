package localswarm

import (
	"testing"
	"time"

	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
)

func writeTrace(t *testing.T, directory string, events ...trace.Event) {
	t.Helper()
	recorder, err := trace.Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range events {
		recorder.Record(event)
	}
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestAuditFindsASegmentPlayedLate(t *testing.T) {
	swarm, err := New("", t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	swarm.Members = []*Member{{ID: 1, Process: &Process{}}}
	writeTrace(t, audit.FeedDirectory(swarm.TraceDirectory()), trace.Event{Kind: trace.ChunkPublished, Time: 1, Sequence: 1, Length: 12_000})
	writeTrace(t, audit.MemberDirectory(swarm.TraceDirectory(), 1),
		trace.Event{Kind: trace.ChunkReady, Time: 2, Sequence: 1},
		trace.Event{Kind: trace.ChunkPlayed, Time: int64(13 * time.Second), Sequence: 1})
	if actual, err := swarm.Audit(nil); err != nil || actual.Violations[audit.LiveOrder].Count != 1 {
		t.Errorf("actual violations %+v, %v, expected one late segment", actual.Violations, err)
	}
}
