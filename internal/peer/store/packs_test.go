package store

import (
	"errors"
	"maps"
	"testing"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
)

func TestPacksShareTheirDirectoriesAndNothingElse(t *testing.T) {
	first := newCompleteMember(t, twoVolumeDisk{disktest.New()}, publishDefaultPack(t))
	second := &member{t: t, source: first.source.republish(2), settings: first.settings}
	second.settings.PackName = "Day 2"
	expectFiles := func(absent string) {
		t.Helper()
		expected := maps.Clone(first.source.files)
		for path, contents := range second.source.files {
			expected["Day 2/"+path] = contents
		}
		first.expectOutput(changeFile(expected, absent, nil))
	}
	second.reopenStore()
	second.applyPreference(selection.PreferSkip, "day 2")
	if count := second.fetchSelection(); count != 0 {
		t.Errorf("fetched %d pieces of a pack that was skipped before its table arrived", count)
	}
	second.applyPreference(selection.PreferNormal, ".")
	second.fetchSelection()
	expectFiles("")
	fileSystem, stateDirectory := first.settings.FS(), first.settings.StateDirectory
	both := inventory.JoinFingerprints([]inventory.Fingerprint{first.Status().Fingerprint, second.Status().Fingerprint})
	if !both.Matches(fileSystem, stateDirectory) || first.Status().Fingerprint.Matches(fileSystem, stateDirectory) {
		t.Error("expected only the fingerprint of both packs to match")
	}

	second.applyPreference(selection.PreferRemove, "Day 2/z.mp4")
	second.switchVersion(publishCorrection(t, second.source))
	second.fetchSelection()
	requireSuccess(t, errors.Join(first.Flush(), first.Close(), second.Close()))
	if problems := first.verifyOutput(); len(problems) != 1 || problems[0] != (inventory.Problem{Path: "Day 2/y.mp4", Reason: inventory.ReasonSkipped}) {
		t.Errorf("Verify found %v, expected only the removed file", problems)
	}

	_, err := layout.SetActivePacks(fileSystem, stateDirectory, nil)
	requireSuccess(t, errors.Join(err, first.moveOutput(first.settings.OutputDirectory+otherVolumeSuffix)))
	expectFiles("Day 2/y.mp4")
	if files, err := inventory.ListFiles(fileSystem, stateDirectory); err != nil || len(files) != len(first.source.files) || len(first.verifyOutput()) > 0 {
		t.Errorf("ListFiles = %v, %v, expected only the default pack, and no problem in it", files, err)
	}
}
