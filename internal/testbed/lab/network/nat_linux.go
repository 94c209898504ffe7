package network

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sync/errgroup"

	"pollen/internal/scenario"
	"pollen/internal/transport/nat/entries"
)

// A member behind NAT runs in a home namespace, behind a router namespace:
//
//	home --veth-- router (nftables) --veth-- the lab's namespace
//
// What a router sends is redirected to the loopback device, so it passes the
// same queues as any other packet. The last stage routes packets to the routers.
const (
	// The hairpin replaces the delay line where there is none: a packet keeps its
	// route on the loopback device, but is routed again after a veth.
	hairpinEntry, hairpinExit = "pollen-entry", "pollen-exit"
	routerTable               = 100
	// vethOptions avoids ARP, whose table all namespaces share and would overflow.
	vethOptions = "address 02:00:00:00:00:01 arp off"
	// operationalTimeout bounds waitUntilOperational.
	operationalTimeout = time.Minute
)

// Namespace is a network namespace that exists until it is closed and its last
// process has exited.
type Namespace struct{ handle netns.NsHandle }

func createNamespace() (namespace Namespace, err error) {
	err = runAndRestoreNamespace(func() (err error) {
		namespace.handle, err = netns.New()
		return err
	})
	return namespace, err
}

// runInside calls action in the namespace. The sockets and sysctl files that it opens stay bound to it.
func (n Namespace) runInside(action func() error) error {
	return runAndRestoreNamespace(func() error {
		if err := netns.Set(n.handle); err != nil {
			return err
		}
		return action()
	})
}

// runAndRestoreNamespace calls action on a thread whose network namespace it may change.
func runAndRestoreNamespace(action func() error) error {
	result := make(chan error)
	go func() {
		// The thread must survive: its exit would signal the processes that it started.
		runtime.LockOSThread()
		original, err := netns.Get()
		var actionErr error
		if err == nil {
			actionErr = action()
			err = errors.Join(netns.Set(original), original.Close())
		}
		if err == nil {
			runtime.UnlockOSThread()
		}
		result <- errors.Join(actionErr, err)
	}()
	return <-result
}

func (n Namespace) getPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), int(n.handle)) }

// WrapCommand returns a command line that runs arguments in the namespace.
func (n Namespace) WrapCommand(arguments ...string) []string {
	return append([]string{"nsenter", "--net=" + n.getPath()}, arguments...)
}

// Router is one home router and the network behind it. Its members share the
// upload queue of the first one.
type Router struct {
	Home, Gateway Namespace
	// Device connects the lab's namespace to Gateway.
	Device string
	// PublicAddress has the low 16 bits that select that queue.
	PublicAddress netip.Addr
	// IPv6Address is the address of Home, and is invalid if it has none.
	IPv6Address netip.Addr
	class       scenario.RouterClass
	proxy       *exec.Cmd // or nil
}

// Routers holds the routers of a Network. It is empty in a scenario without NAT.
type Routers struct {
	network  *Network
	byNumber map[int]*Router
}

// FindRouter returns the router in front of node, or nil.
func (r *Routers) FindRouter(node scenario.Node) *Router {
	if node.Role != scenario.RoleMember {
		return nil
	}
	return r.byNumber[r.network.plan.Members[node.Index].Router]
}

// AddNetworkArguments completes the command line of node with its namespace and its listening address.
func (r *Routers) AddNetworkArguments(node scenario.Node, arguments []string) []string {
	address := r.network.topology.Address(node)
	router := r.FindRouter(node)
	if router != nil {
		arguments = router.Home.WrapCommand(append(router.formatProxyPrefix(), arguments...)...)
	}
	if router != nil || r.network.topology.isDualStackServer(node) {
		return append(arguments, "--listen", fmt.Sprint(":", address.Port()))
	}
	return append(arguments, "--listen", address.String())
}

// addHairpin accepts any destination MAC address. A packet that returns from a
// download queue would skip that rule, so download limits need the delay line.
func addHairpin() error {
	err := runScript(nil, `
		ip link add %[1]s up type veth peer name %[2]s
		ip link set %[2]s up
		nft 'table netdev hairpin { chain deliver { type filter hook ingress device "%[2]s" priority 0; meta pkttype set host; }; }'
		echo 1 >/proc/sys/net/ipv4/conf/%[2]s/accept_local
		echo 0 >/proc/sys/net/ipv4/conf/%[2]s/rp_filter`, hairpinEntry, hairpinExit)
	if err != nil {
		return err
	}
	return waitUntilOperational(hairpinEntry, hairpinExit)
}

// addRouters creates the routers of the plan, if it has any.
func (r *Routers) addRouters() error {
	if !r.network.plan.Scenario.HasNAT() {
		return nil
	}
	lastStage := hairpinExit
	if r.network.delayLine != nil {
		lastStage = delayDevice
	}
	err := runScript(nil, `
		echo 1 >/proc/sys/net/ipv4/ip_forward
		echo 0 >/proc/sys/net/ipv4/conf/all/rp_filter
		ip route add default dev lo
		ip rule add iif %s lookup %d`, lastStage, routerTable)
	if err == nil && r.network.plan.Scenario.HasIPv6() {
		err = r.network.addCoordinatorRoutes()
	}
	r.byNumber = make(map[int]*Router)
	for index := 0; index < len(r.network.plan.Members) && err == nil; index++ {
		if member := &r.network.plan.Members[index]; member.Router != 0 && r.byNumber[member.Router] == nil {
			var router *Router
			if router, err = r.newRouter(member); err == nil {
				r.byNumber[member.Router] = router
			}
		}
	}
	if err != nil {
		return err
	}
	var setups errgroup.Group
	setups.SetLimit(runtime.GOMAXPROCS(0))
	for number, router := range r.byNumber {
		setups.Go(func() error { return r.configureRouter(router, r.listBlockedAddresses(number)) })
	}
	return setups.Wait()
}

func (r *Routers) listBlockedAddresses(routerNumber int) (addresses []netip.Addr) {
	for number, other := range r.byNumber {
		if !r.network.plan.CanPunch(routerNumber, number) {
			addresses = append(addresses, other.PublicAddress)
			if other.IPv6Address.IsValid() {
				addresses = append(addresses, other.IPv6Address)
			}
		}
	}
	return addresses
}

func (r *Routers) newRouter(member *scenario.Member) (router *Router, err error) {
	address := r.network.topology.Address(member.Node())
	octets := address.Addr().As4()
	octets[1]++
	router = &Router{Device: fmt.Sprint("router", member.Router), PublicAddress: netip.AddrFrom4(octets)}
	router.class = r.network.plan.Scenario.NAT.ListClasses()[member.RouterClass]
	if member.HasIPv6 {
		router.IPv6Address = buildIPv6Address(address.Port())
	}
	if router.Home, err = createNamespace(); err != nil {
		return nil, err
	}
	if router.Gateway, err = createNamespace(); err != nil {
		return nil, errors.Join(err, router.Home.handle.Close())
	}
	return router, nil
}

func (r *Routers) configureRouter(router *Router, blockedAddresses []netip.Addr) error {
	err := errors.Join(
		runScript(nil, `
			ip link add %[1]s up %[2]s type veth peer name wan %[2]s netns %[3]s
			ip route add %[4]v dev %[1]s table %[5]d
			tc qdisc add dev %[1]s clsact
			tc filter add dev %[1]s ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev lo`,
			router.Device, vethOptions, router.Gateway.getPath(), router.PublicAddress, routerTable),
		runScript(router.Gateway.WrapCommand(), `
			ip link add lan up %[1]s type veth peer name eth0 %[1]s netns %[2]s
			ip link set wan up
			ip address add 192.168.1.1/24 dev lan
			ip address add %[3]v dev wan
			ip route add default dev wan
			echo 1 >/proc/sys/net/ipv4/ip_forward`,
			vethOptions, router.Home.getPath(), router.PublicAddress),
		router.loadRules(r.network.plan.Scenario.NAT, blockedAddresses),
		runScript(router.Gateway.WrapCommand(), `
			echo %[1]d >/proc/sys/net/netfilter/nf_conntrack_udp_timeout
			echo %[1]d >/proc/sys/net/netfilter/nf_conntrack_udp_timeout_stream`, int(time.Duration(router.class.UDPTimeout).Seconds())),
		runScript(router.Home.WrapCommand(), `
			ip link set lo up
			ip link set eth0 up gso_max_size %d
			ip address add 192.168.1.2/24 dev eth0
			ip route add default via 192.168.1.1
			echo '%s' >/proc/sys/net/ipv4/tcp_congestion_control`,
			r.network.maxPacketSize, strings.ReplaceAll(r.network.plan.Scenario.Network.CongestionControl, "'", "")))
	if err != nil {
		return err
	}
	err = errors.Join(
		waitUntilOperational(router.Device),
		router.Gateway.runInside(func() error { return waitUntilOperational("wan", "lan") }),
		router.Home.runInside(func() error { return waitUntilOperational("eth0") }))
	if err == nil {
		err = router.startProxy()
	}
	if err != nil || !router.IPv6Address.IsValid() {
		return err
	}
	return router.configureIPv6()
}

// waitUntilOperational waits for veth devices of the calling thread's namespace. The end that was
// set up first drops every packet until a kernel worker has processed its peer's carrier, which
// takes seconds while other programs configure networks.
func waitUntilOperational(devices ...string) error {
	deadline := time.Now().Add(operationalTimeout)
	for len(devices) > 0 {
		link, err := netlink.LinkByName(devices[0])
		switch {
		case err != nil:
			return fmt.Errorf("find device %s: %w", devices[0], err)
		case link.Attrs().OperState == netlink.OperUp:
			devices = devices[1:]
		case time.Now().After(deadline):
			return fmt.Errorf("device %s is %v after %v, expected up", devices[0], link.Attrs().OperState, operationalTimeout)
		default:
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// CountEntries returns the size of each router's connection tracking table, by router number.
func (r *Routers) CountEntries() (map[int]int, error) {
	counts := make(map[int]int, len(r.byNumber))
	for number, router := range r.byNumber {
		err := router.Gateway.runInside(func() (err error) {
			counts[number], err = countConntrackEntries()
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("count the entries of %s: %w", router.Device, err)
		}
	}
	return counts, nil
}

// countConntrackEntries reads the kernel's counter, which includes expired entries until they
// are collected. Above the members' limit it takes the slower, exact count of a listing.
func countConntrackEntries() (int, error) {
	text, err := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_count")
	if err != nil {
		return 0, err
	}
	if count, err := strconv.Atoi(strings.TrimSpace(string(text))); err != nil || count <= entries.Limit {
		return count, err
	}
	flows, err := netlink.ConntrackTableList(netlink.ConntrackTable, netlink.FAMILY_ALL)
	return len(flows), err
}

func (r *Routers) removeRouters() (err error) {
	for _, router := range r.byNumber {
		router.stopProxy()
		err = errors.Join(err, router.Home.handle.Close(), router.Gateway.handle.Close())
	}
	r.byNumber = nil
	return err
}

// runScript runs shell commands, after the words of prefix, until one fails.
func runScript(prefix []string, format string, arguments ...any) error {
	commandLine := append(prefix, "sh", "-ec", fmt.Sprintf(format, arguments...)) //nolint:gocritic // prefix is not used again
	if output, err := exec.Command(commandLine[0], commandLine[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("set up NAT, which needs iproute2, nftables and nsenter: %w: %s", err, output)
	}
	return nil
}
