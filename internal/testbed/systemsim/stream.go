package systemsim

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/broadcast"
	"pollen/internal/live/viewer"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

const (
	feedRole = "feed"
	// Within resumeTimeout of the last fault, every viewer must play steadySegmentCount
	// consecutive segments that were encoded after that fault.
	resumeTimeout      = 5 * time.Minute
	steadySegmentCount = 4
	// endTimeout is the time after the feed's exit in which every player must see the end.
	endTimeout = time.Minute
	// feedRestartDelay is how soon the operator restarts a broadcaster that has exited.
	feedRestartDelay = 10 * time.Second
)

// Playback summarizes the stream of one history.
type Playback struct {
	// The counts are the sums of the viewers' last reports.
	OnTimeCount, MissedCount, InterruptionCount int
	// EncodedCount is the number of segments that the encoder wrote.
	EncodedCount int
	// ResumeTime is the simulated time from the end of the last fault until every viewer played steadily.
	ResumeTime time.Duration
}

// addFeed adds the broadcaster, and opens a player on every member.
func (s *swarm) addFeed() {
	for index, plan := range []*EncoderPlan{&s.plan.Stream.Encoder, s.plan.Stream.StandbyEncoder} {
		if plan != nil {
			random := rand.New(rand.NewPCG(1+2*uint64(index), s.plan.Seed))
			s.encoders = append(s.encoders, &encoder{EncoderPlan: *plan, plan: s.plan.Stream, start: s.start.Add(plan.Delay), random: random})
		}
	}
	s.feed = s.addBroadcaster(0, s.plan.Stream.Feed, audit.FeedDirectory(s.directory))
	if standby := s.plan.Stream.Standby; standby != nil {
		s.addBroadcaster(1, *standby, audit.StandbyDirectory(s.directory))
	}
	for _, m := range s.members {
		m.player = &player{member: m}
	}
}

func (s *swarm) addBroadcaster(number int, plan MachinePlan, traceDirectory string) *machine {
	m := s.addMachine(feedRole, number, plan, nil)
	m.traceDirectory = traceDirectory
	m.runNode = func(ctx context.Context, nodeHost host.Host) error {
		for ; ctx.Err() == nil; wait.Sleep(ctx, feedRestartDelay) {
			err := s.runFeed(ctx, m, nodeHost)
			if err != nil && !errors.Is(err, broadcast.ErrSuperseded) && !errors.Is(err, broadcast.ErrKeyRevoked) && !errors.Is(err, broadcast.ErrEndUnconfirmed) {
				return err
			}
		}
		return nil
	}
	return m
}

func (s *swarm) runFeed(ctx context.Context, m *machine, nodeHost host.Host) error {
	feed, err := s.operator.LoadIdentity(identity.RoleFeed)
	if err != nil {
		return err
	}
	recorder, err := trace.Open(m.traceDirectory)
	if err != nil {
		return err
	}
	stream, process := s.plan.Stream, m.process
	defer context.AfterFunc(ctx, func() {
		if !process.isKilled.Load() {
			s.endCount.Add(1)
		}
	})()
	source := s.encoders[0]
	if m != s.feed {
		source = s.encoders[len(s.encoders)-1]
	}
	err = broadcast.Run(ctx, broadcast.Config{
		Feed: feed, Catalog: s.operator.Catalog(), ReloadCatalog: s.operator.Catalog, IsStandby: m != s.feed, Budget: int64(s.plan.Budget),
		Rates: stream.Rates, ChunkDuration: stream.ChunkDuration, Deadline: stream.Deadline,
		Source: source, StateDirectory: stateDirectory, Host: nodeHost, Trace: recorder, Logger: m.logger,
	})
	return errors.Join(err, recorder.Close())
}

// finishStream checks that playback resumes after the last fault, and again once a standby
// has had to take over. It then ends the stream, and checks that every player sees the end.
func (s *swarm) finishStream() {
	s.playback.ResumeTime = s.awaitSteadyPlayback()
	onAir, random := s.feed, rand.New(rand.NewPCG(2, s.plan.Seed))
	if standby := s.findMachine(formatName(feedRole, 1)); standby != nil {
		time.Sleep(2*feedRestartDelay + 2*s.plan.Stream.Deadline) // It may have been on air itself.
		s.feed.killProcess(random, (*simnet.Process).LosePower)
		s.awaitSteadyPlayback()
		onAir = standby
	}
	if !s.plan.Stream.EndsWithKill {
		onAir.stopProcess()
		s.awaitPlayers("the end of the stream", endTimeout, (*player).hasSeenEnd)
		return
	}
	s.killFeedAndOrigins(onAir, random)
	s.awaitPlayers("the interruption of the killed stream", live.AnnouncementLifetime+endTimeout, func(p *player) bool {
		status := p.readStatus() // A viewer that has yet to reach a restarted origin has this state too, with another message.
		return status.State == viewer.StateInterrupted && !status.IsOnAir && strings.HasPrefix(status.Message, "The broadcast has been interrupted")
	})
}

// killFeedAndOrigins restarts only the origins. One viewer receives nothing of the last segments.
func (s *swarm) killFeedAndOrigins(feed *machine, random *rand.Rand) {
	offline := s.members[random.IntN(len(s.members))].network
	offline.SetOffline(true)
	defer offline.SetOffline(false)
	time.Sleep(drawInstant(random, s.plan.Stream.Deadline))
	feed.killProcess(random, (*simnet.Process).LosePower)
	for _, m := range s.machines {
		if m.role == originRole {
			s.replaceProcess(Fault{Kind: PowerLoss, Duration: time.Second}, m, random)
		}
	}
}

// awaitSteadyPlayback returns the time that it took.
func (s *swarm) awaitSteadyPlayback() time.Duration {
	start, firstIndex := time.Now(), s.countEncodedIndexes()
	s.awaitPlayers("steady playback", resumeTimeout, func(p *player) bool {
		// The pair bound can leave a viewer of a small swarm too few partners (docs/design/protocol.md).
		isIsolated := len(p.member.diskFaults) > 0 && time.Since(start) > resumeTimeout/2 && s.lacksPartners(p.member)
		return p.isSteady(firstIndex) || isIsolated
	})
	return time.Since(start)
}

func (s *swarm) awaitPlayers(description string, timeout time.Duration, condition func(*player) bool) {
	waiting := slices.Clone(s.members)
	for start := time.Now(); len(waiting) > 0 && time.Since(start) < timeout; time.Sleep(pollInterval) {
		waiting = slices.DeleteFunc(waiting, func(m *member) bool { return m.isRevoked() || condition(m.player) })
	}
	for _, m := range waiting {
		s.evidence.addViolation(Liveness, "%s did not reach %s in the %v before %v, with %d usable pairs: %+v",
			m.name, description, timeout, time.Since(s.start), len(s.listUsablePartners(m, s.copyLedgers())), m.player.readStatus())
	}
}

// checkPublications returns the published segments, and the deadline of each, except those that only a
// lost broadcaster knew of. It checks that every viewer has an outcome for the last one.
func (s *swarm) checkPublications() (audit.LiveEvidence, map[uint64]time.Time) {
	publications, err := audit.ReadPublications(s.directory)
	if err != nil {
		s.evidence.addViolation(audit.LiveOrder, "read the broadcasters' traces: %v", err)
	}
	deadlines, lastConfirmed := map[uint64]time.Time{}, uint64(0)
	for segment, published := range publications {
		if !published.IsUnconfirmed {
			lastConfirmed = max(lastConfirmed, segment)
		}
	}
	for segment, published := range publications {
		isListed := func(m *member) bool {
			return slices.ContainsFunc(m.player.listings, func(listed listing) bool { return listed.number == segment })
		}
		if published.Deadline == 0 {
			continue
		}
		if published.IsUnconfirmed && (published.EpochEnd != 0 || s.plan.Stream.EndsWithKill && segment > lastConfirmed) && !slices.ContainsFunc(s.members, isListed) {
			continue
		}
		deadlines[segment] = time.Unix(0, published.Deadline)
	}
	for _, m := range s.members {
		hasOutcome := m.isRevoked()
		err := trace.ReadDirectory(m.traceDirectory, func(event trace.Event) {
			hasOutcome = hasOutcome || event.Sequence == lastConfirmed && (event.Kind == trace.ChunkPlayed || event.Kind == trace.ChunkMissed)
		})
		if !hasOutcome {
			s.evidence.addViolation(audit.LiveOrder, "%s neither played the last segment, %d, nor reported it missed; trace error: %v", m.name, lastConfirmed, err)
		}
	}
	return publications, deadlines
}
