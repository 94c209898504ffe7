package systemsim

import (
	"context"
	"flag"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/peer"
	"pollen/internal/platform/wait"
	"pollen/internal/testbed/simnet"
)

var jobDuration = flag.Duration("job", 0, "measure the control traffic of a job in which the slowest uplink needs this `duration`")

const (
	// festivalMemberCount invitations determine the intervals that a coordinator assigns.
	festivalMemberCount = 120_000
	// maxControlBytes is half a copy of the festival's 48 GB, divided among its members.
	maxControlBytes = 200_000
	// Members limit their upload to 1/limitDivisor of the link, so that the pack of a long job fits in memory.
	limitDivisor = 20
)

// drawLongJobPlan has the NAT shares and the crashes of scenarios/households.toml.
func drawLongJobPlan(seed uint64, duration time.Duration) Plan {
	const memberCount, reachableCount, symmetricCount, minUploadRate = 20, 4, 3, 16e3
	random := rand.New(rand.NewPCG(seed, 0))
	server := MachinePlan{Link: simnet.Link{Delay: 10 * time.Millisecond, Loss: 0.003}}
	plan := Plan{
		Seed: seed, PackSize: int(minUploadRate * duration.Seconds()), PieceSize: 64 << 10, FileCount: 30, Budget: 20e6,
		PackLifetime: 36 * time.Hour, Origins: []MachinePlan{server}, Coordinators: []MachinePlan{server},
	}
	for index := range memberCount {
		member := MachinePlan{Link: server.Link, NAT: simnet.PortPreserving}
		member.Link.UplinkBytesPerSecond = limitDivisor * drawLogUniform(random, minUploadRate, 2*minUploadRate)
		if index < reachableCount {
			member.NAT = simnet.NoNAT
		} else if index < reachableCount+symmetricCount {
			member.NAT = simnet.Symmetric
		}
		plan.Members = append(plan.Members, member)
		if random.Float64() < 0.72 {
			plan.Faults = append(plan.Faults, Fault{
				Kind: Crash, Machine: formatName(memberRole, index+1), Seed: random.Uint64(), Start: drawInstant(random, duration), Duration: time.Minute,
			})
		}
	}
	// The members must be complete within recoveryTimeout of the last fault.
	plan.Faults = append(plan.Faults, Fault{Kind: Offline, Machine: formatName(originRole, 0), Start: duration * 5 / 4, Duration: time.Second})
	plan.sortFaults()
	return plan
}

// limitUploads applies limitDivisor to every process of each member until ctx is done.
func (s *swarm) limitUploads(ctx context.Context) {
	isLimited := map[*peer.Peer]bool{}
	for wait.Sleep(ctx, time.Second) {
		for _, m := range s.members {
			if node := m.node.Load(); node != nil && !isLimited[node] {
				isLimited[node] = true
				node.SetUploadLimit(m.plan.Link.UplinkBytesPerSecond / limitDivisor)
			}
		}
	}
}

// TestControlTraffic counts every byte on the wire from the coordinator to each member.
func TestControlTraffic(t *testing.T) {
	if *jobDuration == 0 {
		t.Skip("set -job to run this measurement; see docs/testing/simulated-network.md")
	}
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(drawLongJobPlan(*selectedSeed, *jobDuration), directory, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := roster.AddMembers(s.operator, festivalMemberCount-len(s.members)); err != nil {
			t.Error(err)
		}
		stopLimiting := wait.StartTask(t.Context(), s.limitUploads)
		s.runHistory()
		stopLimiting()
		for rule, violations := range s.evidence.observed.Violations {
			t.Errorf("%d violations of %s: %v", violations.Count, rule, violations.Examples)
		}
		var totalBytes int64
		for _, m := range s.members {
			byteCount := s.findMachine(formatName(coordinatorRole, 0)).network.SentBytesTo(m.network.Address())
			t.Logf("%s nat=%d upload_rate=%.0f control_bytes=%d", m.name, m.plan.NAT, m.plan.Link.UplinkBytesPerSecond, byteCount)
			totalBytes += byteCount
		}
		meanBytes := totalBytes / int64(len(s.members))
		t.Logf("mean of %d bytes in %v", meanBytes, s.end.Sub(s.start))
		if meanBytes == 0 || meanBytes > maxControlBytes {
			t.Errorf("the coordinator sent a mean of %d bytes to each member, expected 1 to %d", meanBytes, maxControlBytes)
		}
	})
}
