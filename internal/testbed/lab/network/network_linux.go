package network

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"

	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

// The devices that a Network uses. All but the first are its own.
const (
	loopbackDevice = "lo"
	uploadDevice   = "pollen-up"
	delayDevice    = "pollen-delay"
	downloadDevice = "pollen-down"
)

const (
	ethernetMTU = 1500
	// detachingQueueCount spreads the packets over the cores: one core at a time serves a queue of an ifb device.
	detachingQueueCount = 256
)

// Network is the shaped network of one machine.
type Network struct {
	topology *Topology
	plan     *scenario.Plan
	machine  int
	nodes    []scenario.Node
	// devices carry the nodes' traffic.
	devices []string
	// queueDevice holds the upload queues.
	queueDevice string
	// maxPacketSize is the largest unit that enters a queue, in bytes.
	maxPacketSize int
	delayLine     *delayLine // nil if no packet is delayed or dropped
	Routers
}

// Create configures the network of one machine of topology. A private topology
// must be created in a new network namespace. Otherwise Create changes the
// machine's own devices, and first removes what a killed run left on them.
func Create(topology *Topology, machine int) (_ *Network, err error) {
	n := &Network{topology: topology, plan: topology.plan, machine: machine, nodes: topology.ListNodes(machine)}
	n.Routers = Routers{network: n}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("configure the network: %w", err), n.Close())
		}
	}()
	if topology.isPrivate() {
		err = n.configureNamespace()
	} else {
		err = n.configureHost()
	}
	if err != nil {
		return nil, err
	}
	if err := n.addUploadQueues(); err != nil {
		return nil, err
	}
	if err := n.configureIngress(); err != nil {
		return nil, err
	}
	return n, n.addRouters()
}

func (n *Network) configureNamespace() error {
	settings := n.plan.Scenario.Network
	n.devices, n.queueDevice, n.maxPacketSize = []string{loopbackDevice}, loopbackDevice, int(settings.GSOSize)
	mtu := ethernetMTU
	if !settings.Shaped && !n.plan.Scenario.HasLoss() {
		mtu = n.maxPacketSize
	}
	var commands batch
	commands.addCommand("link set lo up mtu %d gso_max_size %d", mtu, n.maxPacketSize)
	commands.addCommand("route add local %v dev lo", n.topology.ObserverAddress(0).Addr())
	for _, node := range n.nodes {
		commands.addCommand("route add local %v dev lo", n.topology.Address(node).Addr())
	}
	if err := commands.runProgram("ip"); err != nil {
		return err
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte(settings.CongestionControl), 0); err != nil {
		return fmt.Errorf("network.congestion_control %q is not available; try \"reno\": %w", settings.CongestionControl, err)
	}
	if !settings.Shaped {
		return nil
	}
	return addDetachingDevice()
}

// addDetachingDevice sends every packet through an ifb device before its upload queue. That
// detaches it from its socket, as the cable to a router does. Linux would otherwise keep only
// about two of a TCP connection's packets in the queue (journal/network-emulation.md).
func addDetachingDevice() error {
	if err := addQueueDevice(uploadDevice, detachingQueueCount); err != nil {
		return err
	}
	var commands batch
	commands.addFullRedirect(loopbackDevice, "egress", uploadDevice)
	return commands.runProgram("tc")
}

// configureHost sends the nodes' traffic to local and remote nodes through the
// same queues, and leaves the machine's other traffic alone.
func (n *Network) configureHost() error {
	link, err := findLink(n.topology.hosts[n.machine].AsSlice())
	if err != nil {
		return err
	}
	if attributes := link.Attrs(); n.plan.Scenario.HasLoss() && attributes.MTU > ethernetMTU {
		return fmt.Errorf("loss applies to packets of %d bytes, but %s has an MTU of %d; lower it, or set network.loss, links.loss and broadcaster.loss to 0",
			ethernetMTU, attributes.Name, attributes.MTU)
	}
	n.devices, n.queueDevice = slices.Compact([]string{loopbackDevice, link.Attrs().Name}), uploadDevice
	n.maxPacketSize = max(link.Attrs().MTU, int(n.plan.Scenario.Network.GSOSize))
	if err := n.removeDevices(); err != nil {
		return err
	}
	if err := addQueueDevice(uploadDevice, 1); err != nil {
		return err
	}
	var commands batch
	for _, device := range n.devices {
		commands.addRedirect(device, "egress", uploadDevice)
	}
	return commands.runProgram("tc")
}

// configureIngress chains the delay line and the download queues.
func (n *Network) configureIngress() (err error) {
	var commands batch
	sources := n.devices
	appendStage := func(device string) {
		for _, source := range sources {
			commands.addRedirect(source, "ingress", device)
			if n.plan.Scenario.HasNAT() {
				commands.addRouterRedirect(source, device)
			}
		}
		sources = []string{device}
	}
	hasDownloadLimit := slices.ContainsFunc(n.plan.Members, func(member scenario.Member) bool { return !math.IsInf(member.Download, 1) })
	if paths := newPathModel(n.plan); !paths.isIdeal() || n.plan.Scenario.HasIPv6() || (hasDownloadLimit && n.plan.Scenario.HasNAT()) {
		if n.delayLine, err = openDelayLine(n.topology, n.machine, paths); err != nil {
			return err
		}
		appendStage(delayDevice)
	} else if n.plan.Scenario.HasNAT() {
		if err := addHairpin(); err != nil {
			return err
		}
		appendStage(hairpinEntry)
	}
	if hasDownloadLimit {
		if err := n.addDownloadQueues(); err != nil {
			return err
		}
		appendStage(downloadDevice)
	}
	return commands.runProgram("tc")
}

// Run forwards delayed packets until ctx is done, and returns their counters. Faults are timed from start.
func (n *Network) Run(ctx context.Context, start time.Time) (report.EmulatorCounters, error) {
	if n.delayLine == nil {
		return report.EmulatorCounters{}, nil
	}
	return n.delayLine.forwardPackets(ctx, start)
}

// Close undoes Create.
func (n *Network) Close() error {
	if n.delayLine != nil {
		n.delayLine.close()
	}
	return errors.Join(n.removeRouters(), n.removeDevices())
}

// removeDevices deletes the Network's own devices and the filters that lead to them.
func (n *Network) removeDevices() error {
	var problems []error
	for _, device := range n.devices {
		problems = append(problems, removeRedirects(device))
	}
	for _, device := range []string{uploadDevice, downloadDevice} {
		if link, err := netlink.LinkByName(device); err == nil {
			problems = append(problems, netlink.LinkDel(link))
		}
	}
	return errors.Join(problems...)
}

func findLink(host net.IP) (netlink.Link, error) {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	if err != nil {
		return nil, fmt.Errorf("list addresses: %w", err)
	}
	for _, address := range addresses {
		if address.IP.Equal(host) {
			return netlink.LinkByIndex(address.LinkIndex)
		}
	}
	return nil, fmt.Errorf("this machine does not have the address %v; check its index in the host list", host)
}

func addQueueDevice(name string, queueCount int) error {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.Flags, attributes.TxQLen = name, net.FlagUp, 1000
	attributes.NumTxQueues = queueCount
	if err := netlink.LinkAdd(&netlink.Ifb{LinkAttrs: attributes}); err != nil {
		return fmt.Errorf("add ifb device %s: %w", name, err)
	}
	return nil
}

// batch is a list of commands for one invocation of ip or tc.
type batch struct{ lines []string }

func (b *batch) addCommand(format string, arguments ...any) {
	b.lines = append(b.lines, fmt.Sprintf(format, arguments...)+"\n")
}

func (b *batch) runProgram(program string) error {
	command := exec.Command(program, "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(b.lines, ""))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s (from iproute2): %w: %s", program, err, output)
	}
	return nil
}
