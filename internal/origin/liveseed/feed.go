package liveseed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/protocol/wire"
)

var errSuperseded = errors.New("a newer connection replaced this one")

// feedChunk is a chunk of which at least one piece has arrived.
type feedChunk struct {
	*live.Assembly
	// unofferedIndexes are the pieces that the policy has yet to be told of.
	unofferedIndexes []int
	isComplete       bool
}

// serveFeed serves any connection of a broadcaster: its control connection, one of those
// that carry pieces, or one on which it only observes the stream.
func (s *Seeder) serveFeed(feed *session, first wire.Message) error {
	return feed.receiveMessages(first, live.FeedTimeout, func(message wire.Message) error {
		switch message := message.(type) {
		case *wire.LiveProbe:
			feed.enqueueControl(s.describeFeed())
			return nil
		case *wire.LiveStatus:
			if message == first && !s.admitFeed(feed, message) {
				return nil
			}
			return s.handleFeedStatus(feed, message)
		case *wire.LivePiece:
			return s.handleFeedPiece(feed, message)
		default:
			return fmt.Errorf("%w: unexpected %T from the feed", wire.ErrMalformed, message)
		}
	})
}

func (s *Seeder) describeFeed() *wire.LiveStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	document, age := s.checkpoint.describeLatest()
	return &wire.LiveStatus{Announcement: document, AnnouncementAge: age, FeedIdleTime: s.config.Host.LocalTime() - s.health.completedAt}
}

// admitFeed makes feed the control connection, unless another run supersedes its offer, or it
// would replace another broadcaster's segments with padding.
func (s *Seeder) admitFeed(feed *session, offer *wire.LiveStatus) bool {
	greeting := s.describeFeed()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest, _ := s.checkpoint.getLatest()
	offered, err := live.DecodeStream(offer.Stream)
	isOtherWorking := !latest.Stream.IsEnded && latest.Stream.Epoch != offer.PreviousEpoch && s.config.Host.LocalTime() < s.health.workingUntil
	isSuperseded := err != nil || latest.Stream.Supersedes(offered)
	greeting.IsPaddingRefused = offer.IsPaddingOnly && isOtherWorking && !isSuperseded && latest.Stream.Epoch != offered.Epoch
	feed.enqueueControl(greeting)
	if isSuperseded || greeting.IsPaddingRefused {
		feed.outbox.CloseWhenSent()
		return false
	}
	if s.feed != nil {
		_ = s.feed.conn.Close()
	}
	s.feed = feed
	s.follower.Reconnect()
	return true
}

// handleFeedStatus answers a notice with a probe, and the reply to that with a receipt.
func (s *Seeder) handleFeedStatus(feed *session, status *wire.LiveStatus) error {
	receivedAt := s.config.Host.LocalTime()
	if status.Announcement != nil {
		if err := s.checkpoint.accept(slices.Clone(status.Announcement.Data), receivedAt); err != nil {
			return err
		}
	}
	if status.IsReply {
		s.checkpoint.waitUntilSaved()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.feed != feed {
		return errSuperseded
	}
	if status.IsReply {
		feed.enqueueControl(&wire.LiveReceipt{})
		return s.applyFeedReplyLocked(receivedAt, status)
	}
	s.follower.RequestSample()
	isDue, err := s.follower.PollProbe(s.config.Host.LocalTime())
	if isDue {
		feed.enqueueControl(&wire.LiveProbe{})
	}
	return err
}

func (s *Seeder) applyFeedReplyLocked(receivedAt time.Duration, reply *wire.LiveStatus) error {
	previous := s.follower.Stream
	effect, err := s.follower.HandleStatus(receivedAt, reply)
	if err != nil {
		return err
	}
	stream := s.follower.Stream
	s.health.repliedAt = receivedAt
	if effect.IsNewEpoch {
		s.policy, s.chunks = policy.NewSeeder(policy.NewParameters(stream), s.config.Host.NewRandom()), nil
		isEncoderStalled := s.health.isEncoderStalled && stream.ID <= previous.ID
		s.health = feedHealth{repliedAt: receivedAt, completedAt: receivedAt, firstReplyTime: reply.Time, isEncoderStalled: isEncoderStalled}
		// The feed may have paused unnoticed before this origin's first sample.
		s.follower.LastJumpTime = reply.Time
	}
	if effect.HasClockJumped {
		s.config.Logger.Warn("the clock of this origin or of the broadcaster paused or stepped; viewers may miss segments")
	}
	if effect.IsNewEpoch || effect.HasClockJumped || stream.IsEnded != previous.IsEnded {
		s.notifyViewersLocked(effect.HasClockJumped)
	}
	for _, chunk := range s.chunks {
		s.offerPiecesLocked(chunk)
	}
	return nil
}

func (s *Seeder) handleFeedPiece(feed *session, piece *wire.LivePiece) error {
	header, err := s.verifier.VerifyPiece(piece)
	if err != nil {
		return err
	}
	chunk, err := s.findOrAddChunk(header)
	if err != nil {
		return err
	}
	isCompleted, err := chunk.AddPiece(piece)
	if err != nil {
		return err
	}
	feed.enqueueControl(&wire.LiveReceipt{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.chunks, chunk) {
		return nil // It has expired.
	}
	chunk.unofferedIndexes = append(chunk.unofferedIndexes, live.DecodePieceID(piece.Piece).Index)
	chunk.isComplete = chunk.isComplete || isCompleted
	if isCompleted && header.Rendition() == 0 {
		s.recordCompleteChunkLocked(header)
	}
	s.offerPiecesLocked(chunk)
	return nil
}

// findOrAddChunk does not add an expired chunk to s.chunks.
func (s *Seeder) findOrAddChunk(header *live.Header) (*feedChunk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stream := s.follower.Stream
	if header.Epoch != stream.Epoch {
		return nil, fmt.Errorf("piece of epoch %d, expected %d: %w", header.Epoch, stream.Epoch, errSuperseded)
	}
	chunk := s.findChunkLocked(header.Sequence)
	if chunk != nil {
		return chunk, nil
	}
	chunk = &feedChunk{Assembly: live.NewAssembly(header)}
	if !s.isExpiredLocked(s.config.Host.LocalTime(), header) {
		s.chunks = append(s.chunks, chunk)
	}
	return chunk, nil
}

// isExpiredLocked is false until a clock sample has followed the publication.
func (s *Seeder) isExpiredLocked(now time.Duration, header *live.Header) bool {
	return header.Sequence < s.follower.Stream.NextSequence && s.getAgeLocked(now, header) > s.follower.Stream.Deadline
}

// offerPiecesLocked lets the policy seed what has arrived of chunk, once a clock sample
// has followed its publication. If a clock has paused, the viewers thus learn of it before
// they get any piece of a later chunk.
func (s *Seeder) offerPiecesLocked(chunk *feedChunk) {
	if chunk.Sequence >= s.follower.Stream.NextSequence || len(chunk.unofferedIndexes) == 0 {
		return
	}
	info := s.follower.DescribeChunk(chunk.Header)
	s.policy.AddPieces(info, chunk.unofferedIndexes)
	if chunk.isComplete {
		s.policy.AddChunk(info)
	}
	chunk.unofferedIndexes = nil
	s.piecesOffered.Notify()
}
