package loan_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/loan"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

const (
	testBudget = 900_000 // bytes per second; about the least with a window of 10 s
	// saturating is a demand that no server's portion meets.
	saturating     = 10 * testBudget
	serverPort     = 7400
	sampleInterval = 100 * time.Millisecond
)

// fixture runs servers that send padding to a sink each, and counts the bytes on their wires.
type fixture struct {
	t                     *testing.T
	network               *simnet.Network
	authority             *identity.Authority
	catalogs              *catalog.Holder
	origins, coordinators []*server
	// samples has the sum of all servers' counts after each sampleInterval.
	samples []int64
}

type server struct {
	*fixture
	role          identity.Role
	machine, sink *simnet.Host
	demand        atomic.Int64 // bytes per second
	limiter       *budget.Limiter
	refusesLinks  atomic.Bool
	// wallLead and localLead are how far those clocks are ahead of the monotonic one, in nanoseconds.
	wallLead, localLead atomic.Int64
	stop                func()
}

func (s *server) getAddress() string {
	return netip.AddrPortFrom(s.machine.Address(), serverPort).String()
}

func (s *server) WallTime() time.Time { return time.Now().Add(time.Duration(s.wallLead.Load())) }

func (s *server) LocalTime() time.Duration {
	return time.Duration(time.Now().UnixNano() + s.localLead.Load())
}

func newFixture(t *testing.T, originCount, coordinatorCount int, delay time.Duration) *fixture {
	f := &fixture{t: t, network: simnet.New(1), authority: identitytest.NewAuthority(t), samples: []int64{0}}
	t.Cleanup(f.network.Close)
	content := catalog.Catalog{Sequence: 1, Budget: testBudget}
	for index := range originCount + coordinatorCount {
		added := &server{fixture: f, role: identity.RoleCoordinator, machine: f.network.AddHost(simnet.HostConfig{Link: simnet.Link{Delay: delay}})}
		if added.sink = f.startSink(); index < originCount {
			added.role, f.origins = identity.RoleOrigin, append(f.origins, added)
			added.demand.Store(saturating)
			content.Origins = append(content.Origins, catalog.Origin{Address: added.getAddress(), Share: 1 / float64(originCount)})
		} else {
			f.coordinators, content.Coordinators = append(f.coordinators, added), append(content.Coordinators, added.getAddress())
		}
	}
	signed, err := catalog.Sign(f.authority, content)
	if err != nil {
		t.Fatal(err)
	}
	f.catalogs = catalog.NewHolder(f.authority.PublicKey())
	f.catalogs.Add(signed)
	for _, added := range f.listServers() {
		added.start()
		t.Cleanup(func() { added.stop() })
	}
	return f
}

func (f *fixture) listServers() []*server {
	return slices.Concat(f.origins, f.coordinators)
}

func (f *fixture) startSink() *simnet.Host {
	machine := f.network.AddHost(simnet.HostConfig{})
	process := machine.NewProcess()
	listener, err := process.ListenTCP(fmt.Sprint(":", serverPort))
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(process.Crash)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { _, _ = io.Copy(io.Discard, conn) }() // It ends with the process.
		}
	}()
	return machine
}

// start runs a new process, which stop ends as a loss of power does.
func (s *server) start() {
	process, limiter := s.machine.NewProcess(), budget.NewLimiter(0, nil)
	s.limiter = limiter
	getAddressIf := func(role identity.Role) func() string {
		return func() string { return map[identity.Role]string{s.role: s.getAddress()}[role] }
	}
	divider := loan.NewDivider(loan.Config{
		Catalogs: s.catalogs, Limiter: limiter, Host: host.Host{Clock: s}, ComputeBudget: func(current *catalog.Catalog) int64 { return current.Budget },
		HasCoordinator: s.role == identity.RoleCoordinator, GetOriginAddress: getAddressIf(identity.RoleOrigin), GetCoordinatorAddress: getAddressIf(identity.RoleCoordinator),
	})
	endpoint, err := transport.Listen(transport.Config{
		Identity: identitytest.NewServer(s.t, s.authority, s.role), Host: host.Host{Network: process}, Address: fmt.Sprint(":", serverPort), Meter: limiter,
	})
	if err != nil {
		s.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { limiter.Run(ctx) })
	tasks.Go(func() { divider.Run(ctx) })
	tasks.Go(func() { s.sendPadding(ctx, process, limiter) })
	if s.role == identity.RoleCoordinator {
		tasks.Go(func() { divider.MaintainLinks(ctx, endpoint) })
	} else {
		divider.SetOriginRate(testBudget / int64(len(s.origins)))
		tasks.Go(func() { divider.OfferLinks(ctx, endpoint) })
	}
	tasks.Go(func() { s.acceptLinks(ctx, endpoint, divider, &tasks) })
	s.stop = sync.OnceFunc(func() {
		process.LosePower()
		cancel()
		_ = endpoint.Close() // Its sockets are gone.
		tasks.Wait()
	})
}

func (s *server) acceptLinks(ctx context.Context, endpoint *transport.Endpoint, divider *loan.Divider, tasks *sync.WaitGroup) {
	for conn, err := endpoint.Accept(ctx); err == nil; conn, err = endpoint.Accept(ctx) {
		tasks.Go(func() {
			defer conn.Close()
			switch first, err := conn.Receive(); {
			case err != nil || s.refusesLinks.Load():
			case s.role == identity.RoleOrigin:
				_ = divider.ServeLink(conn, first.(*wire.LoanLink)) // Every link ends with an error.
			default:
				_ = divider.AcceptOffer(ctx, conn, first.(*wire.LoanLink)) // The fractions show a failure.
			}
		})
	}
}

// sendPadding writes at the rate of the demand, as far as limiter admits that.
func (s *server) sendPadding(ctx context.Context, process *simnet.Process, limiter *budget.Limiter) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, sampleInterval) {
		socket, err := process.DialTCP(ctx, netip.AddrPort{}, netip.AddrPortFrom(s.sink.Address(), serverPort))
		if err != nil {
			continue
		}
		conn := limiter.WrapTCP(socket)
		stopClosing := context.AfterFunc(ctx, func() { _ = conn.Close() })
		for err == nil && ctx.Err() == nil {
			next := time.Now().Add(sampleInterval / 4)
			_, err = conn.Write(make([]byte, min(s.demand.Load()/40, 64<<10)))
			wait.Sleep(ctx, time.Until(next))
		}
		stopClosing()
		_ = conn.Close() // It has failed.
	}
}

func sumSentBytes(servers []*server) (byteCount int64) {
	for _, counted := range servers {
		byteCount += counted.machine.SentBytes()
	}
	return byteCount
}

// advanceTime checks the budget in every window, and returns the fraction of it that the origins and the coordinators have sent in duration.
func (f *fixture) advanceTime(duration time.Duration) (originFraction, coordinatorFraction float64) {
	f.t.Helper()
	originBytes, coordinatorBytes := sumSentBytes(f.origins), sumSentBytes(f.coordinators)
	window := budget.ComputeLimits(testBudget/int64(len(f.origins))).Window.Truncate(sampleInterval) + sampleInterval
	for range duration / sampleInterval {
		time.Sleep(sampleInterval)
		f.samples = append(f.samples, sumSentBytes(f.listServers()))
		last := len(f.samples) - 1
		if sentBytes := f.samples[last] - f.samples[max(last-int(window/sampleInterval), 0)]; float64(sentBytes) > testBudget*window.Seconds() {
			f.t.Fatalf("the servers sent %.4f times the budget in the %v before %v", float64(sentBytes)/testBudget/window.Seconds(), window, time.Duration(last)*sampleInterval)
		}
	}
	budgetBytes := testBudget * duration.Seconds()
	return float64(sumSentBytes(f.origins)-originBytes) / budgetBytes, float64(sumSentBytes(f.coordinators)-coordinatorBytes) / budgetBytes
}

func (f *fixture) setCoordinatorDemand(bytesPerSecond int64) {
	for _, coordinator := range f.coordinators {
		coordinator.demand.Store(bytesPerSecond / int64(len(f.coordinators)))
	}
}

// expectFractions lets the loans settle, and then requires at least these fractions of the budget.
func (f *fixture) expectFractions(description string, minOriginFraction, minCoordinatorFraction float64) {
	f.t.Helper()
	f.advanceTime(loan.Duration + time.Second)
	originFraction, coordinatorFraction := f.advanceTime(8 * time.Second)
	f.t.Logf("%s: origins %.3f, coordinators %.3f", description, originFraction, coordinatorFraction)
	if originFraction < minOriginFraction || coordinatorFraction < minCoordinatorFraction {
		f.t.Errorf("%s: the origins sent %.3f of the budget and the coordinators %.3f, expected at least %.2f and %.2f",
			description, originFraction, coordinatorFraction, minOriginFraction, minCoordinatorFraction)
	}
}

func TestBudgetFollowsTheDemand(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, 3, 10*time.Millisecond)
		f.expectFractions("idle coordinators", 0.96, 0)
		f.setCoordinatorDemand(saturating)
		f.expectFractions("saturated coordinators", 0.18, 0.76)
		f.setCoordinatorDemand(testBudget / 5)
		f.expectFractions("a fifth for the coordinators", 0.68, 0.2)
		f.setCoordinatorDemand(0)
		f.coordinators[0].stop()
		f.expectFractions("one coordinator lost", 0.93, 0)
		f.coordinators[0].start()
		f.origins[0].stop()
		f.setCoordinatorDemand(saturating)
		f.expectFractions("the origin lost", 0, 0.09)
	})
}

func TestSurvivorsBorrowTheShareOfLostCoordinatorsAndReturnIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, 3, 10*time.Millisecond)
		f.setCoordinatorDemand(saturating)
		f.coordinators[0].stop()
		f.advanceTime(loan.Duration) // The origin withholds the lost coordinator's share for that long, and the loans settle only afterwards.
		f.expectFractions("one coordinator lost", 0.18, 0.72)
		f.origins[0].stop()
		f.origins[0].start()
		f.advanceTime(loan.Duration)
		f.expectFractions("the origin restarted", 0.18, 0.72)
		f.coordinators[0].start()
		f.advanceTime(loan.Duration)
		f.expectFractions("the coordinator restarted", 0.18, 0.76)
		for index, coordinator := range f.coordinators {
			if actual, expected := coordinator.limiter.Portion().Rate, 0.95*loan.MaxFraction*testBudget/3; float64(actual) < expected {
				t.Errorf("coordinator %d has %d bytes per second, expected at least %.0f", index, actual, expected)
			}
		}
	})
}

func TestSumStaysWithinTheBudgetUnderUnevenDemand(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		random, f := rand.New(rand.NewPCG(1, 0)), newFixture(t, 1, 5, 20*time.Millisecond)
		for range 24 {
			if target := f.listServers()[max(random.IntN(10)-4, 0)]; random.IntN(2) == 0 { // Half of the restarts are the origin's.
				target.stop()
				target.start()
			}
			for _, coordinator := range f.coordinators {
				coordinator.demand.Store(int64(random.IntN(2)) * saturating)
			}
			f.advanceTime(time.Duration(1+random.IntN(60)) * sampleInterval)
		}
	})
}

func TestBurstsLeaveTheOriginMostOfWhatTheyDoNotUse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, 3, 10*time.Millisecond)
		defer wait.StartTask(t.Context(), func(ctx context.Context) { // as the acknowledgements of rate probes are charged
			const burstBytes, meanInterval = 9000, 50 * time.Millisecond
			for random := rand.New(rand.NewPCG(1, 2)); wait.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(meanInterval))); {
				f.coordinators[random.IntN(len(f.coordinators))].limiter.ChargeBytes(burstBytes)
			}
		})()
		f.setCoordinatorDemand(testBudget / 50)
		f.expectFractions("a fifth in bursts", 0.64, 0.01)
	})
}

func TestCoordinatorBorrowsFromAnOriginThatAcceptsNoConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, 1, 10*time.Millisecond)
		f.origins[0].refusesLinks.Store(true)
		f.setCoordinatorDemand(saturating)
		f.expectFractions("saturated", 0.18, 0.76)
	})
}

func TestSumStaysWithinTheBudgetThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		if testing.Short() && seed >= 1 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				f := newFixture(t, 1+random.IntN(2), 1+random.IntN(3), time.Duration(1+random.IntN(60))*time.Millisecond)
				for range 24 {
					target := f.listServers()[random.IntN(len(f.listServers()))]
					switch random.IntN(4) {
					case 0:
						target.stop()
						target.start()
					case 1:
						f.network.Partition(target.machine, target.sink)
					case 2:
						f.network.Heal()
					}
					f.setCoordinatorDemand([]int64{0, testBudget / 20, saturating}[random.IntN(3)])
					f.advanceTime(time.Duration(1+random.IntN(60)) * sampleInterval)
				}
			})
		})
	}
}

func TestResumedBorrowerReturnsToItsBaseShare(t *testing.T) {
	t.Parallel()
	for name, suspend := range map[string]func(*server){
		"suspend":                func(s *server) { s.localLead.Add(int64(7 * time.Second)) },
		"paused virtual machine": func(s *server) { s.wallLead.Add(int64(7 * time.Second)) },
	} {
		for demand, baseFraction := range map[int64]float64{saturating: loan.BaseFraction, 0: 1 - loan.BaseFraction} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 1, 1, 10*time.Millisecond)
				f.setCoordinatorDemand(demand)
				f.advanceTime(2 * loan.Duration)
				borrower, baseRate := map[int64]*server{saturating: f.coordinators[0], 0: f.origins[0]}[demand], int64(baseFraction*testBudget*1.001)
				formerRate := borrower.limiter.Portion().Rate
				borrower.machine.SetOffline(true)
				suspend(borrower)
				f.advanceTime(sampleInterval)
				if actual := borrower.limiter.Portion().Rate; actual > baseRate || formerRate <= baseRate {
					t.Errorf("%s of the %v: actual %d and then %d bytes per second, expected over and then at most %d", name, borrower.role, formerRate, actual, baseRate)
				}
			})
		}
	}
}
