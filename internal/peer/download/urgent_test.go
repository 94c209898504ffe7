package download

import (
	"testing"
	"time"

	"pollen/internal/peer/picker"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestUrgentFileIsRequestedFromItsSupplierAlone(t *testing.T) {
	const firstUrgent = 30
	download := openHolding(t, 0, 12)
	header := download.config.Header
	files := []manifest.File{{Size: firstUrgent * wire.BlockSize}, {Offset: firstUrgent * wire.BlockSize, Size: header.TotalSize - firstUrgent*wire.BlockSize}}
	download.picker.SetOrder(picker.NewFileOrder(header, files, []int{0, -1}, download.picker.Held(), download.config.Random))
	addHolder := func(first, end int) *partner {
		pieces, p := bitmap.New(header.PieceCount()), addPartner(t, download)
		for piece := first; piece < end; piece++ {
			pieces.Set(piece)
		}
		if err := p.ApplyAnnouncement(newSnapshot(pieces).data); err != nil {
			t.Fatal(err)
		}
		return p
	}
	supplier, other := addHolder(12, header.PieceCount()), addHolder(12, firstUrgent)
	now := time.Now()
	download.PlanRound(now)
	if piece, ok := supplier.Pick(now, false); !ok || piece.PackIndex() < firstUrgent || !supplier.IsExpedited() {
		t.Errorf("the supplier's pick is %d, %t, expected an urgent piece in an expedited session", piece, ok)
	}
	if piece, ok := other.Pick(now, true); ok || other.IsExpedited() {
		t.Errorf("the other partner's pick is %d, %t, expected none while the uplink is full", piece, ok)
	}

	remote := addPartner(t, openHolding(t, 12, 40))
	if err := remote.ApplyAnnouncement(supplier.Announce()); err != nil || !remote.IsExpedited() {
		t.Errorf("the supplier's side returned %v, expected it to expedite the session", err)
	}
	download.picker.SetOrder(nil)
	download.PlanRound(now)
	if err := remote.ApplyAnnouncement(supplier.Announce()); err != nil || remote.IsExpedited() {
		t.Errorf("the supplier's side returned %v, expected it to end the priority with the wait", err)
	}
	if _, ok := other.Pick(now, true); !ok {
		t.Error("the other partner is refused, although nothing is urgent")
	}
}
