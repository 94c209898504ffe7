package peer

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/state"
	"pollen/internal/peer/download"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/server/dashboard"
)

const (
	modelStepCount    = 40
	modelDeadlineStep = 28
	modelStepInterval = 10 * time.Second
)

type modelFile struct {
	// isRemoved lasts from a Remove by a complete member until it holds the file again, or both fetches it and lacks another.
	isHeld, isSkipped, isRemoved bool
}

// verdictModel connects the real receipt log, report and dashboard to a simulated store. It is the member's host.Clock.
// The operator takes down the files 0 and 1, and the member removes the file 2. A file's digest is its index plus 1.
type verdictModel struct {
	now                    time.Time
	clockOffset            time.Duration
	files                  [4]modelFile
	hasCompletedMarker     bool
	hasOutages             bool
	isLastFileEmbargoed    bool
	isMemberUp, isServerUp bool
	pack                   catalog.Pack
	signed                 *catalog.Catalog
	peer                   *Peer
	dashboard              *dashboard.Dashboard
	history                []string
	// coordinator signs the receipts, and hasSession is set while the member is connected to it.
	coordinator *identity.Identity
	hasSession  bool
	// serverStart is zero while the server is down.
	serverStart time.Time
	lastRow     wire.StatusRow
	// appliedIndexes has the files that were taken down when the member was last up.
	appliedIndexes []int
}

func (m *verdictModel) WallTime() time.Time      { return m.now.Add(m.clockOffset) }
func (m *verdictModel) LocalTime() time.Duration { return time.Duration(m.now.UnixNano()) }

// serverClock has the true time of a verdictModel.
type serverClock struct{ *verdictModel }

func (c serverClock) WallTime() time.Time { return c.now }

func newVerdictModel(t *testing.T, clockOffset time.Duration, deadlineStep int) *verdictModel {
	t.Helper()
	m := &verdictModel{now: time.Unix(2e9, 0), clockOffset: clockOffset, isMemberUp: true, isServerUp: true, signed: &catalog.Catalog{}}
	m.pack.Manifest = manifest.Header{Version: 1, TotalSize: int64(len(m.files))}
	m.setDeadline(deadlineStep)
	m.peer = &Peer{receipts: newReceiptLog(m)}
	m.peer.config.Host.Clock = m
	m.coordinator = identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleCoordinator)
	m.dashboard = dashboard.New(dashboard.Config{
		Host: host.Host{FileSystem: disktest.New(), Clock: serverClock{m}}, StatePath: "/dashboard", OperatorKey: m.coordinator.OperatorKey(),
		GetJob: func(*string) dashboard.Job {
			header := m.pack.Manifest
			return dashboard.Job{
				Content: wire.ContentID(header.ContentID()), Version: 1, PackBytes: header.TotalSize,
				Published: header.Published, Deadline: header.Deadline, Catalog: m.signed, Log: &state.State{Catalog: m.signed}, HasOtherOrigin: true,
			}
		},
		FindFirstPublished:  func(job *dashboard.Job) time.Time { return job.Published },
		FindSequenceBound:   func(time.Duration) (uint64, bool) { return m.signed.Sequence, true },
		FindLastCurrentTime: func(uint64) (time.Duration, bool) { return m.LocalTime(), true },
		FindRequirement: func(_ uint64, takenDown []manifest.Digest) (*packhistory.Requirement, error) {
			header, fileCount := m.pack.Manifest, len(m.files)-len(slices.Compact(takenDown))
			return &packhistory.Requirement{
				FileCount: fileCount, Bytes: int64(fileCount), HasTakedown: len(takenDown) > 0, PackBytes: map[uint64]int64{header.ContentID(): header.TotalSize},
			}, nil
		},
		FindFiles: func([]manifest.Digest) packhistory.Files { return packhistory.Files{} },
	})
	return m
}

// setDeadline puts the deadline half a step after stepCount further steps.
func (m *verdictModel) setDeadline(stepCount int) {
	m.pack.Manifest.Published, m.pack.Manifest.Deadline = m.now, m.now.Add(time.Duration(stepCount)*modelStepInterval+modelStepInterval/2)
	m.setTakedowns(m.signed.Takedowns)
}

func (m *verdictModel) setTakedowns(takedowns []catalog.Takedown) {
	m.signed = &catalog.Catalog{Sequence: m.signed.Sequence + 1, MemberCount: 1, Coordinators: []string{"coordinator"}, Takedowns: takedowns}
}

func (m *verdictModel) isTakenDown(index int) bool {
	_, digests := catalog.FindDueTakedowns(m.signed.Takedowns, m.now)
	return slices.Contains(digests, manifest.Digest(index+1))
}

// isComplete returns the true state.
func (m *verdictModel) isComplete() bool {
	for index, file := range m.files {
		if !file.isHeld && !file.isRemoved && !m.isTakenDown(index) {
			return false
		}
	}
	return true
}

// applyEvent returns the name of a random event that it has applied, or "" if that event was impossible.
func (m *verdictModel) applyEvent(random *rand.Rand) string {
	index, takedowns := random.IntN(len(m.files)), slices.Clone(m.signed.Takedowns)
	switch kind := random.IntN(11); {
	case kind == 0 && m.hasOutages:
		m.isServerUp = !m.isServerUp
		return fmt.Sprint("server up ", m.isServerUp)
	case kind == 1:
		m.isMemberUp = !m.isMemberUp
		return fmt.Sprint("member up ", m.isMemberUp)
	case kind == 2 && index < 2 && (m.isMemberUp || m.isComplete() || slices.Contains(m.appliedIndexes, index)): // Only a report can make a member complete.
		added := catalog.Takedown{ID: uint32(len(takedowns) + 1), Digests: []manifest.Digest{manifest.Digest(index + 1)}}
		m.setTakedowns(append(takedowns, added))
		return fmt.Sprint("take down file ", index)
	case (kind == 3 || kind == 4) && index < len(takedowns) && takedowns[index].IsDue(m.now):
		takedowns[index] = catalog.Takedown{ID: takedowns[index].ID}
		m.setTakedowns(takedowns)
		return fmt.Sprint("cancel takedown ", index)
	case !m.isMemberUp:
	case kind == 5 && m.files[index].isHeld:
		m.files[index].isHeld = false
		return fmt.Sprint("lose file ", index)
	case kind == 6 && m.files[0].isSkipped: // See TestSkippedFilmDoesNotReplaceARemovedOne.
	case kind == 6 && m.files[2].isSkipped:
		m.files[2].isSkipped = false
		return "select file 2"
	case kind == 6 && m.isComplete():
		m.files[2] = modelFile{isSkipped: true, isRemoved: true}
		return "remove file 2"
	case kind == 7 && index == 0 && !m.hasCompletedMarker && m.isTakenDown(0) && (m.files[2].isSkipped || m.files[2].isHeld):
		m.files[0].isSkipped = true
		return "skip file 0"
	case kind >= 8:
		for index, file := range m.files {
			if !file.isSkipped && !m.isTakenDown(index) {
				m.files[index] = modelFile{isHeld: true}
			}
		}
		return "fetch"
	}
	return ""
}

// applyCatalog deletes the taken-down files and returns the status of the store.
func (m *verdictModel) applyCatalog() download.Status {
	status, missingCount := download.Status{State: wire.StatePartial}, 0
	status.FileIndexes.Pending = *bitmap.New(len(m.files))
	for index, file := range m.files {
		if file.isSkipped && (!file.isHeld || m.isTakenDown(index)) {
			status.FileIndexes.Omitted = append(status.FileIndexes.Omitted, index)
		}
		switch {
		case m.isTakenDown(index):
			status.FileIndexes.TakenDown = append(status.FileIndexes.TakenDown, index)
			m.files[index].isHeld = false
			status.TakenDownFiles = append(status.TakenDownFiles, manifest.File{Digest: manifest.Digest(index + 1)})
			status.SkippedFileCount++
		case file.isHeld && m.isLastFileEmbargoed && index == len(m.files)-1:
			status.State = wire.StatePreloaded
		case file.isHeld:
			status.FinishedFileCount++
		case file.isSkipped:
			status.SkippedFileCount++
		default:
			status.FileIndexes.Pending.Set(index)
			missingCount++
		}
	}
	status.FileIndexes.WerePendingRemoved = m.hasCompletedMarker && missingCount > 0 && m.isComplete()
	if !m.isComplete() && !m.files[2].isSkipped {
		m.files[2].isRemoved = false
	}
	if missingCount > 0 {
		status.State = wire.StateDownloading
	} else if status.FinishedFileCount == len(m.files) {
		status.State, m.hasCompletedMarker = wire.StateComplete, true
	}
	status.HeldBytes, status.TakenDownCount = int64(status.FinishedFileCount), len(status.TakenDownFiles)
	m.appliedIndexes = status.FileIndexes.TakenDown
	status.WasComplete = m.hasCompletedMarker && status.SkippedFileCount > 0
	return status
}

// exchangeReport lets the processes that are up observe the state.
func (m *verdictModel) exchangeReport() {
	page, log := wire.StatusBatch{Time: m.now.Unix()}, m.peer.receipts
	if m.isServerUp { // The coordinator has run since its last start, and every start but the first follows a loss of its record.
		page.IsFirst, m.serverStart = m.serverStart.IsZero(), cmp.Or(m.serverStart, m.now)
		page.RunningSeconds = int64(m.now.Sub(m.serverStart).Seconds())
		page.Record = wire.RecordOrigin{ID: uint64(m.serverStart.Unix()), StartTime: m.serverStart.Unix(), IsFirstStart: len(m.history) == 0}
	} else {
		m.serverStart = time.Time{}
	}
	if m.isMemberUp {
		if m.isServerUp {
			log.acceptReceipts(&wire.Receipts{TimeMilli: m.now.UnixMilli()})
		}
		packs := []packProgress{{Pack: m.pack, Status: m.applyCatalog(), isCurrent: true, takedownSequence: m.signed.Sequence}}
		log.recordPacks(m.signed, packs, log.readServerTime())
		if report, _ := m.peer.buildProgressReport(m.signed, packs); m.isServerUp {
			m.issueReceipts(&report)
			m.lastRow = wire.StatusRow{Member: 1, Online: true, Report: report}
			page.Rows = []wire.StatusRow{m.lastRow}
		}
	} else if m.peer.receipts = restartReceiptLog(log, 1); m.hasSession {
		m.lastRow.Online, m.lastRow.Report.HasExited = false, true
		page.Rows = []wire.StatusRow{m.lastRow}
	}
	if m.hasSession = m.isMemberUp && m.isServerUp; m.isServerUp {
		m.dashboard.ApplyPage("coordinator", &page)
	}
}

func (m *verdictModel) issueReceipts(report *wire.Report) {
	answer := &wire.Receipts{TimeMilli: m.now.UnixMilli(), ByPeriod: map[uint32]wire.Receipt{}}
	for index, period := range report.Periods {
		if period.LacksReceipt() {
			answer.ByPeriod[period.ID] = period.IssueReceipt(m.coordinator, 1, m.now.Unix(), m.signed.Sequence)
			report.Periods[index].Receipt = answer.ByPeriod[period.ID]
		}
	}
	m.peer.receipts.acceptReceipts(answer)
}

// advanceTime lets a step pass. The processes that are up observe a deadline within it.
func (m *verdictModel) advanceTime() {
	end, deadline := m.now.Add(modelStepInterval), m.pack.Manifest.Deadline
	if deadline.After(m.now) && deadline.Before(end) {
		for _, m.now = range []time.Time{deadline.Add(-time.Second), deadline} {
			m.exchangeReport()
		}
	}
	m.now = end
}

// runHistory returns the true verdict and that of the dashboard, once both processes are up again.
func runHistory(t *testing.T, seed uint64, hasOutages bool) (expected, actual dashboard.Verdict, history string) {
	t.Helper()
	random, deadlineStep, extensionStep := rand.New(rand.NewPCG(seed, 0)), modelDeadlineStep, 0
	if seed%3 == 0 {
		deadlineStep, extensionStep = random.IntN(modelStepCount), 1+random.IntN(modelDeadlineStep)
	}
	m := newVerdictModel(t, 0, deadlineStep)
	m.hasOutages = hasOutages
	m.exchangeReport()
	for step := 1; step <= modelStepCount; step++ {
		m.advanceTime()
		m.clockOffset = time.Duration(seed%7*uint64(step)%5-2) * 47 * time.Second
		event := ""
		if step == extensionStep {
			m.setDeadline(modelDeadlineStep - step)
			event = fmt.Sprint("move deadline from step ", deadlineStep)
		}
		for event == "" {
			event = m.applyEvent(random)
		}
		m.exchangeReport()
		m.history = append(m.history, fmt.Sprint(step, " ", event))
		if step == modelDeadlineStep {
			expected = map[bool]dashboard.Verdict{true: dashboard.VerdictMet, false: dashboard.VerdictMissed}[m.isComplete()]
		}
	}
	m.isMemberUp, m.isServerUp = true, true
	m.exchangeReport()
	return expected, m.dashboard.Summarize().Verdict, strings.Join(m.history, "; ")
}

var modelSeedCount = flag.Uint64("verdict-seeds", 1000, "the number of histories of the verdict's model")

// In most histories the member's wall clock steps at every event.
func TestVerdictMatchesTheTrueStateInRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeedCount {
		if expected, actual, history := runHistory(t, seed, false); actual != expected {
			t.Fatalf("seed %d: actual %q, expected %q after %s", seed, actual, expected, history)
		}
	}
}

// These histories have a cancellation while a removed file is fetched again, or losses or a repair before an extension of the deadline.
func TestVerdictIsRightInRareHistories(t *testing.T) {
	for _, seed := range []uint64{2529, 3763, 3117, 4089, 7686} {
		for _, hasOutages := range []bool{false, true} {
			if expected, actual, history := runHistory(t, seed, hasOutages); actual != expected && (!hasOutages || actual != dashboard.VerdictUndetermined) {
				t.Errorf("seed %d: actual %q, expected %q after %s", seed, actual, expected, history)
			}
		}
	}
}

func TestOutagesMakeTheVerdictUndeterminedButNeverWrong(t *testing.T) {
	t.Parallel()
	undeterminedCount := uint64(0)
	for seed := range *modelSeedCount {
		if expected, actual, history := runHistory(t, seed, true); actual == dashboard.VerdictUndetermined {
			undeterminedCount++
		} else if actual != expected {
			t.Fatalf("seed %d: actual %q, expected %q after %s", seed, actual, expected, history)
		}
	}
	// The server is down at half of the deadlines.
	if t.Logf("%d of %d are undetermined", undeterminedCount, *modelSeedCount); 2*undeterminedCount > *modelSeedCount {
		t.Error("expected at most half")
	}
}
