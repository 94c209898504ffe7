package store

import (
	"slices"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueTakedownAfterALostStateWaitsForTheFileTable(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.reopenStore()
	m.loseStateAndHiddenFiles()
	m.reopenStore()
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	m.expectTakedown(false, false)
}

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueFileImportedByAnEarlierReleaseIsRetained(t *testing.T) {
	m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
	requireSuccess(t, m.version.Remove(m.version.getImportedPath())) // An earlier release wrote none.
	m.completeVersion(m.source.publishChange(t, filmPath, nil))
	m.expectOutput(m.source.files)
}

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueCorrectedPackWithPiecesWithholdsTheConfirmation(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disktest.New(), original)
	m.switchVersion(original.publishChange(t, "new.srt", []byte("text")))
	m.takeDown(original.getDigest(filmPath))
	requireSuccess(t, m.Flush())
	m.expectTakedown(true, false)
}

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueLostPackHidesAReleasedFilmUntilItsKeyArrives(t *testing.T) {
	source := publishDefaultPack(t)
	m := newFormerJuror(t, source, len(source.pieces))
	requireSuccess(t, m.version.Remove(m.version.getDownloadedListPath()))
	requireSuccess(t, AddLostPacks(m.settings.FS(), m.settings.StateDirectory, m.settings.OutputDirectory, []string{"jury"}, nil))
	m.takeDown(source.getDigest(filmPath).Conceal(embargo.Key{1}))
	m.expectTakedown(false, false)
	if actual, err := new(CopyFinder).FindInactiveCopies(m.settings.FS(), m.settings.StateDirectory); err != nil || len(actual) > 0 {
		t.Errorf("the search returned %q and %v, expected the known issue of no copy and no error", actual, err)
	}
}

// It passes only while its bug exists (journal/bug-open-in-storage.md).
func TestKnownIssueRenamedImportIsHiddenOnASmallDisk(t *testing.T) {
	m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
	files := changeFile(renameFiles(m.source.files, filmPath, "films/moved.mp4"), "films/new.mp4", generateBytes("new", 2*minSpaceReserve))
	m.settings.FileSystem = limitedDisk{m.settings.FileSystem, minSpaceReserve + 1}
	m.switchVersion(publishPack(t, files, manifest.BuildOptions{Previous: m.source.Source, PieceSize: minSpaceReserve / 16}))
	m.deliverTable()
	expectError(t, m.shortage, ErrNoSpace)
	if actual := m.listOutput("films"); slices.Contains(actual, filmPath) || slices.Contains(actual, "films/moved.mp4") {
		t.Errorf("output has %q, expected the known issue of a hidden film", actual)
	}
}
