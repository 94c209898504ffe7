package discovery

import (
	"maps"
	"math/rand/v2"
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

// Link carries the mesh's messages over the connection to one partner.
type Link struct {
	mesh    *Mesh
	partner identity.MemberID
	content wire.ContentID
	send    func(wire.Message)
	limiter *rate.Limiter

	// These fields are guarded by mesh.mutex.
	contact     wire.Contact        // zero until the partner's first Presence
	versions    wire.Versions       // the newest that the partner has stated or been sent
	partners    []identity.MemberID // as the partner last listed them
	hasVersions bool
	announced   wire.Presence
}

// Attach starts gossip with a partner that trades content. send must queue the
// message without blocking, and be safe for concurrent use, even after Close.
// Neither Attach nor the methods of Link block or call Config.Report.
func (m *Mesh) Attach(conn *transport.Conn, content wire.ContentID, send func(wire.Message)) *Link {
	return m.addLink(conn.Remote().Member, content, send)
}

func (m *Mesh) addLink(partner identity.MemberID, content wire.ContentID, send func(wire.Message)) *Link {
	link := &Link{
		mesh: m, partner: partner, content: content, send: send,
		limiter: rate.NewLimiter(linkMessagesPerSecond, linkMessageBurst),
	}
	m.mutex.Lock()
	m.links[link.partner] = link
	m.mutex.Unlock()
	link.announcePresence()
	link.sendPartners(content)
	return link
}

// Close ends gossip with the partner.
func (l *Link) Close() {
	l.mesh.mutex.Lock()
	defer l.mesh.mutex.Unlock()
	if l.mesh.links[l.partner] == l {
		delete(l.mesh.links, l.partner)
	}
}

// Handle processes a message from the partner, and reports whether its type belongs to the mesh.
func (l *Link) Handle(message wire.Message) bool {
	var handle func()
	switch message := message.(type) {
	case *wire.Presence:
		handle = func() { l.handlePresence(message) }
	case *wire.CandidateRequest:
		handle = func() { l.sendPartners(message.Content) }
	case *wire.Candidates:
		handle = func() { l.handlePartners(message) }
	case *wire.Signal:
		handle = func() { l.handleSignal(message) }
	case *wire.Document:
		handle = func() { l.handleDocument(message) }
	default:
		return false
	}
	if l.limiter.Allow() {
		handle()
	}
	return true
}

func (l *Link) handlePresence(presence *wire.Presence) {
	l.mesh.updateSources(func() {
		for kind, version := range presence.Versions {
			l.versions[kind] = max(l.versions[kind], version)
		}
		l.hasVersions = true
		if presence.Contact.Member == l.partner && presence.Contact.Route.Public.IsValid() {
			l.contact = presence.Contact
			l.mesh.book.addContact(l.contact, l.content, time.Now())
			l.mesh.book.recordAttempt(l.partner, true, time.Now())
		}
	})
	l.announcePresence()
}

func (l *Link) handleDocument(document *wire.Document) {
	if err := l.mesh.board.Accept(document); err != nil {
		l.mesh.config.Logger.Debug("ignored a partner's document", "member", l.partner, "error", err)
	}
}

// handlePartners replaces the list of members that the partner can signal.
func (l *Link) handlePartners(partners *wire.Candidates) {
	l.mesh.updateSources(func() {
		l.partners = l.partners[:0]
		for _, contact := range partners.Contacts[:min(len(partners.Contacts), wire.MaxCandidateCount)] {
			// Unreachable members would evict the reachable ones from the address book.
			if self := l.mesh.self; contact.Member != self.Member && self.Route.CanConnect(contact.Route) {
				l.mesh.book.addContact(contact, partners.Content, time.Now())
				l.partners = append(l.partners, contact.Member)
			}
		}
	})
}

// handleSignal answers a signal for this member, and forwards one for another partner.
func (l *Link) handleSignal(signal *wire.Signal) {
	if signal.Target == l.mesh.config.Identity.Member() {
		l.mesh.queueSignal(signal.Source)
		return
	}
	l.mesh.mutex.Lock()
	target, source := l.mesh.links[signal.Target], l.contact
	l.mesh.mutex.Unlock()
	if target != nil && source.Member != 0 {
		target.send(&wire.Signal{Target: signal.Target, Source: source})
	}
}

func (l *Link) sendPartners(content wire.ContentID) {
	partners := &wire.Candidates{Content: content}
	l.mesh.mutex.Lock()
	for _, other := range l.mesh.links {
		if other != l && other.content == content && other.contact.Member != 0 && len(partners.Contacts) < wire.MaxCandidateCount {
			partners.Contacts = append(partners.Contacts, other.contact)
		}
	}
	l.mesh.mutex.Unlock()
	l.send(partners)
}

// announcePresence sends the member's contact and versions if they have changed,
// and the documents that the partner lacks.
func (l *Link) announcePresence() {
	var messages []wire.Message
	l.mesh.mutex.Lock()
	snapshot := l.mesh.board.Snapshot()
	if presence := (wire.Presence{Contact: l.mesh.self, Versions: snapshot.Versions}); presence != l.announced {
		l.announced, messages = presence, append(messages, &presence)
	}
	if l.hasVersions {
		messages = append(messages, snapshot.TakeNewer(&l.versions)...)
	}
	l.mesh.mutex.Unlock()
	for _, message := range messages {
		l.send(message)
	}
}

func (m *Mesh) listLinks() []*Link {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Values(m.links))
}

func (m *Mesh) announcePresence() {
	for _, link := range m.listLinks() {
		link.announcePresence()
	}
}

// requestGossip asks one random partner for its partners, at a limited rate.
func (m *Mesh) requestGossip(content wire.ContentID) {
	if links := m.listLinks(); len(links) > 0 && m.gossipLimiter.Allow() {
		links[rand.N(len(links))].send(&wire.CandidateRequest{Content: content})
	}
}
