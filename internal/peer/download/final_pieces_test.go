package download

import (
	"testing"
	"time"

	"pollen/internal/peer/picker"
	"pollen/internal/peer/swap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestFinalPiecesAreTheRarestOfAnyFile(t *testing.T) {
	const fileBoundary, rarePiece, pickCount = 34, 37, 100
	for name, test := range map[string]struct {
		heldCount         int
		isAtRisk, isLevel bool
		expectsRarePiece  bool
	}{
		"early":                 {heldCount: 10},
		"final":                 {heldCount: 30, expectsRarePiece: true},
		"final among equals":    {heldCount: 30, isLevel: true},
		"final near a deadline": {heldCount: 30, isAtRisk: true},
	} {
		download := openHolding(t, 0, test.heldCount)
		header := download.config.Header
		files := []manifest.File{{Size: fileBoundary * wire.BlockSize}, {Offset: fileBoundary * wire.BlockSize, Size: header.TotalSize - fileBoundary*wire.BlockSize}}
		download.picker.SetOrder(picker.NewFileOrder(header, files, []int{0, 0}, download.picker.Held(), download.config.Random))
		if test.isAtRisk {
			download.picker.PutOrderedFilesFirst()
		}
		addComplementaryPartner(t, download, 0)
		addComplementaryPartner(t, download, 0)
		download.picker.RemovePartnerPiece(download.partners[1].holdings, rarePiece)
		for piece := 0; test.isLevel && piece < test.heldCount; piece++ {
			download.picker.AddPartnerPiece(download.partners[0].holdings, piece)
			download.picker.AddPartnerPiece(download.partners[1].holdings, piece)
		}
		rareCount := 0
		for range pickCount {
			piece, _ := download.partners[0].reservePiece()
			if download.picker.Release(piece); piece == rarePiece {
				rareCount++
			}
		}
		if test.expectsRarePiece && rareCount < pickCount || !test.expectsRarePiece && rareCount > pickCount/4 {
			t.Errorf("%s: actual %d of %d picks of the later file's rare piece, expected all: %t", name, rareCount, pickCount, test.expectsRarePiece)
		}
	}
}

func TestRejectingPartnerKeepsNoLastPieceFromASlowOne(t *testing.T) {
	download := openHolding(t, 0, 38)
	slow := addComplementaryPartner(t, download, 1e4)
	addComplementaryPartner(t, download, 1e6)
	for _, isRejecting := range []bool{false, true} {
		download.partners[1].stats.IsRejecting = isRejecting
		if _, actual := slow.Pick(time.Now(), false); actual != isRejecting {
			t.Errorf("IsRejecting %t: actual pick from the slow partner %t, expected %t", isRejecting, actual, isRejecting)
		}
	}
}

func TestPartnerCannotQueueSwapsBeyondThePairsDepth(t *testing.T) {
	download := openHolding(t, 0, 10)
	p := addComplementaryPartner(t, download, 0)
	addComplementaryPartner(t, download, 0)
	now, stats := time.Now(), download.partners[0].stats
	for _, ok := p.Pick(now, true); ok; _, ok = p.Pick(now, true) {
		stats.OpenCount++
	}
	if expected := swap.MaxBalance + 1; stats.OpenCount != expected {
		t.Errorf("actual %d answers, expected %d", stats.OpenCount, expected)
	}
}

func TestTwoPiecesAtOnceDoNotDeepenASlowPair(t *testing.T) {
	download := openHolding(t, 0, 10)
	addComplementaryPartner(t, download, 0)
	addComplementaryPartner(t, download, 0)
	p, now := download.partners[0], time.Now()
	interval := 4 * download.partnerSet.Timers().Starvation
	p.stats.AgreementDelay, p.stats.OpenCount = interval/4, 2
	for step := range 100 {
		if now = now.Add(interval / 10); step%10 == 9 {
			p.stats.ReceivedBytes += 2 * wire.BlockSize
		}
		p.updateRecord(now)
	}
	// Half a piece arrives during an agreement, and less than that during two rounds.
	if actual := p.computeDepth(now); actual > 3 {
		t.Errorf("actual depth %d, expected at most 3", actual)
	}
}
