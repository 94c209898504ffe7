package store

import (
	"errors"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// Each of these tests passes only while its bug exists (journal/bug-open-in-storage.md).

func TestKnownIssueTakedownAfterALostStateWaitsForTheFileTable(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.reopenStore()
	m.loseState()
	m.reopenStore()
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	m.expectTakedown(false, false)
}

func TestKnownIssueSkipHidesALockedFileThatWasRemovedAndRenamed(t *testing.T) {
	original, fileSystem := publishDefaultPack(t), disktest.New()
	m := newCompleteMember(t, fileSystem, original)
	fileSystem.OpenElsewhere(m.getPath("z.mp4"), false)
	m.applyPreference(PreferRemove, "z.mp4")
	m.switchVersion(publishPack(t, renameFiles(original.files, "z.mp4", "zz.mp4"), manifest.BuildOptions{Previous: original.Source}))
	m.deliverTable()
	m.setPreference(PreferNormal, "zz.mp4")
	m.applyPreference(PreferSkip, "zz.mp4")
	fileSystem.OpenElsewhere("", false)
	requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
	m.expectOutput(changeFile(original.files, "z.mp4", nil))
}
