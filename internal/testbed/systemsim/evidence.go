package systemsim

import (
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
)

// evidence collects what is observed from outside the nodes. It is safe for concurrent use.
type evidence struct {
	refusedPairs sync.Map // The keys are the pairs that have logged swap.ErrExhausted or swap.ErrHistoryLost.

	mutex      sync.Mutex
	observed   audit.Result
	outages    []outage // in order of start
	pairErrors []pairError
}

type pair struct {
	memberName string
	partner    identity.MemberID
}

// outage is an interval in which a fault impaired a machine, or any machine if that is nil.
type outage struct {
	machine    *machine
	start, end time.Time
}

func (e *evidence) addViolation(rule audit.Rule, format string, arguments ...any) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.observed.AddViolation(rule, format, arguments...)
}

func (e *evidence) countObservation(kind audit.Evidence) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.observed.CountEvidence(kind, 1)
}

// ApplyPage implements coordinator.Observer.
func (e *evidence) ApplyPage(_ string, page *wire.StatusBatch) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, row := range page.Rows {
		if row.Report.State == wire.StateComplete {
			e.observed.ReportedCompletions.Merge(audit.CompletionTimes{row.Member: time.Now().UnixMilli()})
		}
	}
}

// DropSource implements coordinator.Observer.
func (*evidence) DropSource(string) {}

func (e *evidence) addOutage(m *machine, duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.outages = append(e.outages, outage{m, time.Now(), time.Now().Add(duration)})
}

func (s *swarm) sleepThroughOutage(m *machine, duration time.Duration) {
	s.evidence.addOutage(m, duration)
	time.Sleep(duration)
}

// recordEgress samples the origin's counter before and after a packet, so that the audit sees every window.
func recordEgress(egress *audit.Origin, wireBytes int) {
	now, total := time.Now(), egress.Samples[len(egress.Samples)-1].Bytes
	egress.Samples = append(egress.Samples,
		audit.CounterSample{Before: now, After: now, Bytes: total}, audit.CounterSample{Before: now, After: now, Bytes: total + int64(wireBytes)})
}

// describeRun makes the last observations of a history that has ended.
func (s *swarm) describeRun() (run audit.Run, hiddenLossCount int) {
	run.Deadline, run.UnevenSwapsPercent, run.NamedPacks = time.Now(), s.plan.UnevenSwapsPercent, append(s.describeNamedPacks(), s.describeBuildPacks()...)
	for path, data := range s.versions[len(s.versions)-1].selectPacks("") {
		run.Files = append(run.Files, audit.File{Path: path, SHA256: fmt.Sprintf("%x", sha256.Sum256(data))})
	}
	run.Rescue = audit.RescueLimit{BytesPerSecond: float64(s.plan.Budget) * catalog.DefaultMatchedRescuePercent / 100, Start: s.start}
	s.checkWriteOffs()
	for _, m := range s.members {
		m.visitEvents(m.checkLossEvent)
		m.checkEditionUse()
		if m.removesFiles() || s.plan.hasFault(Edition) {
			m.checkRemovals()
		}
		if len(m.choices) > 0 {
			m.checkRequests()
		}
		described := audit.Member{ID: m.invitation.Member, HasRun: true, OutputVerified: m.verifyOutput(), RemovesFiles: m.removesFiles()}
		described.FullDiskPeriods, described.GroupAbsences, described.PartialFiles = m.fullDiskPeriods, m.juryAbsences, m.partialFiles
		described.ImportablePieces = m.listImportablePieces()
		for index := range m.diskFaults {
			fault, isHidden := m.describeDiskFault(index)
			described.DiskFaults = append(described.DiskFaults, fault)
			if isHidden {
				hiddenLossCount++
			}
		}
		run.Members = append(run.Members, described)
	}
	for _, egress := range s.egress {
		recordEgress(egress, 0)
		run.Origins = append(run.Origins, *egress)
	}
	recordEgress(s.serverEgress, 0)
	run.Servers, run.Observed = *s.serverEgress, s.evidence.observed
	return run, hiddenLossCount
}

func (m *member) visitEvents(visit func(trace.Event)) {
	_ = trace.ReadDirectory(m.traceDirectory, visit) // The audit reports any error.
}

func (m *member) checkLossEvent(event trace.Event) {
	if event.Kind == trace.HistoryLost && len(m.diskFaults) == 0 && m.canProveNoLoss() {
		m.swarm.evidence.addViolation(Protocol, "%s recorded a loss of history without a wipe or a rollback", m.name)
	}
}

func (s *swarm) auditHistory() (Result, error) {
	run, hiddenLossCount := s.describeRun()
	if err := audit.WriteRun(s.directory, run); err != nil {
		return Result{}, err
	}
	result, err := audit.Check(s.directory)
	if err != nil {
		return Result{}, err
	}
	result.CheckWholeRun()
	digest := sha256.New()
	for _, m := range s.members {
		m.visitEvents(func(event trace.Event) { fmt.Fprint(digest, event) })
	}
	return Result{Result: result, HiddenLossCount: hiddenLossCount, TraceDigest: fmt.Sprintf("%.6x", digest.Sum(nil))}, nil
}
