package store

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

func TestFileIndexesDistinguishARemovalFromATakedown(t *testing.T) {
	m, film := newCompleteMember(t, disktest.New(), publishDefaultPack(t)), []int{2}
	takedowns := takedown.Set{ID: 1, Digests: []manifest.Digest{m.source.Table().Files[2].Digest}}
	empty := bitmap.New(len(m.source.Table().Files))
	pending := empty.Clone()
	pending.Set(film[0])
	for index, step := range []struct {
		preference selection.Preference
		takedowns  takedown.Set
		expected   FileIndexes
	}{
		{selection.PreferRemove, takedown.Set{}, FileIndexes{Pending: *empty, Omitted: film}},
		{selection.PreferNormal, takedown.Set{}, FileIndexes{Pending: *pending, WerePendingRemoved: true}},
		{selection.PreferNormal, takedowns, FileIndexes{Pending: *empty, TakenDown: film, TakedownsID: takedowns.ID}},
		{selection.PreferRemove, takedowns, FileIndexes{Pending: *empty, Omitted: film, TakenDown: film, TakedownsID: takedowns.ID}},
	} {
		requireSuccess(t, purge.SetTakedowns(m.settings.FS(), m.settings.StateDirectory, takedown.Set{}, nil))
		m.setPreference(step.preference, filmPath)
		requireSuccess(t, purge.SetTakedowns(m.settings.FS(), m.settings.StateDirectory, step.takedowns, nil))
		m.ReloadPreferences()
		requireSuccess(t, m.Flush())
		step.expected.Files = m.source.Table().Files
		if actual := m.Status().FileIndexes; !reflect.DeepEqual(actual, step.expected) {
			t.Errorf("step %d: actual %+v, expected %+v", index, actual, step.expected)
		}
	}
}

func TestFileIndexesListOver100RemovedFiles(t *testing.T) {
	files := map[string][]byte{"kept": []byte("kept")}
	for index := range 101 {
		files[fmt.Sprint("day/", index)] = fmt.Appendf(make([]byte, 2*testPieceSize), "%d", index)
	}
	m := newCompleteMember(t, disktest.New(), publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize}))
	m.setPreference(selection.PreferRemove, "day")
	requireSuccess(t, m.Flush())
	if status := m.Status(); status.SkippedFileCount != 101 || len(status.FileIndexes.Omitted) != 101 {
		t.Errorf("Omitted has %d of %d removed files, expected 101 of 101", len(status.FileIndexes.Omitted), status.SkippedFileCount)
	}
	m.setPreference(selection.PreferNormal, "day")
	requireSuccess(t, m.Flush())
	if actual := m.Status().FileIndexes; actual.Pending.Count() != 101 || !actual.WerePendingRemoved {
		t.Errorf("actual %+v, expected 101 pending files that were removed", actual)
	}
}

func TestWholeEmbargoedFilesAreNotPending(t *testing.T) {
	m := newPreloadedMember(t, disktest.New(), publishEncrypted(t, generateFiles(), nil))
	for range 2 {
		if actual := m.Status().FileIndexes.Pending; actual.Count() != 0 {
			t.Errorf("actual pending files %v, expected none", slices.Collect(actual.All()))
		}
		m.reopenStore()
	}
}

func TestRefetchDiffersFromALossAfterARestart(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	for _, preference := range []selection.Preference{selection.PreferRemove, selection.PreferNormal} {
		m.setPreference(preference, filmPath)
		requireSuccess(t, m.Flush())
	}
	for _, hasLoss := range []bool{false, true} {
		if hasLoss {
			requireSuccess(t, m.settings.FS().Remove(m.getPath("a.srt")))
		}
		m.reopenStore()
		if actual := m.Status().FileIndexes; actual.WerePendingRemoved == hasLoss {
			t.Errorf("hasLoss %t: actual %+v", hasLoss, actual)
		}
	}
}
