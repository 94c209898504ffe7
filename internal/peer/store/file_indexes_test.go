package store

import (
	"fmt"
	"reflect"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestFileIndexesDistinguishARemovalFromATakedown(t *testing.T) {
	m, film := newCompleteMember(t, disktest.New(), publishDefaultPack(t)), []int{2}
	takedowns := Takedowns{1, []manifest.Digest{m.source.Table().Files[2].Digest}}
	for index, step := range []struct {
		preference Preference
		takedowns  Takedowns
		expected   FileIndexes
	}{
		{PreferRemove, Takedowns{}, FileIndexes{Omitted: film}},
		{PreferNormal, Takedowns{}, FileIndexes{Pending: film}},
		{PreferNormal, takedowns, FileIndexes{TakenDown: film}},
		{PreferRemove, takedowns, FileIndexes{Omitted: film, TakenDown: film}},
	} {
		requireSuccess(t, SetTakedowns(m.settings.FS(), m.settings.StateDirectory, Takedowns{}, nil))
		m.setPreference(step.preference, filmPath)
		requireSuccess(t, SetTakedowns(m.settings.FS(), m.settings.StateDirectory, step.takedowns, nil))
		m.ReloadPreferences()
		requireSuccess(t, m.Flush())
		if actual := m.Status().FileIndexes; !reflect.DeepEqual(actual, step.expected) {
			t.Errorf("step %d: actual %+v, expected %+v", index, actual, step.expected)
		}
	}
}

// This is an expected failure: journal/bug-over-100-removed-files-falsify-verdict.md.
func TestKnownIssueFileIndexesListOnly100RemovedFiles(t *testing.T) {
	files := map[string][]byte{"kept": []byte("kept")}
	for index := range 101 {
		files[fmt.Sprint("day/", index)] = fmt.Appendf(make([]byte, 2*testPieceSize), "%d", index)
	}
	m := newCompleteMember(t, disktest.New(), publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize}))
	m.setPreference(PreferRemove, "day")
	requireSuccess(t, m.Flush())
	if status := m.Status(); status.SkippedFileCount != 101 || len(status.FileIndexes.Omitted) != 100 {
		t.Errorf("Omitted has %d of %d removed files, expected the known 100 of 101", len(status.FileIndexes.Omitted), status.SkippedFileCount)
	}
}
