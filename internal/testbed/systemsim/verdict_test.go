package systemsim

import (
	"context"
	"encoding/csv"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/server"
	"pollen/internal/server/dashboard"
	"pollen/internal/testbed/audit"
)

const (
	// The true state is sampled from truthMargin before the deadline until as long after it, which covers
	// the deadline's resolution of a second and the time in which a server reads a new catalog.
	truthMargin   = 1500 * time.Millisecond
	truthInterval = 100 * time.Millisecond
	// verdictAllowance lets every member register again and its report reach the dashboard.
	verdictAllowance = 5 * time.Minute
)

// verdictHistory is a swarm whose first server runs the dashboard, and whose versions share one deadline.
type verdictHistory struct {
	*swarm
	t        *testing.T
	deadline time.Time
	board    atomic.Pointer[dashboard.Dashboard]
	// invitations has the newest of each of swarm.members.
	invitations []atomic.Pointer[identity.Invitation]
	// servedCatalog is the highest that any server has had.
	servedCatalog atomic.Pointer[catalog.Catalog]
	// truths is by the name of the pack, and then by index in swarm.members.
	truths sync.Map
}

// truth describes one member's disk around a deadline. Each field is true if any sample says so.
type truth struct {
	mayHaveHad, mayHaveLacked, mayHaveCounted, mayNotHaveCounted bool
	// hasFewerFiles means that a takedown or a correction has dropped a file. A member can then have the pack before it knows that, and so without a receipt.
	hasFewerFiles bool
	// mayNotHaveKnown means that the member's status did not show that it had the version in force.
	mayNotHaveKnown bool
	// stoppedTerms is the result of formatTerms for the first sample from the deadline on at which the member's process had ended, or else empty.
	stoppedTerms string
	// mayDeleteOnReturn means that the member has exited with a takedown that it had yet to apply, and that has been cancelled.
	// Its next process deletes the file before it learns that, and no report dates the deletion.
	mayDeleteOnReturn bool
}

// drawVerdictPlan puts the deadline where members finish. Each fault of a member or a server is of a kind
// that can destroy evidence. The clock of a server is wrong only briefly, since otherwise the deadline moves.
func drawVerdictPlan(seed uint64, hasFaults bool) Plan {
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, 1))
	plan.SharesFirstServer, plan.Members, plan.Faults = true, plan.Members[:min(len(plan.Members), 8)], nil
	plan.PackSize = min(plan.PackSize, 1<<20)
	plan.PackLifetime = drawLogUniform(random, 4*time.Second, 40*time.Second).Truncate(time.Second)
	servers := []string{formatName(originRole, 0)}
	for index := 1; index < len(plan.Coordinators); index++ {
		servers = append(servers, formatName(coordinatorRole, index))
	}
	for range drawLogUniform(random, 2, 16) * countIfTrue(hasFaults) {
		fault := Fault{
			Kind:    drawElement(random, []FaultKind{Restart, Crash, PowerLoss, Wipe, Rollback, Offline, ClockStep}),
			Machine: formatName(memberRole, 1+random.IntN(len(plan.Members))), Seed: random.Uint64(),
			Start: drawInstant(random, 3*plan.PackLifetime/2), Duration: drawLogUniform(random, 100*time.Millisecond, plan.PackLifetime),
		}
		if random.IntN(3) == 0 && fault.Kind != ClockStep {
			fault.Machine = drawElement(random, servers)
		}
		plan.Faults = append(plan.Faults, fault)
	}
	plan.sortFaults()
	return plan
}

func countIfTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func TestVerdictIsExactWithoutFaults(t *testing.T) {
	runSeeds(t, 12, 2, func(t *testing.T, seed uint64) { checkVerdict(t, drawVerdictPlan(seed, false), false, false) }, 104, 229, 2019, 2115, 3142, 3244, 3302, 3959)
}

func TestVerdictIsNeverWrongUnderFaults(t *testing.T) {
	runSeeds(t, 24, 3, func(t *testing.T, seed uint64) { checkVerdict(t, drawVerdictPlan(seed, true), true, false) }, 710, 50400037)
}

func TestVerdictOfALoneCoordinatorIsNeverWrongUnderFaults(t *testing.T) {
	runSeeds(t, 8, 1, func(t *testing.T, seed uint64) {
		for len(DrawPlan(seed).Coordinators) < 2 {
			seed += 1 << 32
		}
		checkVerdict(t, drawVerdictPlan(seed, true), true, true)
	})
}

// checkVerdict reads the dashboard of the first server or, with readsSecond, one on the second coordinator.
func checkVerdict(t *testing.T, plan Plan, hasFaults, readsSecond bool) {
	seed, logger := plan.Seed, slog.New(slog.DiscardHandler)
	if *printsLogs {
		logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, logger)
		if err != nil {
			t.Fatal(err)
		}
		h := &verdictHistory{swarm: s, t: t, deadline: s.start.Add(plan.PackLifetime)}
		if h.replaceNodes(); readsSecond {
			second := h.servers[slices.IndexFunc(h.servers, func(m *serverMachine) bool { return m.name == formatName(coordinatorRole, 1) })]
			h.addDashboard(h.servers[0], server.Config{Origin: &server.OriginConfig{}, Coordinator: &server.CoordinatorConfig{}}, new(atomic.Pointer[dashboard.Dashboard]))
			h.addDashboard(second, server.Config{Coordinator: &server.CoordinatorConfig{Index: 1}}, &h.board)
		}
		var tasks sync.WaitGroup
		tasks.Go(func() { h.sampleTruth("", h.deadline) })
		tasks.Go(func() { h.runOperator(rand.New(rand.NewPCG(seed, 2))) })
		if random := rand.New(rand.NewPCG(seed, 3)); hasFaults && random.IntN(4) == 0 {
			tasks.Go(func() { h.stepServerClock(random) })
		}
		s.runSchedule()
		tasks.Wait()
		h.restartExitedMembers()
		time.Sleep(verdictAllowance)
		h.checkOutcomes(hasFaults)
		h.checkTakedowns()
		for _, m := range slices.Backward(s.machines) {
			m.stopProcess()
		}
		s.network.Close()
	})
	if t.Failed() {
		t.Log(&plan)
	}
}

// processFS keeps the goroutines of a killed process, which run on for a moment, from moving its markers.
type processFS struct {
	disk.FS
	owner *process
}

func (f processFS) Rename(oldPath, newPath string) error {
	if f.owner.isKilled.Load() {
		return nil
	}
	return f.FS.Rename(oldPath, newPath)
}

// addDashboard makes m run the roles of config with a dashboard, which it stores in target.
func (h *verdictHistory) addDashboard(m *serverMachine, config server.Config, target *atomic.Pointer[dashboard.Dashboard]) {
	m.runNode = func(ctx context.Context, machine host.Host) (err error) {
		config := config
		if config.Directory, err = m.openDirectory(); err != nil {
			return err
		}
		machine.VolatileFileSystem = processFS{machine.VolatileFileSystem, m.process}
		config.StateDirectory, config.Host, config.Logger = stateDirectory, machine, m.logger
		process, err := server.Open(ctx, config)
		if err != nil {
			return err
		}
		board := dashboard.Open(config.Directory, process, machine, m.logger)
		target.Store(board)
		defer wait.StartTask(ctx, func(ctx context.Context) { config.Directory.Catalogs.Follow(ctx, 0, h.recordServedCatalog) })()
		stopBoard := wait.StartTask(ctx, board.Run)
		err = process.Run(ctx, board)
		stopBoard()
		_ = board.Save() // It fails after a crash.
		return err
	}
}

func (h *verdictHistory) recordServedCatalog(served *catalog.Catalog) error {
	for {
		if known := h.servedCatalog.Load(); known != nil && known.Sequence >= served.Sequence || h.servedCatalog.CompareAndSwap(known, served) {
			return nil
		}
	}
}

// replaceNodes makes the first server "pollen serve", and lets each member follow its newest invitation.
func (h *verdictHistory) replaceNodes() {
	h.addDashboard(h.servers[0], server.Config{Origin: &server.OriginConfig{}, Coordinator: &server.CoordinatorConfig{}}, &h.board)
	h.invitations = make([]atomic.Pointer[identity.Invitation], len(h.members))
	for index, m := range h.members {
		h.invitations[index].Store(m.invitation)
		m.runNode = func(ctx context.Context, machine host.Host) error {
			for {
				m.invitation = h.invitations[index].Load()
				if err := m.runPeer(ctx, machine); err != nil || !m.hasExitedAsRevoked.Load() || !wait.Sleep(ctx, time.Duration(1+index)*time.Second) {
					return err
				}
			}
		}
	}
}

// runOperator publishes corrections, takes files down, cancels that, and replaces members, before and after the deadline.
func (h *verdictHistory) runOperator(random *rand.Rand) {
	lifetime := h.plan.PackLifetime
	for range random.IntN(5) {
		time.Sleep(drawInstant(random, 2*lifetime/3))
		switch random.IntN(3) {
		case 0:
			h.plan.PackLifetime = time.Until(h.deadline)
			if h.plan.PackLifetime.Abs() > time.Second {
				h.correctPack(random)
			}
		case 1:
			h.takeDownFile(random, drawInstant(random, lifetime/2))
		default:
			h.replaceMember(random.IntN(len(h.members)))
		}
	}
}

func (h *verdictHistory) replaceMember(index int) {
	h.runCommand("replace "+h.members[index].name, func() error {
		authority, err := h.operator.LoadAuthority()
		if err != nil {
			return err
		}
		successors, err := roster.Edit(h.operator, func(editor *roster.Editor) ([]identity.MemberID, error) {
			return editor.ReplaceMembers(roster.Reference(fmt.Sprint(h.invitations[index].Load().Member)), false)
		})
		if err == nil {
			h.invitations[index].Store(authority.Invite(successors[0], h.operator.Catalog().Coordinators))
		}
		return err
	})
}

// stepServerClock makes the clock of one server wrong for a time that ends well before the deadline, or begins well after it.
func (h *verdictHistory) stepServerClock(random *rand.Rand) {
	const duration = time.Second
	target, step := h.servers[0], time.Duration(1-2*random.IntN(2))*drawLogUniform(random, 3*time.Second, 400*24*time.Hour)
	start := drawElement(random, []time.Time{h.start.Add(duration / 2), h.deadline.Add(2*truthMargin + drawInstant(random, 10*time.Second))})
	time.Sleep(time.Until(start))
	target.clock.StepWallTime(step)
	time.Sleep(duration)
	target.clock.StepWallTime(-step)
}

// sampleTruth compares each member's disk with the version of the pack that is in force, less the files that are
// taken down. The catalog in force is the newest that a server has had or, if the servers read the operator's directory, that one's.
func (h *verdictHistory) sampleTruth(packName string, deadline time.Time) {
	truths := make([]truth, len(h.members))
	for time.Sleep(time.Until(deadline.Add(-truthMargin))); time.Since(deadline) <= truthMargin; time.Sleep(truthInterval) {
		current := h.operator.Catalog()
		if served := h.servedCatalog.Load(); h.operatorHost != nil && served != nil {
			current = served
		}
		pack, isPublished := current.FindPack(packName)
		required, hasFewerFiles := fileSet{}, false
		if isPublished {
			required, hasFewerFiles = h.listRequiredFiles(current, pack)
		}
		for index, m := range h.members {
			files := fileSet{}
			_ = readOutput(m.sharedDisk.Load().Clone(), listOutputDirectories()[0], "", files) // It may not exist.
			hasFiles := isPublished && files.hasAll(required)
			truths[index].hasFewerFiles = truths[index].hasFewerFiles || hasFewerFiles
			isCounted, sampled := isPublished && (pack.Group == "" || current.IsInAudience(pack, identity.MemberID(m.number))), &truths[index]
			sampled.mayHaveHad, sampled.mayHaveLacked = sampled.mayHaveHad || hasFiles, sampled.mayHaveLacked || !hasFiles
			sampled.mayNotHaveKnown = sampled.mayNotHaveKnown || !m.reportsVersion(pack.Manifest.Version, current.Takedowns)
			if status := m.status.Load(); sampled.stoppedTerms == "" && status != nil && m.node.Load() == nil && !time.Now().Before(deadline) {
				sampled.stoppedTerms, sampled.mayDeleteOnReturn = formatTerms(current), status.IsTakedownPending && hasCancellation(current.Takedowns)
			}
			sampled.mayHaveCounted, sampled.mayNotHaveCounted = sampled.mayHaveCounted || isCounted, sampled.mayNotHaveCounted || !isCounted
		}
	}
	h.truths.Store(packName, truths)
}

// formatTerms changes with each correction, takedown and cancellation.
func formatTerms(current *catalog.Catalog) string {
	return fmt.Sprint(current.NewestVersion(), current.Takedowns)
}

// reportsVersion reports whether the status of m shows that it has its selected files of version. A partial status shows
// nothing once m has yet to apply a takedown that follows a cancelled one.
func (m *member) reportsVersion(version uint64, takedowns []catalog.Takedown) bool {
	status := m.status.Load()
	if status == nil || status.Version != version {
		return false
	}
	lastIndex := max(len(takedowns)-1, 0)
	return status.IsComplete() || status.IsPartial() && (!hasCancellation(takedowns[:lastIndex]) || status.AppliedTakedowns.Has(lastIndex))
}

func hasCancellation(takedowns []catalog.Takedown) bool {
	return slices.ContainsFunc(takedowns, func(signed catalog.Takedown) bool { return len(signed.Digests) == 0 })
}

// listRequiredFiles returns the files of pack that current does not take down. hasFewerFiles is set if
// pack has others, or if its earlier versions together have them all.
func (h *verdictHistory) listRequiredFiles(current *catalog.Catalog, pack catalog.Pack) (required fileSet, hasFewerFiles bool) {
	h.operatorMutex.Lock()
	defer h.operatorMutex.Unlock()
	index := pack.Manifest.Version - 1
	_, digests := catalog.FindDueTakedowns(current.Takedowns, time.Now())
	required = h.versions[index].selectPacks(pack.Name)
	for _, file := range h.publications[index].Table().Files {
		if file.IsListedIn(digests) {
			delete(required, path.Join(pack.Name, file.Path))
			hasFewerFiles = true
		}
	}
	isNew := func(name string) bool {
		return !slices.ContainsFunc(h.versions[:index], func(earlier fileSet) bool { return earlier.hasFile(name, required[name]) })
	}
	return required, hasFewerFiles || !slices.ContainsFunc(required.listPaths(), isNew)
}

func (f fileSet) hasAll(required fileSet) bool {
	return !slices.ContainsFunc(required.listPaths(), func(name string) bool { return !f.hasFile(name, required[name]) })
}

// restartExitedMembers lets the members that exit on completion learn of every later change.
func (h *verdictHistory) restartExitedMembers() {
	time.Sleep(verdictAllowance)
	for _, m := range h.members {
		if m.awaitExit(time.Nanosecond) {
			m.startProcess()
		}
	}
}

// exportRows returns the last column, by member.
func (h *verdictHistory) exportRows(query string) map[identity.MemberID]string {
	response := httptest.NewRecorder()
	h.board.Load().Handler("").ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://127.0.0.1/members.csv?"+query, nil))
	records, err := csv.NewReader(response.Body).ReadAll()
	if err != nil || response.Code != http.StatusOK {
		h.t.Fatalf("the export of %s has status %d and error %v", query, response.Code, err)
	}
	rows := map[identity.MemberID]string{}
	for _, record := range records[1:] {
		number, _ := strconv.Atoi(record[0])
		rows[identity.MemberID(number)] = record[len(record)-1]
	}
	return rows
}

// hasServerLoss reports whether a server loses its disk, and with it any change that it alone has had.
func (p *Plan) hasServerLoss() bool {
	return slices.ContainsFunc(p.Faults, func(fault Fault) bool {
		return (fault.Kind == Wipe || fault.Kind == Rollback) && !strings.HasPrefix(fault.Machine, memberRole)
	})
}

// hasErasedDeadline reports whether a rollback has undone the deadline, which leaves the disk of a member to which nothing happened.
func (h *verdictHistory) hasErasedDeadline(m *member) bool {
	return slices.ContainsFunc(m.diskFaults, func(fault audit.DiskFault) bool {
		return fault.Kind == audit.DiskRolledBack && fault.SnapshotTime.Before(h.deadline) && fault.Time.After(h.deadline.Add(-truthMargin))
	})
}

// checkMemberOutcomes compares the export of h.board with the disks, and returns how many members have each outcome.
func (h *verdictHistory) checkMemberOutcomes(packName string, mayBeUnknown bool) map[dashboard.Outcome]int {
	outcomes, counts := h.exportRows("outcome=on_time&outcome=late&outcome=unknown&pack="+packName), map[dashboard.Outcome]int{}
	truths, _ := h.truths.Load(packName)
	for index, m := range h.members {
		number, actual := h.invitations[index].Load().Member, truths.([]truth)[index]
		outcome := dashboard.Outcome(outcomes[number])
		counts[outcome]++
		// The receipt of a replaced invitation counts, whatever has since happened to its disk.
		isReplacedAndLost := int(number) != m.number && len(m.diskFaults) > 0
		// A dashboard that is cut off at the deadline cannot date a change of the group, nor see one that was undone.
		mayCount := actual.mayHaveCounted || m.wasJuror.Load()
		// A member that is stopped until the terms have changed again never compares its files with those of the deadline.
		// If they require fewer files than it last knew, its reports are the same whichever of them it lacked.
		hasMissedTerms := actual.stoppedTerms != "" && actual.stoppedTerms != formatTerms(h.operator.Catalog())
		isRight := map[dashboard.Outcome]bool{
			dashboard.OutcomeOnTime:  mayCount && (actual.mayHaveHad || isReplacedAndLost),
			dashboard.OutcomeLate:    mayCount && (actual.mayHaveLacked || h.hasErasedDeadline(m)),
			dashboard.OutcomeUnknown: mayBeUnknown || actual.mayHaveHad && actual.mayDeleteOnReturn || actual.hasFewerFiles && actual.mayNotHaveKnown && (actual.mayHaveHad || hasMissedTerms),
			"":                       actual.mayNotHaveCounted || packName == juryPack && (!m.isJuror.Load() || h.plan.hasServerLoss()),
		}[outcome]
		if !isRight {
			h.t.Errorf("%s, with number %d, is %q for pack %q; its disk shows %+v", m.name, number, outcome, packName, actual)
		}
	}
	return counts
}

func (h *verdictHistory) checkOutcomes(hasFaults bool) {
	counts, summary := h.checkMemberOutcomes("", hasFaults), h.board.Load().Summarize()
	if summary.VerdictMemberCount != len(h.members) || summary.OnTimeCount != counts[dashboard.OutcomeOnTime] || summary.UnknownCount != counts[dashboard.OutcomeUnknown] {
		h.t.Errorf("the summary has %d on time and %d unknown of %d, but the export %v", summary.OnTimeCount, summary.UnknownCount, summary.VerdictMemberCount, counts)
	}
	h.t.Logf("seed=%d verdict=%q on_time=%d late=%d unknown=%d", h.plan.Seed, summary.Verdict, summary.OnTimeCount, counts[dashboard.OutcomeLate], summary.UnknownCount)
}

// checkTakedowns requires that each member has confirmed each takedown by its newest invitation, and lacks its file.
func (h *verdictHistory) checkTakedowns() {
	if h.withdrawTakenDownFiles() {
		h.restartExitedMembers()
		time.Sleep(verdictAllowance)
	}
	for _, summary := range h.board.Load().Summarize().Takedowns {
		unconfirmed := h.exportRows(fmt.Sprint("unconfirmed=", summary.Number))
		for index, m := range h.members {
			if _, isListed := unconfirmed[h.invitations[index].Load().Member]; isListed {
				h.t.Errorf("%s has not confirmed takedown %d", m.name, summary.Number)
			}
			for name, data := range m.readFinishedFiles() {
				if h.listTakedowns()[summary.Number-1].contents.contains(data) {
					h.t.Errorf("%s has %q of takedown %d", m.name, name, summary.Number)
				}
			}
		}
	}
}
