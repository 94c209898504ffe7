package discovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	connectTimeout      = 5 * time.Second
	signalQueueCapacity = 16
)

var errNoSignalPath = errors.New("no coordinator or common partner can signal the member")

// Connect blocks until it has connected to one member that trades content and
// for which skip returns false. It fails only when ctx is cancelled. skip is
// called on the caller's goroutine, with no lock held.
func (s *Service) Connect(ctx context.Context, content wire.ContentID, skip func(identity.MemberID) bool) (*transport.Conn, error) {
	for {
		candidate, err := s.waitForCandidate(ctx, content, skip)
		if err != nil {
			return nil, err
		}
		attemptContext, cancel := context.WithTimeout(ctx, connectTimeout)
		conn, err := s.config.Endpoint.Connect(attemptContext, candidate.Member, candidate.Route, s.newSignaller(candidate.Member))
		cancel()
		s.mutex.Lock()
		s.book.recordAttempt(candidate.Member, err == nil || ctx.Err() != nil || errors.Is(err, transport.ErrAlreadyConnected), time.Now())
		s.mutex.Unlock()
		if err == nil {
			return conn, nil
		}
		s.config.Logger.Debug("could not connect to a candidate", "member", candidate.Member, "error", err)
	}
}

// newSignaller returns a function that signals target, over another path at each
// call: first the coordinator, then each common partner.
func (s *Service) newSignaller(target identity.MemberID) func() error {
	callCount := 0
	return func() error {
		s.mutex.Lock()
		paths := s.listSignalPathsLocked(target)
		pathIndex := callCount
		callCount++
		s.mutex.Unlock()
		if len(paths) == 0 {
			return errNoSignalPath
		}
		paths[pathIndex%len(paths)](&wire.Signal{Target: target})
		return nil
	}
}

func (s *Service) listSignalPathsLocked(target identity.MemberID) (paths []func(wire.Message)) {
	if session := s.session; session != nil && !session.conn.IsClosed() {
		paths = append(paths, func(signal wire.Message) { _ = session.conn.Send(signal) }) // A failure ends the session.
	}
	for _, link := range s.links {
		if slices.Contains(link.partners, target) {
			paths = append(paths, link.send)
		}
	}
	return paths
}

func (s *Service) queueSignal(source wire.Contact) {
	if !s.documents.Snapshot().Catalog.IsRevoked(source.Member) {
		trySend(s.signals, source)
	}
}

func (s *Service) answerSignals(ctx context.Context) {
	var answers errgroup.Group
	answers.SetLimit(signalQueueCapacity)
	for {
		select {
		case <-ctx.Done():
			_ = answers.Wait() // No answer returns an error.
			return
		case source := <-s.signals:
			answers.TryGo(func() error {
				answerContext, cancel := context.WithTimeout(ctx, connectTimeout)
				defer cancel()
				if err := s.config.Endpoint.Answer(answerContext, source.Member, source.Route); err != nil {
					s.config.Logger.Debug("could not answer a signal", "member", source.Member, "error", err)
				}
				return nil
			})
		}
	}
}
