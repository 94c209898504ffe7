package systemsim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/coordinator"
	"pollen/internal/operator"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/server"
	"pollen/internal/testbed/audit"
)

const coordinatorPort, firstOriginPort = ":7400", 7401

// serverMachine runs an origin, a coordinator or both.
type serverMachine struct {
	*machine
	isDelisted atomic.Bool  // while pollen.toml lacks it
	moveCount  atomic.Int64 // its origin is that many ports above firstOriginPort
	running    atomic.Pointer[server.Process]
	// keysPath, unless it is empty, is a directory with only the server's keys, which replaces the operator's.
	keysPath string
}

func (s *swarm) addServers() {
	sum := &audit.Origin{Name: "all servers", BytesPerSecond: float64(s.plan.Budget), Samples: []audit.CounterSample{{Before: s.start, After: s.start}}}
	var sumMutex sync.Mutex
	recordSum := func(wireBytes int) {
		sumMutex.Lock()
		defer sumMutex.Unlock()
		recordEgress(sum, wireBytes)
	}
	s.serverEgress = sum
	for index, plan := range s.plan.Origins {
		rate := float64(s.plan.Budget) / float64(len(s.plan.Origins))
		if s.plan.hasFault(Delisting) {
			rate = float64(s.plan.Budget) // The shares change.
		}
		egress := &audit.Origin{Name: formatName(originRole, index), BytesPerSecond: rate, Window: budget.ComputeLimits(int64(rate)).Window}
		egress.Samples = []audit.CounterSample{{Before: s.start, After: s.start}}
		s.egress, sum.Window = append(s.egress, egress), egress.Window
		s.addServer(s.addMachine(originRole, index, plan, func(wireBytes int) { recordEgress(egress, wireBytes); recordSum(wireBytes) }))
	}
	for index, plan := range s.plan.Coordinators {
		if index == 0 && s.plan.SharesFirstServer {
			s.servers[0].hasCoordinator = true
		} else {
			s.addServer(s.addMachine(coordinatorRole, index, plan, recordSum))
		}
	}
}

func (s *swarm) addServer(m *machine) {
	added := &serverMachine{machine: m}
	m.runNode, m.hasCoordinator = added.superviseServer, m.role == coordinatorRole
	s.servers = append(s.servers, added)
}

// superviseServer restarts a server whose key was revoked, as the packaged service does.
func (m *serverMachine) superviseServer(ctx context.Context, nodeHost host.Host) error {
	const restartDelay = 2 * time.Second
	for {
		if err := m.runServer(ctx, nodeHost); !errors.Is(err, operator.ErrKeyRevoked) {
			return err
		}
		m.swarm.evidence.addOutage(m.machine, restartDelay)
		if !wait.Sleep(ctx, restartDelay) {
			return nil
		}
	}
}

func (m *serverMachine) runServer(ctx context.Context, nodeHost host.Host) error {
	for m.isDelisted.Load() {
		if !wait.Sleep(ctx, pollInterval) {
			return nil
		}
	}
	directory, err := m.openDirectory()
	if err != nil {
		return err
	}
	config := server.Config{Directory: directory, StateDirectory: coordinatorStateDirectory, Host: nodeHost, Logger: m.logger}
	if m.role == originRole {
		config.Origin, config.StateDirectory = &server.OriginConfig{Index: m.number}, stateDirectory
	}
	var observer coordinator.Observer
	if m.hasCoordinator {
		config.Coordinator = &server.CoordinatorConfig{Index: m.number}
		if m.number == 0 {
			observer = &m.swarm.evidence
		}
	}
	running, err := server.Open(ctx, config)
	if err == nil {
		m.running.Store(running)
		err = running.Run(ctx, observer)
		m.running.Store(nil)
	}
	if m.isDelisted.Load() {
		return nil // It may exit once the catalog lacks it.
	}
	return err
}

func (m *serverMachine) openDirectory() (*operator.Directory, error) {
	if m.keysPath != "" {
		return operator.OpenWithoutBucket(m.keysPath)
	}
	return operator.Open(m.swarm.operator.Path)
}

// moveOrigin gives the origin of target another port, under the name that it has had from the start.
func (s *swarm) moveOrigin(target *machine) {
	s.servers[slices.IndexFunc(s.servers, func(m *serverMachine) bool { return m.machine == target })].moveCount.Add(1)
	s.applyServerList(nil)
	s.sleepThroughOutage(target, catalogAllowance)
}

// listServerAddresses returns the servers that pollen.toml must list.
func (s *swarm) listServerAddresses() (origins, coordinators []string) {
	for _, m := range s.servers {
		if m.role == originRole && !m.isDelisted.Load() {
			origins = append(origins, fmt.Sprint(m.name, domain, ":", firstOriginPort+m.moveCount.Load()))
		}
		if m.hasCoordinator && !m.isDelisted.Load() {
			coordinators = append(coordinators, m.name+domain+coordinatorPort)
		}
	}
	return origins, coordinators
}

// delistServer removes the last origin or coordinator from pollen.toml. The operator later stops
// that server or discards its disk, and then adds it again.
func (s *swarm) delistServer(fault Fault, random *rand.Rand) {
	m := s.servers[slices.IndexFunc(s.servers, func(m *serverMachine) bool { return m.name == fault.Machine })]
	m.isDelisted.Store(true)
	s.applyServerList(random)
	s.sleepThroughOutage(m.machine, drawFaultDuration(random))
	fault.Kind = drawElement(random, []FaultKind{Restart, Wipe})
	s.replaceProcess(fault, m.machine, random)
	m.stopProcess()
	m.isDelisted.Store(false)
	s.applyServerList(random)
	m.startProcess()
}

// applyServerList gives the origins unequal shares, or equal ones if random is nil.
func (s *swarm) applyServerList(random *rand.Rand) {
	addresses, coordinators := s.listServerAddresses()
	var origins []map[string]any
	remainingShare := 1.0
	for index, address := range addresses {
		share := remainingShare
		if random == nil {
			share = 1 / float64(len(addresses))
		} else if index < len(addresses)-1 {
			share *= drawLogUniform(random, 0.3, 0.7)
		}
		host, _, _ := net.SplitHostPort(address)
		name := fmt.Sprint(host, ":", firstOriginPort)
		origins, remainingShare = append(origins, map[string]any{"name": name, "address": address, "share": share}), remainingShare-share
	}
	s.applySettings(map[string]any{"origins": origins, "coordinators": coordinators}, s.operator.Apply)
}
