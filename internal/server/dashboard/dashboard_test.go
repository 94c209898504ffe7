package dashboard

import (
	stdcmp "cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
)

const (
	firstSource  = "one.example:7400"
	secondSource = "two.example:7400"
	testContent  = 7
)

// fixture is a Dashboard with inputs that a test sets directly.
type fixture struct {
	*Dashboard
	job Job
	now time.Time
	// The uptime is the time since bootTime, so an assignment to now is no step of the clock.
	bootTime time.Time
	bootID   string
	// isCutOff withholds the evidence that the catalog is current.
	isCutOff bool
	// record is that of both coordinators, and isLinked has those that have sent this Dashboard a page.
	record   wire.RecordOrigin
	isLinked map[string]bool
	// generations has the members that have registered, whose reports a new link does not repeat.
	generations map[identity.MemberID]uint64
	// revisions and exclusions are those of the change log.
	revisions  map[string]changelog.ID
	exclusions map[state.ExclusionKey]state.Exclusion
	// requirement, unless it is nil, is the result of Config.FindRequirement.
	requirement  *packhistory.Requirement
	replacements map[identity.MemberID]identity.MemberID
	// packsWithFiles and takenDownPaths are the result of Config.FindFiles.
	packsWithFiles, takenDownPaths []string
	// coordinator signs the receipts of periods, which has those of each member's disk.
	coordinator *identity.Identity
	periods     map[identity.MemberID][]wire.Period
	periodCount uint32
	// republicationDelay is the time from the first publication of the version to job.Published.
	republicationDelay time.Duration
	audience           []scenario.Member
	names              map[string]string
	roster             roster.Labels
}

func newFixture(t testing.TB, memberCount int) *fixture {
	t.Helper()
	published := time.Date(2027, 5, 6, 9, 0, 0, 0, time.UTC)
	f := &fixture{now: published, bootTime: published, bootID: "first", periods: map[identity.MemberID][]wire.Period{}, roster: roster.Labels{}, job: Job{
		Name: "Porthaven Film Week", Content: testContent, Version: 1, PackBytes: 48e9, FileCount: 6000,
		Published: published, Deadline: published.Add(36 * time.Hour), Catalog: &catalog.Catalog{Sequence: 1, MemberCount: memberCount, Coordinators: []string{firstSource, secondSource}},
		BudgetRate: 20e6, OwnBudgetRate: 20e6, EgressLimit: 2.5e12, PricePerGB: 0.08, Currency: "EUR",
		Servers: []ServerSummary{{"origin", "one.example:7401", ServerReady, 0, 0}, {"coordinator", firstSource, ServerReady, 0, 0}, {"coordinator", secondSource, ServerReady, 0, 0}},
	}}
	f.audience, f.job.HasOtherOrigin = loadHouseholds(), true
	f.record, f.generations = wire.RecordOrigin{ID: 1, StartTime: published.Unix(), IsFirstStart: true}, map[identity.MemberID]uint64{}
	f.coordinator = identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleCoordinator)
	f.openDashboard(t, filepath.Join(t.TempDir(), "dashboard"))
	return f
}

func (f *fixture) openDashboard(t testing.TB, statePath string) {
	t.Helper()
	f.isLinked = map[string]bool{}
	f.Dashboard = New(Config{
		StatePath:           statePath,
		GetJob:              f.selectJob,
		CheckListening:      func() error { return nil },
		AdoptEgressCount:    func(byteCount int64) { f.job.EgressBytes = byteCount },
		LoadPeople:          func() (People, error) { return NewPeople(f.roster, f.names), nil },
		LoadAudience:        func(*Job) []scenario.Member { return f.audience },
		Host:                host.Host{Clock: f, BootID: f.bootID},
		FindSequenceBound:   func(time.Duration) (uint64, bool) { return f.job.Catalog.Sequence, !f.isCutOff },
		FindLastCurrentTime: func(uint64) (time.Duration, bool) { return f.LocalTime(), !f.isCutOff },
		FindRequirement: func(uint64, []manifest.Digest) (*packhistory.Requirement, error) {
			return stdcmp.Or(f.requirement, &packhistory.Requirement{FileCount: 1, Bytes: f.job.PackBytes}), nil
		},
		OperatorKey:      f.coordinator.OperatorKey(),
		LoadReplacements: func() (map[identity.MemberID]identity.MemberID, error) { return f.replacements, nil },
		FindFiles: func([]manifest.Digest) packhistory.Files {
			return packhistory.Files{PackNames: f.packsWithFiles, Paths: f.takenDownPaths}
		},
		FindFirstPublished: func(job *Job) time.Time { return job.Published.Add(-f.republicationDelay) },
		Logger:             slog.New(slog.DiscardHandler),
	})
}

func (f *fixture) WallTime() time.Time      { return f.now }
func (f *fixture) LocalTime() time.Duration { return f.now.Sub(f.bootTime) }

func (f *fixture) selectJob(packName *string) Job {
	job := f.job
	if job.Log == nil {
		logged := *job.Catalog
		logged.SetPack(catalog.Pack{Name: job.Pack.Name, Group: job.Pack.Group, Manifest: manifest.Header{Version: job.Version}})
		job.Log = &state.State{Catalog: &logged, Revisions: f.revisions, Exclusions: f.exclusions}
	}
	for _, pack := range job.Packs {
		if packName != nil && pack.Name == *packName {
			job.Pack, job.Content = pack, pack.Content
		}
	}
	return job
}

// applyReport completes report as a member and a coordinator do. Only a small swarm gets periods, whose receipts take time.
func (f *fixture) applyReport(source string, member identity.MemberID, online bool, report wire.Report) {
	report.Content, report.HasExited = testContent, !online
	report.TakedownList = stdcmp.Or(report.TakedownList, f.job.Catalog.ComputeTakedownChecksum(report.Takedowns))
	report.EmbargoList = f.job.Catalog.ComputeEmbargoChecksum(report.Keys)
	isConclusive := report.State != wire.StateStarting && report.State != wire.StateVerifying || report.Stall.IsStorageFault()
	if isConclusive && report.Age == 0 && f.job.Catalog.MemberCount <= 100 {
		f.observePeriod(member, isFinished(describeCurrentPack(&report)) && !report.Stall.IsStorageFault())
		report.Periods = f.issueReceipts(member)
	}
	f.applyRows(source, wire.StatusRow{Member: member, Online: online, Report: report})
}

func (f *fixture) applyRows(source string, rows ...wire.StatusRow) {
	if record := f.record; !f.isLinked[source] {
		record.ID, f.isLinked[source] = 2*record.ID+uint64(countIf(source == secondSource)), true
		f.ApplyPage(source, &wire.StatusBatch{Time: f.now.Unix(), IsFirst: true, IsPartial: true, Record: record, Registered: f.generations})
	}
	for _, row := range rows {
		if row.Report.Generation != 0 {
			f.generations[row.Member] = row.Report.Generation
		}
	}
	f.ApplyPage(source, &wire.StatusBatch{Rows: rows, Time: f.now.Unix()})
}

// observePeriod records on the member's disk whether it has the current version, without the files of takedownIDs.
func (f *fixture) observePeriod(member identity.MemberID, hasPack bool, takedownIDs ...uint32) {
	observed := wire.Period{Version: f.job.Version, Content: f.job.Content * wire.ContentID(countIf(hasPack)), TakedownIDs: takedownIDs, CatalogSequence: f.job.Catalog.Sequence}
	periods := slices.Clone(f.periods[member])
	if last := len(periods) - 1; last < 0 || periods[last].Content != observed.Content || periods[last].Version != observed.Version || !slices.Equal(periods[last].TakedownIDs, takedownIDs) {
		f.periodCount++
		observed.ID = f.periodCount
		periods = append(periods[max(len(periods)+1-wire.MaxPeriodCount, 0):], observed)
	}
	periods[len(periods)-1].LastTime = f.now.Unix()
	f.periods[member] = periods
}

func (f *fixture) issueReceipts(member identity.MemberID) []wire.Period {
	periods := slices.Clone(f.periods[member])
	for index, period := range periods {
		if period.LacksReceipt() {
			periods[index].Receipt = period.IssueReceipt(f.coordinator, member, f.now.Unix(), f.job.Catalog.Sequence)
		}
	}
	f.periods[member] = periods
	return slices.Clone(periods)
}

func (f *fixture) expectStatusCounts(t *testing.T, expected map[Status]int) {
	t.Helper()
	actual := f.Summarize().StatusCounts
	maps.DeleteFunc(actual, func(_ Status, count int) bool { return count == 0 })
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("status counts (-expected +actual):\n%s", difference)
	}
}

func buildReport(progress int, uploadRate int64) wire.Report {
	if progress >= wire.FullProgress {
		return wire.Report{State: wire.StateComplete, Progress: wire.FullProgress, UploadRate: uploadRate}
	}
	return wire.Report{State: wire.StateDownloading, Progress: uint16(progress), UploadRate: uploadRate}
}

// newFestivalFixture replays synthetic reports for the first 14 hours of a festival.
func newFestivalFixture(t testing.TB, memberCount int) *fixture {
	f := newFixture(t, memberCount)
	for elapsed := time.Duration(0); elapsed <= 14*time.Hour; elapsed += 20 * time.Minute {
		f.now = f.job.Published.Add(elapsed)
		f.job.EgressBytes = int64(17e6*min(elapsed.Seconds(), 2800) + 3e5*elapsed.Seconds())
		f.job.Servers[0].MemberCount, f.job.Servers[0].EgressBytes, f.job.Servers[2].EgressBytes = min(memberCount, 4096), f.job.EgressBytes/10*9, f.job.EgressBytes/10
		f.job.OwnEgressBytes = f.job.Servers[0].EgressBytes
		f.sampleEgress()
		random := rand.New(rand.NewPCG(1, 2))
		for member := identity.MemberID(1); int(member) <= memberCount; member++ {
			rate := []int64{2, 5, 10, 10, 10, 20, 20, 20, 20, 50, 50, 200}[random.IntN(12)] * (100_000 + random.Int64N(50_000))
			online := elapsed - time.Duration(random.ExpFloat64()*float64(4*time.Hour))
			report := buildReport(int(online.Seconds()*float64(rate)/48e6), rate)
			report.ClientVersion = "1.1.0"
			report.OnTimeChunkCount, report.MissedChunkCount = 150, uint32(random.IntN(50)/49)
			if stall := random.IntN(400); report.State != wire.StateComplete && stall < 16 {
				report.Stall = wire.StallCause(1 + stall*stall/64)
			}
			if online > 0 {
				f.applyReport([]string{firstSource, secondSource}[member%2], member, member%17 != 0, report)
			}
		}
	}
	for member := range identity.MemberID(memberCount) {
		f.roster[member+1] = fmt.Sprintf("member%d@example.org", member+1)
	}
	return f
}

func TestEstimatesAreNotCountedAsReportedCompletions(t *testing.T) {
	f := newFixture(t, 7)
	f.applyReport(firstSource, 1, false, buildReport(1000, 0))
	f.applyReport(secondSource, 2, false, wire.Report{State: wire.StateVerifying, Progress: wire.FullProgress})
	f.applyReport(firstSource, 3, true, buildReport(10, 2_500_000))
	f.applyReport(secondSource, 4, true, buildReport(10, 125_000))
	f.applyReport(firstSource, 5, true, wire.Report{State: wire.StatePaused, Stall: wire.StallDiskFull, UploadRate: 2_500_000})
	f.applyReport(firstSource, 6, false, buildReport(500, 2_500_000))
	f.expectStatusCounts(t, map[Status]int{
		StatusComplete: 1, StatusProbablyComplete: 1, StatusDownloading: 2, StatusStalled: 1, StatusOffline: 1, StatusNotJoined: 1,
	})
	// Members 1 to 3 finish, 4 and 5 do not, 6 probably returns, and 7 probably joins with a fast link.
	summary := f.Summarize()
	if reported := summary.ReportedCurve[curvePointCount-1].Value; reported != 1 || summary.ForecastCount != 5 {
		t.Errorf("reported %d and forecast %d, expected 1 and 5", reported, summary.ForecastCount)
	}
	if expected := map[string]int{causeTooSlow: 1, "disk full": 1, "offline": 1, "not joined": 1}; !cmp.Equal(summary.CauseCounts, expected) {
		t.Errorf("causes = %v, expected %v", summary.CauseCounts, expected)
	}
}

func TestForecastPrefersObservedProgressToTheUploadRate(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, buildReport(0, 25_000_000))
	f.now = f.now.Add(10 * time.Hour)
	f.applyReport(firstSource, 1, true, buildReport(100, 25_000_000))
	if actual := f.Summarize().ForecastCount; actual != 0 {
		t.Errorf("forecast = %d for a member that gains 1%% an hour, expected 0", actual)
	}
}

func TestMemberThatFailsOverIsCountedOnce(t *testing.T) {
	f := newFixture(t, 1)
	f.applyReport(firstSource, 1, true, buildReport(100, 0))
	f.applyReport(secondSource, 1, true, buildReport(200, 0))
	f.applyReport(firstSource, 1, false, buildReport(100, 0))
	f.DropSource(firstSource)
	f.expectStatusCounts(t, map[Status]int{StatusDownloading: 1})
	f.DropSource(secondSource)
	f.expectStatusCounts(t, map[Status]int{StatusOffline: 1})
}

func TestCompletionIsWithdrawnOnlyByRepairOrCorrection(t *testing.T) {
	f := newFixture(t, 2)
	f.applyReport(firstSource, 1, false, buildReport(1000, 0))
	f.applyReport(firstSource, 2, true, buildReport(1000, 0))
	stale := buildReport(300, 0) // A row from its earlier coordinator.
	stale.Age = time.Minute
	f.applyReport(secondSource, 1, false, stale)
	f.applyReport(firstSource, 2, true, wire.Report{State: wire.StateVerifying, Progress: wire.FullProgress})
	f.expectStatusCounts(t, map[Status]int{StatusComplete: 2})
	f.applyReport(firstSource, 2, true, buildReport(990, 0))
	f.expectStatusCounts(t, map[Status]int{StatusComplete: 1, StatusDownloading: 1})
	f.job.Content++
	f.expectStatusCounts(t, map[Status]int{StatusOffline: 1, StatusStalled: 1})
}

func TestRestartKeepsCompletions(t *testing.T) {
	const memberCount = 140_000 // Above the CBOR decoder's default limit.
	t.Parallel()
	f := newFixture(t, memberCount)
	for member := range identity.MemberID(memberCount) {
		f.applyReport(firstSource, member+1, true, buildReport(500+500*int(member%2), 0))
	}
	if err := f.Save(); err != nil {
		t.Fatal(err)
	}
	f.openDashboard(t, f.config.StatePath)
	f.expectStatusCounts(t, map[Status]int{StatusComplete: memberCount / 2, StatusOffline: memberCount / 2})
}

func TestDamagedStateFileIsReportedAndKept(t *testing.T) {
	config := newFixture(t, 1).config
	if err := os.WriteFile(config.StatePath, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	if err := New(config).Save(); err != nil || !strings.Contains(log.String(), config.StatePath) {
		t.Errorf("actual error %v and log %q, expected no error and a log that names %s", err, &log, config.StatePath)
	}
	if actual, err := os.ReadFile(config.StatePath + ".damaged"); string(actual) != "damaged" {
		t.Errorf("kept file: actual %q, %v, expected the damaged content", actual, err)
	}
}

func FuzzRestoreState(f *testing.F) {
	seed := newFestivalFixture(f, 3)
	if err := seed.Save(); err != nil {
		f.Fatal(err)
	}
	data, err := os.ReadFile(seed.config.StatePath)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if restored := newFixture(t, 3); restored.restoreState(data) == nil && restored.Summarize().OnlineCount != 0 {
			t.Error("a restored member is online")
		}
	})
}

func BenchmarkFestival(b *testing.B) {
	f := newFestivalFixture(b, 120_000)
	for _, path := range []string{"/api/summary", "/api/members?query=member1199", "/members.csv"} {
		b.Run(path[1:], func(b *testing.B) {
			for b.Loop() {
				f.requestPath(path)
			}
		})
	}
}
