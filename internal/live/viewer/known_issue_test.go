package viewer

import (
	"net/http"
	"testing"
	"time"

	"pollen/internal/platform/disk/disktest"
)

// Each test here is an expected failure: it passes only while the known issue of the README shows.

func TestKnownIssueReleaseIsLateIfEveryClockStops(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	chunk := v.signSegment(100, 0)
	v.deliverPieces(chunk, 0, chunk.DataPieceCount-1)
	frozenTime := 2 * v.stream.Deadline // It passes here, on no clock of the viewer.
	v.deliverPieces(chunk, chunk.DataPieceCount-1, chunk.DataPieceCount)
	v.checkCounts(1, 0)

	v.checkSegmentRequest(99, http.StatusNotFound) // A player is open.
	v.session.follower.RequestSample()
	v.sampleClock(frozenTime)
	v.checkCounts(0, 1)
}

func TestKnownIssueCountsAreLostIfTheDiskWasAlwaysFull(t *testing.T) {
	v := newTestViewer(t)
	v.config.Host.FS().(*disktest.FS).SetFull(true)
	v.joinStream(t)
	v.stream.NextSequence, v.stream.NextSegment = 103, 103
	v.session.follower.RequestSample()
	v.sampleClock(0)
	v.now += v.stream.Deadline
	v.checkCounts(0, 3)
	v.losePower()
	v.checkCounts(0, 0)
}

func TestKnownIssueReopenedPlayerOtherThanFFmpegCountsMisses(t *testing.T) {
	v := releaseThreeSegments(t)
	v.runFor(5 * time.Second) // The player is closed, and then opened again.
	v.readDiscontinuitySequences()
	v.checkSegmentRequest(102, http.StatusOK)
	v.runFor(3 * time.Second)
	v.checkCounts(2, 1)
}

func TestKnownIssueJoinDuringAnOutageCountsItsEarlierSegments(t *testing.T) {
	v := joinDuringOutage(t, 40*time.Second)
	v.resumeFeed(200, 213, time.Second)
	v.checkCounts(0, 3+10) // Only 3 follow the join.
}

func TestKnownIssueCountsAreLostInARebootWithAClockStepAndATakeover(t *testing.T) {
	restartAcrossTakeover(t, "second", time.Minute).checkCounts(0, 0)
}
