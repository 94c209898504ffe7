package discovery

import (
	"context"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// A member without partners hears of a correction or a key only from its coordinator. In a large audience the
// budget allows few requests that would show that the coordinator hangs, so it also polls other members, at no egress.
// So does one without a coordinator.
const (
	memberPollInterval = 30 * time.Second
	// maxUnpolledInterval is the longest computeLivenessInterval that needs no polls.
	maxUnpolledInterval = time.Minute
	// maxPollAttemptCount members are tried in each interval, until one answers.
	maxPollAttemptCount = 3
)

// pollMembers takes newer documents from other members while the member has no partner, until ctx is done.
func (s *Service) pollMembers(ctx context.Context) {
	for wait.Sleep(ctx, memberPollInterval/2+s.config.Host.RandomDuration(memberPollInterval)) {
		snapshot := s.documents.Snapshot()
		isCoordinatorWatched := s.IsRegistered() && computeLivenessInterval(snapshot.Catalog) <= maxUnpolledInterval
		if snapshot.Catalog == nil || isCoordinatorWatched || len(s.listLinks()) > 0 {
			continue
		}
		for _, contact := range s.drawPollTargets() {
			if s.pollMember(ctx, contact) == nil {
				break
			}
		}
		if current := s.getSession(); current != nil && s.documents.Snapshot().Versions != snapshot.Versions {
			current.sendRequest(&wire.Document{Kind: wire.KeysDocument}) // The coordinator should have sent them first.
		}
	}
}

// drawPollTargets returns public members, because only those can be reached without the coordinator's signal.
func (s *Service) drawPollTargets() (targets []wire.Contact) {
	current, now := s.Catalog(), time.Now()
	s.mutex.Lock()
	for member, entry := range s.book.entries {
		if entry.contact.Route.Reachability == wire.Public && !now.Before(entry.retryAt) && !current.IsRevoked(member) {
			targets = append(targets, entry.contact)
		}
	}
	s.mutex.Unlock()
	s.config.Host.NewRandom().Shuffle(len(targets), func(a, b int) { targets[a], targets[b] = targets[b], targets[a] })
	return targets[:min(len(targets), maxPollAttemptCount)]
}

func (s *Service) dialPublicMember(ctx context.Context, contact wire.Contact) (*transport.Conn, error) {
	return s.config.Endpoint.Connect(ctx, contact.Member, contact.Route, func() error { return errNoSignalPath })
}

// pollMember sends a PeerInfo without a contact, which the other member answers in AnswerPoll.
func (s *Service) pollMember(ctx context.Context, contact wire.Contact) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := s.dialPublicMember(ctx, contact)
	if err != nil {
		s.updateSources(func() { s.book.recordAttempt(contact.Member, false, time.Now()) })
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for err = conn.Send(&wire.PeerInfo{Versions: s.documents.Snapshot().Versions}); err == nil; {
		var message wire.Message
		if message, err = conn.Receive(); err == nil {
			document, isDocument := message.(*wire.Document)
			if !isDocument {
				return nil
			}
			err = s.documents.Accept(document)
		}
	}
	return err
}

// AnswerPoll reports whether info, the first message on conn, is a poll, and then sends the documents that
// its sender lacks. The caller must end the answer with a wire.Close.
func (s *Service) AnswerPoll(conn *transport.Conn, info *wire.PeerInfo) (isPoll bool) {
	if isPoll = info.Contact.Member == 0; isPoll {
		_ = conn.Send(s.documents.Snapshot().TakeNewer(&info.Versions)...) // The sender repeats its poll.
	}
	return isPoll
}
