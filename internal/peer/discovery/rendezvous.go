package discovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"pollen/internal/exchange/rendezvous"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// While no coordinator answers, members meet at a stand-in. All rank the possible ones alike, the origins
// and then the public members by number, so that they meet at the same one (journal/stand-ins.md).
const (
	// maxClientCount leaves most of a member's connections to its partners.
	maxClientCount      = 48
	standInPollInterval = time.Second
	standInDialTimeout  = 2 * time.Second
	// A search ends after maxStandInAttemptCount members that do not answer.
	maxStandInAttemptCount = 4
)

// standInBackoff separates the searches for a stand-in, or for a better one.
var standInBackoff = wait.Backoff{Initial: time.Second, Maximum: time.Minute}

// standIn is the session with one stand-in.
type standIn struct {
	*session
	// member is zero for an origin. rank is lower for a better stand-in.
	member identity.MemberID
	rank   int64
	// listing and listingTime belong to the goroutine of maintainRendezvous.
	listing     wire.Listing
	listingTime time.Time

	// These fields are guarded by Service.mutex.
	introduced map[identity.MemberID]bool
	requests   requestPacer
}

// ServeRendezvous stands in for the coordinators towards the member that has sent first on conn, which it closes.
func (s *Service) ServeRendezvous(ctx context.Context, conn *transport.Conn, first *wire.Rendezvous) {
	err := s.rendezvousServer.Serve(ctx, conn, first)
	s.config.Logger.Debug("a client's session has ended", "member", conn.Remote().Member, "error", err)
}

// standInSearch is the state of maintainRendezvous.
type standInSearch struct {
	current *standIn // or nil
	// isRouteCurrent is set once a coordinator or a stand-in has stated the address since the network last changed.
	isRouteCurrent bool
	// searchCount searches have run since the member last had no need, or lost a stand-in.
	searchCount int
	searchTime  time.Time
	// originTime spreads the handshakes with origins, which cost budget. It is zero without a need.
	originTime time.Time
}

// maintainRendezvous keeps a session with the best stand-in while the member needs one, until ctx is done.
func (s *Service) maintainRendezvous(ctx context.Context) {
	search, networkChanged := &standInSearch{}, s.config.Endpoint.NetworkChanged()
	defer s.replaceStandIn(search, nil)
	for wait.Sleep(ctx, wait.UntilTick(standInPollInterval)) {
		select {
		case <-networkChanged:
			s.replaceStandIn(search, nil)
			*search, networkChanged = standInSearch{}, s.config.Endpoint.NetworkChanged()
		default:
		}
		switch current := search.current; {
		case !s.needsStandIn(search.isRouteCurrent):
			s.replaceStandIn(search, nil)
			*search = standInSearch{isRouteCurrent: search.isRouteCurrent || s.IsRegistered()}
		case current != nil && current.conn.IsClosed():
			s.replaceStandIn(search, nil)
			if time.Since(current.registrationTime) > maximumBackoff {
				*search = standInSearch{}
			}
		case time.Now().After(search.searchTime):
			if better := s.findStandIn(ctx, search); better != nil {
				s.replaceStandIn(search, better)
				search.isRouteCurrent = true
			}
			search.searchTime = time.Now().Add(standInBackoff.ComputeDelay(search.searchCount))
			search.searchCount++
		case current != nil:
			s.sendListing(current)
		}
	}
}

// replaceStandIn ends the current session, if any. next may be nil.
func (s *Service) replaceStandIn(search *standInSearch, next *standIn) {
	previous := search.current
	if search.current = next; previous != next {
		s.updateSources(func() { s.standIn = next })
	}
	if previous != nil {
		previous.conn.Close()
		<-previous.closed
	}
}

// needsStandIn reports whether a member that trades has found no coordinator. One in a large swarm leaves
// the stand-ins to others while it has partners, whose gossip is enough.
func (s *Service) needsStandIn(isRouteCurrent bool) bool {
	if !s.lacksCoordinator.Load() || s.Catalog() == nil || !new(s.config.Report()).IsTrading() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.self.Route.Public.IsValid() && (!isRouteCurrent || len(s.links) == 0 || len(s.book.entries) < addressBookCapacity)
}

// findStandIn returns a session with the best stand-in that answers and is better than the current one, or nil.
func (s *Service) findStandIn(ctx context.Context, search *standInSearch) *standIn {
	current, endRank := s.Catalog(), int64(math.MaxInt64)
	if search.current != nil {
		endRank = search.current.rank
	}
	if search.originTime.IsZero() {
		delay := DrawReconnectDelay(s.config.Host, current.MemberCount, 0)
		if spread := current.ComputeRetrySpread(); spread > maximumBackoff && len(s.listLinks()) > 0 {
			delay = max(delay, spread+s.config.Host.RandomDuration(spread)) // The coordinators may only be congested, and the origins share their budget.
		}
		search.originTime = time.Now().Add(delay - minimumBackoff)
	}
	for index, origin := range current.Origins {
		rank, isConnected := int64(index-len(current.Origins)), false
		if rank >= endRank || time.Now().Before(search.originTime) {
			break
		}
		found := s.openStandIn(ctx, &standIn{rank: rank}, func(ctx context.Context) (*transport.Conn, error) {
			if s.HasOtherWireVersion() {
				ctx = transport.WithUpdateProtocol(ctx)
			}
			conn, err := s.config.Endpoint.DialServer(ctx, origin.Address, identity.RoleOrigin)
			isConnected = err == nil
			return conn, err
		})
		if found != nil {
			return found
		}
		if isConnected { // It is full.
			search.originTime = time.Now().Add(s.drawPollDelay(current))
		}
	}
	for _, contact := range s.listPublicStandIns(endRank) {
		dial := func(ctx context.Context) (*transport.Conn, error) { return s.dialPublicMember(ctx, contact) }
		if found := s.openStandIn(ctx, &standIn{member: contact.Member, rank: int64(contact.Member)}, dial); found != nil {
			return found
		}
		s.updateSources(func() {
			if entry := s.book.entries[contact.Member]; entry != nil {
				entry.standInFailureCount++
			}
		})
	}
	return nil
}

// listPublicStandIns returns the first public members with a number below endRank, among those that have failed least often.
func (s *Service) listPublicStandIns(endRank int64) (contacts []wire.Contact) {
	current := s.Catalog()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries := slices.DeleteFunc(slices.Collect(maps.Values(s.book.entries)), func(entry *bookEntry) bool {
		return entry.contact.Route.Reachability != wire.Public || int64(entry.contact.Member) >= endRank || current.IsRevoked(entry.contact.Member)
	})
	byNumber := func(a, b *bookEntry) int { return cmp.Compare(a.contact.Member, b.contact.Member) }
	slices.SortFunc(entries, func(a, b *bookEntry) int { return cmp.Or(a.standInFailureCount-b.standInFailureCount, byNumber(a, b)) })
	entries = entries[:min(len(entries), maxStandInAttemptCount)]
	slices.SortFunc(entries, byNumber)
	for _, entry := range entries {
		contacts = append(contacts, entry.contact)
	}
	return contacts
}

// openStandIn completes candidate with a session, and adapts the member's route. It returns nil after a failure.
func (s *Service) openStandIn(ctx context.Context, candidate *standIn, dial func(context.Context) (*transport.Conn, error)) *standIn {
	ctx, cancel := context.WithTimeout(ctx, standInDialTimeout)
	defer cancel()
	conn, err := dial(ctx)
	if err == nil {
		if err = s.adoptAddress(ctx, conn); err != nil {
			conn.Close()
		}
	}
	if err != nil {
		s.config.Logger.Debug("no session with a stand-in", "member", candidate.member, "error", err)
		return nil
	}
	s.config.Logger.Debug("a stand-in has answered", "address", conn.RemoteAddress())
	candidate.session = &session{conn: conn, registrationTime: time.Now(), closed: make(chan struct{})}
	candidate.introduced, candidate.requests = map[identity.MemberID]bool{}, newRequestPacer()
	go func() {
		defer close(candidate.closed)
		defer conn.Close()
		candidate.err = s.receiveFromStandIn(candidate)
	}()
	s.sendListing(candidate)
	return candidate
}

// adoptAddress asks the stand-in at conn for the member's public address.
func (s *Service) adoptAddress(ctx context.Context, conn *transport.Conn) error {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.Send(&wire.Rendezvous{}); err != nil {
		return err
	}
	message, err := conn.Receive()
	answer, isAnswer := message.(*wire.RendezvousAddress)
	if !isAnswer {
		return cmp.Or(err, fmt.Errorf("%w: unexpected %T from a stand-in", wire.ErrMalformed, message))
	}
	route := s.config.Endpoint.AdaptRoute(ctx, conn, answer.Address)
	s.updateSources(func() {
		s.self.Route = route
		s.book.resetBackoffs()
	})
	s.announcePeerInfo()
	return nil
}

// sendListing sends the member's listing if it has changed or is due.
func (s *Service) sendListing(target *standIn) {
	report, self := s.describeSelf()
	listing := wire.Listing{Contact: self, Stream: report.Stream, Build: report.GetUpdate().Content}
	if report.TradesPack {
		listing.Pack = report.Content
	}
	isDue := time.Since(target.listingTime) >= rendezvous.RepeatInterval
	if !isDue {
		listing.Contact.UploadRate = target.listing.Contact.UploadRate // A fluctuating rate must not multiply the messages.
	}
	if isDue || listing != target.listing {
		target.listing, target.listingTime = listing, time.Now()
		target.sendRequest(&wire.Rendezvous{Listing: listing})
	}
}

// requestFromStandIn asks the stand-in, if any, for candidates, as often as a coordinator may be asked.
func (s *Service) requestFromStandIn(selection selection) {
	s.mutex.Lock()
	target := s.standIn
	isDue := target != nil && target.requests.limiter.Allow()
	s.mutex.Unlock()
	if isDue {
		target.sendRequest(selection.buildRequest())
	}
}

func (s *Service) receiveFromStandIn(source *standIn) error {
	for {
		message, err := source.conn.Receive()
		switch message := message.(type) {
		case *wire.RendezvousAddress:
			err = source.recordAnswer()
		case *wire.Candidates:
			err = source.recordAnswer()
			s.acceptStandInCandidates(source, message)
		case *wire.Signal:
			sender := signalSender{member: message.Source.Member}
			s.updateSources(func() {
				if source.member != 0 {
					sender, message.Source = signalSender{source.member, true}, s.book.limitClaim(message.Source)
				}
			})
			s.acceptSignal(receivedSignal{message, sender, source.sendSignal})
		}
		if err != nil {
			return err
		}
	}
}

// acceptStandInCandidates trusts an origin like a coordinator, and a member like a partner.
func (s *Service) acceptStandInCandidates(source *standIn, answer *wire.Candidates) {
	s.updateSources(func() {
		if s.queues[answer.Content] == nil {
			return
		}
		source.requests.recordAnswer(answer, time.Since(s.started), 0)
		for _, contact := range answer.Contacts[:min(len(answer.Contacts), wire.MaxCandidateCount)] {
			switch {
			case contact.Member == s.self.Member:
			case source.member == 0:
				s.book.addContact(contact, answer.Content, time.Now())
			default:
				s.book.addGossipedContact(source.member, s.self.Route, contact, answer.Content, time.Now())
			}
			source.introduced[contact.Member] = true
		}
		maps.DeleteFunc(source.introduced, func(member identity.MemberID, _ bool) bool { return s.book.entries[member] == nil })
	})
}
