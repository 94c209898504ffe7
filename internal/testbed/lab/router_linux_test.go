package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/protocol/trace"
	"pollen/internal/scenario"
	"pollen/internal/testbed/lab/network"
	"pollen/internal/testbed/namespacetest"
)

const (
	disruptionTime = 20 * time.Second
	// recoveryWindow is how long a member is observed after its disruption.
	recoveryWindow = 40 * time.Second
	// A member is not trading while it receives no block for tradingGap.
	tradingGap = time.Second
	probePort  = 0x3fff
)

// BenchmarkHomeRouter reports the delay that a member adds to another flow, and
// the seconds until members trade again after each kind of disruption. It takes
// 11 minutes, or 2 with -short.
func BenchmarkHomeRouter(b *testing.B) {
	namespacetest.BuildPrograms(b)
	err := Isolate(b.Context(), Isolation{Network: true}, func(directory string) error {
		suspendDuration := 10 * time.Minute
		if testing.Short() {
			suspendDuration = time.Minute
		}
		m, err := prepareHomeSwarm(b.Context(), directory, disruptionTime+suspendDuration+recoveryWindow)
		if err != nil {
			return err
		}
		return errors.Join(measureHomeSwarm(b, m, suspendDuration), m.network.Close())
	})
	if err != nil {
		b.Fatal(err)
	}
}

// prepareHomeSwarm sizes the pack so that members trade for all of duration.
func prepareHomeSwarm(ctx context.Context, directory string, duration time.Duration, overrides ...string) (*machine, error) {
	overrides = append(overrides, fmt.Sprint("deadline=", duration), fmt.Sprintf("pack.size=%.0fMB", duration.Seconds()*0.7))
	loaded, err := scenario.Load("../../../scenarios/home-routers.toml", overrides...)
	if err != nil {
		return nil, err
	}
	config := Config{
		Plan: loaded.Expand(), PollenPath: "pollen", Progress: io.Discard,
		RecordDirectory: filepath.Join(directory, "records"), DataDirectory: filepath.Join(directory, "data"),
	}
	m, err := newMachine(config)
	if err != nil {
		return nil, err
	}
	return m, m.prepareRun(ctx)
}

func measureHomeSwarm(b *testing.B, m *machine, suspendDuration time.Duration) error {
	b.Helper()
	var mutex sync.Mutex
	report := func(value float64, unit string) {
		mutex.Lock()
		defer mutex.Unlock()
		b.ReportMetric(value, unit)
	}
	members := slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return m.network.FindRouter(n.id) == nil })
	var group errgroup.Group
	group.Go(func() error { return m.runSwarm(b.Context()) })
	group.Go(func() error { return measureAddedDelay(b.Context(), members[0], report) })
	for index, disruption := range listDisruptions(suspendDuration) {
		group.Go(func() error {
			recovery, err := measureRecovery(members[1+index], disruption.apply)
			report(recovery.Seconds(), disruption.name+"-s")
			return err
		})
	}
	return group.Wait()
}

type disruption struct {
	name  string
	apply func(*node, *network.Router) error
}

func listDisruptions(suspendDuration time.Duration) []disruption {
	// Removing a router's address also drops its mappings.
	replaceAddress := func(namespace network.Namespace, device, address, route string) error {
		return runCommand(namespace.WrapCommand("sh", "-ec", fmt.Sprintf(
			"ip -4 address flush dev %[1]s; sleep 0.1; ip address add %s dev %[1]s; ip route add default %[3]s", device, address, route))...)
	}
	return []disruption{
		{"device-address", func(_ *node, router *network.Router) error {
			return replaceAddress(router.Home, "eth0", "192.168.1.3/24", "via 192.168.1.1")
		}},
		{"dropped-mappings", func(_ *node, router *network.Router) error {
			return replaceAddress(router.Gateway, "wan", router.PublicAddress.String(), "dev wan")
		}},
		{"public-address", func(_ *node, router *network.Router) error {
			octets := router.PublicAddress.As4()
			address := fmt.Sprintf("100.64.%d.%d", octets[2], octets[3])
			return errors.Join(runCommand("ip", "route", "add", address, "dev", router.Device, "table", "100"),
				replaceAddress(router.Gateway, "wan", address, "dev wan"))
		}},
		{"suspend", func(member *node, _ *network.Router) error {
			member.sendSignal(syscall.SIGSTOP)
			time.Sleep(suspendDuration)
			member.sendSignal(syscall.SIGCONT)
			return nil
		}},
	}
}

// measureRecovery returns the time from the end of apply to the end of the last gap in trading.
func measureRecovery(member *node, apply func(*node, *network.Router) error) (recovery time.Duration, err error) {
	time.Sleep(time.Until(member.machine.Start.Add(disruptionTime)))
	if err := apply(member, member.machine.network.FindRouter(member.id)); err != nil {
		return 0, err
	}
	disrupted := time.Now()
	time.Sleep(recoveryWindow)
	var previous time.Duration
	recordBlock := func(elapsed time.Duration) {
		if elapsed-previous > tradingGap {
			recovery = elapsed
		}
		previous = max(previous, elapsed)
	}
	err = trace.ReadDirectory(member.recordDirectory, func(event trace.Event) {
		if event.Kind == trace.BlockReceived {
			recordBlock(time.Unix(0, event.Time).Sub(disrupted))
		}
	})
	recordBlock(recoveryWindow)
	return recovery, err
}

// measureAddedDelay sends timestamps through the member's uplink for the whole run.
func measureAddedDelay(ctx context.Context, member *node, report func(float64, string)) error {
	m := member.machine
	ctx, cancel := context.WithDeadline(ctx, m.Start.Add(m.Plan.Deadline()))
	defer cancel()
	target := netip.AddrPortFrom(m.topology.Address(scenario.Node{Role: scenario.RoleOrigin}).Addr(), probePort)
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(target))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	arguments := m.network.FindRouter(member.id).Home.WrapCommand("bash", "-c", fmt.Sprintf(
		`while sleep 0.05; do printf %%s "${EPOCHREALTIME/[.,]/}"; done >/dev/udp/%s/%d`, target.Addr(), probePort))
	var sender errgroup.Group
	sender.Go(exec.CommandContext(ctx, arguments[0], arguments[1:]...).Run)
	delays := receiveDelays(socket)
	if err := sender.Wait(); len(delays) == 0 {
		return fmt.Errorf("no probe arrived: %w", err)
	}
	for _, percentile := range []int{50, 95, 99} {
		report(float64((delays[len(delays)*percentile/100] - delays[0]).Milliseconds()), fmt.Sprintf("added-delay-p%d-ms", percentile))
	}
	counters, err := m.network.ReadCounters()
	report(float64(counters[member.id])/m.Plan.Deadline().Seconds()/member.member.Upload, "link-share")
	return err
}

// receiveDelays returns the sorted one-way delays when socket is closed.
func receiveDelays(socket *net.UDPConn) (delays []time.Duration) {
	buffer := make([]byte, 32)
	for {
		length, err := socket.Read(buffer)
		if err != nil {
			slices.Sort(delays)
			return delays
		}
		if sent, err := strconv.ParseInt(string(buffer[:length]), 10, 64); err == nil {
			delays = append(delays, time.Since(time.UnixMicro(sent)))
		}
	}
}
