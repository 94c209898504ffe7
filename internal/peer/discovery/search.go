package discovery

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
	"pollen/internal/transport/nat"
)

// searchResponseTimeout covers two round trips to the relay and a retransmission. After an
// acceptance that arrives later, the other member sends all of its probes in vain.
const searchResponseTimeout = 2 * time.Second

var errSearchRefused = errors.New("the member refused")

// IsSymmetric reports whether this member is behind a symmetric NAT.
func (s *Service) IsSymmetric() bool { return s.config.Endpoint.Route().Reachability == wire.Symmetric }

// HasScarcePath is wire.Route.HasScarcePath for a connected partner. Only an open member
// takes the partner's word for it.
func (s *Service) HasScarcePath(partner identity.MemberID) bool {
	if s.config.Endpoint.HasSearchedConn(partner) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.book.entries[partner]
	return entry != nil && s.self.Route.IsOpen() && s.self.Route.HasScarcePath(entry.contact.Route)
}

// announceDependence sends a dependent member's contact before the trading handshake,
// in which the partner decides whether it has room.
func (s *Service) announceDependence(conn *transport.Conn) {
	if _, self := s.describeSelf(); self.Route.IsDependent() {
		_ = conn.Send(&wire.PeerInfo{Contact: self}) // The handshake reports a failure.
	}
}

// RecordContact handles a PeerInfo that partner sent before it had a Link.
func (s *Service) RecordContact(partner identity.MemberID, contact wire.Contact) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if contact.Member == partner {
		s.book.addContact(s.book.limitClaim(contact), 0, time.Now())
	}
}

func (s *Service) newSearchRequester(target identity.MemberID) nat.SearchRequester {
	return func(ctx context.Context, ports nat.PortRange) (netip.AddrPort, error) {
		responses := make(chan *wire.PortSearch, 1)
		s.searchResponses.Store(target, responses)
		defer s.searchResponses.CompareAndDelete(target, responses)
		sendRequest := s.newSignaller(&wire.Signal{Target: target, Search: s.buildSearchStep(wire.SearchRequested, ports)})
		if err := sendRequest(); err != nil {
			return netip.AddrPort{}, err
		}
		ctx, cancel := context.WithTimeout(ctx, searchResponseTimeout)
		defer cancel()
		select {
		case response := <-responses:
			if response.Step != wire.SearchAccepted {
				return netip.AddrPort{}, errSearchRefused
			}
			return s.verifySearchTarget(target, response)
		case <-ctx.Done():
			return netip.AddrPort{}, fmt.Errorf("wait for the response: %w", ctx.Err())
		}
	}
}

func (s *Service) buildSearchStep(step wire.SearchStep, ports nat.PortRange) *wire.PortSearch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &wire.PortSearch{Step: step, Port: ports.First, PortCount: ports.Count, Proof: s.addressProof}
}

// verifySearchTarget accepts no address on the word of member or of the relay,
// because either could then direct hundreds of datagrams at a third party.
func (s *Service) verifySearchTarget(member identity.MemberID, search *wire.PortSearch) (netip.AddrPort, error) {
	address, err := search.Proof.VerifyAddress(s.config.Identity, member)
	if err == nil && s.documents.Snapshot().Catalog.IsKeyRevoked(identity.ReadSigner(search.Proof)) {
		return netip.AddrPort{}, transport.ErrRevokedKey
	}
	return netip.AddrPortFrom(address, search.Port), err
}

func (s *Service) deliverSearchResponse(signal *wire.Signal) {
	if responses, isExpected := s.searchResponses.Load(signal.Source.Member); isExpected {
		trySend(responses.(chan *wire.PortSearch), signal.Search)
	}
}

func (s *Service) answerSearch(ctx context.Context, request receivedSignal) error {
	member := request.Source.Member
	target, err := s.verifySearchTarget(member, request.Search)
	if err != nil {
		return err
	}
	return s.config.Endpoint.AnswerSearch(ctx, member, target.Addr(), nat.PortRange{First: target.Port(), Count: request.Search.PortCount}, func(isAccepted bool) {
		response := &wire.PortSearch{Step: wire.SearchRefused}
		if isAccepted {
			response = s.buildSearchStep(wire.SearchAccepted, nat.PortRange{First: s.config.Endpoint.Route().UDP.Port()})
		}
		request.sendToRelay(&wire.Signal{Target: member, Search: response})
	})
}
