package viewer

import (
	"context"
	"io/fs"
	"net/http"
	"sync"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/live"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

// deliverPieces stores the pieces from firstIndex to endIndex-1 of chunk.
func (v *testViewer) deliverPieces(chunk *live.Chunk, firstIndex, endIndex int) {
	v.t.Helper()
	for index := firstIndex; index < endIndex; index++ {
		piece, err := chunk.ReadPiece(index)
		if err == nil {
			err = v.storePiece(chunk.Header, piece)
		}
		if err != nil {
			v.t.Error(err)
		}
	}
}

func (v *testViewer) signSegment(segment uint64, published time.Duration) *live.Chunk {
	v.t.Helper()
	header := live.Header{Epoch: v.stream.Epoch, Sequence: segment, Segment: segment, Published: published, Duration: v.stream.ChunkDuration}
	chunk, err := live.SignChunk(identitytest.NewServer(v.t, v.authority, identity.RoleFeed), v.stream, header, live.Payload{Media: []byte("media")})
	if err != nil {
		v.t.Fatal(err)
	}
	return chunk
}

func (v *testViewer) deliverSegment(segment uint64, published time.Duration) {
	v.t.Helper()
	chunk := v.signSegment(segment, published)
	v.deliverPieces(chunk, 0, chunk.DataPieceCount)
}

// answerProbe requires that a probe is due.
func (v *testViewer) answerProbe(streamTime time.Duration) error {
	v.t.Helper()
	if isDue, err := v.session.follower.PollProbe(v.now); !isDue {
		v.t.Fatalf("no probe is due at %v: %v", v.now, err)
	}
	_, err := v.session.handleStatusLocked(v.now, &wire.LiveStatus{Stream: v.stream.Encode(), IsReply: true, Time: streamTime})
	return err
}

func (v *testViewer) sampleClock(streamTime time.Duration) {
	v.t.Helper()
	if err := v.answerProbe(streamTime); err != nil {
		v.t.Fatal(err)
	}
}

func (v *testViewer) notifyClockJump() {
	v.t.Helper()
	if _, err := v.session.handleStatusLocked(v.now, &wire.LiveStatus{Stream: v.stream.Encode(), HasClockJumped: true}); err != nil {
		v.t.Fatal(err)
	}
}

func (v *testViewer) checkCounts(onTimeCount, missedCount int) {
	v.t.Helper()
	v.now++
	v.session.advancePlayoutLocked()
	v.checkStatusCounts(onTimeCount, missedCount)
}

func (v *testViewer) checkStatusCounts(onTimeCount, missedCount int) {
	v.t.Helper()
	if status := v.Status(); status.OnTimeCount != onTimeCount || status.MissedCount != missedCount {
		v.t.Errorf("at %v: %d segments on time and %d missed, expected %d and %d", v.now, status.OnTimeCount, status.MissedCount, onTimeCount, missedCount)
	}
}

func TestSignedTimeRevealsAPauseOfTheViewer(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	v.now = 2 * time.Second // The stream time is 14 s.
	v.deliverSegment(100, time.Second)
	v.deliverSegment(101, 5*time.Second)
	v.checkCounts(0, 0)
	v.sampleClock(14 * time.Second)
	v.checkCounts(1, 1)
}

func TestClockThatFallsBackPostponesNoEarlierDeadline(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	v.now = live.MaxProbeInterval
	v.sampleClock(v.now - 13*time.Second) // The feed or the origin was paused.
	v.deliverSegment(100, v.now-14*time.Second)
	v.checkCounts(0, 1)
	v.now += 3 * time.Second
	v.deliverSegment(101, v.now-13*time.Second)
	v.checkCounts(1, 1)
}

func TestFirstSampleFromAPausedOriginReleasesNothingLate(t *testing.T) {
	v := newTestViewer(t)
	v.KeepWatching()
	v.sampleClock(2 * time.Second) // The stream time is 14 s.
	v.deliverSegment(100, time.Second)
	v.checkCounts(0, 0)
	v.now += 4 * time.Second
	v.notifyClockJump()
	v.deliverSegment(101, 5*time.Second)
	v.checkCounts(0, 0)
	v.sampleClock(18 * time.Second)
	v.deliverSegment(102, 9*time.Second)
	v.checkCounts(1, 2)
}

func TestSampleThatPrecedesASignedTimeIsRefused(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	v.deliverSegment(100, 8*time.Second)
	if v.answerProbe(time.Second) == nil {
		t.Error("accepted a stream time of 1s after a publication at 8s")
	}
	v.checkCounts(0, 0)
}

func TestReplyToAnEarlierProbeResolvesNoDoubt(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	v.session.setOutbox(nil)
	v.notifyClockJump()
	if _, err := v.session.handleStatusLocked(v.now, &wire.LiveStatus{Stream: v.stream.Encode(), IsReply: true}); err != nil {
		t.Fatal(err)
	}
	v.deliverSegment(100, 0)
	v.checkCounts(0, 0)
	v.sampleClock(0)
	v.checkCounts(1, 0)
}

func TestNewEpochCannotResolveADoubtAboutThePreviousOne(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	v.deliverSegment(100, 8*time.Second)
	v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 200, 200
	v.sampleClock(0)
	v.checkCounts(0, 1)
}

// blockingFS calls waitForSync instead of every sync.
type blockingFS struct {
	disk.FS
	waitForSync func() error
}

type blockingFile struct {
	disk.File
	waitForSync func() error
}

func (f blockingFS) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	file, err := f.FS.OpenFile(path, flag, permissions)
	return blockingFile{file, f.waitForSync}, err
}

func (f blockingFS) SyncDirectory(string) error { return f.waitForSync() }

func (f blockingFile) Sync() error { return f.waitForSync() }

// The engine never runs here, as when its round waits for the ledger.
func TestPlayoutWaitsForNoRoundAndNoSync(t *testing.T) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), coordinatortest.Timeout)
	defer cancel()
	v, syncStarted := newTestViewer(t), make(chan struct{})
	config, reportSync := v.config, sync.OnceFunc(func() { close(syncStarted) })
	start := time.Now().Round(0)
	config.Host.Clock = hosttest.LocalClock(func() time.Duration { return time.Since(start) })
	config.Host.FileSystem = blockingFS{config.Host.FS(), func() error {
		reportSync()
		<-ctx.Done()
		return nil
	}}
	v.stream.ChunkDuration, v.stream.Deadline = 10*time.Second, 2*time.Minute
	v.openViewer(config)
	v.joinStream(t)
	chunk := v.signSegment(100, 0)
	v.deliverPieces(chunk, 0, 1)
	tasks.Go(func() { _ = v.spool.Sync() })
	<-syncStarted
	tasks.Go(func() { _ = v.Run(ctx) })
	v.deliverPieces(chunk, 1, chunk.DataPieceCount)
	for v.Status().OnTimeCount == 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if ctx.Err() != nil {
		t.Errorf("no segment was released while the syncs blocked: %+v", v.Status())
	}
}

func TestViewerThatJoinsAfterAPauseUpstreamPlaysNoEarlierChunk(t *testing.T) {
	for lastJumpTime, expectedCount := range map[time.Duration]int{0: 2, time.Second: 1} {
		v := newTestViewer(t)
		v.KeepWatching()
		v.session.setOutbox(nil)
		v.stream.NextSequence, v.stream.NextSegment = 101, 101
		if err := v.session.receiveStatus(&wire.LiveStatus{Stream: v.stream.Encode(), IsReply: true, Time: 2 * time.Second, LastJumpTime: lastJumpTime}); err != nil {
			t.Fatal(err)
		}
		v.now = 3 * time.Second
		v.deliverSegment(100, 0)
		v.deliverSegment(101, 4*time.Second)
		v.session.advancePlayoutLocked()
		v.now = 11 * time.Second
		v.checkCounts(expectedCount, 0)
	}
}

func TestChunkOfARevokedFeedKeyIsNotPlayed(t *testing.T) {
	v := playFirstSegment(t)
	chunk := v.signSegment(101, 0)
	v.config.Catalog = func() *catalog.Catalog { return &catalog.Catalog{RevokedKeys: []identity.DeviceKey{chunk.Signer()}} }
	v.deliverPieces(chunk, 0, chunk.DataPieceCount)
	v.checkCounts(1, 0)
}

func TestLimitReleaseIsLateIfEveryClockStops(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	chunk := v.signSegment(100, 0)
	v.deliverPieces(chunk, 0, chunk.DataPieceCount-1)
	frozenTime := 2 * v.stream.Deadline // It passes here, on no clock of the viewer.
	v.deliverPieces(chunk, chunk.DataPieceCount-1, chunk.DataPieceCount)
	v.checkCounts(1, 0)
	v.checkSegmentRequest(100, http.StatusOK)

	v.session.follower.RequestSample()
	v.sampleClock(frozenTime)
	v.checkSegmentRequest(100, http.StatusNotFound)
}
