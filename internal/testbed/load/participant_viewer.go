package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

const (
	// A viewer of a large audience seeks preRollPartnerCount partners, and dials half of them itself.
	preRollPartnerCount = 10
	probeCheckInterval  = time.Second
	viewerRedialDelay   = 12 * time.Second
)

// watchCeremony connects to an origin at a random time before start, as a reservation does, and stays until ctx is done.
func (p *participant) watchCeremony(ctx context.Context, start time.Time) {
	wait.Sleep(ctx, time.Duration(rand.Float64()*float64(time.Until(start))))
	for rank := 0; ctx.Err() == nil; rank++ {
		current := p.getCatalog()
		origins := catalog.RankOrigins(p.id, current.Origins)
		if conn, _, err := p.dialServer(ctx, p.dialSlots[sessionDial], origins[rank%len(origins)].Address, originDialTimeout); err == nil {
			stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
			(&subscription{participant: p, conn: &messageConn{Conn: conn}}).receiveMessages()
			stopClosing()
		}
		if ctx.Err() == nil {
			p.recordEvent("viewer-lost")
			wait.Sleep(ctx, rand.N(max(viewerRedialDelay, current.ComputeRetrySpread())))
		}
	}
}

// subscription is a viewer's connection to an origin. It probes with the product's live.Follower, asks for one piece, and confirms every piece.
type subscription struct {
	participant *participant
	conn        *messageConn

	mutex      sync.Mutex
	follower   live.Follower
	hasReply   bool
	isDemanded bool
}

// receiveMessages returns once the connection has failed.
func (s *subscription) receiveMessages() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer s.conn.Close()
	var checkProbe func()
	checkProbe = func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if ctx.Err() == nil && s.sendDueProbeLocked() == nil {
			time.AfterFunc(probeCheckInterval, checkProbe)
		} else {
			s.conn.Close()
		}
	}
	checkProbe()
	for {
		if message, err := s.conn.Receive(); err != nil || s.handleMessage(message) != nil {
			return
		}
	}
}

func readLocalTime() time.Duration { return time.Duration(time.Now().UnixNano()) }

func (s *subscription) sendDueProbeLocked() error {
	isDue, err := s.follower.PollProbe(readLocalTime())
	if isDue {
		return s.conn.Send(&wire.LiveProbe{})
	}
	return err
}

func (s *subscription) handleMessage(message wire.Message) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.participant
	switch message := message.(type) {
	case *wire.LiveStatus:
		if message.IsReply {
			s.follower.MinCheckInterval = p.getCatalog().ComputeAudienceSpread(message.AudienceSize) / 2
		}
		if _, err := s.follower.HandleStatus(readLocalTime(), message); err != nil {
			return err
		}
		if !s.hasReply {
			s.hasReply = true
			p.recordEvent("viewer-connected")
		}
		if s.follower.Stream.Epoch != 0 && !s.isDemanded {
			s.isDemanded = true
			p.recordEvent("viewer-admitted")
			return s.conn.Send(&wire.LiveDemand{Count: 1})
		}
		return s.sendDueProbeLocked()
	case *wire.LivePiece:
		if _, err := p.audience.verifier.VerifyPiece(message); err != nil {
			return err
		}
		p.changeState(p.acceptLivePieceLocked)
		return s.conn.Send(&wire.LiveReceipt{}, &wire.LiveDemand{})
	}
	return nil
}

func (p *participant) acceptLivePieceLocked() {
	if p.hasLivePiece {
		return
	}
	p.recordEvent("live-piece")
	if p.hasLivePiece, p.missingPartnerCount = true, preRollPartnerCount/2; p.session != nil {
		p.session.nextCandidateRequestTime = time.Now()
	}
}

// acceptViewersLocked signals each of contacts that a dial needs a signal for, and asks for more until the viewer has its partners.
func (p *participant) acceptViewersLocked(conn *messageConn, contacts []wire.Contact) error {
	if p.missingPartnerCount == 0 || p.session == nil {
		return nil
	}
	for _, contact := range contacts[:min(len(contacts), p.missingPartnerCount)] {
		if p.missingPartnerCount--; contact.Route.Reachability != wire.Public {
			if err := conn.Send(&wire.Signal{Target: contact.Member}); err != nil {
				return err
			}
		}
	}
	if p.missingPartnerCount == 0 {
		p.recordEvent("live-partners")
	} else {
		p.session.nextCandidateRequestTime = time.Now().Add(time.Second)
	}
	return nil
}
