package namespacetest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/vishvananda/netns"

	"pollen/internal/platform/wait/waittest"
)

// The addresses of the two ends of a Neighbor's link. Each is the other's default router.
const (
	OwnAddress      = "192.168.1.1"
	NeighborAddress = "192.168.1.20"
	// FirstRouterMAC is the hardware address of OwnAddress until SetRouterMAC.
	FirstRouterMAC = "02:00:00:00:00:01"
	// LinkName is the name of the link's interface at both ends.
	LinkName = "home"
)

// Neighbor is a second network namespace, which one link joins to that of Enter and to nothing else.
type Neighbor struct {
	t             *testing.T
	own, neighbor netns.NsHandle
}

// AddNeighbor must be called after Enter has returned true.
func AddNeighbor(t *testing.T) *Neighbor {
	t.Helper()
	if os.Getenv(insideVariable) == "" {
		t.Fatal("AddNeighbor was called outside the namespace of Enter")
	}
	n := &Neighbor{t: t}
	var err error
	n.own, err = netns.Get()
	n.requireNoError(err)
	runtime.LockOSThread()
	n.neighbor, err = netns.New()
	n.requireNoError(err)
	n.leave()
	t.Cleanup(func() { n.own.Close(); n.neighbor.Close() })
	n.runScript(fmt.Sprintf("ip link add %s address %s type veth peer name %[1]s netns /proc/%[3]d/fd/%d", LinkName, FirstRouterMAC, os.Getpid(), n.neighbor))
	const configure = "ip link set lo up && ip address add %s/24 dev %s && ip link set %[2]s up && ip route add default via %s"
	n.runScript(fmt.Sprintf(configure, OwnAddress, LinkName, NeighborAddress))
	n.Run(func() { n.runScript(fmt.Sprintf(configure, NeighborAddress, LinkName, OwnAddress)) })
	n.waitForLink(true)
	return n
}

// Run calls action inside the neighbor. That applies to the sockets and processes that its own goroutine creates.
func (n *Neighbor) Run(action func()) {
	n.t.Helper()
	runtime.LockOSThread()
	defer n.leave()
	n.requireNoError(netns.Set(n.neighbor))
	action()
}

func (n *Neighbor) leave() {
	n.requireNoError(netns.Set(n.own))
	runtime.UnlockOSThread()
}

// SetRouterMAC moves the neighbor to a network with the same addresses, whose router has the hardware address mac.
func (n *Neighbor) SetRouterMAC(mac string) {
	n.t.Helper()
	n.runScript("ip link set " + LinkName + " down")
	n.waitForLink(false)
	n.runScript(fmt.Sprintf("ip link set %s address %s up && ip route replace default via %s", LinkName, mac, NeighborAddress))
	n.waitForLink(true)
}

// waitForLink waits for both ends, because Linux reports a change of the carrier up to a second later.
func (n *Neighbor) waitForLink(isRunning bool) {
	waitForOneEnd := func() {
		waittest.Until(n.t, "the link has changed its state", func() bool {
			link, err := net.InterfaceByName(LinkName)
			return err == nil && (link.Flags&net.FlagRunning != 0) == isRunning
		})
	}
	waitForOneEnd()
	n.Run(waitForOneEnd)
}

func (n *Neighbor) runScript(script string) {
	n.t.Helper()
	if output, err := exec.CommandContext(n.t.Context(), "sh", "-c", script).CombinedOutput(); err != nil {
		n.t.Fatalf("%s: %v: %s", script, err, output)
	}
}

func (n *Neighbor) requireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}
