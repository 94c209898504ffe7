package liveseed

import (
	"errors"
	"fmt"
	"math"

	"golang.org/x/time/rate"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	viewerTimeout = 3 * live.MaxProbeInterval
	// Replies to probes precede grants in the budget, so their rate is limited.
	probesPerSecond = 1
	probeBurst      = 8
)

var errTooManyProbes = errors.New("the viewer exceeds the rate limit for clock probes")

func (s *Seeder) serveViewer(viewer *session, first wire.Message) error {
	member := viewer.conn.Remote().Member
	s.registerViewer(member, viewer)
	defer s.unregisterViewer(member, viewer)
	probeLimiter := rate.NewLimiter(probesPerSecond, probeBurst)
	return viewer.receiveMessages(first, viewerTimeout, func(message wire.Message) error {
		if _, isProbe := message.(*wire.LiveProbe); isProbe && !probeLimiter.Allow() {
			return errTooManyProbes
		}
		return s.handleViewerMessage(member, viewer, message)
	})
}

func (s *Seeder) registerViewer(member identity.MemberID, viewer *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.viewers[member]; previous != nil {
		_ = previous.conn.Close()
		s.policy.RemoveViewer(member)
	}
	s.viewers[member] = viewer
}

func (s *Seeder) unregisterViewer(member identity.MemberID, viewer *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.viewers[member] == viewer {
		delete(s.viewers, member)
		s.policy.RemoveViewer(member)
	}
}

func (s *Seeder) handleViewerMessage(member identity.MemberID, viewer *session, message wire.Message) error {
	share := s.config.Share()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.viewers[member] != viewer {
		return errSuperseded
	}
	switch message := message.(type) {
	case *wire.LiveProbe:
		s.answerProbeLocked(member, viewer, share)
	case *wire.LiveReceipt:
		s.policy.Acknowledge(s.config.Host.LocalTime(), member)
	case *wire.LiveDemand:
		return s.handleDemandLocked(member, message)
	default:
		return fmt.Errorf("%w: unexpected %T from a viewer", wire.ErrMalformed, message)
	}
	return nil
}

// answerProbeLocked also admits the viewer to the current epoch, whose clock it will then
// have before any piece.
func (s *Seeder) answerProbeLocked(member identity.MemberID, viewer *session, share float64) {
	latest, _ := s.checkpoint.getLatest()
	status := &wire.LiveStatus{IsReply: true, Ranges: latest.Ranges, LastJumpTime: s.follower.LastJumpTime, FeedIdleTime: s.describeIdleTimeLocked(latest.Stream)}
	if share > 0 {
		status.AudienceSize = int(min(float64(len(s.viewers))/share, math.MaxInt32))
	}
	if stream := s.follower.Stream; stream.Epoch != 0 {
		status.Stream, status.Time = stream.Encode(), s.follower.Clock.ToStreamTime(s.config.Host.LocalTime())
		s.policy.AddViewer(member)
	}
	viewer.enqueueControl(status)
	delete(s.unnotified, member)
}

func (s *Seeder) handleDemandLocked(member identity.MemberID, message *wire.LiveDemand) (err error) {
	if message.Count < 0 || message.Count > live.MaxDataPieceCount {
		return fmt.Errorf("%w: demand for %d pieces, expected 0 to %d", wire.ErrMalformed, message.Count, live.MaxDataPieceCount)
	}
	if message.Rendition >= live.MaxRenditionCount {
		return fmt.Errorf("%w: demand for rendition %d, expected one below %d", wire.ErrMalformed, message.Rendition, live.MaxRenditionCount)
	}
	demand := policy.Demand{Rendition: int(message.Rendition)}
	if message.Sequence == 0 {
		demand.Count = min(message.Count, 1)
	} else if chunk := s.findChunkLocked(message.Sequence); chunk != nil {
		demand.Count, demand.Sequence = message.Count, message.Sequence
		demand.Excluded, err = bitmap.Decode(message.Excluded, chunk.PieceCount)
		if err != nil {
			return err
		}
	}
	s.policy.SetDemand(member, demand)
	return nil
}
