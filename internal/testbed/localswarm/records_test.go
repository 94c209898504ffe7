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

func TestAuditLimitsMatchedRescueByTheBudgetThatTheServerHad(t *testing.T) {
	// Matched rescue may take half of the budget, so 400 kB in one second need 800 kB/s.
	for name, test := range map[string]struct {
		signedBudget  string
		flags         []string
		expectedCount int
	}{
		"high signed budget": {"1MB/s", nil, 0},
		"low signed budget":  {"700kB/s", nil, 1},
		"flag raises it":     {"10kB/s", []string{"--budget", "1MB/s"}, 0},
		"flag lowers it":     {"1MB/s", []string{"--budget", "700kB/s"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			swarm, err := New("", t.TempDir(), test.signedBudget)
			if err != nil {
				t.Fatal(err)
			}
			if err := swarm.recordServerBudget(test.flags); err != nil {
				t.Fatal(err)
			}
			swarm.Members = []*Member{{ID: 1, Process: &Process{}}}
			grantTime := swarm.start.Add(time.Second).UnixNano()
			writeTrace(t, audit.MemberDirectory(swarm.TraceDirectory(), 1),
				trace.Event{Kind: trace.UploadSent, Time: grantTime, Length: 400_000},
				trace.Event{Kind: trace.PieceGranted, Time: grantTime, Offset: trace.MatchedGrant, Length: 400_000})
			if actual, err := swarm.Audit(nil); err != nil || actual.Violations[audit.Rescue].Count != test.expectedCount {
				t.Errorf("actual violations %+v, %v, expected %d of matched rescue", actual.Violations, err, test.expectedCount)
			}
		})
	}
}
