package discovery

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
	"pollen/internal/transport/nat/entries"
)

// A member without partners hears of a correction or a key only from its coordinator. In a large audience the
// budget allows few requests that would show that the coordinator hangs, so it also polls other members, at no egress.
// So does every member without a coordinator. A poll brings both sides up to date.
const (
	memberPollInterval = 30 * time.Second
	// releasePollInterval replaces that for releasePollPeriod after a scheduled release whose key the member lacks.
	releasePollInterval = 8 * time.Second
	releasePollPeriod   = 2 * time.Minute
	// maxUnpolledInterval is the longest computeLivenessInterval that needs no polls.
	maxUnpolledInterval = time.Minute
	// maxPollAttemptCount members are tried in each interval, until one answers. A member with neither a coordinator nor a partner polls all of them.
	maxPollAttemptCount = 3
	// A member that has news which no coordinator spreads polls relayCount members at once, at most once in each interval.
	relayCount = 4
	// One member gets largeUpdateBurst updates of over wire.MaxPushBytes, and then largeUpdatesPerSecond.
	largeUpdateBurst      = 4
	largeUpdatesPerSecond = 1.0 / 30
)

// pollMembers exchanges documents with other members while nothing else would bring them, until ctx is done.
func (s *Service) pollMembers(ctx context.Context) {
	defer wait.StartTask(ctx, s.relayDocuments)()
	for wait.Sleep(ctx, s.drawMemberPollDelay()) {
		snapshot := s.documents.Snapshot()
		if snapshot.Catalog == nil || !s.needsPolls(snapshot.Catalog) {
			continue
		}
		for _, contact := range s.drawPollTargets(maxPollAttemptCount) {
			if s.pollMember(ctx, contact, s.computePollTimeout()) == nil && (s.IsRegistered() || len(s.listLinks()) > 0) {
				break
			}
		}
		if s.documents.Snapshot().Versions != snapshot.Versions {
			s.hasNews.Notify()
		}
	}
}

func (s *Service) needsPolls(current *catalog.Catalog) bool {
	if len(s.listLinks()) > 0 { // They may be cut off from the member that knows.
		return s.lacksCoordinator.Load() && s.hasSpareEntries()
	}
	return !s.IsRegistered() || computeLivenessInterval(current) > maxUnpolledInterval
}

func (s *Service) hasSpareEntries() bool {
	return s.config.Endpoint.CountFreeEntries(entries.Dial) > 2*lowEntryCount
}

func (s *Service) drawMemberPollDelay() time.Duration {
	delay := s.drawDelay(memberPollInterval)
	if untilRelease, isScheduled := s.findScheduledRelease(); isScheduled && untilRelease > -releasePollPeriod {
		return min(delay, max(untilRelease, 0)+s.drawDelay(releasePollInterval))
	}
	return delay
}

// relayDocuments passes news on to public members, from which the others poll it, until ctx is done.
func (s *Service) relayDocuments(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasNews:
		}
		var polls sync.WaitGroup
		for _, contact := range s.drawPollTargets(relayCount) {
			if s.hasSpareEntries() {
				polls.Go(func() { _ = s.pollMember(ctx, contact, s.computePollTimeout()) }) // That member polls too.
			}
		}
		polls.Wait()
		wait.Sleep(ctx, memberPollInterval)
	}
}

// drawPollTargets returns up to count public members, because only those can be reached without the coordinator's signal.
// Those that have failed lately come last. They are not left out, since a partition makes all of them fail.
func (s *Service) drawPollTargets(count int) []wire.Contact {
	var ready, failed []wire.Contact
	current, now, random := s.Catalog(), time.Now(), s.config.Host.NewRandom()
	s.mutex.Lock()
	for member, entry := range s.book.entries {
		switch {
		case entry.contact.Route.Reachability != wire.Public || s.links[member] != nil || current.IsRevoked(member):
		case now.Before(entry.retryAt):
			failed = append(failed, entry.contact)
		default:
			ready = append(ready, entry.contact)
		}
	}
	stated := s.book.pollContacts
	if s.session != nil {
		stated = slices.Concat(stated, s.session.fallback)
	}
	for _, contact := range stated {
		isListed := slices.ContainsFunc(ready, func(other wire.Contact) bool { return other.Route.Public == contact.Route.Public })
		if !isListed && s.links[contact.Member] == nil && !current.IsRevoked(contact.Member) {
			ready = append(ready, contact)
		}
	}
	s.mutex.Unlock()
	for _, contacts := range [][]wire.Contact{ready, failed} {
		random.Shuffle(len(contacts), func(a, b int) { contacts[a], contacts[b] = contacts[b], contacts[a] })
	}
	return append(ready, failed...)[:min(len(ready)+len(failed), count)]
}

func (s *Service) dialPublicMember(ctx context.Context, contact wire.Contact) (*transport.Conn, error) {
	return s.config.Endpoint.Connect(ctx, contact.Member, contact.Route, func() error { return errNoSignalPath })
}

// computePollTimeout allows for an update of unknown size.
func (s *Service) computePollTimeout() time.Duration {
	const usualUpdateBytes = 256 << 10
	if current := s.Catalog(); current != nil {
		return wire.ComputeTransferTimeout(max(len(current.Signed()), usualUpdateBytes))
	}
	return wire.ComputeTransferTimeout(usualUpdateBytes)
}

// pollMember sends a PeerInfo without a contact, which the other member answers in AnswerPoll.
func (s *Service) pollMember(ctx context.Context, contact wire.Contact, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	dialContext, cancelDial := context.WithTimeout(ctx, connectTimeout)
	defer cancelDial()
	conn, err := s.dialPublicMember(dialContext, contact)
	if err != nil {
		s.updateSources(func() { s.book.recordAttempt(contact.Member, false, time.Now()) })
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.Send(&wire.PeerInfo{Versions: s.documents.Snapshot().Versions}); err != nil {
		return err
	}
	return (&poll{Service: s, conn: conn, hasStatedVersions: true}).receiveTurns()
}

// AnswerPoll reports whether info, the first message on conn, is a poll, and then exchanges documents with its sender. The caller then closes conn.
func (s *Service) AnswerPoll(conn *transport.Conn, info *wire.PeerInfo) (isPoll bool) {
	if info.Contact.Member != 0 {
		return false
	}
	defer time.AfterFunc(s.computePollTimeout(), func() { conn.Close() }).Stop()
	before, answered := s.documents.Snapshot().Versions, &poll{Service: s, conn: conn}
	if isOver, err := answered.sendTurn(&wire.DocumentVersions{Versions: info.Versions}); !isOver && err == nil {
		_ = answered.receiveTurns() // The sender repeats its poll.
	}
	if before.Lacks(info.Versions) && s.documents.Snapshot().Versions != before {
		s.hasNews.Notify()
	}
	return true
}

// poll is one side of an exchange in turns. A turn has the documents that the other side lacks, and ends with the sender's versions.
type poll struct {
	*Service
	conn *transport.Conn
	// remoteVersions are those that the other side has stated or been sent.
	remoteVersions    wire.Versions
	hasStatedVersions bool
	// retry is set after a delta that did not apply.
	retry *wire.DocumentVersions
}

// sendTurn answers the end of the other side's turn, with wire.Close if there is nothing to send or ask for.
func (p *poll) sendTurn(stated *wire.DocumentVersions) (isOver bool, err error) {
	if p.remoteVersions = p.remoteVersions.Union(stated.Versions); stated.IsRequest {
		p.remoteVersions = stated.Versions
	}
	messages, own := p.takeUpdateFor(p.conn.Remote().Member, &p.remoteVersions), p.documents.Snapshot().Versions
	if len(messages) == 0 && p.retry == nil && (p.hasStatedVersions || !own.Lacks(stated.Versions)) {
		return true, p.conn.Send(&wire.Close{})
	}
	messages = append(messages, cmp.Or(p.retry, &wire.DocumentVersions{Versions: own}))
	p.retry, p.hasStatedVersions = nil, true
	return false, p.conn.Send(messages...)
}

func (p *poll) receiveTurns() error {
	const maxMessageCount = 16
	for range maxMessageCount {
		message, err := p.conn.Receive()
		isOver := false
		switch message := message.(type) {
		case *wire.Document:
			err = p.documents.Accept(message)
		case *wire.DocumentUpdate:
			p.retry, err = p.documents.ResolveUpdate(message, p.documents.Accept)
		case *wire.DocumentVersions:
			isOver, err = p.sendTurn(message)
		default:
			isOver = true
		}
		if isOver || err != nil {
			return err
		}
	}
	return nil
}
