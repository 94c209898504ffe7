package download

import (
	"slices"
	"testing"
	"testing/synctest"

	"pollen/internal/peer/picker"
	"pollen/internal/protocol/bitmap"
)

// newAnnouncingSwarm returns a swarm with only the state that announcements use.
func newAnnouncingSwarm(held *bitmap.Bitmap, partnerCount int) *swarm {
	s := &swarm{Download: &Download{config: Config{Engine: inlineEngine{}}}, picker: picker.New(held, 0, nil)}
	for range partnerCount {
		s.partners = append(s.partners, &partner{swarm: s, announcement: newSnapshot(held)})
	}
	return s
}

const festivalPieceCount, removedPieceCount = 183_106, 150_000

func withdrawInBatch(s *swarm) {
	pieces := slices.Collect(bitmap.NewFull(removedPieceCount).All())
	s.picker.ApplyBatch(func() {
		for _, piece := range pieces {
			s.picker.Withdraw(piece)
		}
		s.announceChanges(pieces, changeLost)
	})
}

func TestRemovingMostPiecesAnnouncesOneBitmap(t *testing.T) {
	sender, receiver := newAnnouncingSwarm(bitmap.NewFull(festivalPieceCount), 2), newAnnouncingSwarm(bitmap.New(festivalPieceCount), 2)
	// The second session has not sent its first announcement.
	if err := receiver.partners[0].ApplyAnnouncement(sender.partners[0].Announce()); err != nil {
		t.Fatal(err)
	}
	withdrawInBatch(sender)
	sender.announceChanges([]int{7}, changeGained)
	for index, p := range receiver.partners {
		data := sender.partners[index].Announce()
		if limit := bitmap.MaxEncodedSize(festivalPieceCount) + 8; len(data) > limit {
			t.Errorf("session %d: actual %d bytes, expected at most %d", index, len(data), limit)
		}
		if err := p.ApplyAnnouncement(data); err != nil {
			t.Fatal(err)
		}
		if actual, expected := p.holdings.PickableCount(), festivalPieceCount-removedPieceCount+1; actual != expected || !p.holdings.Has(7) {
			t.Errorf("session %d: actual %d pickable pieces, expected %d with piece 7", index, actual, expected)
		}
	}
}

func TestFloodOfBitmapsEndsTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := newAnnouncingSwarm(bitmap.NewFull(festivalPieceCount), 1), newAnnouncingSwarm(bitmap.New(festivalPieceCount), 1)
		acceptedCount := 0
		for acceptedCount < 10_000 && receiver.partners[0].ApplyAnnouncement(sender.partners[0].Announce()) == nil {
			acceptedCount++
			sender.announceSnapshot()
		}
		if expected := 1 + maxSnapshotBurst; acceptedCount != expected {
			t.Errorf("actual %d bitmaps at one instant, expected %d", acceptedCount, expected)
		}
	})
}

func BenchmarkRemovingMostPieces(b *testing.B) {
	for b.Loop() {
		s := newAnnouncingSwarm(bitmap.NewFull(festivalPieceCount), 80)
		for _, p := range s.partners {
			p.holdings = s.picker.AddPartner(bitmap.New(festivalPieceCount))
		}
		withdrawInBatch(s)
	}
}
