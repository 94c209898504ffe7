package discovery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
	"pollen/internal/transport/nat/entries"
)

const (
	connectTimeout      = 5 * time.Second
	signalQueueCapacity = 16
	// The last lowEntryCount router entries are spent evenly over their lifetime. A member
	// that spent them at once could not replace a partner for up to two minutes.
	lowEntryCount = 32
)

var errNoSignalPath = errors.New("no coordinator, stand-in or common partner can signal the member")

// Connect blocks until it has connected to one member that trades content and
// for which skip returns false. It fails only when ctx is cancelled, and finishes
// a port search even then. skip is
// called on the caller's goroutine, with no lock held.
func (s *Service) Connect(ctx context.Context, content wire.ContentID, skip func(identity.MemberID) bool) (*transport.Conn, error) {
	for {
		s.waitForFreeEntries(ctx)
		candidate, err := s.waitForCandidate(ctx, content, skip)
		if err != nil {
			return nil, err
		}
		conn, err := s.connectCandidate(ctx, candidate)
		isLocalFailure := ctx.Err() != nil || errors.Is(err, transport.ErrAlreadyConnected) || errors.Is(err, entries.ErrLimit)
		s.mutex.Lock()
		s.book.recordAttempt(candidate.Member, err == nil || isLocalFailure, time.Now())
		s.attempts.recordAttempt(err, isLocalFailure)
		s.mutex.Unlock()
		if err == nil {
			s.announceDependence(conn)
			return conn, nil
		}
		s.config.Logger.Debug("could not connect to a candidate", "member", candidate.Member, "error", err)
	}
}

// ConnectMember makes one attempt to connect to a member of the address book. It starts no port search.
func (s *Service) ConnectMember(ctx context.Context, member identity.MemberID) (*transport.Conn, error) {
	var contact wire.Contact
	s.mutex.Lock()
	entry := s.book.entries[member]
	if entry != nil {
		contact = entry.contact
	}
	s.mutex.Unlock()
	if entry == nil || s.config.Endpoint.Route().NeedsPortSearch(contact.Route) {
		return nil, errors.New("the address book has no direct route to the member")
	}
	s.waitForFreeEntries(ctx)
	return s.connectCandidate(ctx, contact)
}

// waitForFreeEntries returns when the limit of router entries allows a dial, or ctx has ended.
func (s *Service) waitForFreeEntries(ctx context.Context) {
	for {
		freeCount := s.config.Endpoint.CountFreeEntries(entries.Dial)
		if freeCount > lowEntryCount || (freeCount > 0 && s.lowEntryDials.Allow()) || !wait.Sleep(ctx, candidatePollInterval) {
			return
		}
	}
}

func (s *Service) connectCandidate(ctx context.Context, candidate wire.Contact) (*transport.Conn, error) {
	endpoint := s.config.Endpoint
	if endpoint.Route().NeedsPortSearch(candidate.Route) {
		// The search has spent its router entries even if another partner fills the slot meanwhile.
		ctx, cancel := context.WithTimeout(s.lifetime, connectTimeout)
		defer cancel()
		return endpoint.SearchAndDial(ctx, candidate.Member, s.newSearchRequester(candidate.Member))
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return endpoint.Connect(ctx, candidate.Member, candidate.Route, s.newSignaller(&wire.Signal{Target: candidate.Member}))
}

// newSignaller returns a function that sends signal, over another path at each
// call: first the coordinator or its stand-in, then each common partner.
func (s *Service) newSignaller(signal *wire.Signal) func() error {
	callCount := 0
	return func() error {
		s.mutex.Lock()
		paths := s.listSignalPathsLocked(signal.Target)
		pathIndex := callCount
		callCount++
		s.mutex.Unlock()
		if len(paths) == 0 {
			return errNoSignalPath
		}
		paths[pathIndex%len(paths)](signal)
		return nil
	}
}

func (s *Service) listSignalPathsLocked(target identity.MemberID) (paths []func(wire.Message)) {
	if session := s.session; session != nil && !session.conn.IsClosed() {
		paths = append(paths, session.sendSignal)
	}
	if s.standIn != nil && s.standIn.introduced[target] {
		paths = append(paths, s.standIn.sendSignal)
	}
	for _, link := range s.links {
		if slices.Contains(link.partners, target) {
			paths = append(paths, link.send)
		}
	}
	return paths
}

// receivedSignal is a signal for this member, and the path that it came by.
type receivedSignal struct {
	*wire.Signal
	sender      signalSender
	sendToRelay func(wire.Message)
}

func (s *Service) acceptSignal(signal receivedSignal) {
	switch {
	case s.documents.Snapshot().Catalog.IsRevoked(signal.Source.Member):
	case signal.Search != nil && signal.Search.Step != wire.SearchRequested:
		s.deliverSearchResponse(signal.Signal)
	case s.admitSignal(signal):
		trySend(s.signals, signal)
	}
}

func (s *Service) admitSignal(signal receivedSignal) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.answerQuota.admitRoute(time.Now(), signal.sender, signal.Source)
}

func (s *Service) answerSignals(ctx context.Context) {
	var answers sync.WaitGroup
	defer answers.Wait()
	slots := &answerSlots{counts: map[signalSender]int{}}
	for {
		select {
		case <-ctx.Done():
			return
		case signal := <-s.signals:
			if release := slots.acquireSlot(signal.sender); release != nil {
				answers.Go(func() {
					defer release()
					if err := s.answerSignal(ctx, signal); err != nil {
						s.config.Logger.Debug("could not answer a signal", "member", signal.Source.Member, "error", err)
					}
				})
			}
		}
	}
}

func (s *Service) answerSignal(ctx context.Context, signal receivedSignal) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if signal.Search != nil {
		return s.answerSearch(ctx, signal)
	}
	return s.config.Endpoint.Answer(ctx, signal.Source.Member, signal.Source.Route)
}
