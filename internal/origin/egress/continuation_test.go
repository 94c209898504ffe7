package egress

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait/waittest"
)

func TestPreparedAccountKeepsTheStoredCount(t *testing.T) {
	f := newFixture(t)
	first := f.startProcess(&testServer{fileSystem: disk.OS{}, directory: t.TempDir(), preparedDirectory: t.TempDir(), bootTime: time.Now().Add(-time.Hour)})
	f.sendDatagrams(first, 10)
	f.checkError(first.Close())
	id, err := PrepareAccount(first.preparedDirectory)
	f.checkError(err)
	f.signTotal(testLimit, id)
	if actual := f.startProcess(first).Status(); actual.SentBytes < f.sentBytes || actual.StopCause != nil {
		t.Errorf("actual %+v, expected to continue from %d bytes", actual, f.sentBytes)
	}
}

func TestDowntimeCountsAtTheBudgetOfThePreviousProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		first := f.startServers()[0]
		first.budget = units.Budget{BytesPerSecond: 3 * testBudget}
		f.checkError(f.startProcess(first).Close())
		time.Sleep(time.Minute)
		first.budget, first.volatileFileSystem = units.Budget{}, disktest.New()
		if actual := f.startProcess(first).Status().SentBytes; actual < 180*testBudget {
			t.Errorf("actual %d bytes, expected at least %d", actual, 180*testBudget)
		}
	})
}

// writeFormat1 gives s a file of format 1 with count, and returns its path.
func (f *fixture) writeFormat1(s *testServer, count uint64) string {
	path, encoded := filepath.Join(s.directory, fileName), binary.BigEndian.AppendUint64([]byte(legacyFileMagic), count)
	f.checkError(disk.MakeDirectories(s.fileSystem, s.directory, 0o700))
	f.checkError(disk.ReplaceFile(s.fileSystem, path, binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)), 0o600))
	return path
}

func (f *fixture) startFromFormat1(s *testServer, count uint64) *testServer {
	f.writeFormat1(s, count)
	return f.startProcess(s)
}

func TestSharesOfFormat1CountUntilTheirOriginsReport(t *testing.T) {
	f := newFixture(t)
	f.signTotal(testLimit, "")
	first := f.startFromFormat1(newSimulatedServer(0), 0.4*testLimit)
	f.checkRefusal(first, ErrSpent.Error())
	second := f.startFromFormat1(newSimulatedServer(1), 1000)
	release := second.buildRelease(second.state)
	first.applyRelease(first.verifyRelease(release))
	f.checkError(f.exchangeLease(first, f.startFromFormat1(newSimulatedServer(2), 2000)))
	if actual := first.Status(); actual.StopCause != nil || actual.OthersSentBytes != 3000 || actual.LeasedBytes > testLimit/10 {
		t.Errorf("actual %+v, expected 3000 bytes of the others and one small lease", actual)
	}
}

func TestRestoredFileOfFormat1IsRefused(t *testing.T) {
	f := newFixture(t)
	f.signTotal(testLimit, "")
	first := f.startFromFormat1(newSimulatedServer(0), 0)
	f.sendDatagrams(first, 10)
	f.checkError(first.Close())
	f.checkRefusal(f.startFromFormat1(first, 0), "restored backup")
	first.volatileFileSystem = disktest.New() // The machine restarts.
	f.checkRefusal(f.startFromFormat1(first, 0), "restored backup")
}

func TestFileOfFormat1IsChargedUntilTheMachineStarted(t *testing.T) {
	for uptime, expected := range map[time.Duration]int64{0: 60 * testBudget, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.signTotal(testLimit, "")
			first := &testServer{fileSystem: disk.OS{}, volatileFileSystem: disktest.New(), directory: t.TempDir(), bootTime: time.Now().Add(-uptime)}
			f.checkError(os.Chtimes(f.writeFormat1(first, 0), time.Time{}, time.Now().Add(-time.Minute)))
			if actual := f.startProcess(first).Status().SentBytes; actual != expected {
				t.Errorf("uptime %v: actual %d bytes, expected %d", uptime, actual, expected)
			}
		})
	}
}

func TestOutdatedOrForgedReleaseFreesNothing(t *testing.T) {
	f := newFixture(t)
	servers := f.startServers()
	f.checkError(f.exchangeLease(servers[0], servers[1]))
	f.signTotal(testLimit/2, servers[0].Status().Account)
	release := servers[1].buildRelease(servers[1].state)
	f.checkError(f.exchangeLease(servers[0], servers[1]))
	expected := servers[0].Status().LeasedBytes
	if servers[0].applyRelease(servers[0].verifyRelease(release)); servers[0].Status().LeasedBytes != expected || expected == 0 {
		t.Errorf("actual %+v, expected the lease of %d bytes", servers[0].Status(), expected)
	}
	if release[len(release)-1]++; servers[0].verifyRelease(release) != nil {
		t.Error("a modified release is accepted")
	}
}

func TestPreparedAccountAdoptsTheCountOfTheFirstReleaseOnce(t *testing.T) {
	f := newFixture(t)
	first := f.startFirstOrigin()
	for range 2 {
		if first.AdoptCount(5e6); first.Status().SentBytes/5e6 != 1 {
			t.Errorf("actual %+v, expected about 5e6 bytes", first.Status())
		}
		f.checkError(first.Close())
		f.startProcess(first)
	}
}

// loopbackNetwork sends every datagram to target.
type loopbackNetwork struct {
	offlineNetwork
	target net.Addr
}

type redirectedSocket struct {
	net.PacketConn
	target net.Addr
}

func (s redirectedSocket) WriteTo(data []byte, _ net.Addr) (int, error) {
	return s.PacketConn.WriteTo(data, s.target)
}

func (loopbackNetwork) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1})}, nil
}

func (n loopbackNetwork) ListenUDP(netip.Addr) (net.PacketConn, error) {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	return redirectedSocket{socket, n.target}, err
}

func TestStoppedFirstOriginRecallsAnUnusedLease(t *testing.T) {
	f := newFixture(t)
	servers := f.startServers()
	first, second := servers[0], servers[1]
	for range rampRequestCount {
		f.checkError(f.exchangeLease(first, second))
	}
	for first.Status().StopCause == nil {
		f.sendDatagrams(first, 100)
	}
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	f.checkError(err)
	defer socket.Close()
	go first.ReceiveReleases(socket, func(string, uint64) {})
	second.config.Host.Network = loopbackNetwork{target: socket.LocalAddr()}
	second.recordLeaseOutcome(errors.New("no answer"))
	stop := second.startReleases(t.Context())
	waittest.Until(t, "the first origin resumes", func() bool { return first.Status().StopCause == nil })
	stop()
	if actual, expected := first.Status(), second.state.Held.Ceiling; actual.OthersSentBytes+actual.LeasedBytes < expected || second.Status().StopCause != nil {
		t.Errorf("actual %+v and %+v, expected a remaining lease up to %d", actual, second.Status(), expected)
	}
}

func TestReleaseOfASpentLeaseConfirmsTheCatalog(t *testing.T) {
	f := newFixture(t)
	servers := f.startServers()
	first, second := servers[0], servers[1]
	f.checkError(f.exchangeLease(first, second))
	if actual := first.verifyRelease(second.buildRelease(second.state)).OriginAddress; actual != "" {
		t.Errorf("actual address %q while the lease lasts, expected none", actual)
	}
	second.config.Limiter.ChargeBytes(int(second.state.Held.Ceiling - second.countSentLocked() - minUsableBytes/2))
	if actual, expected := first.verifyRelease(second.buildRelease(second.state)).OriginAddress, second.config.Address; actual != expected {
		t.Errorf("actual address %q, expected %q", actual, expected)
	}
}
