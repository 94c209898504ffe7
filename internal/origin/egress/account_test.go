package egress

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

const (
	testLimit  = 20_000_000
	testBudget = 10_000
)

// fixture is an operator whose servers exchange leases by function calls.
type fixture struct {
	*testing.T
	authority *identity.Authority
	catalogs  *catalog.Holder
	// sentBytes is what the servers' limiters have admitted.
	sentBytes int64
}

// testServer is a machine that runs the origin at index.
type testServer struct {
	*Account
	fileSystem         disk.FS
	directory          string
	index              int
	bootTime           time.Time
	volatileFileSystem disk.FS // nil for the operating system's
	clockStep          time.Duration
	budget             units.Budget
	preparedDirectory  string
}

func newOrigin(index int, share float64) catalog.Origin {
	return catalog.Origin{Address: fmt.Sprintf("192.0.2.%d:1", index+1), Share: share}
}

func newSimulatedServer(index int) *testServer {
	return &testServer{fileSystem: disktest.New(), volatileFileSystem: disktest.New(), directory: "/state", index: index, bootTime: time.Now().Add(-time.Hour)}
}

func (s *testServer) WallTime() time.Time      { return time.Now().Add(s.clockStep) }
func (s *testServer) LocalTime() time.Duration { return time.Since(s.bootTime) }

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, authority: identitytest.NewAuthority(t)}
	f.catalogs = catalog.NewHolder(f.authority.PublicKey())
	f.signCatalog(func(next *catalog.Catalog) {
		next.Budget = testBudget
		next.Origins = []catalog.Origin{newOrigin(0, 0.4), newOrigin(1, 0.3), newOrigin(2, 0.3)}
	})
	return f
}

func (f *fixture) checkError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) signCatalog(change func(next *catalog.Catalog)) {
	var next catalog.Catalog
	if current := f.catalogs.Current(); current != nil {
		next = *current
	}
	next.Sequence++
	change(&next)
	signed, err := catalog.Sign(f.authority, next)
	f.checkError(err)
	f.catalogs.Add(signed)
}

func (f *fixture) signTotal(limit int64, accountID string) {
	f.signCatalog(func(next *catalog.Catalog) { next.EgressLimit, next.EgressAccount = limit, accountID })
}

// startProcess abandons the server's previous process, as a crash does.
func (f *fixture) startProcess(s *testServer) *testServer {
	self, err := f.authority.NewServer(identity.RoleOrigin)
	f.checkError(err)
	_ = disk.MakeDirectories(s.fileSystem, s.directory, 0o700) // One test expects the failure.
	ctx, cancel := context.WithCancel(f.Context())
	cancel()
	s.Account = Open(ctx, Config{
		Catalogs: f.catalogs, Limiter: budget.NewLimiter(1e9, nil), Identity: self, Address: newOrigin(s.index, 0).Address, StateDirectory: s.directory,
		Budget: s.budget, PreparedDirectory: s.preparedDirectory, OperatorDirectory: s.directory,
		Host: host.Host{FileSystem: s.fileSystem, VolatileFileSystem: s.volatileFileSystem, Clock: s, Network: offlineNetwork{}},
	})
	return s
}

// startFirstOrigin returns a server on the operating system's disk, whose account counts a total of testLimit.
func (f *fixture) startFirstOrigin() *testServer {
	directory := f.TempDir()
	id, err := PrepareAccount(directory)
	f.checkError(err)
	f.signTotal(testLimit, id)
	return f.startProcess(&testServer{fileSystem: disk.OS{}, directory: directory, bootTime: time.Now()})
}

// sendDatagrams renews the reservation once, and tries to send datagramCount datagrams of 10 kB.
func (f *fixture) sendDatagrams(s *testServer, datagramCount int) {
	s.reserveLocked()
	time.Sleep(10 * time.Millisecond) // The bucket fills.
	limiter := s.config.Limiter
	f.sentBytes -= limiter.SpentBytes()
	for range datagramCount {
		limiter.ChargeDatagram(10_000)
	}
	f.sentBytes += limiter.SpentBytes()
}

func (f *fixture) exchangeLease(first, other *testServer) error {
	request, err := other.buildRequest(other.computeFraction(f.catalogs.Current()))
	f.checkError(err)
	response, err := first.grantLease(request)
	f.checkError(err)
	return other.applyResponse(request, response)
}

func (f *fixture) checkRefusal(s *testServer, expected string) {
	f.Helper()
	previousBytes := f.sentBytes
	f.sendDatagrams(s, 1)
	if cause := s.Status().StopCause; cause == nil || !strings.Contains(cause.Error(), expected) || f.sentBytes > previousBytes {
		f.Errorf("actual %d bytes and cause %v, expected none and %q", f.sentBytes-previousBytes, cause, expected)
	}
}

func TestTotalHoldsAcrossCrashesAndRestarts(t *testing.T) {
	for name, test := range map[string]struct {
		datagramCount int
		isClosed      bool
		minShare      float64
	}{"crash within a reservation": {18, false, 0.65}, "crash at its end": {100, false, 0.95}, "restart": {18, true, 0.95}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			first := f.startProcess(newSimulatedServer(0))
			f.signTotal(testLimit, first.Status().Account)
			for first.Status().StopCause == nil && f.sentBytes <= testLimit {
				f.sendDatagrams(first, test.datagramCount)
				if test.isClosed {
					f.checkError(first.Close())
				}
				f.startProcess(first)
			}
			if cause := first.Status().StopCause; !errors.Is(cause, ErrSpent) || f.sentBytes > testLimit || float64(f.sentBytes) < test.minShare*testLimit {
				t.Errorf("%s: sent %d bytes until %v, expected at most %d and at least %v of that", name, f.sentBytes, cause, testLimit, test.minShare)
			}
			f.signTotal(2*testLimit, first.Status().Account)
			if f.sendDatagrams(first, 1); first.Status().StopCause != nil {
				t.Errorf("%s: with a higher total: %v", name, first.Status().StopCause)
			}
		})
	}
}

func TestFirstOriginWithoutItsCountRefusesUntilANewTotal(t *testing.T) {
	for expected, changeFile := range map[string]func(path string, backup []byte) error{
		"no stored count": func(path string, _ []byte) error { return os.Remove(path) },
		"damaged":         func(path string, backup []byte) error { return os.WriteFile(path, backup[1:], 0o600) },
		"was damaged":     func(path string, _ []byte) error { return os.Rename(path+".link", path) },
		"a copy":          func(path string, backup []byte) error { return disk.WriteFile(path, backup, 0o600) },
		"restored backup": func(path string, backup []byte) error { return os.WriteFile(path, backup, 0o600) },
	} {
		f := newFixture(t)
		first := f.startFirstOrigin()
		path := filepath.Join(first.directory, fileName)
		backup, err := os.ReadFile(path)
		f.checkError(errors.Join(err, os.Link(path, path+".link")))
		f.sendDatagrams(first, 10)
		f.checkError(errors.Join(first.Close(), changeFile(path, backup)))
		for range 2 {
			f.checkRefusal(f.startProcess(first), expected)
		}
		f.checkRefusal(first, "--new-total "+first.Status().Account)
		f.signTotal(testLimit, first.Status().Account)
		if f.sendDatagrams(first, 1); first.Status().StopCause != nil || first.Status().SentBytes == 0 {
			t.Errorf("%s: actual %+v under a new total, expected to send", expected, first.Status())
		}
	}
}

func TestUnwritableDirectoryStopsOnlyALimitedServer(t *testing.T) {
	f := newFixture(t)
	path := filepath.Join(t.TempDir(), "file")
	f.checkError(os.WriteFile(path, nil, 0o600))
	first := f.startProcess(&testServer{fileSystem: disk.OS{}, directory: path})
	if f.sendDatagrams(first, 1); f.sentBytes == 0 {
		t.Errorf("without a total: actual %+v, expected to send", first.Status())
	}
	f.signTotal(testLimit, first.Status().Account)
	f.checkRefusal(first, path)
}

func TestTimeBeforeTheMachineStartedCountsAtTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		first := f.startFirstOrigin()
		restartMachine := func(downtime time.Duration) {
			f.checkError(first.Close())
			time.Sleep(downtime)
			first.bootTime = time.Now()
			f.startProcess(first)
		}
		if restartMachine(time.Minute); first.Status().SentBytes != 60*testBudget {
			t.Errorf("after a minute: actual %+v, expected %d bytes", first.Status(), 60*testBudget)
		}
		restartMachine(time.Hour)
		f.checkRefusal(first, "restored disk image")
	})
}

func TestRollbackWithoutARebootIsRefused(t *testing.T) {
	for expected, keepsMarker := range map[string]bool{"rolled back to a snapshot": true, "may lack 1h0m0s": false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			first := f.startServers()[0]
			image := readImage(f, first)
			f.sendDatagrams(first, 10)
			f.checkError(first.Close())
			time.Sleep(time.Hour)
			if actual := f.startProcess(first).Status(); actual.SentBytes != f.sentBytes || actual.StopCause != nil {
				t.Errorf("after a stop of an hour: actual %+v, expected to continue from %d bytes", actual, f.sentBytes)
			}
			if !keepsMarker {
				first.volatileFileSystem = disktest.New()
			}
			f.checkError(disk.ReplaceFile(first.fileSystem, "/state/egress", image, 0o600))
			f.checkRefusal(f.startProcess(first), expected)
		})
	}
}

func TestForwardClockStepCountsAtTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		first := f.startServers()[0]
		first.clockStep = time.Minute
		if f.sendDatagrams(first, 0); first.Status().SentBytes != 60*testBudget {
			t.Errorf("after a step of a minute: actual %+v, expected %d bytes", first.Status(), 60*testBudget)
		}
		first.clockStep += time.Hour
		f.checkRefusal(first, "virtual machine")
	})
}

func TestCountOfFormat1IsContinued(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	f.signTotal(testLimit, "")
	encoded := binary.BigEndian.AppendUint64([]byte("pollen egress 1\n"), 12_345)
	f.checkError(os.WriteFile(filepath.Join(directory, "egress"), binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)), 0o600))
	for range 2 {
		first := f.startProcess(&testServer{fileSystem: disk.OS{}, directory: directory})
		if actual := first.Status(); actual.SentBytes != 12_345 || actual.StopCause != nil {
			t.Errorf("actual %+v, expected to continue from 12345 bytes", actual)
		}
		f.checkError(first.Close())
	}
}

func TestEitherSideOfALeaseDetectsTheOtherSidesRollback(t *testing.T) {
	for rolledBack := range 2 {
		f := newFixture(t)
		servers := f.startServers()
		image := readImage(f, servers[rolledBack])
		f.checkError(f.exchangeLease(servers[0], servers[1]))
		f.sendDatagrams(servers[1], 10)
		f.checkError(disk.ReplaceFile(servers[rolledBack].fileSystem, "/state/egress", image, 0o600))
		servers[rolledBack].volatileFileSystem = disktest.New() // The marker would reveal the rollback first.
		previousID := f.startProcess(servers[rolledBack]).state.ID
		if err := f.exchangeLease(servers[0], servers[1]); err == nil || servers[rolledBack].state.ID == previousID {
			t.Errorf("server %d: actual error %v, expected a refusal and a new account", rolledBack, err)
		}
	}
}

func TestShrunkLeaseCountsUntilItsHolderConfirms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		servers := f.startServers()
		for range rampRequestCount {
			f.checkError(f.exchangeLease(servers[0], servers[1]))
		}
		request, err := servers[1].buildRequest(0.001)
		f.checkError(err)
		_, err = servers[0].grantLease(request) // The response is lost.
		f.checkError(err)
		for range 100 {
			f.sendDatagrams(servers[0], 30)
			f.sendDatagrams(servers[1], 30)
		}
		if f.sentBytes > testLimit {
			t.Errorf("actual %d bytes, expected at most %d", f.sentBytes, testLimit)
		}
	})
}

func (f *fixture) startServers() (servers []*testServer) {
	for index := range f.catalogs.Current().Origins {
		servers = append(servers, f.startProcess(newSimulatedServer(index)))
	}
	f.signTotal(testLimit, servers[0].Status().Account)
	return servers
}

func readImage(f *fixture, s *testServer) []byte {
	image, err := disk.ReadFile(s.fileSystem, "/state/egress", maxFileSize)
	f.checkError(err)
	return image
}

func TestServersTogetherSpendNearlyAllOfTheTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		servers := f.startServers()
		for range 100 {
			_, _ = f.exchangeLease(servers[0], servers[1]), f.exchangeLease(servers[0], servers[2]) // They fail at the total.
			f.sendDatagrams(servers[0], 5)
			f.sendDatagrams(servers[1], 25)
		}
		if f.sentBytes < 0.97*testLimit || f.sentBytes > testLimit {
			t.Errorf("actual %d bytes with an idle third server, expected 97%% to 100%% of %d", f.sentBytes, testLimit)
		}
	})
}

func TestTotalHoldsInRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			servers, images := f.startServers(), map[*testServer][]byte{}
			var delayed []*wire.LeaseRequest
			for step := range 1500 {
				s, other, previousBytes := servers[random.IntN(3)], servers[1+random.IntN(2)], f.sentBytes
				switch event := random.IntN(300); {
				case event < 3:
					f.startProcess(s)
				case event == 3:
					other.fileSystem = disktest.New()
					f.startProcess(other)
				case event == 4:
					images[s] = readImage(f, s)
				case event == 5 && images[s] != nil && (s.index > 0 || seed%4 == 0):
					f.checkError(disk.ReplaceFile(s.fileSystem, "/state/egress", images[s], 0o600))
					if step%2 == 0 {
						time.Sleep(testLimit / testBudget * time.Second) // The limiters here ignore the budget.
						s.bootTime, s.volatileFileSystem = time.Now(), disktest.New()
					}
					f.startProcess(s)
				case event == 6:
					servers[1], servers[2] = servers[2], servers[1]
					servers[1].index, servers[2].index = 1, 2
					_, _ = f.startProcess(servers[1]), f.startProcess(servers[2])
				case event < 10:
					share := random.Float64()
					f.signCatalog(func(next *catalog.Catalog) {
						next.EgressLimit = testLimit/2 + random.Int64N(testLimit/2)
						next.Origins = []catalog.Origin{next.Origins[0], newOrigin(1, share), newOrigin(2, 1-share)}[:2+random.IntN(2)]
					})
				case event < 20:
					request, err := other.buildRequest(random.Float64())
					f.checkError(err)
					delayed = append(delayed, request)
				case event < 30 && len(delayed) > 0:
					_, err := servers[0].grantLease(delayed[random.IntN(len(delayed))])
					f.checkError(err)
				case event < 100:
					_ = f.exchangeLease(servers[0], other) // Most faults make it fail.
				default:
					f.sendDatagrams(s, random.IntN(30))
				}
				if limit := f.catalogs.Current().EgressLimit; f.sentBytes > max(limit, previousBytes) {
					t.Fatalf("seed %d, step %d: actual %d bytes, expected at most %d", seed, step, f.sentBytes, limit)
				}
			}
		})
	}
}

// The operator states what is spent at random times, from counts that are outdated, while servers crash and lose their disks.
func TestTotalCountsFromEachStatement(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
			servers, reported, maxShare := f.startServers(), map[string]int64{}, 0.0
			for step := range 1500 {
				s, other := servers[random.IntN(3)], servers[1+random.IntN(2)]
				switch event := random.IntN(300); {
				case event < 3:
					f.startProcess(s)
				case event == 3:
					other.fileSystem = disktest.New()
					f.startProcess(other)
				case event < 6:
					f.sentBytes = random.Int64N(testLimit)
					f.signCatalog(func(next *catalog.Catalog) {
						next.EgressStart = catalog.EgressStart{Counts: maps.Clone(reported), SpentBytes: f.sentBytes}
					})
				case event < 60:
					reported[s.Status().Account] = s.Status().SentBytes
				case event < 100:
					_ = f.exchangeLease(servers[0], other) // A spent total makes it fail.
				default:
					f.sendDatagrams(s, random.IntN(30))
				}
				if maxShare = max(maxShare, float64(f.sentBytes)/testLimit); maxShare > 1 {
					t.Fatalf("seed %d, step %d: actual %d bytes, expected at most %d", seed, step, f.sentBytes, testLimit)
				}
			}
			if maxShare < 0.8 {
				t.Errorf("seed %d: actual %.2f of the total at most, expected that the servers reach it", seed, maxShare)
			}
		})
	}
}

// offlineNetwork fails the request for a lease at a start.
type offlineNetwork struct{ host.Network }

func (offlineNetwork) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return nil, net.ErrClosed
}

func (offlineNetwork) Listen(string) (net.Listener, net.PacketConn, error) {
	return nil, nil, net.ErrClosed
}

func TestFirstTotalIncludesTheCountOfACopiedState(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	original := f.startProcess(&testServer{fileSystem: disk.OS{}, directory: t.TempDir()})
	f.sendDatagrams(original, 10)
	f.checkError(errors.Join(original.Close(), os.CopyFS(directory, os.DirFS(original.directory))))
	moved := f.startProcess(&testServer{fileSystem: disk.OS{}, directory: directory})
	f.checkError(moved.Close())
	f.signTotal(testLimit, moved.Status().Account)
	if actual := f.startProcess(moved).Status(); f.sentBytes == 0 || actual.SentBytes+actual.OthersSentBytes < f.sentBytes || actual.StopCause != nil {
		t.Errorf("actual %+v, expected to continue from %d bytes", actual, f.sentBytes)
	}
}

func TestPreparedAccountIncludesTheCountOfACopiedState(t *testing.T) {
	f, directory, preparedDirectory := newFixture(t), t.TempDir(), t.TempDir()
	original := f.startProcess(&testServer{fileSystem: disk.OS{}, directory: t.TempDir()})
	f.sendDatagrams(original, 10)
	id, err := PrepareAccount(preparedDirectory)
	f.checkError(errors.Join(err, original.Close(), os.CopyFS(directory, os.DirFS(original.directory))))
	f.signTotal(testLimit, id)
	actual := f.startProcess(&testServer{fileSystem: disk.OS{}, directory: directory, preparedDirectory: preparedDirectory}).Status()
	if f.sentBytes == 0 || actual.SentBytes+actual.OthersSentBytes < f.sentBytes || actual.StopCause != nil {
		t.Errorf("actual %+v, expected to continue from %d bytes", actual, f.sentBytes)
	}
}

func TestOriginThatIsRenamedToTheFirstTakesThePreparedAccount(t *testing.T) {
	f, preparedDirectory := newFixture(t), t.TempDir()
	first := f.startProcess(&testServer{fileSystem: disk.OS{}, directory: t.TempDir(), preparedDirectory: preparedDirectory})
	f.sendDatagrams(first, 10)
	address := first.getAddress()
	first.SetAddress("former.example:7401")
	id, err := PrepareAccount(preparedDirectory)
	f.checkError(err)
	f.signTotal(testLimit, id)
	first.SetAddress(address)
	if actual := first.Status(); f.sentBytes == 0 || actual.SentBytes != f.sentBytes || actual.StopCause != nil {
		t.Errorf("actual %+v, expected to continue from %d bytes", actual, f.sentBytes)
	}
}

func TestNewTotalAfterAnUnconfirmedOneStartsFromZero(t *testing.T) {
	f := newFixture(t)
	first := f.startProcess(newSimulatedServer(0))
	first.RecordOtherCount("RESTORED", testLimit)
	for _, id := range []string{"unconfirmed", first.Status().Account} {
		f.signTotal(testLimit, id)
		f.sendDatagrams(first, 0)
	}
	if actual := first.Status(); actual.OthersSentBytes != 0 || actual.StopCause != nil {
		t.Errorf("actual %+v, expected the whole total", actual)
	}
}
