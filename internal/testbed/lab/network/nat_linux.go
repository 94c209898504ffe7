package network

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"github.com/vishvananda/netns"
	"golang.org/x/sync/errgroup"

	"pollen/internal/testbed/scenario"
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
)

// routerRules takes a rule that randomizes ports, and the verdict for outgoing UDP.
const routerRules = `table ip router {
	chain input { type filter hook input priority filter; policy drop; }
	chain translate { type nat hook postrouting priority srcnat; %s oifname wan masquerade; }
	chain forward {
		type filter hook forward priority filter; policy drop;
		iifname lan meta l4proto udp %s
		iifname lan ct state new accept
		ct state established,related accept
	}
}`

// Namespace is a network namespace that exists until it is closed and its last
// process has exited.
type Namespace struct{ handle netns.NsHandle }

func createNamespace() (Namespace, error) {
	var namespace Namespace
	result := make(chan error)
	go func() {
		// The thread must survive: its exit would signal the processes that it started.
		runtime.LockOSThread()
		original, err := netns.Get()
		if err == nil {
			namespace.handle, err = netns.New()
			err = errors.Join(err, netns.Set(original), original.Close())
		}
		if err == nil {
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	err := <-result
	return namespace, err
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
	natType       scenario.NATType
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
	if router := r.FindRouter(node); router != nil {
		return append(router.Home.WrapCommand(arguments...), "--listen", fmt.Sprint(":", address.Port()))
	}
	return append(arguments, "--listen", address.String())
}

// addHairpin accepts any destination MAC address. A packet that returns from a
// download queue would skip that rule, so download limits need the delay line.
func addHairpin() error {
	return runScript(nil, `
		ip link add %[1]s up type veth peer name %[2]s
		ip link set %[2]s up
		nft 'table netdev hairpin { chain deliver { type filter hook ingress device "%[2]s" priority 0; meta pkttype set host; }; }'
		echo 1 >/proc/sys/net/ipv4/conf/%[2]s/accept_local
		echo 0 >/proc/sys/net/ipv4/conf/%[2]s/rp_filter`, hairpinEntry, hairpinExit)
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
	var setups errgroup.Group
	setups.SetLimit(runtime.GOMAXPROCS(0))
	r.byNumber = make(map[int]*Router)
	for index := 0; index < len(r.network.plan.Members) && err == nil; index++ {
		if member := &r.network.plan.Members[index]; member.Router != 0 && r.byNumber[member.Router] == nil {
			var router *Router
			if router, err = r.newRouter(member); err == nil {
				r.byNumber[member.Router] = router
				setups.Go(func() error { return r.configureRouter(router) })
			}
		}
	}
	return errors.Join(err, setups.Wait())
}

func (r *Routers) newRouter(member *scenario.Member) (router *Router, err error) {
	octets := r.network.topology.Address(member.Node()).Addr().As4()
	octets[1]++
	router = &Router{Device: fmt.Sprint("router", member.Router), PublicAddress: netip.AddrFrom4(octets), natType: member.NAT}
	if router.Home, err = createNamespace(); err != nil {
		return nil, err
	}
	if router.Gateway, err = createNamespace(); err != nil {
		return nil, errors.Join(err, router.Home.handle.Close())
	}
	return router, nil
}

func (r *Routers) configureRouter(router *Router) error {
	randomPortRule, udpVerdict := "", "continue"
	if router.natType == scenario.NATSymmetric {
		randomPortRule = "oifname wan masquerade fully-random;"
	} else if r.network.plan.Scenario.NAT.RandomTCPPorts {
		randomPortRule = "oifname wan meta l4proto tcp masquerade fully-random;"
	}
	if router.natType == scenario.NATUDPBlocked || !r.network.plan.Scenario.NAT.Punching {
		udpVerdict = "drop"
	}
	return errors.Join(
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
			echo 1 >/proc/sys/net/ipv4/ip_forward
			nft '%[4]s'`,
			vethOptions, router.Home.getPath(), router.PublicAddress, fmt.Sprintf(routerRules, randomPortRule, udpVerdict)),
		runScript(router.Home.WrapCommand(), `
			ip link set lo up
			ip link set eth0 up gso_max_size %d
			ip address add 192.168.1.2/24 dev eth0
			ip route add default via 192.168.1.1
			echo '%s' >/proc/sys/net/ipv4/tcp_congestion_control`,
			r.network.maxPacketSize, strings.ReplaceAll(r.network.plan.Scenario.Network.CongestionControl, "'", "")))
}

func (r *Routers) removeRouters() (err error) {
	for _, router := range r.byNumber {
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
