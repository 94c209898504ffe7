package systemsim

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
)

// These faults aim at the budget and the total. Each has a server as its machine.
const (
	// CrowdRestart stops a coordinator, and CrowdCrash kills it, while every absent member is registered there.
	CrowdRestart FaultKind = "crowd-restart"
	CrowdCrash   FaultKind = "crowd-crash"
	// LeaseRestore restores an image of the first origin, and keeps the other origin, whose newer lease that lacks, from reaching it.
	// That origin may have no fault of its own.
	LeaseRestore FaultKind = "lease-restore"
	// RaiseRestore restores an image of the first origin from before a raise of the budget that has been undone.
	RaiseRestore FaultKind = "raise-restore"
	// Reweighting changes the shares while an origin hears from no server and no command. Each server of its plan has only its keys.
	Reweighting FaultKind = "reweighting"
)

const (
	// A registration takes about registrationBytes of the budget.
	registrationBytes = 2500
	// lowBudgetDivisor gives the budget before and after the raise of a RaiseRestore.
	lowBudgetDivisor = 8
)

// injectBudgetFault does nothing for a fault of another kind.
func (s *swarm) injectBudgetFault(fault Fault, m *machine, random *mathrand.Rand) {
	switch fault.Kind {
	case CrowdRestart, CrowdCrash:
		s.restartWithCrowd(fault, m, random)
	case LeaseRestore:
		other := s.servers[1]
		other.stopProcess() // It returns its lease.
		s.restoreImage(m, func() {
			other.startProcess()
			time.Sleep(drawLogUniform(random, time.Second, 5*time.Second))
			other.network.BlockReceiver(m.network)
		})
		s.sleepThroughOutage(nil, fault.Duration)
		other.network.BlockReceiver(nil)
	case RaiseRestore:
		applyBudget := func(bytesPerSecond int) {
			s.applySettings(map[string]any{"budget": fmt.Sprint(bytesPerSecond, "B/s")}, s.operator.Apply)
			s.sleepThroughOutage(nil, catalogAllowance)
		}
		applyBudget(s.plan.Budget / lowBudgetDivisor)
		s.restoreImage(m, func() {
			applyBudget(s.plan.Budget)
			time.Sleep(drawLogUniform(random, 100*time.Millisecond, 4*time.Second))
			applyBudget(s.plan.Budget / lowBudgetDivisor)
		})
		s.sleepThroughOutage(nil, fault.Duration)
		applyBudget(s.plan.Budget)
	case Reweighting:
		setBlocked := func(target *simnet.Host) {
			for _, other := range s.servers {
				other.network.BlockReceiver(target)
			}
			s.operatorHost.BlockReceiver(target)
		}
		s.beginCommand()() // A server that has just started needs the log.
		time.Sleep(catalogAllowance)
		setBlocked(m.network)
		for range 2 {
			s.applyServerList(random)
			s.sleepThroughOutage(nil, fault.Duration/2)
		}
		setBlocked(nil)
	}
}

// restoreImage saves an image of m, calls action, and then starts m from that image.
func (s *swarm) restoreImage(m *machine, action func()) {
	image, imageTime := m.disk.Clone(), time.Now()
	action()
	m.process.closeSockets = (*simnet.Process).LosePower
	m.disk.Crash()
	m.stopProcess()
	m.replaceDisk(image, audit.DiskFault{Kind: audit.DiskRolledBack, SnapshotTime: imageTime, IsAtomic: true})
	m.bootSystem()
	m.startProcess()
}

// restartWithCrowd registers the absent members with m, and replaces its process after fault.Duration.
func (s *swarm) restartWithCrowd(fault Fault, m *machine, random *mathrand.Rand) {
	authority, err := s.operator.LoadAuthority()
	if err != nil {
		s.evidence.addViolation(Liveness, "invite the crowd: %v", err)
		return
	}
	sockets := s.network.AddHost(simnet.HostConfig{Link: simnet.Link{Delay: 10 * time.Millisecond}}).NewProcess()
	var registrations sync.WaitGroup
	defer registrations.Wait()
	defer sockets.Crash()
	for index := range s.plan.AbsentMemberCount {
		invitation := authority.Invite(identity.MemberID(len(s.members)+1+index), nil)
		registrations.Go(func() {
			if err := s.holdRegistration(sockets, invitation, netip.MustParseAddrPort(m.network.Address().String()+coordinatorPort)); err != nil {
				s.evidence.addViolation(Liveness, "member %d of the crowd has not registered: %v", invitation.Member, err)
			}
		})
		time.Sleep(2 * registrationBytes * time.Second / time.Duration(s.plan.Budget))
	}
	time.Sleep(fault.Duration)
	fault.Kind, fault.Duration = map[FaultKind]FaultKind{CrowdRestart: Restart, CrowdCrash: Crash}[fault.Kind], drawLogUniform(random, 20*time.Millisecond, time.Second)
	s.replaceProcess(fault, m, random)
}

// holdRegistration registers a member that trades nothing, and returns nil once the coordinator has closed its connection.
func (s *swarm) holdRegistration(sockets *simnet.Process, invitation *identity.Invitation, coordinator netip.AddrPort) error {
	device, err := identity.NewDevice(invitation, rand.Reader)
	if err != nil {
		return err
	}
	socket, err := sockets.DialTCP(context.Background(), netip.AddrPort{}, coordinator)
	if err != nil {
		return err
	}
	defer socket.Close()
	config := device.TLSConfig()
	config.NextProtos = []string{wire.Protocol}
	conn := tls.Client(socket, config)
	frame, err := wire.Append(nil, &wire.Register{})
	if err == nil {
		_, err = conn.Write(frame)
	}
	for decoder, isRegistered := new(wire.Decoder), false; err == nil && !isRegistered; {
		var message wire.Message
		message, err = decoder.Decode(conn)
		_, isRegistered = message.(*wire.RegisterResponse)
	}
	if err == nil {
		_, _ = io.Copy(io.Discard, conn) // Every end of the connection is expected.
	}
	return err
}
