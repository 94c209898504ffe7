package viewer

import (
	"context"
	"encoding/hex"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
)

func newHostAt(wallTime time.Time) host.Host {
	return host.Host{Clock: &testViewer{wallTime: wallTime}}
}

func (v *testViewer) saveFinalCounts() {
	ctx, cancel := context.WithCancel(v.t.Context())
	cancel()
	v.saveCounts(ctx, playbackCounts{})
}

// losePower restarts the viewer once its counts are saved.
func (v *testViewer) losePower() {
	v.saveFinalCounts()
	v.config.Host.FS().(*disktest.FS).LosePower(nil)
	v.openViewer(v.config)
	v.KeepWatching()
}

// playFirstSegment returns a viewer that has played segment 100.
func playFirstSegment(t *testing.T) *testViewer {
	t.Helper()
	v := newTestViewer(t)
	v.joinStream(t)
	v.deliverSegment(100, 0)
	v.checkCounts(1, 0)
	return v
}

func TestSegmentsPublishedDuringARestartAreMissed(t *testing.T) {
	v := playFirstSegment(t)
	v.losePower()
	v.checkCounts(1, 0)
	v.stream.NextSequence, v.stream.NextSegment = 106, 106
	v.sampleClock(20 * time.Second)
	v.checkCounts(1, 4)
	v.losePower()
	v.sampleClock(20 * time.Second)
	v.deliverSegment(105, 20*time.Second)
	v.checkCounts(2, 4)
}

func TestRestartedViewerPlaysNoSegmentTwice(t *testing.T) {
	v := playFirstSegment(t)
	v.losePower()
	v.stream.NextSequence, v.stream.NextSegment = 101, 101
	v.sampleClock(0)
	v.deliverSegment(100, 0)
	v.checkCounts(1, 0)
}

func TestRestartedViewerCountsTheRestOfAnEndedStreamWithoutAnOrigin(t *testing.T) {
	v := playFirstSegment(t)
	v.losePower()
	v.stream.NextSequence, v.stream.NextSegment, v.stream.IsEnded = 105, 104, true
	v.SetAnnouncement(live.Announcement{Stream: v.stream}.Encode())
	v.session.advancePlayoutLocked()
	v.checkCounts(1, 3)
}

func TestRestartedViewerCountsEveryEpochOfARestartedFeed(t *testing.T) {
	v := playFirstSegment(t)
	v.losePower()
	v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 202, 202
	v.session.setOutbox(nil)
	if err := v.session.receiveStatus(&wire.LiveStatus{Stream: v.stream.Encode(), IsReply: true, Epochs: []wire.SegmentRange{{Epoch: 50, NextSegment: 60}, {Epoch: 100, NextSegment: 104}, {Epoch: 150, NextSegment: 152}}}); err != nil {
		t.Fatal(err)
	}
	v.now += v.stream.Deadline
	v.checkCounts(1, 7)
}

func TestRestartCountsASegmentThatThePlayerNeverSawAsMissed(t *testing.T) {
	v := playFirstSegment(t)
	v.checkSegmentRequest(100, http.StatusOK)
	v.deliverSegment(101, 0)
	v.checkCounts(2, 0)
	v.losePower()
	v.checkCounts(1, 1)
}

func TestClosedPlayerMissesNothing(t *testing.T) {
	v := playFirstSegment(t)
	for isWatching := true; isWatching && v.now < 2*playerTimeout; v.now += maintenanceInterval {
		v.deliverPieces(v.signSegment(101+uint64(v.now/maintenanceInterval), v.now), 0, 1)
		_, isWatching = v.checkSession()
	}
	v.losePower()
	v.stream.NextSequence, v.stream.NextSegment = 160, 160
	v.sampleClock(v.now)
	v.checkCounts(0, 0)
}

func TestStreamDecidesWhetherCountsWithAnOldTimestampAreResumed(t *testing.T) {
	for nextSegment, expected := range map[uint64]playbackCounts{106: {OnTimeCount: 1, MissedCount: 4}, 2000: {}} {
		v := playFirstSegment(t)
		path, record := filepath.Join(v.config.StateDirectory, countsFileName), encodeCounts(v.counts, newHostAt(time.Now().Add(-2*maxDowntime)))
		if err := disk.ReplaceFile(v.config.Host.FS(), path, record, 0o600); err != nil {
			t.Fatal(err)
		}
		v.openViewer(v.config)
		v.KeepWatching()
		v.checkCounts(0, 0)
		v.stream.NextSequence, v.stream.NextSegment = nextSegment, nextSegment
		v.sampleClock(20 * time.Second)
		v.checkCounts(expected.OnTimeCount, expected.MissedCount)
	}
}

func TestDamagedOrOldCountsAreNotResumed(t *testing.T) {
	now, expected := time.Now(), playbackCounts{NextSegment: 107, OnTimeCount: 5, MissedCount: 2}
	data := encodeCounts(expected, newHostAt(now))
	if actual, age, err := decodeCounts(data, newHostAt(now)); actual != expected || age > time.Second {
		t.Errorf("actual %+v with error %v, expected %+v", actual, err, expected)
	}
	if _, age, err := decodeCounts(data, newHostAt(now.Add(2*maxDowntime))); age < 2*maxDowntime || err != nil {
		t.Errorf("an old record gave age %v and error %v, expected %v and nil", age, err, 2*maxDowntime)
	}
	for offset := range data {
		data[offset] ^= 1
		for _, damaged := range [][]byte{data, data[:offset]} {
			if _, _, err := decodeCounts(damaged, newHostAt(now)); err == nil {
				t.Errorf("accepted the damaged record %x", damaged)
			}
		}
		data[offset] ^= 1
	}
}

func TestSegmentsThatAreRevealedAfterATakeoverAreMissedOnce(t *testing.T) {
	v := playFirstSegment(t)
	v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 200, 200
	v.now += v.stream.ChunkDuration
	v.joinStream(t)
	v.deliverSegment(200, 0)
	v.checkCounts(2, 0)
	v.stream.NextSequence, v.stream.NextSegment = 201, 201
	for range 2 {
		v.losePower()
		earlier := []wire.SegmentRange{{Epoch: 50, NextSegment: 60}, {Epoch: 100, NextSegment: 103}, {Epoch: 150, NextSegment: 151}}
		v.SetAnnouncement(live.Announcement{Stream: v.stream, EarlierEpochs: earlier}.Encode())
		v.checkCounts(2, 3)
	}
}

func TestRestartWithoutAPlayerClosesTheCounts(t *testing.T) {
	for runTime, missedCount := range map[time.Duration]int{playerTimeout / 2: 4, playerTimeout + time.Second: 0} {
		v := playFirstSegment(t)
		v.saveFinalCounts()
		synctest.Test(t, func(t *testing.T) {
			v.openViewer(v.config)
			ctx, cancel := context.WithTimeout(t.Context(), runTime)
			defer cancel()
			if err := v.Run(ctx); err != nil {
				t.Error(err)
			}
		})
		v.openViewer(v.config)
		v.KeepWatching()
		v.stream.NextSequence, v.stream.NextSegment = 106, 106
		v.sampleClock(20 * time.Second)
		v.checkCounts(min(1, missedCount), missedCount)
	}
}

func TestCountsAreSavedOnceAFullDiskHasSpace(t *testing.T) {
	v := playFirstSegment(t)
	config, counts, fileSystem := v.config, v.counts, v.config.Host.FS().(*disktest.FS)
	synctest.Test(t, func(t *testing.T) {
		v.openViewer(config)
		v.counts = counts
		fileSystem.SetFull(true)
		go v.saveCounts(t.Context(), playbackCounts{})
		v.countsChanged.Notify()
		synctest.Wait()
		fileSystem.SetFull(false)
		time.Sleep(time.Second)
		if restarted, err := Open(config); err != nil || restarted.counts != counts {
			t.Errorf("restored %+v with error %v, expected %+v", restarted.counts, err, counts)
		}
	})
}

func TestCountsOfVersion1AreRead(t *testing.T) {
	data, _ := hex.DecodeString("010000006b00000000000000050000000200000000d2496b000000003dcce1fb")
	expected := playbackCounts{NextSegment: 107, OnTimeCount: 5, MissedCount: 2}
	if actual, age, err := decodeCounts(data, newHostAt(time.Unix(1_800_000_000, 0))); actual != expected || age != 0 {
		t.Errorf("actual %+v with error %v, expected %+v", actual, err, expected)
	}
}

// restartAcrossTakeover returns a viewer that played segment 100 under the boot ID "first", and restarted under bootID after
// downtime and a clock step of a day. The three segments that followed are overdue, and a standby has the stream.
func restartAcrossTakeover(t *testing.T, bootID string, downtime time.Duration) *testViewer {
	t.Helper()
	v := playFirstSegment(t)
	v.config.Host.BootID = "first"
	v.saveFinalCounts()
	v.config.Host.BootID, v.now, v.wallTime = bootID, v.now+downtime, v.wallTime.Add(24*time.Hour)
	v.openViewer(v.config)
	v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 70_000, 70_000, 70_000
	v.SetAnnouncement(live.Announcement{Stream: v.stream, EarlierEpochs: []wire.SegmentRange{{Epoch: 100, NextSegment: 104}}}.Encode())
	v.joinStream(t)
	return v
}

func TestUptimeDecidesWhetherCountsAreResumedAfterATakeover(t *testing.T) {
	restartAcrossTakeover(t, "first", time.Minute).checkCounts(1, 3)
	restartAcrossTakeover(t, "first", 2*maxDowntime).checkCounts(0, 0)
}

func TestCountsOfVersion2AreRead(t *testing.T) {
	data, _ := hex.DecodeString("020000006b00000000000000050000000200000000d2496b0000000098dbb6ec6400000000000000")
	expected := playbackCounts{NextSegment: 107, OnTimeCount: 5, MissedCount: 2, FirstSegment: 100}
	if actual, age, err := decodeCounts(data, newHostAt(time.Unix(1_800_000_000, 0))); actual != expected || age != 0 {
		t.Errorf("actual %+v with error %v, expected %+v", actual, err, expected)
	}
}
