package download

import (
	"testing"
	"time"

	"pollen/internal/peer/trade"
	"pollen/internal/protocol/bitmap"
)

// openHolding returns a Download that holds the pieces from first up to end.
func openHolding(t *testing.T, first, end int) *swarm {
	t.Helper()
	download := openDownload(t, buildSource(t))
	for piece := first; piece < end; piece++ {
		download.markHeld([]int{piece})
	}
	download.PlanRound(time.Now())
	return download
}

// addComplementaryPartner adds a partner that holds exactly what download lacks.
func addComplementaryPartner(t *testing.T, download *swarm, uploadRate float64) trade.Partner {
	t.Helper()
	offered := bitmap.New(download.picker.Held().Len())
	for piece := range download.picker.Held().Missing() {
		offered.Set(piece)
	}
	p := download.AddPartner(time.Now(), &trade.PartnerStats{UploadRate: uploadRate})
	p.Announce()
	if err := p.ApplyAnnouncement(newSnapshot(offered).data); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestSlowMemberKeepsBacklogRoomForAnswers(t *testing.T) {
	download := openHolding(t, 0, 2)
	countPicks := func(isAnswer bool) (pickedCount int) {
		for range 8 {
			p := addComplementaryPartner(t, download, 0)
			_, ok := p.Pick(time.Now(), isAnswer)
			if ok {
				download.partners[len(download.partners)-1].stats.UnsentCount++
				pickedCount++
			} else {
				p.Remove()
			}
		}
		return pickedCount
	}
	limit := download.buildParameters().BacklogLimit()
	if requestCount, answerCount := countPicks(false), countPicks(true); requestCount != limit || answerCount != limit/2 {
		t.Errorf("actual %d requests and %d answers, expected %d and %d", requestCount, answerCount, limit, limit/2)
	}
}

func TestLastPiecesGoToASlowPartnerOnlyAfterTheFastOneFails(t *testing.T) {
	download := openHolding(t, 0, 38)
	slow, fast := addComplementaryPartner(t, download, 1e4), addComplementaryPartner(t, download, 1e6)
	now := time.Now()
	_, ok := slow.Pick(now, false)
	if ok {
		t.Fatal("one of the last pieces was requested from the slow partner")
	}
	rejected, ok := fast.Pick(now, false)
	if !ok {
		t.Fatal("no piece was requested from the fast partner")
	}
	download.Release(rejected)
	now = now.Add(time.Minute)
	download.PlanRound(now)
	_, ok = slow.Pick(now, false)
	if !ok {
		t.Fatal("a partner that only advertises a high rate still keeps the last pieces from the slow one")
	}
}

func TestLastPieceOfASlowPartnerIsRequestedIfNoOtherHoldsIt(t *testing.T) {
	download := openHolding(t, 0, 38)
	slow := addComplementaryPartner(t, download, 1e4)
	for index := range 2 {
		addComplementaryPartner(t, download, 1e6)
		download.picker.RemovePartnerPiece(download.partners[1+index].holdings, 38)
	}
	download.picker.RemovePartnerPiece(download.partners[0].holdings, 39)
	piece, ok := slow.Pick(time.Now(), false)
	if !ok || piece != 38 {
		t.Errorf("actual pick %d, %t, expected piece 38", piece, ok)
	}
}

func TestRoundsAreShortForTheFirstPieces(t *testing.T) {
	for heldCount, expected := range map[int]bool{1: true, 20: false} {
		if actual := openHolding(t, 0, heldCount).isLatencyBound(); actual != expected {
			t.Errorf("%d pieces held: actual %t, expected %t", heldCount, actual, expected)
		}
	}
}

func TestMinorAnnouncementWaitsForARequestOrMoreChanges(t *testing.T) {
	download := openHolding(t, 0, 20)
	p := addComplementaryPartner(t, download, 0)
	expectAnnouncement := func(stage string, expected bool) {
		t.Helper()
		if actual := p.Announce() != nil; actual != expected {
			t.Errorf("%s: announced %t, expected %t", stage, actual, expected)
		}
	}
	download.markHeld([]int{20})
	expectAnnouncement("one of 21 offered pieces gained", false)
	p.Pick(time.Now(), false)
	expectAnnouncement("request", true)
	download.markHeld([]int{21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31})
	expectAnnouncement("11 of 20 offered pieces gained", true)
	download.withdrawPieces([]int{0})
	expectAnnouncement("piece lost", true)
}

func TestFirstPieceThatAPartnerNeedsIsAnnouncedAtOnce(t *testing.T) {
	download := openHolding(t, 0, 0)
	p := addPartner(t, download)
	if err := p.ApplyAnnouncement(p.Announce()); err != nil {
		t.Fatal(err)
	}
	download.markHeld([]int{5})
	if p.Announce() == nil {
		t.Error("the only piece that the partner needs was not announced")
	}
}

func TestOnlyASwapsReservationCountsAsAnOpenSwap(t *testing.T) {
	download := openHolding(t, 0, 2)
	download.grantedPieces[2] = download.picker.Reserve(2)
	afterGrant := download.computeDemand().HasOpenSwaps
	download.Reserve(3)
	if afterSwap := download.computeDemand().HasOpenSwaps; afterGrant || !afterSwap {
		t.Errorf("HasOpenSwaps: actual %t after a grant and %t after a swap, expected false and true", afterGrant, afterSwap)
	}
}

func TestGrantedPieceIsReportedToTheOriginBeforeItsSync(t *testing.T) {
	source := buildSource(t)
	download := openDownload(t, source)
	download.Download.Reserve(3)
	download.Reserve(4) // For a swap.
	writePieces(t, download, source, 3)
	if actual := download.CloneReceived(); !actual.Has(3) || actual.Count() != 1 || download.CloneHeld().Has(3) {
		t.Errorf("actual %d received and %d held pieces, expected piece 3 and none", actual.Count(), download.CloneHeld().Count())
	}
}

func TestGrantThatSupersedesASwapDoesNotCountAsOne(t *testing.T) {
	download := openHolding(t, 0, 2)
	download.Reserve(3)
	if !download.SupersedeSwap(3) || download.SupersedeSwap(1) || download.SupersedeSwap(4) {
		t.Error("expected only the reserved piece to be superseded")
	}
	download.markHeld([]int{3})
	if actual := download.swapMeter.ReadRate(time.Now().Add(time.Second), &download.config.Header); actual.MeasuredTime > 0 {
		t.Errorf("actual swap rate %+v, expected none", actual)
	}
}
