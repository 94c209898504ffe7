package lab

import (
	"errors"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/operator"
	"pollen/internal/origin/budget"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/report"
)

// collectResult runs after every node has stopped.
func (m *machine) collectResult() (*Result, error) {
	state := &m.checkpoint.state
	result := &Result{RunIdentity: state.Identity, Machine: m.Machine, Measurements: state.Measurements}
	result.Measurements.Machines = []report.MachineLoad{state.Load}
	outcomes, err := m.collectOutcomes(&result.Measurements)
	if err != nil {
		return nil, err
	}
	result.Measurements.Outcomes = outcomes
	run := m.describeRun()
	if m.Plan.Scenario.HasPack() {
		_, completeCount := report.CountCompletions(m.Plan, outcomes)
		run.Observed.CountEvidence(audit.VerifiedOutputs, completeCount)
	}
	for _, origin := range run.Origins {
		result.Measurements.OriginBytes += getLastCount(origin.Samples)
	}
	if err := audit.WriteRun(m.RecordDirectory, run); err != nil {
		return nil, err
	}
	result.Audit, err = audit.Check(m.RecordDirectory)
	m.applyClockOffsets(result)
	return result, err
}

// collectOutcomes also adds the honest members' timeline and latencies to measurements.
func (m *machine) collectOutcomes(measurements *report.Measurements) ([]report.Outcome, error) {
	directory, err := operator.Open(m.getOperatorDirectory())
	if err != nil {
		return nil, err
	}
	pack, err := directory.OpenSource(directory.Catalog().Manifest)
	if err != nil && !errors.Is(err, catalog.ErrNoPack) {
		return nil, err
	}
	samples, err := m.readUplinkSamples()
	if err != nil {
		return nil, err
	}
	members := m.listMembers()
	var mutex sync.Mutex
	outcomes := make([]report.Outcome, len(members))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, n := range members {
		group.Go(func() (err error) {
			timing := &timingReader{plan: m.Plan, member: n.member, interruptions: m.checkpoint.state.Interruptions, samples: samples, activity: report.Starting}
			outcomes[index], err = n.collectOutcome(pack, timing)
			if pack != nil && n.member.Behavior == scenario.Honest {
				timing.finishReading()
				outcomes[index].Timing = timing.timing
				mutex.Lock()
				defer mutex.Unlock()
				measurements.Timeline.Merge(timing.timeline)
				measurements.Latencies.Merge(timing.latencies)
			}
			return err
		})
	}
	err = group.Wait()
	m.collectKeyTimes(directory.Catalog(), outcomes)
	return outcomes, err
}

// collectOutcome takes the time of completion from the member's trace, and
// accepts it only if the output is identical to the source. pack is nil
// without a pack.
func (n *node) collectOutcome(pack *manifest.Source, timing *timingReader) (report.Outcome, error) {
	m, observed := n.machine, n.machine.checkpoint.getNode(n.name)
	reader := outcomeReader{start: m.Start, timing: timing}
	var publications []time.Duration
	if n.member.Viewer {
		publications = report.ListPublications(m.Plan.Scenario.Live)
		reader.playTimes = make([]time.Duration, len(publications))
	}
	if pack != nil {
		reader.header, reader.files = new(pack.Header()), pack.Table().Files
		reader.contentID, reader.held = reader.header.ContentID(), bitmap.New(reader.header.PieceCount())
		timing.tablePieceCount = reader.header.TablePieceCount()
	}
	if err := trace.ReadDirectory(n.recordDirectory, reader.addEvent); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return report.Outcome{}, err
	}
	outcome := reader.outcome
	outcome.Member, outcome.Usage, outcome.Interruptions = n.member.Index, observed.Usage, m.checkpoint.state.Interruptions
	outcome.Viewing = observed.Viewing
	if outcome.Completion > 0 {
		outcome.Complete = observed.IsVerified || n.describeMember().CompareOutput(m.sourceFiles, m.namedPacks...) == nil
		m.checkpoint.updateNode(n.name, func(observed *nodeObservations) { observed.IsVerified = outcome.Complete })
	}
	if !outcome.Complete && pack != nil {
		outcome.Progress = float64(reader.held.Count()) / float64(reader.held.Len())
	}
	if err := n.collectFallbacks(pack, &outcome); err != nil {
		return report.Outcome{}, err
	}
	if n.member.Viewer {
		countPlayback(&outcome, m.Plan, publications, reader.playTimes)
		outcome.Playback.SummarizeReleases(m.Plan, reader.releases)
	}
	return outcome, nil
}

// countPlayback counts every played chunk as on time. The feed publishes a
// little later than planned, so only Merge, which has its trace, can tell
// whether a chunk was late.
func countPlayback(outcome *report.Outcome, plan *scenario.Plan, publications, playTimes []time.Duration) {
	outcome.CountPlayback(plan, publications, playTimes)
	startup := outcome.Playback.Startup
	for index, publication := range publications {
		playTimes[index] = min(playTimes[index], publication+time.Duration(plan.Scenario.Live.ChunkDeadline))
	}
	outcome.CountPlayback(plan, publications, playTimes)
	outcome.Playback.Startup = startup
}

// outcomeReader accumulates the figures of one member's trace.
type outcomeReader struct {
	start     time.Time
	header    *manifest.Header
	contentID uint64
	outcome   report.Outcome
	files     []manifest.File
	held      *bitmap.Bitmap
	timing    *timingReader
	// playTimes has one element per chunk, which is zero until it is played.
	playTimes []time.Duration
	releases  []report.Release
}

func (r *outcomeReader) addEvent(event trace.Event) {
	instant := time.Unix(0, event.Time).Sub(r.start)
	isPack := r.header != nil && event.Content == r.contentID
	switch {
	case event.Kind == trace.ProcessStarted && r.held != nil:
		r.held = bitmap.New(r.held.Len())
	case event.Kind == trace.BlockReceived:
		r.outcome.PeerBytes += int64(event.Length)
	case event.Kind == trace.ChunkPlayed && event.Sequence-event.Piece < uint64(len(r.playTimes)):
		// Sequence is the segment number, and Piece that of the stream's first segment.
		r.playTimes[event.Sequence-event.Piece] = instant
		r.releases = append(r.releases, report.Release{Delay: time.Duration(event.Length) * time.Millisecond, Rendition: int(event.Offset)})
	case !isPack:
	case event.Kind == trace.PieceGranted:
		r.outcome.OriginBytes += int64(r.header.PieceLength(int(event.Piece)))
	case event.Kind == trace.PieceRestored || event.Kind == trace.PieceHeld:
		r.held.SetRange(int(event.Piece), int(event.Piece)+int(event.Length))
		r.outcome.WholeFileShares.ObserveHeld(r.held, r.header, r.files)
	case event.Kind == trace.PieceWithdrawn:
		r.held.Clear(int(event.Piece))
		r.outcome.Completion = 0
	case event.Kind == trace.Complete && r.outcome.Completion == 0:
		r.outcome.Completion = instant
	}
	if isPack || r.header != nil && slices.Contains(processKinds, event.Kind) {
		r.timing.addEvent(event, instant, r.held)
	}
}

// describeRun lists what the audit needs besides the traces.
func (m *machine) describeRun() audit.Run {
	s := m.Plan.Scenario
	run := audit.Run{Deadline: m.Start.Add(m.Plan.Deadline()), RequireCompletion: report.IsCompletionPromised(m.Plan), Files: m.sourceFiles}
	run.UnevenSwapsPercent, run.NamedPacks = s.UnevenSwapsPercent, m.namedPacks
	run.Rescue = describeRescueLimit(m.Plan, m.Start.Add(-serverLeadTime))
	run.Observed.Merge(m.checkpoint.state.Audit)
	if s.HasLive() {
		run.Stream = m.describeStream()
	}
	for _, member := range m.Plan.Members {
		if member.Behavior != scenario.Honest {
			run.Misbehaving = append(run.Misbehaving, member.ID())
		}
	}
	originRate := s.BudgetRate() / float64(s.Origin.Count)
	if samples := m.checkpoint.getNode(serverSumName).Samples; len(samples) > 0 {
		run.Servers = audit.Origin{Name: serverSumName, BytesPerSecond: s.BudgetRate(), Window: budget.ComputeLimits(int64(originRate)).Window, Samples: samples}
	}
	for _, n := range m.nodes {
		if n.member != nil {
			member := n.describeMember()
			member.WatchingSince = n.findWatchingStart()
			run.Members = append(run.Members, *member)
		} else if n.id.Role == scenario.RoleOrigin {
			run.Origins = append(run.Origins, audit.Origin{
				Name: n.name, BytesPerSecond: originRate, Window: budget.ComputeLimits(int64(originRate)).Window, Samples: m.checkpoint.getNode(n.name).Samples,
			})
			if samples := m.checkpoint.getNode(n.name).Samples; len(samples) > 0 && samples[0].Before.Before(run.Rescue.Start) {
				run.Rescue.Start = samples[0].Before
			}
		}
	}
	return run
}

func (n *node) describeMember() *audit.Member {
	observed := n.machine.checkpoint.getNode(n.name)
	return &audit.Member{
		ID: n.member.ID(), OutputDirectory: n.getOutputDirectory(), OutputVerified: observed.IsVerified, DiskFaults: observed.DiskFaults,
		HasRun: observed.HasStatus || observed.HasLeft, Player: observed.Player,
	}
}
