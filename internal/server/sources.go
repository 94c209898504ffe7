package server

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/transport"
	"pollen/internal/transport/dial"
)

// sourceLookupInterval is how soon a server's new address in the DNS gets the servers' accept queue.
const sourceLookupInterval = time.Minute

// startAdmittingServers keeps the addresses of the listed servers in transport.Endpoint.SetServerSources.
func (p *Process) startAdmittingServers(ctx context.Context, endpoint *transport.Endpoint) (stop func()) {
	if p.config.Host.Network != nil {
		return func() {}
	}
	return wait.StartTask(ctx, func(ctx context.Context) {
		var known map[string][]netip.Addr
		for ctx.Err() == nil {
			current := p.config.Directory.Catalog()
			addresses := slices.Clone(current.Coordinators)
			for _, listed := range current.Origins {
				addresses = append(addresses, listed.Address)
			}
			resolved, sources := map[string][]netip.Addr{}, []netip.Addr{}
			for _, address := range addresses {
				resolved[address] = resolveSources(ctx, address, known[address])
				sources = append(sources, resolved[address]...)
			}
			known = resolved
			slices.SortFunc(sources, netip.Addr.Compare)
			if err := endpoint.SetServerSources(slices.Compact(sources), cmp.Or(current.Budget, budget.RateWithoutPack)); err != nil {
				p.config.Logger.Debug("other servers share the members' accept queue", "error", err)
			}
			p.awaitNextLookup(ctx, current)
		}
	})
}

// awaitNextLookup returns after sourceLookupInterval, or once the servers or the budget differ from those of former. Each sale is a new catalog.
func (p *Process) awaitNextLookup(ctx context.Context, former *catalog.Catalog) {
	for timeout := time.After(sourceLookupInterval); ; {
		changed, current := p.config.Directory.Catalogs.Changed(), p.config.Directory.Catalog()
		if current.Budget != former.Budget || !slices.Equal(current.Origins, former.Origins) || !slices.Equal(current.Coordinators, former.Coordinators) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-timeout:
			return
		case <-changed:
		}
	}
}

// resolveSources returns the IP addresses of a HOST:PORT, or former if the lookup fails. It leaves out loopback, from which every local program connects.
func resolveSources(ctx context.Context, address string, former []netip.Addr) (sources []netip.Addr) {
	targets, err := dial.Dialer{}.ResolveAddress(ctx, "ip", address)
	if err != nil {
		return former
	}
	for _, target := range targets {
		if !target.Addr().IsLoopback() {
			sources = append(sources, target.Addr())
		}
	}
	return sources
}
