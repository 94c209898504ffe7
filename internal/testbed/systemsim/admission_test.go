package systemsim

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/testbed/longtest"
	"pollen/internal/testbed/simnet"
)

var viewerCount = flag.Int("viewers", 0, "measure the admission of this `number` of viewers")

const (
	// budgetPerViewer is 20 MB/s for 600,000 viewers, and entrySeedingRate what the pre-roll's seeds add, which does not scale.
	budgetPerViewer, entrySeedingRate = 33, 7e3
	// minAdmissionBudget is close to the least that the broadcaster accepts. It applies below 243 viewers.
	minAdmissionBudget, defaultViewerCount = 15_000, 24
	admissionLead, admissionPreRoll        = 10 * time.Minute, 3 * time.Minute
)

// drawAdmissionPlan has viewers that connect ahead of the pre-roll. Its stream has the fewest pieces, to save CPU time.
func drawAdmissionPlan(seed uint64, count int) Plan {
	server := MachinePlan{Link: simnet.Link{Delay: 10 * time.Millisecond}}
	plan := Plan{
		Seed: seed, PackSize: 1 << 10, PieceSize: 1 << 10, FileCount: 1, Budget: max(budgetPerViewer*count+entrySeedingRate, minAdmissionBudget), SharesFirstServer: true,
		PackLifetime: 36 * time.Hour, Origins: []MachinePlan{server}, Coordinators: []MachinePlan{server},
		Stream: &StreamPlan{
			Feed: MachinePlan{Link: server.Link, Arrival: admissionLead}, Rates: []int64{4 << 10},
			ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second, PreRoll: admissionLead + admissionPreRoll,
		},
	}
	for index := range count {
		member := MachinePlan{Link: server.Link, NAT: simnet.PortPreserving, Arrival: admissionLead * 7 / 10 * time.Duration(index) / time.Duration(count)}
		if member.Link.UplinkBytesPerSecond = 1e6; index%4 == 0 {
			member.NAT = simnet.NoNAT
		}
		plan.Members = append(plan.Members, member)
	}
	return plan
}

// logAdmission logs the trading viewers and the servers' egress every 10 s of the pre-roll.
func (s *swarm) logAdmission(ctx context.Context, t *testing.T) {
	var firstBytes int64
	for wait.Sleep(ctx, time.Until(s.start.Add(admissionLead-time.Minute))); ctx.Err() == nil; wait.Sleep(ctx, 10*time.Second) {
		tradingCount, byteCount := 0, int64(0)
		for _, m := range s.members {
			tradingCount += min(1, m.player.readStatus().PartnerCount)
			byteCount += s.servers[0].network.SentBytesTo(m.network.Address())
		}
		if firstBytes == 0 {
			firstBytes = byteCount
		}
		t.Logf("%4.0f s: %d viewers have partners; %d bytes for each", (time.Since(s.start) - admissionLead).Seconds(), tradingCount, (byteCount-firstBytes)/int64(len(s.members)))
	}
}

func TestViewerAdmission(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	isOnTime, violations := playToAudience(t, drawAdmissionPlan(*selectedSeed, cmp.Or(*viewerCount, defaultViewerCount)))
	if !isOnTime || len(violations) > 0 {
		t.Errorf("99.9%% on time: %v, with violations %v; expected true and none", isOnTime, violations)
	}
}

// The budget beyond the programme's seeds is that of each of 1,200 viewers in TestViewerAdmission. The
// misses vary from run to run, and 100 viewers have none. See journal/viewer-admission.md.
func TestKnownIssueViewersMissSegmentsAtTheBudgetOfALargeAudience(t *testing.T) {
	longtest.Require(t)
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	const seedingRate, spareRatePerViewer, maxRunCount = 14_000, 27, 4
	plan := drawAdmissionPlan(*selectedSeed, cmp.Or(*viewerCount, 140))
	plan.Budget = seedingRate + spareRatePerViewer*len(plan.Members)
	// This affects no viewer. The stream lasts until after the last fault.
	plan.Faults = []Fault{{Kind: SlowDisk, Machine: formatName(memberRole, 1), Start: admissionLead + admissionPreRoll + 30*time.Second, Duration: time.Millisecond}}
	for range maxRunCount {
		if isOnTime, _ := playToAudience(t, plan); !isOnTime {
			return
		}
	}
	t.Errorf("99.9%% of the segments were on time in %d runs; remove this test and its line in README.md", maxRunCount)
}

// playToAudience runs the product's own viewers and servers. It reports whether 99.9% of the segments were on time.
func playToAudience(t *testing.T, plan Plan) (isOnTime bool, violations []string) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		stopLogging := wait.StartTask(t.Context(), func(ctx context.Context) { s.logAdmission(ctx, t) })
		s.runHistory()
		stopLogging()
		playback := s.checkPlayers()
		for rule, observed := range s.evidence.observed.Violations {
			violations = append(violations, fmt.Sprintf("%d of %s: %v", observed.Count, rule, observed.Examples))
		}
		t.Logf("%d segments on time, %d missed", playback.OnTimeCount, playback.MissedCount)
		isOnTime = 1000*playback.MissedCount < playback.OnTimeCount
	})
	return isOnTime, violations
}
