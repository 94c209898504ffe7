package systemsim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/server"
	"pollen/internal/server/dashboard"
)

const absentMemberCount = 3

// drawTwoServerPlan has two machines that run "pollen serve" or a coordinator with a dashboard, and invitations that are never used.
func drawTwoServerPlan(seed uint64) Plan {
	plan := drawVerdictPlan(seed, true)
	plan.Origins, plan.AbsentMemberCount = plan.Origins[:1], absentMemberCount
	plan.Coordinators, plan.PackLifetime = []MachinePlan{plan.Origins[0], plan.Origins[0]}, plan.PackLifetime+10*time.Second
	plan.Faults = slices.DeleteFunc(plan.Faults, func(fault Fault) bool {
		return fault.Machine > formatName(coordinatorRole, 1) && fault.Machine < memberRole
	})
	return plan
}

// drawServerFaults adds count faults of kinds, most of them on one of the two servers.
func (p *Plan) drawServerFaults(count int, maxDuration time.Duration, kinds ...FaultKind) {
	random := rand.New(rand.NewPCG(p.Seed, 4))
	for range count {
		fault := Fault{
			Kind: drawElement(random, kinds), Machine: drawElement(random, []string{formatName(originRole, 0), formatName(coordinatorRole, 1)}),
			Start: drawInstant(random, p.PackLifetime), Duration: drawLogUniform(random, maxDuration/20, maxDuration), Seed: random.Uint64(),
		}
		if fault.Kind == Partition {
			fault.Machine = ""
		}
		p.Faults = append(p.Faults, fault)
	}
	p.sortFaults()
}

func TestTwoDashboardsAgreeWithTheDisksUnderPartitions(t *testing.T) {
	runSeeds(t, 24, 3, func(t *testing.T, seed uint64) {
		plan := drawTwoServerPlan(seed)
		plan.drawServerFaults(3, plan.PackLifetime, Offline, Offline, Partition, Restart)
		runTwoServers(t, plan, (*verdictHistory).changeGroupsAndPacks, func(h *verdictHistory) {
			h.truths.Range(func(packName, _ any) bool {
				t.Logf("seed=%d pack=%q outcomes=%v", seed, packName, h.checkMemberOutcomes(packName.(string), true))
				return true
			})
			h.checkHoldersAreListed()
		})
	}, 2051, 3305, 4442)
}

// No record is lost in a restart or a kill, so whoever never joined is late.
func TestRestartsLeaveNoUnusedInvitationUnknown(t *testing.T) {
	runSeeds(t, 12, 2, func(t *testing.T, seed uint64) {
		plan := drawTwoServerPlan(seed)
		plan.Faults = nil
		plan.drawServerFaults(4, 2*time.Second, Restart, Crash)
		runTwoServers(t, plan, func(*verdictHistory, *rand.Rand) {}, func(h *verdictHistory) {
			h.checkMemberOutcomes("", true)
			outcomes := h.exportRows("status=not+joined")
			for offset := range absentMemberCount {
				if member := identity.MemberID(len(h.members) + 1 + offset); outcomes[member] != string(dashboard.OutcomeLate) {
					t.Errorf("member %d has never joined, and is %q", member, outcomes[member])
				}
			}
		})
	}, 3094)
}

// runTwoServers runs plan with servers that have only their keys, and calls check once with each dashboard as h.board.
func runTwoServers(t *testing.T, plan Plan, runOperator func(*verdictHistory, *rand.Rand), check func(*verdictHistory)) {
	directory, logger := t.TempDir(), newLogger(t)
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, logger)
		if err == nil {
			err = s.separateServers()
		}
		if err != nil {
			t.Fatal(err)
		}
		h, second := &verdictHistory{swarm: s, t: t, deadline: s.start.Add(plan.PackLifetime)}, new(atomic.Pointer[dashboard.Dashboard])
		h.replaceNodes()
		h.addDashboard(h.servers[1], server.Config{Coordinator: &server.CoordinatorConfig{Index: 1}}, second)
		var tasks sync.WaitGroup
		tasks.Go(func() { h.sampleTruth("", h.deadline) })
		tasks.Go(func() {
			time.Sleep(time.Second)
			h.beginCommand()()
			runOperator(h, rand.New(rand.NewPCG(plan.Seed, 2)))
		})
		s.runSchedule()
		tasks.Wait()
		time.Sleep(time.Minute)
		h.beginCommand()() // A server that has lost its disk waits for this.
		h.restartExitedMembers()
		time.Sleep(verdictAllowance)
		for _, m := range h.members {
			m.stopProcess()
		}
		for _, board := range []*dashboard.Dashboard{h.board.Load(), second.Load()} {
			h.board.Store(board)
			check(h)
		}
		for _, m := range slices.Backward(s.machines) {
			m.stopProcess()
		}
		s.network.Close()
	})
	if t.Failed() {
		t.Log(&plan)
	}
}

// changeGroupsAndPacks publishes juryPack, and then changes its group and corrects or takes down files of the default pack.
func (h *verdictHistory) changeGroupsAndPacks(random *rand.Rand) {
	var sampling sync.WaitGroup
	defer sampling.Wait()
	lifetime := h.plan.PackLifetime
	h.setJuror(h.members[0], true)
	h.plan.PackLifetime = 2 * lifetime // publishFiles halves it.
	// The command may wait for a server until after that deadline.
	sampling.Go(func() {
		for ; ; time.Sleep(truthInterval) {
			if jury, isPublished := h.operator.Catalog().FindPack(juryPack); isPublished {
				h.sampleTruth(juryPack, jury.Manifest.Deadline)
				return
			}
		}
	})
	h.publishVersion(juryPack, (&Plan{Seed: random.Uint64(), FileCount: 2, PackSize: 2 * h.plan.PieceSize}).drawFiles())
	for range 2 + random.IntN(8) {
		time.Sleep(drawInstant(random, lifetime/3))
		switch action := random.IntN(6); {
		case action > 2:
			m := drawElement(random, h.members)
			h.setJuror(m, !m.isJuror.Load())
		case action == 2:
			h.takeDownFile(random, drawInstant(random, lifetime/2))
		default:
			files := h.drawCorrection(random, h.packVersions[""])
			if action == 0 && len(files) > 1 { // It only withdraws a file.
				files = h.packVersions[""][len(h.packVersions[""])-1].selectPacks("")
				delete(files, drawElement(random, files.listPaths()))
			}
			if len(files) > 0 {
				h.fixedDeadline = h.deadline
				h.publishVersion("", files)
			}
		}
	}
}

// checkHoldersAreListed takes a file of juryPack down while every member is stopped, and requires that h.board lists whoever has it.
func (h *verdictHistory) checkHoldersAreListed() {
	for name, data := range h.listVersions()[len(h.listVersions())-1].selectPacks(juryPack) {
		var holders []*member
		for _, m := range h.members {
			if m.readFinishedFiles().hasFile(name, data) {
				holders = append(holders, m)
			}
		}
		if len(holders) == 0 || len(data) == 0 {
			continue
		}
		number := h.addTakedown(name, signedTakedown{contents: contentList{data}})
		time.Sleep(time.Minute)
		unconfirmed := h.exportRows(fmt.Sprint("unconfirmed=", number))
		for _, m := range holders {
			if _, isListed := unconfirmed[m.invitation.Member]; !isListed {
				h.t.Errorf("%s has %q, but takedown %d lists only %v", m.name, name, number, unconfirmed)
			}
		}
	}
}

// At one of the two times, the last page before the removal is from an earlier second.
func TestRemovalOfASecondServeLeavesNoUnusedInvitationUnknown(t *testing.T) {
	for _, removalTime := range []time.Duration{20 * time.Second, 21 * time.Second} {
		t.Run(removalTime.String(), func(t *testing.T) { checkRemovalOfSecondServe(t, removalTime) })
	}
}

func checkRemovalOfSecondServe(t *testing.T, removalTime time.Duration) {
	plan := drawTwoServerPlan(1)
	plan.Faults, plan.Members, plan.PackLifetime = nil, plan.Members[:1], time.Minute
	plan.Origins, plan.Coordinators = append(plan.Origins, plan.Origins[0]), plan.Coordinators[:1]
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		h, second := &verdictHistory{swarm: s, t: t, deadline: s.start.Add(plan.PackLifetime)}, s.servers[1]
		h.replaceNodes()
		second.hasCoordinator = true
		s.applyServerList(nil)
		s.runSchedule()
		time.Sleep(time.Until(s.start.Add(removalTime)))
		second.isDelisted.Store(true)
		s.applyServerList(nil)
		time.Sleep(time.Until(h.deadline) + time.Minute)
		if actual := h.board.Load().Summarize(); actual.UnknownCount != 0 || actual.VerdictMemberCount != 1+absentMemberCount {
			t.Errorf("actual %d of %d members are unknown, expected none: %s", actual.UnknownCount, actual.VerdictMemberCount, actual.UnknownCause)
		}
		for _, m := range slices.Backward(s.machines) {
			m.stopProcess()
		}
		s.network.Close()
	})
}
