// Package rendezvous lets an origin or a public member stand in for the coordinators while none answers.
//
// A stand-in tells each of its clients its public address, introduces them to each other and relays their
// signals. It carries no content and stores nothing, and a wrong answer costs time only. A Server is safe
// for concurrent use.
package rendezvous

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/keyedlimit"
	"pollen/internal/platform/outbox"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// RepeatInterval is how often a client repeats its listing, which keeps its NAT's mapping.
	RepeatInterval = time.Minute
	silenceTimeout = 2*RepeatInterval + 10*time.Second
	outboxCapacity = 32
	// Messages beyond this rate are read later, which bounds the egress that one client can cause.
	messagesPerSecond = 8
	messageBurst      = 32
)

var errFull = errors.New("the stand-in has no room for another client")

// Server is one stand-in.
type Server struct {
	capacity   int
	getCatalog func() *catalog.Catalog
	// messages outlives the sessions, so that connecting again gains a client nothing.
	messages *keyedlimit.Limiter[identity.MemberID]

	mutex   sync.Mutex
	random  *rand.Rand
	clients map[identity.MemberID]*client
}

type client struct {
	conn   *transport.Conn
	outbox *outbox.Queue[wire.Message]
	// listing is guarded by Server.mutex, and written only by the goroutine of Serve.
	listing wire.Listing
}

// NewServer returns a stand-in for up to capacity clients. getCatalog may return nil.
func NewServer(capacity int, getCatalog func() *catalog.Catalog, random *rand.Rand) *Server {
	return &Server{
		capacity: capacity, getCatalog: getCatalog, random: random, clients: map[identity.MemberID]*client{},
		messages: keyedlimit.New[identity.MemberID](messagesPerSecond, messageBurst),
	}
}

// Serve answers the member whose first message on conn was first, until the session fails or ctx is done. It closes conn.
func (s *Server) Serve(ctx context.Context, conn *transport.Conn, first *wire.Rendezvous) error {
	c := &client{conn: conn, outbox: outbox.New(conn, outboxCapacity, conn.Send)}
	defer c.outbox.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	member := conn.Remote().Member
	if conn.Remote().Role != identity.RoleMember {
		return fmt.Errorf("%w: %T from role %v opens no session", wire.ErrMalformed, first, conn.Remote().Role)
	}
	if err := s.addClient(member, c); err != nil {
		return err
	}
	defer s.removeClient(member, c)
	ctx, cancel := conn.BindContext(ctx)
	defer cancel()
	for message := wire.Message(first); ; {
		err := s.messages.WaitForTokens(ctx, member, 1)
		if err == nil {
			err = errors.Join(s.handleMessage(c, message), conn.SetReadDeadline(time.Now().Add(silenceTimeout)))
		}
		if err == nil {
			message, err = conn.Receive()
		}
		if err != nil {
			return err
		}
	}
}

func (s *Server) addClient(member identity.MemberID, added *client) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.clients[member]; previous != nil {
		previous.outbox.CloseWhenSent()
	} else if len(s.clients) >= s.capacity {
		return errFull
	}
	s.clients[member] = added
	return nil
}

func (s *Server) removeClient(member identity.MemberID, removed *client) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clients[member] == removed {
		delete(s.clients, member)
	}
}

func (s *Server) handleMessage(c *client, message wire.Message) error {
	current, member, address := s.getCatalog(), c.conn.Remote().Member, c.conn.RemoteAddress().Addr().Unmap()
	if current.IsRevoked(member) {
		return fmt.Errorf("member %d is revoked", member)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch message := message.(type) {
	case *wire.Rendezvous:
		c.listing = message.Listing
		c.listing.Contact.Member, c.listing.Contact.Route = member, message.Listing.Contact.Route.LimitToObserved(address)
		c.outbox.Enqueue(&wire.RendezvousAddress{Address: address})
	case *wire.CandidateRequest:
		c.outbox.Enqueue(&wire.Candidates{Content: message.Content, Contacts: s.pickCandidatesLocked(current, c, message)})
	case *wire.Signal:
		if target := s.clients[message.Target]; target != nil {
			target.outbox.EnqueueRelayed(&wire.Signal{Target: message.Target, Source: c.listing.Contact, Search: message.Search})
		}
	default:
		return fmt.Errorf("%w: unexpected %T from a client of a stand-in", wire.ErrMalformed, message)
	}
	return nil
}

// pickCandidatesLocked introduces only the audience of a pack for it.
func (s *Server) pickCandidatesLocked(current *catalog.Catalog, requester *client, request *wire.CandidateRequest) []wire.Contact {
	pack, isPack := current.FindContent(uint64(request.Content))
	mayTrade := func(c *client) bool {
		member := c.listing.Contact.Member
		return !current.IsRevoked(member) && (!isPack || current.IsInAudience(pack, member))
	}
	if request.Content == 0 || !mayTrade(requester) {
		return nil
	}
	var policy match.Config
	if request.Content == requester.listing.Stream {
		policy.Policy = match.MatchRandomly
	}
	matcher := match.NewMatcher(policy, s.random)
	for _, c := range s.clients {
		if slices.Contains([]wire.ContentID{c.listing.Pack, c.listing.Stream, c.listing.Build}, request.Content) && mayTrade(c) {
			matcher.Put(c.listing.Contact)
		}
	}
	return matcher.PickCandidates(requester.listing.Contact, min(int(request.Count), wire.MaxCandidateCount), func(member identity.MemberID) bool {
		return slices.Contains(request.Excluded, member)
	})
}
