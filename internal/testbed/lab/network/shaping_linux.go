package network

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vishvananda/netlink"

	"pollen/internal/scenario"
)

// Offsets of 16-bit fields in an IPv4 packet without options.
const (
	sourceAddressOffset      = 14 // low half
	destinationAddressOffset = 18 // low half
	sourcePortOffset         = 20
	destinationPortOffset    = 22
)

// Offsets of the low 16 bits of the addresses in an IPv6 packet.
const (
	ipv6SourceAddressOffset      = 22
	ipv6DestinationAddressOffset = 38
)

const (
	// unlimitedRate, in bytes per second, is the rate of a queue that only
	// counts. Servers have it, so that nothing but an origin's own code keeps
	// it within its budget.
	unlimitedRate = 10e9
	burstDuration = 10 * time.Millisecond
	// otherClass takes the packets that belong to no local node.
	otherClass = 0x10
	// observerClass takes the traffic that the test bed itself causes.
	observerClass = 0x11
	// redirectPriority identifies the Network's filters on a shared device.
	redirectPriority = 7400
)

// classifier locates the 16 bits that identify a packet's two ends in one IP version.
type classifier struct {
	protocol string
	// keyOffsets is indexed by sourceEnd and destinationEnd.
	keyOffsets [2]int
}

const sourceEnd, destinationEnd = 0, 1

func (n *Network) listClassifiers() []classifier {
	if !n.topology.isPrivate() {
		return []classifier{{"ip", [2]int{sourcePortOffset, destinationPortOffset}}}
	}
	classifiers := []classifier{{"ip", [2]int{sourceAddressOffset, destinationAddressOffset}}}
	if n.plan.Scenario.HasIPv6() {
		classifiers = append(classifiers, classifier{"ipv6", [2]int{ipv6SourceAddressOffset, ipv6DestinationAddressOffset}})
	}
	return classifiers
}

func (n *Network) addUploadQueues() error {
	return n.addQueues(n.queueDevice, sourceEnd, func(member *scenario.Member) float64 { return member.Upload })
}

func (n *Network) addDownloadQueues() error {
	if err := addQueueDevice(downloadDevice, 1); err != nil {
		return err
	}
	return n.addQueues(downloadDevice, destinationEnd, func(member *scenario.Member) float64 { return member.Download })
}

// addQueues gives each node an HTB class on device, numbered like its port, for
// the packets of which it is the given end.
func (n *Network) addQueues(device string, end int, getRate func(*scenario.Member) float64) error {
	var commands batch
	commands.addCommand("qdisc add dev %s root handle 1: htb default %x", device, otherClass)
	n.setClass(&commands, device, observerClass, unlimitedRate)
	n.setClass(&commands, device, otherClass, unlimitedRate)
	for _, node := range n.nodes {
		rate := unlimitedRate
		if node.Role == scenario.RoleMember && n.plan.Scenario.Network.Shaped {
			rate = min(rate, getRate(&n.plan.Members[node.Index]))
		}
		n.setClass(&commands, device, n.topology.Address(node).Port(), rate)
	}
	n.addClassFilters(&commands, device, end)
	return commands.runProgram("tc")
}

// addClassFilters selects a node's class with a hash table, in constant time. It
// keeps the status subscriptions and the HLS responses out of the counters.
func (n *Network) addClassFilters(commands *batch, device string, end int) {
	for index, classifier := range n.listClassifiers() {
		filter := fmt.Sprintf("filter add dev %s parent 1: prio %d protocol %s", device, 1+index, classifier.protocol)
		table, keyOffset := 2+index, classifier.keyOffsets[end]
		commands.addCommand("%s handle %d: u32 divisor 256", filter, table)
		for _, offset := range classifier.keyOffsets {
			commands.addCommand("%s u32 match u16 %d 0xffff at %d flowid 1:%x", filter, observerPort, offset, observerClass)
		}
		if n.topology.isPrivate() && classifier.protocol == "ip" {
			commands.addCommand("%s u32 match ip src 127.0.0.1 flowid 1:%x", filter, observerClass)
		}
		commands.addCommand("%s u32 match u32 0 0 hashkey mask %#08x at %d link %d:", filter, 0xff0000>>(keyOffset%4*8), keyOffset/4*4, table)
		for _, node := range n.nodes {
			port := n.topology.Address(node).Port()
			commands.addCommand("%s u32 ht %d:%x: match u16 %d 0xffff at %d flowid 1:%x", filter, table, port&0xff, port, keyOffset, port)
		}
	}
}

// LimitUpload sets the rate of a local node's upload queue in bytes per second.
// Queued packets stay in the queue.
func (n *Network) LimitUpload(node scenario.Node, rate float64) error {
	var commands batch
	n.setClass(&commands, n.queueDevice, n.topology.Address(node).Port(), rate)
	return commands.runProgram("tc")
}

// setClass adds or replaces a tail-drop queue that drains at rate bytes per second.
// Acknowledgements wait in it like data, as they do in a home router.
func (n *Network) setClass(commands *batch, device string, class uint16, rate float64) {
	burst := max(2*n.maxPacketSize, int(rate*burstDuration.Seconds()))
	limit := max(4*n.maxPacketSize, int(min(1e9, rate*time.Duration(n.plan.Scenario.Network.Queue).Seconds())))
	commands.addCommand("class replace dev %s parent 1: classid 1:%x htb rate %.0fbit burst %d cburst %d quantum %d",
		device, class, 8*rate, burst, burst, n.maxPacketSize)
	commands.addCommand("qdisc replace dev %s parent 1:%x handle %x: bfifo limit %d", device, class, class, limit)
}

// addRedirect passes the packets from or to a node's port through target.
// direction is "ingress" or "egress".
func (b *batch) addRedirect(device, direction, target string) {
	b.addCommand("qdisc replace dev %s clsact", device)
	for _, offset := range []int{sourcePortOffset, destinationPortOffset} {
		b.addCommand("filter add dev %s %s prio %d protocol ip u32 match u16 %d %#x at %d action mirred egress redirect dev %s",
			device, direction, redirectPriority, firstPort, 0x10000-portCount, offset, target)
	}
}

// addFullRedirect is addRedirect for every packet.
func (b *batch) addFullRedirect(device, direction, target string) {
	b.addCommand("qdisc replace dev %s clsact", device)
	b.addCommand("filter add dev %s %s prio %d protocol all u32 match u32 0 0 action mirred egress redirect dev %s",
		device, direction, redirectPriority, target)
}

// addRouterRedirect extends an ingress redirect to IPv6, and to packets between
// two routers that have both changed their ports.
func (b *batch) addRouterRedirect(device, target string) {
	const filter = "filter add dev %s ingress prio %d protocol %s u32 match %s dst %s action mirred egress redirect dev %s"
	b.addCommand(filter, device, redirectPriority, "ip", "ip", routerPrefix, target)
	b.addCommand(filter, device, redirectPriority+1, "ipv6", "ip6", ipv6Prefix, target)
}

func removeRedirects(device string) error {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return fmt.Errorf("find device %s: %w", device, err)
	}
	var commands batch
	for direction, parent := range map[string]uint32{"ingress": netlink.HANDLE_MIN_INGRESS, "egress": netlink.HANDLE_MIN_EGRESS} {
		filters, err := netlink.FilterList(link, parent)
		if err != nil {
			return fmt.Errorf("list the filters of %s: %w", device, err)
		}
		if slices.ContainsFunc(filters, func(filter netlink.Filter) bool { return filter.Attrs().Priority == redirectPriority }) {
			commands.addCommand("filter delete dev %s %s prio %d", device, direction, redirectPriority)
		}
	}
	return commands.runProgram("tc")
}

// ReadCounters returns the bytes that have left each node's upload queue, link
// headers included. The zero Node has the bytes that no queue limited.
func (n *Network) ReadCounters() (map[scenario.Node]int64, error) {
	link, err := netlink.LinkByName(n.queueDevice)
	if err != nil {
		return nil, fmt.Errorf("find device %s: %w", n.queueDevice, err)
	}
	classes, err := netlink.ClassList(link, netlink.MakeHandle(1, 0))
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("read the counters of %s: %w", n.queueDevice, err)
	}
	if expected := len(n.nodes) + 2; len(classes) != expected {
		return nil, fmt.Errorf("device %s has %d classes, expected %d", n.queueDevice, len(classes), expected)
	}
	bytesByClass := make(map[uint16]int64, len(classes))
	for _, class := range classes {
		bytesByClass[uint16(class.Attrs().Handle)] = int64(class.Attrs().Statistics.Basic.Bytes)
	}
	counters := map[scenario.Node]int64{{}: bytesByClass[otherClass]}
	for _, node := range n.nodes {
		counters[node] = bytesByClass[n.topology.Address(node).Port()]
	}
	return counters, nil
}
