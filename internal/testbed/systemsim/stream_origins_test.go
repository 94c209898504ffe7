package systemsim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/testbed/simnet"
)

// newAudiencePlan has ten viewers, whose origins send five copies of the stream in all.
func newAudiencePlan(originCount int, faults ...Fault) Plan {
	const mediaRate, viewerCount = 32_000, 10
	server := MachinePlan{Link: simnet.Link{Delay: 5 * time.Millisecond}}
	viewer := MachinePlan{Link: simnet.Link{Delay: 25 * time.Millisecond, UplinkBytesPerSecond: 3 * mediaRate, QueueDuration: time.Second}}
	return Plan{
		Seed: 1, PackSize: 4 << 10, PieceSize: 4 << 10, FileCount: 1, Budget: 6 * mediaRate, Faults: faults,
		Origins: slices.Repeat([]MachinePlan{server}, originCount), Coordinators: []MachinePlan{server}, Members: slices.Repeat([]MachinePlan{viewer}, viewerCount),
		Stream: &StreamPlan{Feed: server, Rates: []int64{mediaRate}, ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second, PreRoll: 20 * time.Second},
	}
}

// checkResumeTime runs plan after prepare, and requires steady playback within limit of the last fault's end.
func checkResumeTime(t *testing.T, plan Plan, limit time.Duration, prepare func(*swarm)) {
	runPrepared(t, plan, prepare, func(t *testing.T, s *swarm, playback Playback) {
		if playback.ResumeTime > limit {
			t.Errorf("playback %+v, expected a ResumeTime of at most %v", playback, limit)
		}
		for rule, violations := range s.evidence.observed.Violations {
			t.Errorf("%d violations of %s: %v", violations.Count, rule, violations.Examples)
		}
	})
}

func runPrepared(t *testing.T, plan Plan, prepare func(*swarm), check func(*testing.T, *swarm, Playback)) {
	t.Parallel()
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		prepare(s)
		s.runHistory()
		check(t, s, s.checkPlayers())
	})
}

func (s *swarm) setOriginShares(shares ...float64) {
	addresses, _ := s.listServerAddresses()
	var origins []map[string]any
	for index, address := range addresses {
		origins = append(origins, map[string]any{"address": address, "share": shares[index]})
	}
	s.applySettings(map[string]any{"origins": origins}, s.operator.Apply)
}

func TestViewersFollowTheSharesOfTheOrigins(t *testing.T) {
	t.Parallel()
	crash := func(role string, number int, duration time.Duration) Fault {
		return Fault{Kind: Crash, Machine: formatName(role, number), Start: 37 * time.Second, Duration: duration}
	}
	for name, faults := range map[string][]Fault{
		"after an outage of the broadcaster": {crash(feedRole, 0, 14*time.Second)},
		"after an outage of both large ones": {crash(originRole, 0, 30*time.Second), crash(originRole, 1, 30*time.Second)},
	} {
		t.Run(name, func(t *testing.T) {
			checkResumeTime(t, newAudiencePlan(3, faults...), time.Minute, func(s *swarm) { s.setOriginShares(0.45, 0.45, 0.1) })
		})
	}
	t.Run("after a change of the catalog", func(t *testing.T) {
		plan := newAudiencePlan(2, Fault{Kind: Offline, Machine: formatName(memberRole, 1), Start: 45 * time.Second, Duration: time.Millisecond})
		checkResumeTime(t, plan, 2*time.Minute, func(s *swarm) {
			s.setOriginShares(0.9, 0.1)
			time.AfterFunc(30*time.Second, func() { s.setOriginShares(0.1, 0.9) })
		})
	})
}

func TestSmallAudienceOfManyMembersResumesWithItsOrigin(t *testing.T) {
	t.Parallel()
	for _, kind := range []FaultKind{Restart, PowerLoss} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			plan := newAudiencePlan(1, Fault{Kind: kind, Machine: formatName(originRole, 0), Start: 37 * time.Second, Duration: 2 * time.Second})
			plan.AbsentMemberCount = 8000
			checkResumeTime(t, plan, 45*time.Second, func(*swarm) {})
		})
	}
}

func TestLoneViewerLeavesAnOriginWithUnderOneCopy(t *testing.T) {
	t.Parallel()
	for _, shares := range [][]float64{{0.4, 0.12, 0.12, 0.12, 0.12, 0.12}, {0.12, 0.4, 0.12, 0.12, 0.12, 0.12}} {
		t.Run(fmt.Sprint(shares), func(t *testing.T) {
			plan := newAudiencePlan(len(shares))
			plan.Members = plan.Members[:1]
			checkResumeTime(t, plan, 2*time.Minute, func(s *swarm) { s.setOriginShares(shares...) })
		})
	}
}

// Each origin has a budget of half a copy of the stream.
func TestFewViewersPlayFromOriginsWithUnderOneCopyEach(t *testing.T) {
	t.Parallel()
	for _, viewerCount := range []int{1, 2} {
		t.Run(fmt.Sprint(viewerCount), func(t *testing.T) {
			plan := newAudiencePlan(10)
			plan.Members = plan.Members[:viewerCount]
			checkResumeTime(t, plan, 2*time.Minute, func(*swarm) {})
		})
	}
}

// Every member is a partner of every other for the stream. If that keeps all pairs, they have about 60% of the pack at its end.
func TestSmallAudienceTradesAPackWhileItWatches(t *testing.T) {
	const duration = 150 * time.Second
	plan := newAudiencePlan(1, Fault{Kind: SlowDisk, Machine: formatName(coordinatorRole, 0), Start: duration, Duration: time.Millisecond})
	plan.Members, plan.PackSize, plan.PieceSize = plan.Members[:6], 3<<20, 16<<10
	for index := range plan.Members {
		plan.Members[index].Link.UplinkBytesPerSecond *= 2
	}
	var completeCount atomic.Int64
	runPrepared(t, plan, func(s *swarm) {
		for _, m := range s.members {
			time.AfterFunc(duration, func() {
				if m.status.Load().IsComplete() {
					completeCount.Add(1)
				}
			})
		}
	}, func(t *testing.T, s *swarm, playback Playback) {
		if actual := int(completeCount.Load()); actual != len(plan.Members) || playback.MissedCount > 0 || len(s.evidence.observed.Violations) > 0 {
			t.Errorf("%d members completed during the stream, with playback %+v and violations %v; expected all, and no miss or violation", actual, playback, s.evidence.observed.Violations)
		}
	})
}

// Their uplinks are 1.6 times the bitrate, and the pack outlasts the stream.
func TestViewersWithLittleUplinkMissNothingForAPack(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	plan := newAudiencePlan(1, Fault{Kind: SlowDisk, Machine: formatName(coordinatorRole, 0), Start: 2 * time.Minute, Duration: time.Millisecond})
	plan.Members, plan.PackSize, plan.PieceSize, plan.Budget = plan.Members[:8], 10<<20, 64<<10, 1e6
	for index := range plan.Members {
		plan.Members[index].UploadLimit, plan.Members[index].Link.UplinkBytesPerSecond = 1.6*float64(plan.Stream.Rates[0]), 1e6
	}
	runPrepared(t, plan, func(*swarm) {}, func(t *testing.T, _ *swarm, playback Playback) {
		if playback.MissedCount > 0 || playback.OnTimeCount == 0 {
			t.Errorf("playback %+v, expected no miss", playback)
		}
	})
}

// See journal/bugs/stream-occupies-every-pair.md.
func TestKnownIssueSmallAudienceWithLittleUplinkTradesNoPack(t *testing.T) {
	const duration = 100 * time.Second
	plan := newAudiencePlan(1, Fault{Kind: SlowDisk, Machine: formatName(coordinatorRole, 0), Start: duration, Duration: time.Millisecond})
	plan.Members, plan.PackSize, plan.PieceSize = plan.Members[:6], 3<<20, 16<<10 // Without the stream, half of the budget delivers it in 50 s.
	for index := range plan.Members {
		plan.Members[index].UploadLimit = float64(plan.Members[index].Link.UplinkBytesPerSecond)
	}
	var isComplete atomic.Bool
	runPrepared(t, plan, func(s *swarm) {
		time.AfterFunc(duration, func() { isComplete.Store(s.members[0].status.Load().IsComplete()) })
	}, func(t *testing.T, _ *swarm, _ Playback) {
		if isComplete.Load() {
			t.Error("the pack completed during the stream; remove this test and its line in README.md")
		}
	})
}
