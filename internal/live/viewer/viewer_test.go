package viewer

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/live"
	"pollen/internal/peer/trade"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/freeport"
)

// idleEngine runs no round.
type idleEngine struct{}

func (idleEngine) AddSwarm(trade.Swarm) {}

func (idleEngine) Wake() {}

func (idleEngine) GetBlockedStreamTime() time.Time { return time.Time{} }

func (idleEngine) FindOpenSwaps(wire.ContentID) trade.OpenSwaps { return trade.OpenSwaps{} }

// testViewer is a Viewer whose rounds and clock the test drives.
type testViewer struct {
	*Viewer
	t         *testing.T
	authority *identity.Authority
	stream    live.Stream
	now       time.Duration
	wallTime  time.Time
}

func (v *testViewer) LocalTime() time.Duration { return v.now }

func (v *testViewer) WallTime() time.Time { return v.wallTime }

func newTestViewer(t *testing.T) *testViewer {
	t.Helper()
	v := &testViewer{t: t, wallTime: time.Now(), authority: identitytest.NewAuthority(t), stream: live.Stream{
		Epoch: 100, NextSequence: 100, NextSegment: 100, Rate: 4_000, ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second,
	}}
	config := Config{
		Engine: idleEngine{}, Endpoint: coordinatortest.Listen(t, identitytest.NewMember(t, v.authority, 1), "127.0.0.1:0"),
		OperatorKey: v.authority.PublicKey(), StateDirectory: t.TempDir(), Catalog: func() *catalog.Catalog { return nil },
		Host:   host.Host{FileSystem: disktest.New(), Clock: v},
		Random: rand.New(rand.NewPCG(1, 2)), OnTradingChange: func() {}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	if err := disk.MakeDirectories(config.Host.FS(), config.StateDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	v.openViewer(config)
	return v
}

// openViewer starts no goroutine.
func (v *testViewer) openViewer(config Config) {
	v.t.Helper()
	var err error
	v.Viewer, err = Open(config)
	if err != nil {
		v.t.Fatal(err)
	}
}

func (v *testViewer) listRanges() []wire.SegmentRange {
	return []wire.SegmentRange{{FirstSegment: v.stream.Epoch, NextSegment: v.stream.NextSegment}}
}

// joinStream gives the viewer one reply of an origin, and no other.
func (v *testViewer) joinStream(t *testing.T) {
	t.Helper()
	v.KeepWatching()
	v.session.setOutbox(nil)
	if _, err := v.session.handleStatusLocked(v.now, &wire.LiveStatus{Stream: v.stream.Encode(), IsReply: true}); err != nil {
		t.Fatal(err)
	}
}

func TestStreamEndsWithoutTheOrigin(t *testing.T) {
	for source, endStream := range map[string]func(*testViewer){
		"last chunk": func(v *testViewer) {
			header := &live.Header{Epoch: 100, Sequence: 101, Segment: 101, DataPieceCount: 16, IsLast: true}
			v.session.queueArrival(live.Holding{Header: header, Indexes: []int{0}})
		},
		"announcement": func(v *testViewer) {
			v.stream.NextSequence, v.stream.NextSegment, v.stream.IsEnded = 102, 101, true
			v.SetAnnouncement(live.Announcement{Stream: v.stream, Ranges: v.listRanges()}.Encode())
		},
	} {
		v := newTestViewer(t)
		v.joinStream(t)
		endStream(v)
		v.session.advancePlayoutLocked()
		if v.Status().State == StateEnded {
			t.Errorf("%s: the stream ended while segment 100 could still arrive", source)
		}
		v.now += 2 * v.stream.Deadline
		v.session.advancePlayoutLocked()
		if status := v.Status(); status.State != StateEnded || status.IsOnAir || status.MissedCount != 1 {
			t.Errorf("%s: status %+v, expected an ended stream with one missed segment", source, status)
		}
	}
}

func TestUnseenSegmentsOfAKilledFeedAreMissed(t *testing.T) {
	for previousEpoch, expected := range map[uint64]int{100: 3, 102: 1} {
		v := newTestViewer(t)
		v.joinStream(t)
		v.session.setOutbox(nil)
		v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 200, 200
		reply := &wire.LiveStatus{Stream: v.stream.Encode(), IsReply: true, Ranges: []wire.SegmentRange{{FirstSegment: previousEpoch, NextSegment: 103}}}
		if _, err := v.session.handleStatusLocked(v.now, reply); err != nil {
			t.Fatal(err)
		}
		v.now += 2 * v.stream.Deadline
		v.session.advancePlayoutLocked()
		if v.Status().MissedCount != expected {
			t.Errorf("previous epoch %d: %d segments missed, expected %d", previousEpoch, v.Status().MissedCount, expected)
		}
	}
}

func TestSegmentIsMissedIfTheViewerIsDescheduledWhileReleasingIt(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	feed := identitytest.NewServer(t, v.authority, identity.RoleFeed)
	chunk, err := live.SignChunk(feed, v.stream, live.Header{Epoch: 100, Sequence: 100, Segment: 100}, live.Payload{Media: []byte("media")})
	if err != nil {
		t.Fatal(err)
	}
	v.session.queueArrival(live.Holding{Header: chunk.Header, Indexes: []int{0}, Chunk: chunk})
	v.config.Host.Clock = hosttest.LocalClock(func() time.Duration {
		v.now = v.stream.Deadline + time.Second // Only the window's clock shows this.
		return 0
	})
	v.session.advancePlayoutLocked()
	if status := v.Status(); status.OnTimeCount != 0 || status.MissedCount != 1 {
		t.Errorf("%d segments on time and %d missed, expected 0 and 1", status.OnTimeCount, status.MissedCount)
	}
}

func TestAnnouncementExpiresUnlessRenewed(t *testing.T) {
	for name, test := range map[string]struct {
		announcementCount int
		// age is by the viewer's wall clock, and idleTime follows the last announcement.
		age, idleTime time.Duration
		isExpected    bool
	}{
		"new":                       {1, 0, live.AnnouncementRenewalInterval, true},
		"renewed":                   {5, 0, live.AnnouncementRenewalInterval, true},
		"feed killed":               {5, 0, live.AnnouncementLifetime, false},
		"feed killed before start":  {1, time.Hour, 0, false},
		"clock ahead, renewed":      {2, time.Hour, 0, true},
		"clock behind, feed killed": {1, -time.Hour, live.AnnouncementLifetime, false},
	} {
		v := newTestViewer(t)
		for range test.announcementCount {
			v.now += live.AnnouncementRenewalInterval
			v.SetAnnouncement(live.Announcement{Stream: v.stream, IssuedAt: time.Now().Add(-test.age)}.Encode())
		}
		v.now += test.idleTime
		if v.Status().IsOnAir != test.isExpected {
			t.Errorf("%s: IsOnAir is %v, expected %v", name, !test.isExpected, test.isExpected)
		}
	}
}

func TestAnnouncedStreamMakesAWaitingViewerProbeItsOrigin(t *testing.T) {
	for _, isAnnounced := range []bool{false, true} {
		v := newTestViewer(t)
		v.KeepWatching()
		v.session.setOutbox(nil)
		if err := v.session.receiveStatus(&wire.LiveStatus{IsReply: true}); err != nil {
			t.Fatal(err)
		}
		if isAnnounced {
			v.SetAnnouncement(live.Announcement{Stream: v.stream, IssuedAt: time.Now()}.Encode())
		}
		v.now += live.MaxProbeInterval / 4
		v.session.advancePlayoutLocked()
		if isDue, _ := v.session.follower.PollProbe(v.now); isDue != isAnnounced {
			t.Errorf("probe due: actual %v, expected %v", isDue, isAnnounced)
		}
	}
}

func TestSavedAnnouncementWithoutTimeIsExpired(t *testing.T) {
	v := newTestViewer(t)
	v.SetAnnouncement(wire.AppendUvarints(nil, 1, 100, 4_000, uint64(v.stream.ChunkDuration), uint64(v.stream.Deadline), 100, 100, 0))
	if v.announced.Stream != v.stream || v.Status().IsOnAir {
		t.Errorf("announced %+v with status %+v, expected %+v and not on air", v.announced, v.Status(), v.stream)
	}
}

func TestPieceMissingFromTheSpoolIsReportedAsLost(t *testing.T) {
	if _, _, err := (&swarm{Viewer: newTestViewer(t).Viewer}).ReadPiece(1, nil); !errors.Is(err, trade.ErrPieceLost) {
		t.Errorf("error %v, expected %v", err, trade.ErrPieceLost)
	}
}

func TestViewerDialsTheOriginsInItsOrder(t *testing.T) {
	v := newTestViewer(t)
	addresses, err := freeport.FindLoopbackAddresses(4)
	if err != nil {
		t.Fatal(err)
	}
	var origins []catalog.Origin
	for _, address := range addresses {
		origins = append(origins, catalog.Origin{Address: address, Share: 0.25})
	}
	v.config.Catalog = func() *catalog.Catalog { return &catalog.Catalog{Origins: origins} }
	const runningIndex = 2
	coordinatortest.Listen(t, identitytest.NewServer(t, v.authority, identity.RoleOrigin), catalog.RankOrigins(v.config.Member, origins)[runningIndex].Address)
	for failureCount := range 3 * len(origins) {
		if _, err := v.dialOrigin(t.Context(), failureCount); (err == nil) != (failureCount%len(origins) == runningIndex) {
			t.Errorf("after %d failures: error %v, with only origin %d of the ranking running", failureCount, err, runningIndex)
		}
	}
}

func TestSegmentsOfAKilledFeedAreCountedAfterTheOriginRestarts(t *testing.T) {
	for source, revealSegments := range map[string]func(*testViewer, *wire.LiveStatus){
		"origin's checkpoint": func(_ *testViewer, reply *wire.LiveStatus) {
			reply.Ranges = []wire.SegmentRange{{FirstSegment: 100, NextSegment: 103}}
		},
		"another origin's checkpoint": func(v *testViewer, _ *wire.LiveStatus) {
			v.stream.NextSequence, v.stream.NextSegment = 103, 103
			v.SetAnnouncement(live.Announcement{Stream: v.stream, IssuedAt: v.wallTime, IsCheckpoint: true, Ranges: v.listRanges()}.Encode())
		},
	} {
		t.Run(source, func(t *testing.T) {
			v, reply := playFirstSegment(t), &wire.LiveStatus{IsReply: true}
			v.session.setOutbox(nil)
			revealSegments(v, reply)
			if err := v.session.receiveStatus(reply); err != nil {
				t.Fatal(err)
			}
			v.checkCounts(1, 0)
			v.now += v.stream.Deadline
			v.checkCounts(1, 2)
			v.now += live.FeedTimeout
			if status := v.Status(); status.IsOnAir || status.State != StateInterrupted {
				t.Errorf("status %+v, expected an interrupted stream", status)
			}
		})
	}
}

func TestViewerLeavesAnOriginThatTheFeedDoesNotReach(t *testing.T) {
	for originCount, expected := range map[int]error{1: nil, 2: errOriginBehind} {
		v := newTestViewer(t)
		v.config.Catalog = func() *catalog.Catalog { return &catalog.Catalog{Origins: make([]catalog.Origin, originCount)} }
		v.SetAnnouncement(live.Announcement{Stream: v.stream, IssuedAt: v.wallTime}.Encode())
		v.joinStream(t)
		v.deliverSegment(130, 0)
		if err := v.session.receiveStatus(&wire.LiveStatus{Stream: v.stream.Encode()}); !errors.Is(err, expected) {
			t.Errorf("%d origins: error %v, expected %v", originCount, err, expected)
		}
	}
}
