package server

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport"
	"pollen/internal/transport/dial"
)

// The catalog does not tell a renamed origin from one that another machine replaces. So an origin that is no longer
// listed sends a probe, a datagram with its process ID and the target, to each listed address. It takes the one whose probe it receives.
const (
	probeHeaderBytes = 14 + 40 + 8
	maxProbeDelay    = 10 * time.Minute
)

func (p *Process) getProbePrefix() string { return fmt.Sprintf("\x00pollen probe %016x\n", p.id) }

// listNewAddresses returns the origins of the current catalog that may be this one under another address.
func (p *Process) listNewAddresses() (addresses []string) {
	current, own := p.config.Directory.Catalog(), p.roles[0].getAddress()
	if p.config.Origin == nil || catalog.FindShare(current.Origins, own) > 0 {
		return nil
	}
	for _, listed := range current.Origins {
		if listed.Address != p.yieldedAddress.Load() {
			addresses = append(addresses, listed.Address)
		}
	}
	return addresses
}

// sendProbes repeats the probes at increasing intervals, because a new name may not resolve at once, until ctx is done.
func (p *Process) sendProbes(ctx context.Context, socket net.PacketConn) {
	dialer := dial.Dialer{LookupIP: cmp.Or[host.Network](p.config.Host.Network, transport.SystemNetwork{}).LookupNetIP}
	backoff := wait.Backoff{Initial: minConfirmationDelay, Maximum: maxProbeDelay}
	for roundCount := 1; ctx.Err() == nil; roundCount++ {
		changed := p.config.Directory.Catalogs.Changed()
		for _, address := range p.listNewAddresses() {
			targets, _ := dialer.ResolveAddress(ctx, "ip", address) // The next round tries again.
			for _, target := range targets {
				probe := p.getProbePrefix() + address
				p.limiter.ChargeBytes(len(probe) + probeHeaderBytes)
				_, _ = socket.WriteTo([]byte(probe), net.UDPAddrFromAddrPort(target))
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
			roundCount = 0
		case <-time.After(backoff.ComputeDelay(roundCount)):
		}
	}
}

// probeReceiver passes the datagrams of a held port on, and applies the probes among them.
type probeReceiver struct {
	net.PacketConn
	process *Process
}

func (r probeReceiver) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, source, err := r.PacketConn.ReadFrom(buffer)
	if address, isProbe := strings.CutPrefix(string(buffer[:size]), r.process.getProbePrefix()); isProbe && slices.Contains(r.process.listNewAddresses(), address) {
		r.process.renameOrigin(address)
	}
	return size, source, err
}

// renameOrigin is called while the origin does not listen.
func (p *Process) renameOrigin(address string) {
	former := p.roles[0].getAddress()
	p.config.Logger.Info("this origin has a new address", "former", former, "address", address)
	p.recordConfirmation(former, p.config.Directory.Catalog().Sequence)
	p.setOriginAddress(address)
}

func (p *Process) setOriginAddress(address string) {
	p.replica.RenameLocalServer(catalogsync.Server{Role: identity.RoleOrigin, Address: p.roles[0].getAddress()}, address)
	p.roles[0].address.Store(&address)
	p.account.SetAddress(address)
	p.renamed.Notify()
}
