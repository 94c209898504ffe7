package systemsim

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/peer/discovery"
	"pollen/internal/platform/host"
	"pollen/internal/platform/outbox"
	"pollen/internal/platform/statistics"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

var (
	onlineCount      = flag.Int("online-members", 60, "number of members that run in the tests of documents")
	invitedCount     = flag.Int("invited-members", 120_000, "number of members in their catalog, which sets the intervals")
	settleTime       = flag.Duration("settle", 2*time.Minute, "time before a change in which their reports become rarer")
	idleBudget       = flag.Int("idle-budget", fullBudget, "budget in bytes per second once they are idle")
	coordinatorCount = flag.Int("coordinators", 2, "number of their coordinators")
)

const fullBudget = 20e6

func TestCatalogHistories(t *testing.T) {
	runSeeds(t, 3, 1, func(t *testing.T, seed uint64) { checkHistory(t, DrawCatalogPlan(seed)) }, 109, 169, 399)
}

// audience is the product's servers and operator, with members that run only the discovery service. A third are public.
type audience struct {
	*swarm
	t         *testing.T
	authority *identity.Authority
	random    *rand.Rand
	listeners []*listener
	tasks     sync.WaitGroup
	ctx       context.Context
	// isTradingDisabled makes members idle from their start.
	isTradingDisabled bool
}

// listener is a member that has partners, unless it is idle, but makes no swap.
type listener struct {
	*discovery.Service
	number   identity.MemberID
	machine  *simnet.Host
	isIdle   atomic.Bool
	partners sync.Map // the *transport.Conn of each identity.MemberID
	// connections has every *transport.Conn as a key. Two members that dial each other at once have two, of which partners has one.
	connections sync.Map
	linkCount   atomic.Int64
}

// runAudience calls run once the servers have started. prepare precedes that.
func runAudience(t *testing.T, prepare, run func(*audience)) {
	if testing.Short() {
		t.Skip("TestCatalogHistories covers the same code in less time")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(Plan{
			Seed: 1, PackSize: 1 << 16, FileCount: 1, Budget: fullBudget, SharesFirstServer: true,
			Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, *coordinatorCount), Members: make([]MachinePlan, 1),
		}, t.TempDir(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		a := &audience{swarm: s, t: t, random: rand.New(rand.NewPCG(1, 1)), ctx: ctx}
		defer func() {
			cancel()
			a.tasks.Wait()
			for _, server := range s.servers {
				server.stopProcess()
			}
			s.network.Close()
		}()
		_, inviteErr := roster.AddMembers(s.operator, *invitedCount-1)
		a.authority, err = s.operator.LoadAuthority()
		a.requireNoError(errors.Join(inviteErr, err))
		prepare(a)
		for _, server := range s.servers {
			server.startProcess()
		}
		time.Sleep(10 * time.Second)
		run(a)
		if violations := s.evidence.observed.Violations; len(violations) > 0 {
			t.Error(violations)
		}
	})
}

func (a *audience) requireNoError(err error) {
	if a.t.Helper(); err != nil {
		a.t.Fatal(err)
	}
}

// drawMembers returns each member with probability share. It omits those that run, unless includesOnline.
func (a *audience) drawMembers(share float64, includesOnline bool) []identity.MemberID {
	return slices.DeleteFunc(slices.Collect(a.operator.Catalog().Members()), func(member identity.MemberID) bool {
		return a.random.Float64() >= share || !includesOnline && int(member) <= *onlineCount
	})
}

// addLargeSets revokes a tenth of the members, and puts a twentieth in a group.
func (a *audience) addLargeSets() {
	list, err := a.selectMembers(a.drawMembers(0.05, true))
	if err == nil {
		_, err = roster.SetGroup(a.operator, "press", list, true)
	}
	a.requireNoError(err)
	a.revokeMembers(a.drawMembers(0.1, false)...)
}

// startListeners returns when the members have had time to find their partners. With isIdle they then leave those, as complete members do.
func (a *audience) startListeners(isIdle bool) {
	const arrivalPeriod = 30 * time.Second
	for index := range *onlineCount {
		time.Sleep(arrivalPeriod / time.Duration(*onlineCount))
		link := simnet.Link{Delay: drawLogUniform(a.random, 5*time.Millisecond, 80*time.Millisecond), Loss: 0.003, UplinkBytesPerSecond: 400e3, QueueDuration: time.Second}
		machine := a.network.AddHost(simnet.HostConfig{Link: link, NAT: []simnet.NAT{simnet.NoNAT, simnet.PortPreserving, simnet.PortPreserving}[index%3]})
		l := &listener{number: identity.MemberID(index + 1), machine: machine}
		a.listeners = append(a.listeners, l)
		l.isIdle.Store(a.isTradingDisabled)
		a.startListener(l, host.Host{Network: machine.NewProcess()})
	}
	time.Sleep(arrivalPeriod)
	if !isIdle {
		return
	}
	for _, l := range a.listeners {
		l.isIdle.Store(true)
		l.NotifyChange()
	}
	time.Sleep(10 * time.Second)
	for _, l := range a.listeners {
		for conn := range l.connections.Range {
			conn.(*transport.Conn).Close()
		}
	}
	if *idleBudget != fullBudget {
		time.Sleep(*settleTime / 2)
		a.applySettings(map[string]any{"budget": fmt.Sprint(*idleBudget, "B/s")}, a.operator.Apply)
	}
}

func (a *audience) startListener(l *listener, machine host.Host) {
	const partnerCount = 4
	current := a.operator.Catalog()
	content := wire.ContentID(current.Manifest.ContentID())
	device, err := identity.NewDevice(a.authority.Invite(l.number, current.Coordinators), cryptorand.Reader)
	a.requireNoError(err)
	endpoint, err := transport.Listen(transport.Config{Identity: device, Host: machine, Address: ":7410"})
	a.requireNoError(err)
	ctx, cancel := context.WithCancel(a.ctx)
	l.Service = discovery.New(discovery.Config{
		Endpoint: endpoint, Identity: device, Host: machine, Logger: slog.New(slog.DiscardHandler),
		Report: func() wire.Report {
			return wire.Report{Content: content, TradesPack: !l.isIdle.Load(), UploadRate: 400e3}
		},
		OnCatalog: func(received *catalog.Catalog) {
			if received.IsRevoked(l.number) {
				cancel()
			}
		},
	})
	a.tasks.Go(func() {
		if err := errors.Join(l.Run(ctx), endpoint.Close()); err != nil {
			a.t.Error(err)
		}
	})
	a.tasks.Go(func() {
		for conn, err := endpoint.Accept(ctx); err == nil; conn, err = endpoint.Accept(ctx) {
			a.tasks.Go(func() { l.serveConnection(conn, content, false) })
		}
	})
	a.tasks.Go(func() {
		isPartner := func(member identity.MemberID) bool {
			_, exists := l.partners.Load(member)
			return exists
		}
		for wait.Sleep(ctx, time.Second) && !l.isIdle.Load() {
			if l.linkCount.Load() >= partnerCount {
				continue
			}
			connectContext, cancel := context.WithTimeout(ctx, 5*time.Second)
			if conn, err := l.Connect(connectContext, content, isPartner); err == nil {
				a.tasks.Go(func() { l.serveConnection(conn, content, true) })
			}
			cancel()
		}
	})
}

func (l *listener) serveConnection(conn *transport.Conn, content wire.ContentID, isInitiator bool) {
	defer conn.Close()
	if isInitiator {
		_ = conn.Send(&wire.Handshake{})
	} else if first, _ := conn.Receive(); first == nil {
		return
	} else if info, isInfo := first.(*wire.PeerInfo); isInfo && l.AnswerPoll(conn, info) {
		return
	}
	if l.isIdle.Load() {
		return
	}
	queue := outbox.New(conn, 64, conn.Send)
	defer queue.Close()
	link := l.Attach(conn, content, func(message wire.Message) { queue.Enqueue(message) })
	defer link.Close()
	l.partners.Store(conn.Remote().Member, conn)
	l.connections.Store(conn, nil)
	l.linkCount.Add(1)
	defer l.linkCount.Add(-1)
	for message, err := conn.Receive(); err == nil && !l.Catalog().IsRevoked(conn.Remote().Member); message, err = conn.Receive() {
		link.Handle(message)
	}
}

// imitateSwaps gives partners traffic, without which members behind NAT would ask a server for their address.
func (a *audience) imitateSwaps(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		for _, l := range a.listeners {
			for _, conn := range l.partners.Range {
				_ = conn.(*transport.Conn).Send(&wire.Confirm{}) // It may have ended.
			}
		}
	}
}

// sumEgress returns what the servers have sent to members, divided by their number, and to each other.
func (a *audience) sumEgress() (perMember, betweenServers float64) {
	for _, server := range a.servers {
		perMember += float64(server.network.SentBytes())
		for _, other := range a.servers {
			betweenServers += float64(server.network.SentBytesTo(other.network.Address()))
		}
	}
	return (perMember - betweenServers) / float64(*onlineCount), betweenServers
}

// checkArrival requires that hasArrived holds for every member within documentBound.
func (a *audience) checkArrival(hasArrived func(*listener) bool) {
	start, delays := time.Now(), slices.Repeat([]float64{math.Inf(1)}, len(a.listeners))
	for time.Since(start) < documentBound && math.IsInf(slices.Max(delays), 1) {
		time.Sleep(time.Second)
		for index, l := range a.listeners {
			if math.IsInf(delays[index], 1) && hasArrived(l) {
				delays[index] = time.Since(start).Seconds()
			}
		}
	}
	a.t.Logf("p50=%.0f p99=%.0f max=%.0f", statistics.Percentile(delays, 50), statistics.Percentile(delays, 99), slices.Max(delays))
	if slices.Max(delays) > documentBound.Seconds() {
		a.t.Errorf("a member lacks the change after %v", documentBound)
	}
}

// measureEgress returns what the servers send for each member during run, and to each other.
func (a *audience) measureEgress(run func()) (perMember, betweenServers float64) {
	startBytes, startServerBytes := a.sumEgress()
	run()
	perMember, betweenServers = a.sumEgress()
	return perMember - startBytes, betweenServers - startServerBytes
}

// measureChange returns the mean egress for a member until all have confirmed a change of the catalog,
// less that of as long a time afterwards, and the median without that deduction.
func (a *audience) measureChange(change func()) (addedBytes, medianBytes float64) {
	const lastPushDelay, maxIdleRate = 15 * time.Second, 5
	time.Sleep(*settleTime)
	defer wait.StartTask(a.ctx, a.imitateSwaps)()
	time.Sleep(time.Second)
	start, sentBytes := time.Now(), make([]float64, len(a.listeners))
	addSentBytes := func(sign float64) {
		for index, l := range a.listeners {
			for _, server := range a.servers {
				sentBytes[index] += sign * float64(server.network.SentBytesTo(l.machine.Address()))
			}
		}
	}
	addSentBytes(-1)
	memberBytes, serverBytes := a.measureEgress(func() {
		change()
		a.checkArrival(a.hasCatalog)
		time.Sleep(catalogsync.ComputeConfirmationPeriod(a.operator.Catalog()) + lastPushDelay)
	})
	addSentBytes(1)
	duration, medianBytes := time.Since(start), float64(statistics.Percentile(sentBytes, 50))
	laterBytes, laterServerBytes := a.measureEgress(func() { time.Sleep(duration) })
	a.t.Logf("catalog_bytes=%d seconds=%.0f median_bytes=%.0f member_bytes=%.0f later_member_bytes=%.0f server_bytes=%.0f later_server_bytes=%.0f",
		len(a.operator.Catalog().Signed()), duration.Seconds(), medianBytes, memberBytes, laterBytes, serverBytes, laterServerBytes)
	if rate := laterBytes / duration.Seconds(); a.listeners[0].isIdle.Load() && rate > maxIdleRate {
		a.t.Errorf("an idle member costs %.1f bytes a second, expected at most %v", rate, maxIdleRate)
	}
	return memberBytes - laterBytes, medianBytes
}

func (a *audience) hasCatalog(l *listener) bool {
	return l.Catalog() != nil && l.Catalog().IsSame(a.operator.Catalog())
}

func (a *audience) revokeOne() {
	for member := identity.MemberID(*invitedCount / 2); ; member++ {
		if !a.operator.Catalog().IsRevoked(member) {
			_, err := roster.Revoke(a.operator, fmt.Sprint(member))
			a.requireNoError(err)
			return
		}
	}
}

func (a *audience) expectAtMost(actualBytes, expectedBytes float64) {
	if a.t.Helper(); actualBytes > expectedBytes {
		a.t.Errorf("the servers sent %.0f bytes for each member, expected at most %.0f", actualBytes, expectedBytes)
	}
}

func TestOneRevocationCostsLittleEgress(t *testing.T) {
	for name, test := range map[string]struct {
		isIdle         bool
		maxMedianBytes float64
	}{"idle": {true, 1000}, "trading": {false, 250}} {
		t.Run(name, func(t *testing.T) {
			runAudience(t, (*audience).addLargeSets, func(a *audience) {
				a.startListeners(test.isIdle)
				addedBytes, medianBytes := a.measureChange(a.revokeOne)
				a.expectAtMost(addedBytes, 1000)
				a.expectAtMost(medianBytes, test.maxMedianBytes)
			})
		})
	}
}

// The second amendment waits for the first one's share of the budget.
func TestShopsRevocationCostsLittleEgress(t *testing.T) {
	var key *operator.ShopKey
	runAudience(t, func(a *audience) {
		var err error
		a.addLargeSets()
		key, err = a.operator.IssueShopKey()
		a.requireNoError(err)
	}, func(a *audience) {
		a.startListeners(true)
		shop := a.operator.NewShopLog()
		members := slices.DeleteFunc(a.drawMembers(0.02, false), a.operator.Catalog().IsRevoked)
		revoke := func(members ...identity.MemberID) {
			_, err := shop.Update(a.ctx, true, func(transaction *operator.ShopTransaction) {
				transaction.Key = key
				for _, member := range members {
					_, err := transaction.Revoke(roster.Person{Member: member})
					a.requireNoError(err)
				}
			})
			a.requireNoError(err)
		}
		revoke(members[2:min(len(members), 2000)]...)
		addedBytes, _ := a.measureChange(func() {
			revoke(members[0])
			time.Sleep(2 * time.Second)
			revoke(members[1])
		})
		if a.expectAtMost(addedBytes, 1000); !a.listeners[0].Catalog().IsRevoked(members[1]) {
			t.Error("the amendment lacks the revocation")
		}
	})
}

// The servers send a few copies for each coordinator, whatever the number of members.
func TestLargeRevocationTravelsBetweenMembers(t *testing.T) {
	for name, isIdle := range map[string]bool{"idle": true, "trading": false} {
		t.Run(name, func(t *testing.T) {
			runAudience(t, func(*audience) {}, func(a *audience) {
				a.startListeners(isIdle)
				members := a.drawMembers(0.1, true)
				addedBytes, _ := a.measureChange(func() { a.revokeMembers(members...) })
				a.expectAtMost(addedBytes, 1000+a.computeSeedBytes())
			})
		})
	}
}

// computeSeedBytes returns the share of one member in the copies that may come from the servers.
func (a *audience) computeSeedBytes() float64 {
	const copiesPerCoordinator = 8
	return float64(copiesPerCoordinator**coordinatorCount*len(a.operator.Catalog().Signed())) / float64(*onlineCount)
}

func TestNewMembersTakeALargeCatalogFromMembers(t *testing.T) {
	const registrationBytes = 4500
	runAudience(t, (*audience).addLargeSets, func(a *audience) {
		a.isTradingDisabled = true
		a.startListeners(true)
		sentBytes, _ := a.sumEgress()
		t.Logf("catalog_bytes=%d member_bytes=%.0f", len(a.operator.Catalog().Signed()), sentBytes)
		a.expectAtMost(sentBytes, registrationBytes+a.computeSeedBytes()/2)
		if slices.ContainsFunc(a.listeners, func(l *listener) bool { return !a.hasCatalog(l) || !l.IsRegistered() || !l.IsConfirmed(l.Catalog()) }) {
			t.Error("a member lacks the catalog, its registration or the confirmation")
		}
	})
}

// Only the last member, which is behind NAT, reaches a server before all of them fail.
func TestRevocationSpreadsWithoutServers(t *testing.T) {
	for name, isIdle := range map[string]bool{"idle": true, "trading": false} {
		t.Run(name, func(t *testing.T) {
			runAudience(t, (*audience).addLargeSets, func(a *audience) {
				a.startListeners(isIdle)
				informed := a.listeners[len(a.listeners)-1]
				side := []*simnet.Host{informed.machine}
				for _, server := range a.servers {
					side = append(side, server.network)
				}
				a.network.Partition(side...)
				for a.revokeOne(); !a.hasCatalog(informed); {
					time.Sleep(100 * time.Millisecond)
				}
				for _, server := range a.servers {
					server.process.closeSockets = (*simnet.Process).LosePower
					server.disk.Crash()
				}
				time.Sleep(time.Second)
				a.network.Heal()
				a.checkArrival(a.hasCatalog)
			})
		})
	}
}

func TestKeyReachesALargeAudienceWhoseCoordinatorFailsSilently(t *testing.T) {
	const keyRequestShare = 1.0 / 3 // with reports and checks of addresses
	var release time.Time
	runAudience(t, func(a *audience) {
		release = time.Now().Add(*settleTime + 3*time.Minute)
		target := publish.PackOptions{Name: publicPack, Embargoes: []string{"*"}, ReleaseTime: release, OutsidePaths: a.versions[0].listPaths()}
		_, err := publish.Pack(a.ctx, a.operator, target, a.publications[0].Directory(), manifest.BuildOptions{Deadline: release})
		a.requireNoError(err)
	}, func(a *audience) {
		const window = 30 * time.Second
		a.startListeners(true)
		time.Sleep(time.Until(release) - window - time.Second)
		requestBytes, _ := a.measureEgress(func() { time.Sleep(window) })
		share := requestBytes * float64(*invitedCount) / window.Seconds() / float64(*idleBudget)
		if t.Logf("request_budget_share=%.3f", share); share > keyRequestShare {
			t.Errorf("the requests of all members would take %.2f of the budget, expected at most %v", share, keyRequestShare)
		}
		for _, failing := range a.servers[len(a.servers)-max(len(a.servers)/3, 1):] {
			failing.process.closeSockets = (*simnet.Process).LosePower
			failing.disk.Crash()
		}
		time.Sleep(time.Second)
		keyBytes, _ := a.measureEgress(func() { a.checkArrival(func(l *listener) bool { return l.ReleasedKeys().Len() == 1 }) })
		t.Logf("member_bytes=%.0f", keyBytes)
	})
}
