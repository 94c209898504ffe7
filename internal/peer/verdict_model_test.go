package peer

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/dashboard"
	"pollen/internal/peer/download"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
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

// verdictModel connects the real completion log, report and dashboard to a simulated store. It is the member's host.Clock.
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
	// linksRepetitions makes the catalog record repeated takedowns, which may then also occur while the member is down.
	linksRepetitions bool
	// appliedIndexes has the files that were taken down when the member was last up.
	appliedIndexes []int
}

func (m *verdictModel) WallTime() time.Time      { return m.now.Add(m.clockOffset) }
func (m *verdictModel) LocalTime() time.Duration { return time.Duration(m.now.UnixNano()) }

func newVerdictModel(statePath string, clockOffset time.Duration, deadlineStep int) *verdictModel {
	m := &verdictModel{now: time.Unix(2e9, 0), clockOffset: clockOffset, isMemberUp: true, isServerUp: true, signed: &catalog.Catalog{MemberCount: 1}}
	m.pack.Manifest = manifest.Header{Version: 1, TotalSize: int64(len(m.files))}
	m.setDeadline(deadlineStep)
	m.peer = &Peer{completions: newCompletionLog(m)}
	m.peer.config.Host.Clock = m
	m.dashboard = dashboard.New(dashboard.Config{
		StatePath: statePath, Logger: slog.New(slog.DiscardHandler), GetUptime: m.LocalTime,
		GetJob: func(*string) dashboard.Job {
			header := m.pack.Manifest
			return dashboard.Job{
				Content: wire.ContentID(header.ContentID()), Version: 1, PackBytes: header.TotalSize,
				Published: header.Published, Deadline: header.Deadline, Catalog: m.signed,
			}
		},
		AdoptEgressCount:    func(int64) {},
		LoadPeople:          func() (dashboard.People, error) { return dashboard.NewPeople(operator.Roster{}, nil), nil },
		Now:                 func() time.Time { return m.now },
		FindFirstPublished:  func(job *dashboard.Job) time.Time { return job.Published },
		FindDeadlineContent: func(*dashboard.Job) wire.ContentID { return 0 },
	})
	return m
}

// setDeadline puts the deadline half a step after stepCount further steps.
func (m *verdictModel) setDeadline(stepCount int) {
	m.pack.Manifest.Published, m.pack.Manifest.Deadline = m.now, m.now.Add(time.Duration(stepCount)*modelStepInterval+modelStepInterval/2)
	m.setTakedowns(m.signed.Takedowns)
}

func (m *verdictModel) setTakedowns(takedowns []catalog.Takedown) {
	m.signed = &catalog.Catalog{MemberCount: 1, Takedowns: takedowns}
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
	case kind == 2 && index < 2 && (m.isMemberUp || m.isComplete() || m.linksRepetitions && slices.Contains(m.appliedIndexes, index)): // Only a report can make a member complete.
		added := catalog.Takedown{ID: uint32(len(takedowns) + 1), Digests: []manifest.Digest{manifest.Digest(index + 1)}}
		if m.linksRepetitions {
			catalog.RecordRepetition(takedowns, added, m.now)
		}
		m.setTakedowns(append(takedowns, added))
		return fmt.Sprint("take down file ", index)
	case (kind == 3 || kind == 4) && index < len(takedowns) && takedowns[index].IsDue(m.now):
		digests := takedowns[index].Digests
		takedowns[index] = catalog.Takedown{ID: takedowns[index].ID, CancellationTime: m.now.Unix(), DigestChecksum: takedowns[index].ComputeDigestChecksum()}
		takedowns[index].CoveringMask = catalog.FindCoveringMask(takedowns, digests, m.now)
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
	var page wire.StatusBatch
	if m.isMemberUp {
		packs := []packProgress{{Pack: m.pack, Status: m.applyCatalog(), isCurrent: true}}
		m.peer.completions.recordPacks(m.WallTime(), packs, m.signed.Takedowns)
		report, _ := m.peer.buildProgressReport(m.signed, packs)
		page.Rows = []wire.StatusRow{{Member: 1, Online: true, Report: report}}
	}
	if m.isServerUp {
		m.dashboard.ApplyPage("coordinator", &page)
	}
}

// runHistory returns the true verdict and that of the dashboard, once both processes are up again.
func runHistory(statePath string, seed uint64, clockOffset time.Duration, hasOutages bool, options ...func(*verdictModel)) (expected, actual dashboard.Verdict, history string) {
	random, deadlineStep, extensionStep := rand.New(rand.NewPCG(seed, 0)), modelDeadlineStep, 0
	if seed%3 == 0 {
		deadlineStep, extensionStep = random.IntN(modelStepCount), 1+random.IntN(modelDeadlineStep)
	}
	m := newVerdictModel(statePath, clockOffset, deadlineStep)
	m.hasOutages = hasOutages
	for _, applyOption := range options {
		applyOption(m)
	}
	m.exchangeReport()
	for step := 1; step <= modelStepCount; step++ {
		m.now = m.now.Add(modelStepInterval)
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

func TestVerdictMatchesTheTrueStateInRandomHistories(t *testing.T) {
	statePath := filepath.Join(t.TempDir(), "dashboard")
	for _, clockOffset := range []time.Duration{0, -47 * time.Second, 47 * time.Second} {
		for seed := range uint64(1000) {
			if expected, actual, history := runHistory(statePath, seed, clockOffset, clockOffset == 0); actual != expected {
				t.Fatalf("seed %d, clock offset %v: actual %q, expected %q after %s", seed, clockOffset, actual, expected, history)
			}
		}
	}
}

func TestVerdictMatchesTheTrueStateWithRepeatedTakedowns(t *testing.T) {
	statePath := filepath.Join(t.TempDir(), "dashboard")
	for seed := range uint64(1000) {
		if expected, actual, history := runHistory(statePath, seed, 0, true, func(m *verdictModel) { m.linksRepetitions = true }); actual != expected {
			t.Fatalf("seed %d: actual %q, expected %q after %s", seed, actual, expected, history)
		}
	}
}

func TestWrongClockDuringOutagesNeverMeetsAMissedTarget(t *testing.T) {
	statePath := filepath.Join(t.TempDir(), "dashboard")
	for _, clockOffset := range []time.Duration{-127 * time.Second, 127 * time.Second} {
		for seed := range uint64(300) {
			if expected, actual, history := runHistory(statePath, seed, clockOffset, true); actual != expected && expected == dashboard.VerdictMissed {
				t.Fatalf("seed %d, clock offset %v: actual %q, expected %q after %s", seed, clockOffset, actual, expected, history)
			}
		}
	}
}

// These histories have a cancellation while a removed file is fetched again, or two losses before an extension of the deadline.
func TestVerdictMatchesTheTrueStateInRareHistories(t *testing.T) {
	for _, seed := range []uint64{2529, 3763, 3117, 4089} {
		if expected, actual, history := runHistory(filepath.Join(t.TempDir(), "dashboard"), seed, 0, true); actual != expected {
			t.Errorf("seed %d: actual %q, expected %q after %s", seed, actual, expected, history)
		}
	}
}

// A member with a takedown repairs a loss during an outage, between the old deadline and the new one.
func TestTakedownHidesNoRepairBeforeAnExtendedDeadline(t *testing.T) {
	expected, actual, history := runHistory(filepath.Join(t.TempDir(), "dashboard"), 7686, 0, true)
	if expected != dashboard.VerdictMet || actual != expected {
		t.Errorf("actual %q and true verdict %q, expected a met target after %s", actual, expected, history)
	}
}
