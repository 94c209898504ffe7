package seeder

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"pollen/internal/live"
	"pollen/internal/schedule"
	"pollen/internal/wire"
)

// feedTimeout ends a stream without chunks, so that its viewers stop asking.
const feedTimeout = 2 * time.Minute

var errSuperseded = errors.New("a newer connection replaced this one")

func newPolicy(parameters schedule.LiveParameters) *schedule.LiveSeeder {
	return schedule.NewLiveSeeder(parameters, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
}

func (s *Seeder) serveFeed(feed *session, first wire.Message) error {
	return feed.receiveMessages(first, feedTimeout, func(message wire.Message) error {
		switch message := message.(type) {
		case *wire.LiveStatus:
			return s.handleFeedStatus(feed, message, message == first)
		case *wire.LiveChunk:
			chunk, err := s.verifier.VerifyChunk(message)
			if err != nil {
				return err
			}
			return s.addChunk(feed, chunk)
		default:
			return fmt.Errorf("%w: unexpected %T from the feed", wire.ErrMalformed, message)
		}
	})
}

func (s *Seeder) handleFeedStatus(feed *session, status *wire.LiveStatus, isFirst bool) error {
	offered, err := live.DecodeStream(status.Stream)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.follower.Stream
	if isFirst && offered.Epoch >= previous.Epoch {
		s.feed = feed
		s.follower.Reconnect()
	}
	if s.feed != feed {
		return errSuperseded
	}
	if _, err := s.follower.HandleStatus(live.ReadLocalTime(), status); err != nil {
		return err
	}
	stream := s.follower.Stream
	if stream.Epoch != previous.Epoch {
		s.policy, s.chunks, s.previous = newPolicy(stream.Parameters()), nil, previous
	}
	if stream.Epoch != previous.Epoch || stream.IsEnded != previous.IsEnded {
		s.notifyViewers()
	}
	return s.answerFeed()
}

func (s *Seeder) addChunk(feed *session, chunk *live.Chunk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stream := &s.follower.Stream
	if s.feed != feed {
		return errSuperseded
	}
	if chunk.Epoch != stream.Epoch {
		return fmt.Errorf("%w: chunk of epoch %d, expected %d", wire.ErrMalformed, chunk.Epoch, stream.Epoch)
	}
	// A feed that reconnects sends its recent chunks again.
	if len(s.chunks) == 0 || chunk.Sequence > s.chunks[len(s.chunks)-1].Sequence {
		stream.NextSequence = max(stream.NextSequence, chunk.Sequence+1)
		stream.NextSegment = max(stream.NextSegment, chunk.NextSegment())
		s.chunks = append(s.chunks, chunk)
		s.policy.AddChunk(s.follower.DescribeChunk(chunk.Header))
		s.chunkAdded.Notify()
	}
	if chunk.IsLast {
		s.endStreamLocked()
	}
	return s.answerFeed()
}

func (s *Seeder) endStream() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endStreamLocked()
}

// endStreamLocked requires s.mutex, like the methods below.
func (s *Seeder) endStreamLocked() {
	if !s.follower.Stream.IsEnded {
		s.follower.Stream.IsEnded = true
		s.notifyViewers()
	}
}

// answerFeed acknowledges a message of the feed. If the clock needs a sample, the
// acknowledgement waits for the reply to a probe.
func (s *Seeder) answerFeed() error {
	isDue, err := s.follower.PollProbe(live.ReadLocalTime())
	if isDue {
		s.feed.enqueueControl(&wire.LiveProbe{})
	} else {
		s.feed.enqueueControl(&wire.LiveReceipt{})
	}
	return err
}

func (s *Seeder) notifyViewers() {
	stream := s.follower.Stream
	s.config.Logger.Info("live stream changed", "epoch", stream.Epoch, "ended", stream.IsEnded, "viewers", len(s.viewers),
		"seeded_pieces", s.totals.SeededCount, "granted_pieces", s.totals.GrantedCount)
	status := &wire.LiveStatus{Stream: stream.Encode()}
	for _, viewer := range s.viewers {
		viewer.enqueueControl(status)
	}
}
