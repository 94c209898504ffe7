package peer

import (
	"log/slog"
	"testing"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
)

func TestTakedownIsAppliedOnlyWhenEveryPackHasDeletedItsDigests(t *testing.T) {
	state := takedownState{isApplied: true, packNames: []string{""}}
	for index, digests := range [][]manifest.Digest{{1, 2}, {1}, {1, 2, 3}} { // The second cancels a digest.
		state.saved = appendTakedowns(state.saved, store.Takedowns{ID: uint64(index + 1), Digests: digests})
	}
	takedowns := []catalog.Takedown{
		{Digests: []manifest.Digest{3}}, {Digests: []manifest.Digest{1}}, {Digests: []manifest.Digest{2}},
		{Digests: []manifest.Digest{1, 4}}, {}, {Digests: []manifest.Digest{1}, Time: 2},
	}
	for id, expected := range map[uint64]uint64{0: 0, 1: 0b010, 2: 0b010, 3: 0b111} {
		packs := []packProgress{{Status: download.Status{TakedownsID: id}}}
		if actual := state.findApplied(takedowns, packs, time.Unix(1, 0)); actual != expected {
			t.Errorf("TakedownsID %d: actual mask %b, expected %b", id, actual, expected)
		}
	}
	if actual := state.findApplied(takedowns, nil, time.Unix(1, 0)); actual != 0 {
		t.Errorf("before the purge of a former pack: actual mask %b, expected 0", actual)
	}
}

func TestConfirmationThatReturnsAfterACorrectionCausesAReport(t *testing.T) {
	current := &catalog.Catalog{Takedowns: []catalog.Takedown{{Digests: []manifest.Digest{1}}}}
	p := &Peer{
		config:   Config{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
		identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1), catalog: current, statusChanged: wait.NewSignal(),
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var reportedMask uint64
	expectReport := func(step string, expected uint64) {
		select {
		case <-p.statusChanged: // publishStatus then causes a report.
			reportedMask = p.findAppliedTakedowns(current)
		default:
		}
		if reportedMask != expected {
			t.Errorf("%s: actual reported mask %b, expected %b", step, reportedMask, expected)
		}
	}
	p.saveTakedowns(current, timer)
	p.moveMutex.Lock() // as while the store of the next version opens
	p.saveTakedowns(current, timer)
	p.moveMutex.Unlock()
	p.statusChanged.Notify()
	expectReport("at the completion of the correction", 0)
	p.checkTakedowns(current, timer)
	expectReport("at the next check", 1)
}
