package systemsim

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pollen/internal/live/broadcast"
	"pollen/internal/live/hls"
	"pollen/internal/platform/host"
	"pollen/internal/platform/trace"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/audit"
)

const (
	feedRole = "feed"
	// Within resumeTimeout of the last fault, every viewer must play steadySegmentCount
	// consecutive segments that were encoded after that fault.
	resumeTimeout      = 5 * time.Minute
	steadySegmentCount = 4
	// minUsablePairCount partners let a viewer pay each with the pieces of another.
	minUsablePairCount = 2
	// endTimeout is the time after the feed's exit in which every player must see the end.
	endTimeout = time.Minute
)

// Playback summarizes the stream of one history.
type Playback struct {
	// OnTimeCount and MissedCount are the sums of the viewers' last reports.
	OnTimeCount, MissedCount int
	// ResumeTime is the simulated time from the end of the last fault until every viewer played steadily.
	ResumeTime time.Duration
}

// encoder is the feed's broadcast.Source. It outlives the feed's processes, and is safe
// for concurrent use. Each segment starts with its index.
type encoder struct {
	plan  *StreamPlan
	start time.Time

	mutex    sync.Mutex
	random   *rand.Rand
	segments [][]byte
}

// ReadSegment returns a segment at each multiple of the chunk duration after the pre-roll.
func (e *encoder) ReadSegment(ctx context.Context) (hls.Segment, bool, error) {
	duration := e.plan.ChunkDuration
	if !wait.Sleep(ctx, time.Until(e.start.Add(max(time.Since(e.start), e.plan.PreRoll).Truncate(duration)+duration))) {
		return hls.Segment{}, false, ctx.Err()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	media := drawBytes(e.random, int(float64(e.plan.Rate)*duration.Seconds()*drawLogUniform(e.random, 0.7, 1.3)))
	binary.BigEndian.PutUint32(media, uint32(len(e.segments)))
	e.segments = append(e.segments, media)
	return hls.Segment{Media: slices.Clone(media), Duration: duration}, true, nil
}

func (e *encoder) listSegments() [][]byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.segments
}

// addFeed adds the broadcaster, and opens a player on every member.
func (s *swarm) addFeed() {
	s.encoder = &encoder{plan: s.plan.Stream, start: s.start, random: rand.New(rand.NewPCG(1, s.plan.Seed))}
	s.feed = s.addMachine(feedRole, 0, s.plan.Stream.Feed, nil)
	s.feed.runNode, s.feed.traceDirectory = s.runFeed, audit.FeedDirectory(s.directory)
	for _, m := range s.members {
		m.player = &player{member: m}
	}
}

func (s *swarm) runFeed(ctx context.Context, nodeHost host.Host) error {
	feed, err := s.operator.LoadIdentity(identity.RoleFeed)
	if err != nil {
		return err
	}
	recorder, err := trace.Open(s.feed.traceDirectory)
	if err != nil {
		return err
	}
	stream := s.plan.Stream
	err = broadcast.Run(ctx, broadcast.Config{
		Feed: feed, Catalog: s.operator.Catalog(), Budget: int64(s.plan.Budget),
		Rate: stream.Rate, ChunkDuration: stream.ChunkDuration, Deadline: stream.Deadline,
		Source: s.encoder, StateDirectory: stateDirectory, Host: nodeHost, Trace: recorder, Logger: s.feed.logger,
	})
	return errors.Join(err, recorder.Close())
}

// finishStream checks that playback resumes after the last fault. It then stops the
// feed, and checks that every player sees the end.
func (s *swarm) finishStream() {
	start, firstIndex := time.Now(), len(s.encoder.listSegments())
	s.awaitPlayers("steady playback", resumeTimeout, func(p *player) bool {
		// The pair bound can leave a viewer of a small swarm too few partners (docs/design/protocol.md).
		isIsolated := len(p.member.diskFaults) > 0 && s.countUsablePairs(p.member) < minUsablePairCount && time.Since(start) > resumeTimeout/2
		return p.isSteady(firstIndex) || isIsolated
	})
	s.playback.ResumeTime = time.Since(start)
	s.feed.stopProcess()
	s.awaitPlayers("the end of the stream", endTimeout, (*player).hasSeenEnd)
}

func (s *swarm) countUsablePairs(m *member) (count int) {
	for _, other := range s.members {
		if _, isRefused := s.evidence.refusedPairs.Load(pair{m.name, other.invitation.Member}); other != m && !isRefused && !other.isRevoked() {
			count++
		}
	}
	return count
}

func (s *swarm) awaitPlayers(description string, timeout time.Duration, condition func(*player) bool) {
	waiting := slices.Clone(s.members)
	for start := time.Now(); len(waiting) > 0 && time.Since(start) < timeout; time.Sleep(pollInterval) {
		waiting = slices.DeleteFunc(waiting, func(m *member) bool { return m.isRevoked() || condition(m.player) })
	}
	for _, m := range waiting {
		s.evidence.addViolation(Liveness, "%s did not reach %s in the %v before %v, with %d usable pairs: %+v",
			m.name, description, timeout, time.Since(s.start), s.countUsablePairs(m), m.player.readStatus())
	}
}
