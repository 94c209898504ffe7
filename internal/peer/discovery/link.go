package discovery

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	gossipRequestsPerSecond = 2
	// A partner's messages beyond this rate are dropped.
	linkMessagesPerSecond = 8
	linkMessageBurst      = 32
)

// Link carries the discovery service's messages over the connection to one partner.
type Link struct {
	discovery *Service
	partner   identity.MemberID
	content   wire.ContentID
	send      func(wire.Message)
	limiter   *rate.Limiter
	// remoteAddress is that of the connection, which proves it as the partner's local address.
	remoteAddress netip.AddrPort

	// These fields are guarded by discovery.mutex.
	contact     wire.Contact        // zero until the partner's first PeerInfo
	versions    wire.Versions       // the newest that the partner has stated or been sent
	requested   wire.Versions       // versions, when the partner was last asked
	partners    []identity.MemberID // as the partner last listed them
	hasVersions bool
	announced   wire.PeerInfo
}

// Attach starts gossip with a partner that trades content. send must queue the
// message without blocking, and be safe for concurrent use, even after Close.
// Neither Attach nor the methods of Link block or call Config.Report.
func (s *Service) Attach(conn *transport.Conn, content wire.ContentID, send func(wire.Message)) *Link {
	link := s.addLink(conn.Remote().Member, content, send)
	link.remoteAddress = conn.RemoteAddress()
	return link
}

func (s *Service) addLink(partner identity.MemberID, content wire.ContentID, send func(wire.Message)) *Link {
	link := &Link{
		discovery: s, partner: partner, content: content, send: send,
		limiter: rate.NewLimiter(linkMessagesPerSecond, linkMessageBurst),
	}
	s.mutex.Lock()
	if older := s.links[partner]; older != nil {
		s.olderLinks = append(s.olderLinks, older)
	}
	s.links[link.partner], s.attempts = link, attemptRecord{}
	s.mutex.Unlock()
	link.announcePeerInfo()
	link.sendPartners(content)
	return link
}

// Close ends gossip over this link. An older one to the same partner resumes, because a
// superseded session can attach after its successor.
func (l *Link) Close() {
	if resumed := l.discovery.removeLink(l); resumed != nil {
		resumed.announcePeerInfo()
	}
}

// removeLink returns the link that replaces closed, or nil.
func (s *Service) removeLink(closed *Link) (resumed *Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.links[closed.partner] == closed {
		delete(s.links, closed.partner)
		if index := slices.IndexFunc(s.olderLinks, func(link *Link) bool { return link.partner == closed.partner }); index >= 0 {
			resumed = s.olderLinks[index]
			s.links[closed.partner] = resumed
		}
	}
	s.olderLinks = slices.DeleteFunc(s.olderLinks, func(link *Link) bool { return link == closed || link == resumed })
	return resumed
}

// Handle processes a message from the partner, and reports whether its type belongs to the discovery service.
func (l *Link) Handle(message wire.Message) bool {
	var handle func()
	switch message := message.(type) {
	case *wire.PeerInfo:
		handle = func() { l.handlePeerInfo(message) }
	case *wire.CandidateRequest:
		handle = func() { l.sendPartners(message.Content) }
	case *wire.Candidates:
		handle = func() { l.handlePartners(message) }
	case *wire.Signal:
		handle = func() { l.handleSignal(message) }
	case *wire.Document:
		handle = func() { l.logDocumentError(l.discovery.documents.Accept(message)) }
	case *wire.DocumentUpdate:
		handle = func() { l.handleUpdate(message) }
	case *wire.DocumentVersions:
		handle = func() { l.handleRequest(message.Versions) }
	default:
		return false
	}
	if l.limiter.Allow() {
		handle()
	}
	return true
}

func (l *Link) handlePeerInfo(info *wire.PeerInfo) {
	l.discovery.updateSources(func() {
		l.versions, l.hasVersions = l.versions.Union(info.Versions), true
		if info.Contact.Member == l.partner && info.Contact.Route.Public.IsValid() {
			l.contact = info.Contact
			contact := l.contact
			if contact.Route.Local != l.remoteAddress {
				contact = l.discovery.book.limitClaim(contact)
			}
			l.discovery.book.addContact(contact, l.content, time.Now())
			l.discovery.book.recordAttempt(l.partner, true, time.Now())
		}
	})
	l.announcePeerInfo()
	if l.discovery.documents.Snapshot().Versions.Lacks(info.Versions) {
		l.discovery.partnerIsAhead.Notify()
	}
}

func (l *Link) handleUpdate(update *wire.DocumentUpdate) {
	retry, err := l.discovery.documents.ResolveUpdate(update, l.discovery.documents.Accept)
	if l.logDocumentError(err); retry != nil {
		l.send(retry)
	}
}

func (l *Link) handleRequest(versions wire.Versions) {
	for _, message := range l.discovery.takeUpdateFor(l.partner, &versions) {
		l.send(message)
	}
	l.discovery.mutex.Lock()
	defer l.discovery.mutex.Unlock()
	l.versions = l.versions.Union(versions)
}

func (l *Link) logDocumentError(err error) {
	if err != nil {
		l.discovery.config.Logger.Debug("ignored a partner's document", "member", l.partner, "error", err)
	}
}

// handlePartners replaces the list of members that the partner can signal.
func (l *Link) handlePartners(partners *wire.Candidates) {
	l.discovery.updateSources(func() {
		l.partners = l.partners[:0]
		content := partners.Content
		if content != l.content && l.discovery.queues[content] == nil {
			content = 0 // Invented contents would displace those that an entry has.
		}
		for _, contact := range partners.Contacts[:min(len(partners.Contacts), wire.MaxCandidateCount)] {
			// Unreachable members would evict the reachable ones from the address book.
			if self := l.discovery.self; contact.Member != self.Member && self.Route.CanConnect(contact.Route) {
				l.discovery.book.addGossipedContact(l.partner, self.Route, contact, content, time.Now())
				l.partners = append(l.partners, contact.Member)
			}
		}
	})
}

// handleSignal answers a signal for this member, and forwards one for another partner.
func (l *Link) handleSignal(signal *wire.Signal) {
	if signal.Target == l.discovery.config.Identity.Member() {
		// A partner can replay a member's request for probes, so it relays one only during an outage.
		if signal.Search == nil || !l.discovery.IsRegistered() {
			l.discovery.mutex.Lock()
			signal.Source = l.discovery.book.limitClaim(signal.Source)
			l.discovery.mutex.Unlock()
			l.discovery.acceptSignal(receivedSignal{signal, signalSender{l.partner, true}, l.send})
		}
		return
	}
	l.discovery.mutex.Lock()
	target, source := l.discovery.links[signal.Target], l.contact
	l.discovery.mutex.Unlock()
	if target != nil && source.Member != 0 {
		target.send(&wire.Signal{Target: signal.Target, Source: source, Search: signal.Search})
	}
}

func (l *Link) sendPartners(content wire.ContentID) {
	partners := &wire.Candidates{Content: content}
	l.discovery.mutex.Lock()
	for _, other := range l.discovery.links {
		if other != l && other.content == content && other.contact.Member != 0 && len(partners.Contacts) < wire.MaxCandidateCount {
			partners.Contacts = append(partners.Contacts, other.contact)
		}
	}
	l.discovery.mutex.Unlock()
	l.send(partners)
}

// announcePeerInfo sends the member's contact and versions if they have changed,
// and the documents that the partner lacks. It must request large ones, or it would get them from every partner.
func (l *Link) announcePeerInfo() {
	var messages []wire.Message
	l.discovery.mutex.Lock()
	snapshot := l.discovery.documents.Snapshot()
	if info := (wire.PeerInfo{Contact: l.discovery.self, Versions: snapshot.Versions}); info != l.announced {
		l.announced, messages = info, append(messages, &info)
	}
	if l.hasVersions {
		update, _ := snapshot.TakeUpdate(&l.versions, wire.MaxPushBytes)
		messages = append(messages, update...)
	}
	l.discovery.mutex.Unlock()
	for _, message := range messages {
		l.send(message)
	}
}

func (s *Service) listLinks() []*Link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.links))
}

func (s *Service) announcePeerInfo() {
	for _, link := range s.listLinks() {
		link.announcePeerInfo()
	}
}

// requestGossip asks one random partner for its partners, at a limited rate.
func (s *Service) requestGossip(content wire.ContentID) {
	if links := s.listLinks(); len(links) > 0 && s.gossipLimiter.Allow() {
		links[s.config.Host.NewRandom().IntN(len(links))].send(&wire.CandidateRequest{Content: content})
	}
}
