package liveseed

import (
	"errors"
	"fmt"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/protocol/wire"
)

// feedTimeout ends a stream without chunks, so that its viewers stop asking.
const feedTimeout = 2 * time.Minute

var errSuperseded = errors.New("a newer connection replaced this one")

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
			return s.handleChunk(feed, chunk)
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
		s.feed, s.unsampled = feed, nil
		s.follower.Reconnect()
	}
	if s.feed != feed {
		return errSuperseded
	}
	effect, err := s.follower.HandleStatus(s.config.Host.LocalTime(), status)
	if err != nil {
		return err
	}
	stream := s.follower.Stream
	if effect.IsNewEpoch {
		s.policy, s.chunks, s.earlierEpochs = policy.NewSeeder(policy.NewParameters(stream), s.config.Host.NewRandom()), nil, status.EarlierEpochs
		// The feed may have paused unnoticed before this origin's first sample.
		s.follower.LastJumpTime = status.Time
	}
	if effect.HasClockJumped {
		s.config.Logger.Warn("the clock of this origin or of the broadcaster paused or stepped; viewers may miss segments")
	}
	if effect.IsNewEpoch || effect.HasClockJumped || stream.IsEnded != previous.IsEnded {
		s.notifyViewersLocked(effect.HasClockJumped)
	}
	if status.IsReply && s.unsampled != nil {
		s.chunks = append(s.chunks, s.unsampled)
		s.policy.AddChunk(s.follower.DescribeChunk(s.unsampled.Header))
		s.unsampled = nil
		s.chunkAdded.Notify()
	}
	return s.answerFeedLocked()
}

// handleChunk holds a chunk until the next clock sample. If a clock has paused, the
// viewers thus learn of it before they get any piece of a later chunk.
func (s *Seeder) handleChunk(feed *session, chunk *live.Chunk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.feed != feed {
		return errSuperseded
	}
	if epoch := s.follower.Stream.Epoch; chunk.Epoch != epoch {
		return fmt.Errorf("%w: chunk of epoch %d, expected %d", wire.ErrMalformed, chunk.Epoch, epoch)
	}
	// A feed that reconnects sends its recent chunks again.
	if len(s.chunks) == 0 || chunk.Sequence > s.chunks[len(s.chunks)-1].Sequence {
		s.unsampled = chunk
		s.follower.RequestSample()
	}
	return s.answerFeedLocked()
}

func (s *Seeder) endStream() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.follower.Stream.IsEnded {
		s.follower.Stream.IsEnded = true
		s.notifyViewersLocked(false)
	}
}

// answerFeedLocked acknowledges a message of the feed. If the clock needs a sample, the
// acknowledgement waits for the reply to a probe.
func (s *Seeder) answerFeedLocked() error {
	isDue, err := s.follower.PollProbe(s.config.Host.LocalTime())
	if isDue {
		s.feed.enqueueControl(&wire.LiveProbe{})
	} else {
		s.feed.enqueueControl(&wire.LiveReceipt{})
	}
	return err
}

func (s *Seeder) notifyViewersLocked(hasClockJumped bool) {
	stream := s.follower.Stream
	s.config.Logger.Info("live stream changed", "epoch", stream.Epoch, "ended", stream.IsEnded, "viewers", len(s.viewers),
		"seeded_pieces", s.totals.SeededCount, "granted_pieces", s.totals.GrantedCount)
	status := &wire.LiveStatus{Stream: stream.Encode(), HasClockJumped: hasClockJumped}
	for _, viewer := range s.viewers {
		viewer.enqueueControl(status)
	}
}
