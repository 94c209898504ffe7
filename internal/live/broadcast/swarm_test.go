package broadcast

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/coordinator"
	"pollen/internal/live/hls"
	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/origin"
	"pollen/internal/peer"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/lab/misbehave"
	"pollen/internal/transport"
)

const (
	testRate          = 100_000
	testChunkDuration = time.Second
	testDeadline      = 6 * testChunkDuration
	testTimeout       = time.Minute
)

// unsyncedHost keeps the deadlines independent of the disk, on which other tests can delay a sync by seconds.
var unsyncedHost = host.Host{FileSystem: disktest.UnsyncedOS{}}

// swarm is a coordinator, an origin and their viewers, in this process.
type swarm struct {
	*testing.T
	directory  *operator.Directory
	logger     *slog.Logger
	stopOrigin func()
}

// requireValue is for set-up steps that fail only if the test itself is broken.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startSwarm(t *testing.T) *swarm {
	t.Helper()
	t.Parallel()
	addresses := requireValue(freeport.FindLoopbackAddresses(2))
	address := addresses[0]
	options := operator.InitOptions{Budget: "20MB/s", Coordinators: []string{address}, Origins: addresses[1:]}
	s := &swarm{T: t, directory: requireValue(operator.Init(t.TempDir(), options)), logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	self := requireValue(s.directory.LoadIdentity(identity.RoleCoordinator))
	endpoint := requireValue(transport.Listen(transport.Config{Identity: self, Address: address}))
	t.Cleanup(func() { _ = endpoint.Close() })
	s.startTask(coordinator.New(coordinator.Config{
		Endpoint: endpoint, Address: address, OperatorKey: self.OperatorKey(), Catalogs: s.directory.Catalogs, Logger: s.logger,
	}).Run)
	s.startOrigin()
	return s
}

// startTask runs task until stop is called or the test ends.
func (s *swarm) startTask(task func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := task(ctx); err != nil {
			s.Error(err)
		}
	})
	stop = func() { cancel(); group.Wait() }
	s.Cleanup(stop)
	return stop
}

func (s *swarm) startOrigin() {
	s.stopOrigin = s.startTask(requireValue(origin.New(origin.Config{Directory: s.directory, Catalogs: s.directory.Catalogs, Host: unsyncedHost, Logger: s.logger})).Run)
}

func (s *swarm) newFeedConfig(source Source) Config {
	return Config{
		Feed: requireValue(s.directory.LoadIdentity(identity.RoleFeed)), Catalog: s.directory.Catalog(), Budget: s.directory.Catalog().Budget,
		Rates: []int64{testRate}, ChunkDuration: testChunkDuration, Deadline: testDeadline, Host: unsyncedHost,
		Source: source, StateDirectory: s.directory.StateDirectory(identity.RoleFeed), ListenAddress: "127.0.0.1:0", Logger: s.logger,
	}
}

func (s *swarm) startFeed(source Source) (stop func()) {
	return s.startTask(func(ctx context.Context) error { return Run(ctx, s.newFeedConfig(source)) })
}

func newTestPattern(segmentCount int) *TestPattern {
	return &TestPattern{Start: time.Now().Add(2 * testChunkDuration), SegmentCount: segmentCount, SegmentDuration: testChunkDuration, Rates: []int64{testRate}, SizeSpread: 0.5}
}

func (s *swarm) waitUntil(description string, condition func() bool) {
	s.Helper()
	waittest.Within(s, testTimeout, description, condition)
}

type testViewer struct {
	*peer.Peer
	// uplink blocks every outgoing message while it is locked.
	uplink sync.RWMutex
	// dropsReceipts makes the origin stop sending pieces.
	dropsReceipts atomic.Bool
}

// startViewer returns a member whose player is open and which has reached the origin.
func (s *swarm) startViewer() *testViewer {
	invitations := requireValue(roster.IssueInvitations(s.directory, requireValue(roster.AddMembers(s.directory, 1))))
	v := &testViewer{}
	v.Peer = requireValue(peer.New(peer.Config{
		Invitation: requireValue(identity.ParseInvitation(invitations[0])), OutputDirectory: s.TempDir(), ListenAddress: "127.0.0.1:0", Logger: s.logger,
		Host: unsyncedHost,
		WrapSender: misbehave.Interceptor(func(_ *transport.Conn, message wire.Message) wire.Message {
			v.uplink.RLock()
			defer v.uplink.RUnlock()
			if _, isReceipt := message.(*wire.LiveReceipt); isReceipt && v.dropsReceipts.Load() {
				return nil
			}
			return message
		}).WrapSender,
	}))
	s.Cleanup(ui.ServePlayer(v.Peer, s.logger))
	s.startTask(v.Run)
	v.fetchResource("status.json")
	s.waitUntil("the viewer has connected", func() bool { return !strings.HasPrefix(v.Status().Live.Message, "Connecting") })
	return v
}

func (v *testViewer) fetchResource(name string) []byte {
	response, err := (&http.Client{Timeout: testTimeout}).Get(v.Status().Live.PlayerURL + name)
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	return requireValue(io.ReadAll(response.Body))
}

// forceMiss stalls the viewer's uplink until it has missed a segment.
func (s *swarm) forceMiss(v *testViewer) {
	v.uplink.Lock()
	unlock := sync.OnceFunc(v.uplink.Unlock)
	defer unlock()
	// A viewer learns of a segment of which nothing arrived only once it is reconnected.
	isMissCertain := time.Now().Add(testDeadline + 4*testChunkDuration).Before
	s.waitUntil("a deadline has passed", func() bool { return v.Status().Live.MissedCount > 0 || isMissCertain(time.Now()) })
	unlock()
	s.waitUntil("a segment is missed", func() bool { return v.Status().Live.MissedCount > 0 })
}

// recordStreams acts as each viewer's player until its playlist ends, and returns the
// segments that each has served.
func (s *swarm) recordStreams(viewers ...*testViewer) [][][]byte {
	s.Helper()
	recordings, lastNames := make([][][]byte, len(viewers)), make([]string, len(viewers))
	s.waitUntil("every playlist has ended", func() bool {
		isEnded := true
		for index, v := range viewers {
			playlist := string(v.fetchResource(hls.PlaylistName))
			for name := range strings.FieldsSeq(playlist) {
				if !strings.HasPrefix(name, "#") && name > lastNames[index] {
					recordings[index], lastNames[index] = append(recordings[index], v.fetchResource(name)), name
				}
			}
			isEnded = isEnded && strings.Contains(playlist, "#EXT-X-ENDLIST")
		}
		return isEnded
	})
	return recordings
}

// playTwoEpochs runs the feed twice, for two segments each.
func (s *swarm) playTwoEpochs(v *testViewer) {
	for _, expectedCount := range []int{2, 4} {
		stopFeed := s.startFeed(newTestPattern(2))
		s.waitUntil("both segments have played", func() bool {
			return strings.Count(string(v.fetchResource(hls.PlaylistName)), "#EXTINF") == expectedCount
		})
		stopFeed()
		if status := v.Status().Live; status.OnTimeCount != 2 || status.InterruptionCount != 0 {
			s.Errorf("status %+v, expected the 2 segments of the latest stream", status)
		}
	}
}
