package peer

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/overlay"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// A trial runs until every pack's store is open, within these limits. A slow disk is no failure.
	minTrialDuration = time.Second
	maxTrialDuration = 15 * time.Second
	// trialDiskTimeout ends the trial's access to the disk. Loading a store cannot be cancelled, and can
	// take minutes on a network share, while the former build waits for one.
	trialDiskTimeout  = 30 * time.Second
	trialPollInterval = 100 * time.Millisecond
	// trialMemoryLimit bounds what a trial writes. Beyond it the trial sees a full disk, which is no failure either.
	trialMemoryLimit = 64 << 20
)

var errTrialOffline = errors.New("a trial start has no network")

// TryStart starts, runs and stops a peer that cannot be observed from outside: its writes stay in memory, including
// any conversion of the state, and it reaches no other node. No other peer may use the state meanwhile.
// inspect is called while the peer runs.
func TryStart(ctx context.Context, config Config, inspect func(*Peer) error) error {
	return tryStartWithin(ctx, config, inspect, trialDiskTimeout)
}

// tryStartWithin returns no error after diskTimeout, so only a crash or a hang then fails the trial.
func tryStartWithin(ctx context.Context, config Config, inspect func(*Peer) error, diskTimeout time.Duration) (err error) {
	fileSystem := overlay.New(config.Host.FS(), trialMemoryLimit)
	detachTime := time.Now().Add(diskTimeout)
	defer time.AfterFunc(diskTimeout, fileSystem.Detach).Stop()
	defer func() {
		if !time.Now().Before(detachTime) {
			err = nil
		}
	}()
	config.Host.FileSystem = fileSystem
	config.Host.VolatileFileSystem = overlay.New(disk.OS{}, trialMemoryLimit) // It has no markers, as after a reboot.
	config.Host.Network = offlineNetwork{}
	config.PortMapping, config.UsesPort443, config.ExitOnComplete, config.TraceDirectory = false, false, false, ""
	p, err := New(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maxTrialDuration)
	defer cancel()
	var inspectErr error
	stopWaiting := wait.StartTask(ctx, func(ctx context.Context) {
		defer cancel()
		for delay := minTrialDuration; wait.Sleep(ctx, delay) && p.isStarting(); {
			delay = trialPollInterval
		}
		inspectErr = inspect(p)
	})
	err = p.Run(ctx)
	stopWaiting()
	return errors.Join(err, inspectErr)
}

func (p *Peer) isStarting() bool {
	_, states := p.getPackStates()
	return slices.ContainsFunc(states, func(state packState) bool {
		return state.download == nil && state.readProgress((*download.Download).Status).State == wire.StateStarting
	})
}

// offlineNetwork has sockets on a loopback port that nobody knows, and sends nothing.
type offlineNetwork struct{}

type mutedSocket struct{ net.PacketConn }

func (mutedSocket) WriteTo([]byte, net.Addr) (int, error) { return 0, errTrialOffline }

func (offlineNetwork) Listen(string) (net.Listener, net.PacketConn, error) {
	listener, socket, err := transport.SystemNetwork{}.Listen("127.0.0.1:0")
	return listener, mutedSocket{socket}, err
}

func (offlineNetwork) ListenUDP(netip.Addr) (net.PacketConn, error) { return nil, errTrialOffline }

func (offlineNetwork) DialTCP(context.Context, netip.AddrPort, netip.AddrPort) (host.TCPSocket, error) {
	return nil, errTrialOffline
}

func (offlineNetwork) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return nil, errTrialOffline
}

func (offlineNetwork) FindSourceAddress(netip.AddrPort) netip.Addr { return netip.Addr{} }
