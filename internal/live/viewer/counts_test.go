package viewer

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/live"
	"pollen/internal/migrations"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/wire"
)

func (v *testViewer) saveFinalCounts() {
	ctx, cancel := context.WithCancel(v.t.Context())
	cancel()
	v.saveCounts(ctx, nil)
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

func TestFirstOutcomeWaitsUntilARestartCanContinueTheCounts(t *testing.T) {
	v := newTestViewer(t)
	v.isSaving = true
	v.KeepWatching()
	v.now += time.Minute
	v.stream.NextSequence, v.stream.NextSegment = 105, 105
	v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: 20 * time.Second})
	v.checkCounts(0, 0)
	v.saveFinalCounts()
	v.checkCounts(0, 4)
}

func TestTornSaveLeavesThePreviousCounts(t *testing.T) {
	v := playFirstSegment(t)
	path := filepath.Join(v.config.StateDirectory, countsFileName)
	readRecord := func() []byte {
		v.saveFinalCounts()
		data, _ := disk.ReadFile(v.config.Host.FS(), path, 1<<20)
		return data
	}
	for segment := uint64(101); segment < 104; segment++ {
		before := readRecord()
		v.deliverSegment(segment, 0)
		v.session.advancePlayoutLocked()
		after := readRecord()
		for length := range after {
			restored, _, err := decodeCounts(slices.Concat(after[:length], before[length:]))
			if next := restored.NextSegment(); next != segment && next != segment+1 {
				t.Fatalf("with %d bytes of the save of segment %d, the next is %d with error %v", length, segment, next, err)
			}
		}
	}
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
	v.SetAnnouncement(live.Announcement{Stream: v.stream, Ranges: v.listRanges()}.Encode())
	v.session.advancePlayoutLocked()
	v.checkCounts(1, 3)
}

func TestRestartedViewerCountsEveryEpochOfARestartedFeed(t *testing.T) {
	v := playFirstSegment(t)
	v.losePower()
	v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 202, 202
	v.session.setOutbox(nil)
	if err := v.session.receiveStatus(&wire.LiveStatus{Stream: v.stream.Encode(), IsReply: true, Ranges: []wire.SegmentRange{{FirstSegment: 50, NextSegment: 60}, {FirstSegment: 100, NextSegment: 104}, {FirstSegment: 150, NextSegment: 152}}}); err != nil {
		t.Fatal(err)
	}
	v.now += v.stream.Deadline
	v.checkCounts(1, 7)
}

func TestPageReportsASegmentThatWasLostInARestart(t *testing.T) {
	v := playFirstSegment(t)
	v.deliverSegment(101, 0)
	v.checkCounts(2, 0)
	v.losePower()
	v.checkSkipReport("first=101&last=101", http.StatusNoContent)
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
	v.checkCounts(1, 0)
}

func TestStreamIDDecidesWhetherCountsAreResumed(t *testing.T) {
	for streamID, expected := range map[uint64]live.Counts{0: {OnTimeCount: 1, MissedCount: 3 + 5}, 2000: {HasJoinedLate: true}} {
		v := playFirstSegment(t)
		v.now, v.wallTime = v.now+24*time.Hour, v.wallTime.Add(24*time.Hour)
		v.losePower()
		v.stream.ID, v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = streamID, 2000, 2005, 2005
		ranges := []wire.SegmentRange{{FirstSegment: 100, NextSegment: 104}, {FirstSegment: 2000, NextSegment: 2005}}
		v.answerFirstProbe(wire.LiveStatus{Stream: v.stream.Encode(), Time: 20 * time.Second, Ranges: ranges})
		v.now += v.stream.Deadline
		v.checkAllCounts(expected)
	}
}

func TestDamagedCountsAreNotResumed(t *testing.T) {
	expected := playFirstSegment(t).tally
	data := encodeSlot(expected.Encode(), 0)
	if actual, _, err := decodeCounts(data); !reflect.DeepEqual(actual, expected) {
		t.Errorf("actual %+v with error %v, expected %+v", actual, err, expected)
	}
	for offset := range binary.Size(countsHeader{}) + len(expected.Encode()) {
		data[offset] ^= 4
		for _, damaged := range [][]byte{data, data[:offset]} {
			if _, _, err := decodeCounts(damaged); err == nil {
				t.Errorf("accepted the damaged record %x", damaged)
			}
		}
		data[offset] ^= 4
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
		earlier := []wire.SegmentRange{{FirstSegment: 50, NextSegment: 60}, {FirstSegment: 100, NextSegment: 103}, {FirstSegment: 150, NextSegment: 151}, {FirstSegment: 200, NextSegment: 201}}
		v.SetAnnouncement(live.Announcement{Stream: v.stream, Ranges: earlier}.Encode())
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
		v.checkCounts(1, missedCount)
	}
}

func TestCountsAreSavedOnceAFullDiskHasSpace(t *testing.T) {
	v := playFirstSegment(t)
	config, counts, fileSystem := v.config, v.tally, v.config.Host.FS().(*disktest.FS)
	synctest.Test(t, func(t *testing.T) {
		v.openViewer(config)
		v.tally = counts
		fileSystem.SetFull(true)
		go v.saveCounts(t.Context(), nil)
		v.countsChanged.Notify()
		synctest.Wait()
		fileSystem.SetFull(false)
		time.Sleep(time.Second)
		if restarted, err := Open(config); err != nil || restarted.tally.Counts() != counts.Counts() {
			t.Errorf("restored %+v with error %v, expected %+v", restarted.tally, err, counts)
		}
	})
}

// The released programs wrote these records.
func TestCountsOfEarlierVersionsAreRead(t *testing.T) {
	for _, record := range []string{
		"010000006b00000000000000050000000200000000d2496b000000003dcce1fb",
		"020000006b00000000000000050000000200000000d2496b0000000098dbb6ec6400000000000000",
		"030000006b000000000000000500000002000000fbca426b000000002ce4daf664000000000000000c8c69b100568b3c2c96636197010000",
	} {
		v := newTestViewer(t)
		data, _ := hex.DecodeString(record)
		if err := disk.ReplaceFile(v.config.Host.FS(), filepath.Join(v.config.StateDirectory, countsFileName), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := migrations.ConvertState(v.config.Host, v.config.StateDirectory); err != nil {
			t.Fatal(err)
		}
		v.openViewer(v.config)
		v.checkStatusCounts(5, 2)
		v.stream.NextSequence, v.stream.NextSegment = 110, 110
		v.joinStream(t)
		v.deliverSegment(109, 0)
		v.checkCounts(6, 4)
		v.losePower()
		v.checkCounts(6, 4)
	}
}

func TestCountsSurviveARebootWithAClockStepAndATakeover(t *testing.T) {
	v := playFirstSegment(t)
	v.config.Host.BootID = "first"
	v.saveFinalCounts()
	v.config.Host.BootID, v.now, v.wallTime = "second", v.now+time.Minute, v.wallTime.Add(24*time.Hour)
	v.openViewer(v.config)
	v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 70_000, 70_000, 70_000
	v.SetAnnouncement(live.Announcement{Stream: v.stream, Ranges: []wire.SegmentRange{{FirstSegment: 100, NextSegment: 104}}}.Encode())
	v.joinStream(t)
	v.checkCounts(1, 3)
}

func TestViewerThatCouldNotStoreItsCountsSaysThatTheyAreIncomplete(t *testing.T) {
	v := newTestViewer(t)
	v.config.Host.FS().(*disktest.FS).SetFull(true)
	v.joinStream(t)
	v.stream.NextSequence, v.stream.NextSegment = 103, 103
	reply := wire.LiveStatus{Stream: v.stream.Encode(), Time: time.Second, Ranges: []wire.SegmentRange{{FirstSegment: 100, NextSegment: 103, EncoderRun: 1}}}
	for _, expected := range []live.Counts{{MissedCount: 3}, {HasJoinedLate: true}} {
		v.answerFirstProbe(reply)
		v.now += v.stream.Deadline
		v.checkAllCounts(expected)
		v.losePower()
	}
}
