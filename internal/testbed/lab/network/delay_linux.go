package network

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

const (
	maxDelayQueues = 16
	// delayCapacity is the number of unread frames in one queue beyond which the kernel drops.
	delayCapacity = 1 << 14
)

// delayLine replaces netem, which many kernels lack. The kernel redirects
// packets to a TUN device, and the line writes them back later or never.
type delayLine struct {
	topology *Topology
	machine  int
	paths    *pathModel
	// The kernel keeps each flow on one queue, so a flow is never reordered.
	queues []int
}

func openDelayLine(topology *Topology, machine int, paths *pathModel) (*delayLine, error) {
	device := &netlink.Tuntap{
		LinkAttrs:  netlink.LinkAttrs{Name: delayDevice},
		Mode:       netlink.TUNTAP_MODE_TUN,
		Flags:      netlink.TUNTAP_MULTI_QUEUE_DEFAULTS | netlink.TUNTAP_VNET_HDR,
		Queues:     min((runtime.GOMAXPROCS(0)+1)/2, maxDelayQueues),
		NonPersist: true,
	}
	if err := netlink.LinkAdd(device); err != nil {
		return nil, fmt.Errorf("add TUN device %s: %w", delayDevice, err)
	}
	line := &delayLine{topology: topology, machine: machine, paths: paths}
	const settings = "/proc/sys/net/ipv4/conf/" + delayDevice
	err := errors.Join(
		line.adoptQueues(device.Fds),
		// Packets arrive here with source addresses that are routed elsewhere.
		os.WriteFile(settings+"/accept_local", []byte("1"), 0),
		os.WriteFile(settings+"/rp_filter", []byte("0"), 0),
		netlink.LinkSetTxQLen(device, delayCapacity),
		netlink.LinkSetUp(device),
	)
	if err != nil {
		line.close()
		return nil, fmt.Errorf("configure %s: %w", delayDevice, err)
	}
	return line, nil
}

// adoptQueues replaces files with plain descriptors. While a file is open, each
// frame also wakes the runtime's network poller.
func (l *delayLine) adoptQueues(files []*os.File) (err error) {
	for _, file := range files {
		descriptor, queueErr := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if queueErr == nil {
			l.queues = append(l.queues, descriptor)
			queueErr = errors.Join(unix.SetNonblock(descriptor, true), enableOffload(descriptor))
		}
		err = errors.Join(err, queueErr, file.Close())
	}
	return err
}

func enableOffload(descriptor int) error {
	const tcp = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_TSO6
	err := unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, tcp|unix.TUN_F_USO4|unix.TUN_F_USO6)
	if err != nil { // Kernels before 6.2 reject UDP offload.
		err = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, tcp)
	}
	return err
}

// close removes the device. It can be called more than once, but not during forwardPackets.
func (l *delayLine) close() {
	for _, queue := range l.queues {
		_ = unix.Close(queue) // a TUN queue buffers no writes
	}
	l.queues = nil
}

// forwardPackets serves every queue until ctx is done.
func (l *delayLine) forwardPackets(ctx context.Context, start time.Time) (counters report.EmulatorCounters, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	var forwarders []*forwarder
	for index, queue := range l.queues {
		f := &forwarder{
			line: l, descriptor: queue, start: start,
			random: rand.New(l.paths.plan.Scenario.NewSource(fmt.Sprint("packets/", l.machine, "/", index))),
			paths:  make(map[[2]scenario.Node]*pathState),
			buffer: make(frame, virtioHeaderSize+ipv6HeaderSize+1<<16),
		}
		forwarders = append(forwarders, f)
		group.Go(func() error { return f.forwardFrames(ctx) })
	}
	if err := group.Wait(); err != nil {
		return counters, fmt.Errorf("delay line: %w", err)
	}
	for _, f := range forwarders {
		counters.Merge(&f.counters)
	}
	device, err := netlink.LinkByName(delayDevice)
	if err != nil {
		return counters, fmt.Errorf("read the counters of %s: %w", delayDevice, err)
	}
	counters.OverloadDrops += int64(device.Attrs().Statistics.TxDropped)
	return counters, nil
}
