package network

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pollen/internal/testbed/scenario"
)

const (
	// virtioHeaderSize precedes each packet. The header lets a segment batch
	// cross the device as one unit, with its checksum left uncomputed.
	virtioHeaderSize = 10
	maxDelayQueues   = 24
	// delayCapacity is the number of packets that one queue holds for one delay
	// value. Beyond it the reader blocks, and then the kernel drops.
	delayCapacity = 1 << 14
)

// delayLine replaces netem, which many kernels lack. The kernel redirects
// packets to a TUN device, and the line writes them back later or never.
type delayLine struct {
	topology *Topology
	paths    *pathModel
	// The kernel keeps each flow on one queue, so a flow is never reordered.
	queues []*os.File
}

type delayedPacket struct {
	due  time.Time
	data []byte
}

func openDelayLine(topology *Topology, paths *pathModel) (*delayLine, error) {
	device := &netlink.Tuntap{
		LinkAttrs:  netlink.LinkAttrs{Name: delayDevice},
		Mode:       netlink.TUNTAP_MODE_TUN,
		Flags:      netlink.TUNTAP_MULTI_QUEUE_DEFAULTS | netlink.TUNTAP_VNET_HDR,
		Queues:     min(runtime.GOMAXPROCS(0), maxDelayQueues),
		NonPersist: true,
	}
	if err := netlink.LinkAdd(device); err != nil {
		return nil, fmt.Errorf("add TUN device %s: %w", delayDevice, err)
	}
	line := &delayLine{topology: topology, paths: paths, queues: device.Fds}
	const settings = "/proc/sys/net/ipv4/conf/" + delayDevice
	err := errors.Join(
		enableOffload(device.Fds[0]),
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

func enableOffload(queue *os.File) error {
	raw, err := queue.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		const tcp = unix.TUN_F_CSUM | unix.TUN_F_TSO4
		// Kernels before 6.2 reject UDP offload.
		if err = unix.IoctlSetInt(int(descriptor), unix.TUNSETOFFLOAD, tcp|unix.TUN_F_USO4|unix.TUN_F_USO6); err != nil {
			err = unix.IoctlSetInt(int(descriptor), unix.TUNSETOFFLOAD, tcp)
		}
	})
	return errors.Join(controlErr, err)
}

// close removes the device. It can be called more than once.
func (l *delayLine) close() {
	for _, queue := range l.queues {
		queue.Close()
	}
}

func (l *delayLine) forwardPackets(ctx context.Context, start time.Time) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, l.close)
	for _, queue := range l.queues {
		group.Go(func() error { return l.readPackets(ctx, group, queue, start) })
	}
	if err := group.Wait(); !errors.Is(err, os.ErrClosed) {
		return fmt.Errorf("delay line: %w", err)
	}
	return nil
}

// readPackets hands each packet to the writer for its delay, which it starts
// in group. Packets with equal delay are due in order of arrival.
func (l *delayLine) readPackets(ctx context.Context, group *errgroup.Group, queue *os.File, start time.Time) error {
	writers := make(map[time.Duration]chan delayedPacket)
	buffer := make([]byte, virtioHeaderSize+1<<16)
	for {
		length, err := queue.Read(buffer)
		if err != nil {
			for _, packets := range writers {
				close(packets)
			}
			return err
		}
		now := time.Now()
		sender, receiver := l.findEndpoints(buffer[virtioHeaderSize:])
		if !l.paths.isConnected(sender, receiver, now.Sub(start)) {
			continue
		}
		delay := l.paths.getDelay(sender)
		packets := writers[delay]
		if packets == nil {
			packets = make(chan delayedPacket, delayCapacity)
			writers[delay] = packets
			group.Go(func() error { return writePackets(queue, packets) })
		}
		select {
		case packets <- delayedPacket{due: now.Add(delay), data: slices.Clone(buffer[:length])}:
		case <-ctx.Done(): // the next Read fails
		}
	}
}

func writePackets(queue *os.File, packets <-chan delayedPacket) error {
	for packet := range packets {
		time.Sleep(time.Until(packet.due))
		if _, err := queue.Write(packet.data); err != nil {
			return err
		}
	}
	return nil
}

func (l *delayLine) findEndpoints(packet []byte) (sender, receiver scenario.Node) {
	findNode := func(addressOffset, portOffset int) scenario.Node {
		address := netip.AddrFrom4([4]byte(packet[addressOffset-2:]))
		return l.topology.findNode(netip.AddrPortFrom(address, binary.BigEndian.Uint16(packet[portOffset:])))
	}
	return findNode(sourceAddressOffset, sourcePortOffset), findNode(destinationAddressOffset, destinationPortOffset)
}
