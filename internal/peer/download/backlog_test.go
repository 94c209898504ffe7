package download

import (
	"testing"
	"time"
)

func TestNoSwapIsAgreedWhileTheWriteBacklogIsFull(t *testing.T) {
	source := buildSourceOfSize(t, 4<<20)
	download := openDownload(t, source)
	partner := addComplementaryPartner(t, download, 0)
	download.PlanRound(time.Now())
	for piece := 0; !download.store.IsBacklogFull(); piece++ {
		writePieces(t, download, source, piece)
	}
	_, isAgreedBefore := partner.Pick(time.Now(), true)
	commitFirstPiece(t, download)
	_, isAgreedAfter := partner.Pick(time.Now(), true)
	if isAgreedBefore || !isAgreedAfter {
		t.Errorf("agreed %t before the commit and %t after it, expected false and true", isAgreedBefore, isAgreedAfter)
	}
}
