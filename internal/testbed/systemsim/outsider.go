package systemsim

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// outsiderInterval separates the outsider's rounds of requests, and limits each.
const outsiderInterval = 2 * time.Second

// outsider is a member outside the audience of juryPack that asks every origin and every public
// member for it. An unmodified peer never does, so it would not test their refusals.
type outsider struct {
	swarm    *swarm
	endpoint *transport.Endpoint
	routes   map[identity.MemberID]wire.Route
}

// runOutsider repeats the requests until ctx is done. It does nothing in a plan without named packs.
func (s *swarm) runOutsider(ctx context.Context) {
	if !s.plan.hasFault(NewPack) {
		return
	}
	endpoint, err := s.openOutsiderEndpoint()
	if err != nil {
		s.evidence.addViolation(audit.MissingEvidence, "start the outsider: %v", err)
		return
	}
	defer endpoint.Close()
	for o := (outsider{s, endpoint, map[identity.MemberID]wire.Route{}}); wait.Sleep(ctx, outsiderInterval); {
		o.collectRoutes(ctx)
		o.requestPack(ctx, juryPack)
		o.requestPack(ctx, catalog.FormatEditionName(juryPack))
	}
}

func (s *swarm) openOutsiderEndpoint() (*transport.Endpoint, error) {
	authority, err := s.operator.LoadAuthority()
	if err != nil {
		return nil, err
	}
	device, err := identity.NewDevice(authority.Invite(identity.MemberID(len(s.members)+1), s.operator.Catalog().Coordinators), rand.Reader)
	if err != nil {
		return nil, err
	}
	sockets := s.network.AddHost(simnet.HostConfig{}).NewProcess()
	return transport.Listen(transport.Config{Identity: device, Host: host.Host{Network: sockets, Clock: &hosttest.SteppedClock{}}})
}

// collectRoutes learns the addresses of public members from the first coordinator.
func (o *outsider) collectRoutes(ctx context.Context) {
	current := o.swarm.operator.Catalog()
	for _, pack := range current.ListPacks() {
		request := &wire.CandidateRequest{Content: wire.ContentID(pack.Manifest.ContentID()), Count: wire.MaxCandidateCount}
		answer, _ := exchangeMessages[wire.Candidates](ctx, o.newServerDialer(current.Coordinators[0], identity.RoleCoordinator), &wire.Register{}, request)
		for _, contact := range answer.Contacts {
			if contact.Route.Reachability == wire.Public {
				o.routes[contact.Member] = contact.Route
			}
		}
	}
}

func (o *outsider) requestPack(ctx context.Context, name string) {
	current, evidence := o.swarm.operator.Catalog(), &o.swarm.evidence
	pack, isPublished := current.FindPack(name)
	if !isPublished {
		return
	}
	content := wire.ContentID(pack.Manifest.ContentID())
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, origin := range current.Origins {
		dial := o.newServerDialer(origin.Address, identity.RoleOrigin)
		requests.Go(func() {
			if _, isAdmitted := exchangeMessages[wire.PackStatus](ctx, dial, &wire.PackDemand{Content: content}); isAdmitted {
				evidence.addViolation(audit.Audience, "%s opened a session of pack %q with the outsider", origin.Address, name)
			}
			if patch, _ := exchangeMessages[wire.Patch](ctx, dial, &wire.PatchRequest{Content: content, BaseVersion: pack.Manifest.Version - 1}); len(patch.Data) > 0 {
				evidence.addViolation(audit.Audience, "%s sent the outsider a patch of pack %q", origin.Address, name)
			}
		})
	}
	for _, member := range slices.Sorted(maps.Keys(o.routes)) {
		dial := func(ctx context.Context) (*transport.Conn, error) {
			return o.endpoint.Connect(ctx, member, o.routes[member], nil)
		}
		requests.Go(func() {
			// A member answers some refusals with its Handshake, but announces holdings only to a partner.
			if _, isAdmitted := exchangeMessages[wire.Holdings](ctx, dial, &wire.Handshake{Content: content}); isAdmitted {
				evidence.addViolation(audit.Audience, "member %d opened a session of pack %q with the outsider", member, name)
			}
		})
	}
}

type dialFunc func(context.Context) (*transport.Conn, error)

func (o *outsider) newServerDialer(address string, role identity.Role) dialFunc {
	return func(ctx context.Context) (*transport.Conn, error) { return o.endpoint.DialServer(ctx, address, role) }
}

// exchangeMessages sends requests on a new connection, and returns the first message of type
// *Reply that arrives within outsiderInterval.
func exchangeMessages[Reply any](ctx context.Context, dial dialFunc, requests ...wire.Message) (reply Reply, isReceived bool) {
	ctx, cancel := context.WithTimeout(ctx, outsiderInterval)
	defer cancel()
	conn, err := dial(ctx)
	if err != nil {
		return reply, false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for err = conn.Send(requests...); err == nil; {
		var message wire.Message
		message, err = conn.Receive()
		if received, ok := any(message).(*Reply); ok {
			return *received, true
		}
	}
	return reply, false
}
