package store

import (
	"testing"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
)

func (m *member) derivePreferences(preferences map[string]selection.Preference) {
	m.t.Helper()
	derive := func(map[string]selection.Preference) map[string]selection.Preference { return preferences }
	requireSuccess(m.t, selection.UpdateDerivedPreferences(m.version.Location, m.Selection().Files, derive))
	requireSuccess(m.t, m.Flush())
}

func TestDerivedRemovalEndsWithItsCauseAndItsContents(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	removal := map[string]selection.Preference{filmPath: selection.PreferRemove}
	m.derivePreferences(removal)
	m.expectAllFilesExcept(filmPath)
	m.derivePreferences(nil)
	m.completeDownload()

	m.derivePreferences(removal)
	m.followCorrection(renameFiles(m.source.files, filmPath, "renamed.mp4"))
	m.expectAllFilesExcept("renamed.mp4")
	m.followCorrection(changeFile(m.source.files, "renamed.mp4", generateBytes("new cut", 9000)))
	m.expectAllFilesExcept()
}

func TestMemberThatNamesAFileOverridesItsDerivedSkip(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.reopenStore()
	m.deliverTable()
	m.applyPreference(selection.PreferNormal, ".")
	m.derivePreferences(map[string]selection.Preference{filmPath: selection.PreferSkip})
	m.fetchSelection()
	m.expectAllFilesExcept(filmPath)
	m.applyPreference(selection.PreferNormal, filmPath)
	m.completeDownload()
}
