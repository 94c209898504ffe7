package viewer

import (
	"strings"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
)

func TestPreRollHasNotStarted(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	v.session.queueArrival(live.Holding{Header: &live.Header{Epoch: 100, Sequence: 100, Segment: 100, DataPieceCount: 16}, Indexes: []int{0}})
	if status := v.Status(); status.State != StateWaiting || !strings.Contains(status.Message, "has not started") {
		t.Errorf("status %+v, expected a stream that has not started", status)
	}
}

func TestStatusNamesWhyThePictureIsFrozen(t *testing.T) {
	deliverPadding := func(v *testViewer, epoch, segment uint64) {
		v.session.queueArrival(live.Holding{Header: &live.Header{Epoch: epoch, Sequence: segment, Segment: segment, DataPieceCount: 16}, Indexes: []int{0}})
	}
	for expected, freezePicture := range map[string]func(*testViewer){
		"sending no picture": func(v *testViewer) { deliverPadding(v, 100, 101) },
		"no picture at the moment": func(v *testViewer) {
			v.stream.Epoch, v.stream.NextSequence, v.stream.NextSegment = 200, 200, 200
			v.joinStream(t)
			deliverPadding(v, 200, 200)
		},
		"server cannot be reached": func(v *testViewer) {
			v.deliverPieces(v.signSegment(101, 0), 0, 1)
			v.now += v.stream.Deadline
		},
		"Free some space": func(v *testViewer) {
			v.config.Host.FS().(*disktest.FS).SetFull(true)
			chunk := v.signSegment(101, 0)
			if piece, _ := chunk.ReadPiece(0); v.storePiece(chunk.Header, piece) == nil {
				t.Error("stored a piece on a full disk")
			}
		},
		"Nothing is arriving": func(v *testViewer) {
			v.session.outbox = make(chan wire.Message)
			v.now += v.stream.Deadline
		},
	} {
		v := playFirstSegment(t)
		if status := v.Status(); status.State != StatePlaying {
			t.Fatalf("status %+v, expected %s", status, StatePlaying)
		}
		freezePicture(v)
		v.session.advancePlayoutLocked()
		if status := v.Status(); status.State == StatePlaying || !strings.Contains(status.Message, expected) {
			t.Errorf("status %+v, expected a message with %q", status, expected)
		}
	}
}

func TestSlowDownloadIsNamedButNotAnOutage(t *testing.T) {
	for pausedSegment, isExpected := range map[uint64]bool{0: true, 104: false} {
		v := newTestViewer(t)
		v.joinStream(t)
		for segment := uint64(100); segment < 107; segment++ {
			if segment != pausedSegment {
				v.deliverPieces(v.signSegment(segment, v.now), 0, 2)
			}
			v.runFor(v.stream.ChunkDuration)
			v.session.advancePlayoutLocked()
			v.meetPartner(segment, live.MaxPieceCount)
		}
		if status := v.Status(); (status.State == StateTooSlow) != isExpected || strings.Contains(status.Message, "download is too slow") != isExpected {
			t.Errorf("pause at segment %d: status %+v, expected a slow download: %t", pausedSegment, status, isExpected)
		}
	}
}

// On a link with a thirtieth of the stream's rate, most transfers time out.
func TestDownloadThatCompletesOnlyOccasionalPiecesIsTooSlow(t *testing.T) {
	v := newTestViewer(t)
	v.joinStream(t)
	for segment := uint64(100); segment < 120; segment++ {
		if segment%4 == 0 {
			v.deliverPieces(v.signSegment(segment, v.now), 0, 1)
		}
		v.runFor(v.stream.ChunkDuration)
		v.session.advancePlayoutLocked()
		v.meetPartner(segment, live.MaxPieceCount)
		if status := v.Status(); segment >= 112 && status.State != StateTooSlow {
			t.Errorf("at segment %d: status %+v, expected %s", segment, status, StateTooSlow)
		}
	}
}

// meetPartner runs a round with a partner that has pieceCount pieces of each chunk up to sequence.
func (v *testViewer) meetPartner(sequence uint64, pieceCount int) {
	s := v.session
	s.applyPickerEventsLocked()
	_ = s.syncArrivals() // The disk has no fault.
	s.runRoundLocked(v.now)
	if partner := s.picker.AddPartner(false); partner != nil && pieceCount > 0 {
		announcement := &policy.Announcement{}
		for ; sequence >= v.stream.Epoch; sequence-- {
			announcement.Holdings = append(announcement.Holdings, policy.Holding{Sequence: sequence, Pieces: bitmap.NewFull(pieceCount)})
		}
		partner.ApplyAnnouncement(announcement)
		s.runRoundLocked(v.now)
	}
}

func TestViewerWithoutASuppliedPartnerIsNotToldThatItIsSlow(t *testing.T) {
	for _, pieceCount := range []int{0, 2} {
		v := newTestViewer(t)
		v.joinStream(t)
		for segment := uint64(100); segment < 107; segment++ {
			v.deliverPieces(v.signSegment(segment, v.now), 0, 2)
			v.runFor(v.stream.ChunkDuration)
			v.session.advancePlayoutLocked()
			v.meetPartner(segment, pieceCount)
		}
		if status := v.Status(); status.State != StateInterrupted || !strings.Contains(status.Message, "no partner") {
			t.Errorf("partners with %d pieces: status %+v, expected a lack of partners", pieceCount, status)
		}
	}
}

// blockingEngine has just refused a partner for an open swap of a pack.
type blockingEngine struct{ idleEngine }

func (blockingEngine) GetBlockedStreamTime() time.Time { return time.Now() }

func TestViewerThatPlaysOnlySomeSegmentsStillNamesItsAbsentDrive(t *testing.T) {
	v := playFirstSegment(t)
	v.config.Engine = blockingEngine{}
	if status := v.Status(); status.Message != "" {
		t.Errorf("status %+v, expected no message before a miss", status)
	}
	v.session.queueArrival(live.Holding{Header: v.signSegment(101, 0).Header, Indexes: []int{0}})
	v.runFor(v.stream.Deadline)
	v.deliverSegment(102, v.now)
	v.checkCounts(2, 1)
	if status := v.Status(); status.State != StatePlaying || !strings.Contains(status.Message, "drive") {
		t.Errorf("status %+v, expected a playing viewer that names the drive", status)
	}
}
