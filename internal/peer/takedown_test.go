package peer

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/peer/discovery"
	"pollen/internal/peer/download"
	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/peer/trade"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
)

func TestTakedownIsAppliedOnlyWhenEveryPackHasDeletedItsDigests(t *testing.T) {
	state := takedownState{isApplied: true, packNames: []string{""}, search: copies.SearchResult{TakedownsID: 3}}
	for index, digests := range [][]manifest.Digest{{1, 2}, {1}, {1, 2, 3}} { // The second cancels a digest.
		state.saved = appendTakedowns(state.saved, takedown.Set{ID: uint64(index + 1), Digests: digests, CatalogIDs: []uint32{0}})
	}
	takedowns := []catalog.Takedown{
		{Digests: []manifest.Digest{3}}, {Digests: []manifest.Digest{1}}, {Digests: []manifest.Digest{2}},
		{Digests: []manifest.Digest{1, 4}}, {}, {Digests: []manifest.Digest{1}, Time: 2},
		{ID: 1, Digests: []manifest.Digest{1}},
	}
	for id, expected := range map[uint64]bitmap.Mask{0: {}, 1: bitmap.NewMask(1), 2: bitmap.NewMask(1), 3: bitmap.NewMask(0, 1, 2)} {
		packs := []packProgress{{Status: download.Status{TakedownsID: id}}}
		if actual := state.findApplied(takedowns, packs, time.Unix(1, 0)); actual != expected {
			t.Errorf("TakedownsID %d: actual mask %v, expected %v", id, actual, expected)
		}
	}
	if actual := state.findApplied(takedowns, nil, time.Unix(1, 0)); !actual.IsZero() {
		t.Errorf("before the purge of a former pack: actual mask %v, expected 0", actual)
	}
}

func TestConfirmationThatReturnsAfterACorrectionCausesAReport(t *testing.T) {
	current := &catalog.Catalog{Takedowns: []catalog.Takedown{{Digests: []manifest.Digest{1}}}}
	p := &Peer{
		config:   Config{StateDirectory: t.TempDir(), OutputDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
		identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1), catalog: current, statusChanged: wait.NewSignal(), engine: new(trade.Engine),
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var reportedMask bitmap.Mask
	expectReport := func(step string, expected bitmap.Mask) {
		select {
		case <-p.statusChanged: // publishStatus then causes a report.
			reportedMask = p.findAppliedTakedowns(current)
		default:
		}
		if reportedMask != expected {
			t.Errorf("%s: actual reported mask %v, expected %v", step, reportedMask, expected)
		}
	}
	p.saveTakedowns(current, timer)
	p.moveMutex.Lock() // as while the store of the next version opens
	p.saveTakedowns(current, timer)
	p.moveMutex.Unlock()
	p.statusChanged.Notify()
	expectReport("at the completion of the correction", bitmap.Mask{})
	p.checkTakedowns(current, timer)
	expectReport("at the next check", bitmap.NewMask(0))
}

func TestFileOfALostPackWithholdsTheConfirmationUntilTheKeysArrive(t *testing.T) {
	for _, hasFile := range []bool{false, true} {
		current := &catalog.Catalog{
			Packs: []catalog.Pack{{Name: "jury", Group: "jurors"}}, Embargoes: []catalog.Embargo{{ID: 1, Pack: "jury"}},
			Takedowns: []catalog.Takedown{{Digests: []manifest.Digest{1}}},
		}
		config := Config{StateDirectory: t.TempDir(), OutputDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		p := &Peer{config: config, identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1), catalog: current, statusChanged: wait.NewSignal(), discovery: new(discovery.Service)}
		directory, expected := filepath.Join(config.OutputDirectory, "jury"), bitmap.NewMask(0)
		err := os.Mkdir(directory, 0o700)
		if hasFile {
			err, expected = os.WriteFile(filepath.Join(directory, "film"), []byte("film"), 0o600), bitmap.Mask{}
		}
		if err != nil {
			t.Fatal(err)
		}
		p.saveTakedowns(current, time.NewTimer(0))
		if actual := p.findAppliedTakedowns(current); actual != expected {
			t.Errorf("hasFile %v: actual mask %v, expected %v", hasFile, actual, expected)
		}
	}
}

func TestEmbargoThatAServerHasNotReleasedWithholdsNoConfirmation(t *testing.T) {
	for _, expected := range []bool{false, true} {
		current := &catalog.Catalog{Embargoes: []catalog.Embargo{{IsRetired: true}, {ID: 1, MayBeReleased: expected}}}
		if actual := mayLackReleasedKey(current, embargo.KeySet{}, true); actual != expected {
			t.Errorf("with MayBeReleased %v: actual %v", expected, actual)
		}
	}
}

func TestRepeatedSearchCausesAReportOnlyIfItFindsAChange(t *testing.T) {
	digest, _ := manifest.ComputeDigest(strings.NewReader("film"), 4)
	current := &catalog.Catalog{Takedowns: []catalog.Takedown{{Digests: []manifest.Digest{digest}, Sizes: []int64{4}}, {ID: 1, Digests: []manifest.Digest{1}, Sizes: []int64{9}}}}
	config := Config{StateDirectory: t.TempDir(), OutputDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	p := &Peer{config: config, identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1), catalog: current, statusChanged: wait.NewSignal(), engine: new(trade.Engine)}
	timer, copyPath := time.NewTimer(0), filepath.Join(config.OutputDirectory, "copy")
	defer timer.Stop()
	p.saveTakedowns(current, timer)
	<-p.statusChanged
	expectSearch := func(changeErr error, expectedMask bitmap.Mask, expectedReportCount int) {
		t.Helper()
		p.takedowns.Load().nextSearchTime = time.Time{}
		p.checkTakedowns(current, timer)
		if mask, count := p.findAppliedTakedowns(current), len(p.statusChanged); changeErr != nil || mask != expectedMask || count != expectedReportCount {
			t.Fatalf("actual mask %v and %d reports after error %v, expected %v and %d", mask, count, changeErr, expectedMask, expectedReportCount)
		}
		if expectedReportCount > 0 {
			<-p.statusChanged
		}
	}
	expectSearch(nil, bitmap.NewMask(0, 1), 0)
	expectSearch(os.WriteFile(copyPath, []byte("film"), 0o600), bitmap.NewMask(1), 1)
	expectSearch(os.Remove(copyPath), bitmap.NewMask(0, 1), 1)
}

func TestPartlyKeptFileWithholdsOnlyItsOwnTakedown(t *testing.T) {
	takedowns := []catalog.Takedown{{Digests: []manifest.Digest{7, 3}}, {Digests: []manifest.Digest{5}}, {Digests: []manifest.Digest{9}}}
	if actual, expected := omitTakedownsOf([]manifest.File{{Digest: 3, Size: 1}}, bitmap.NewMask(0, 1), takedowns), bitmap.NewMask(1); actual != expected {
		t.Errorf("actual %v, expected %v", actual, expected)
	}
}
