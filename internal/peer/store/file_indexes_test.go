package store

import (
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
