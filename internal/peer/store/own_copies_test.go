package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// expectKeptFilmAfterTakedown takes down the film of generateFiles, which the pack lacks. It must
// stay and withhold the confirmation only if isKept.
func (m *member) expectKeptFilmAfterTakedown(isKept bool) {
	m.t.Helper()
	m.takeDown(publishDefaultPack(m.t).getDigest(filmPath))
	m.completeVersion(m.source)
	requireSuccess(m.t, m.Flush())
	if _, err := m.readOutput(filmPath); (err == nil) != isKept || m.isConfirmed() == isKept {
		m.t.Fatalf("reading the film returned %v with status %+v, expected kept and unconfirmed: %v", err, m.Status(), isKept)
	}
}

func TestOwnCopyThatReplacesALostDriveOutlastsItsTakedown(t *testing.T) {
	t.Parallel()
	m := newMemberWithReplacedDrive(t, "-new")
	m.expectWithdrawal(filmPath, true)
	m.expectKeptFilmAfterTakedown(true)
	lostDirectory := strings.TrimSuffix(m.settings.OutputDirectory, "-new")
	if actual := m.listCopies(); !slices.Equal(actual, []string{filmPath, lostDirectory}) {
		t.Errorf("copies: actual %q, expected %q and %q", actual, filmPath, lostDirectory)
	}
	requireSuccess(t, errors.Join(os.Remove(m.getPath(filmPath)), m.Flush()))
	m.expectTakedown(true, false)
	requireSuccess(t, output.ForgetDirectories(disk.OS{}, m.settings.StateDirectory, lostDirectory))
	m.expectTakedown(true, true)
}

func TestTakedownDeletesAWithdrawnDownloadAfterAMoveByCopying(t *testing.T) {
	t.Parallel()
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	copied := m.copyOutput()
	requireSuccess(t, errors.Join(os.Chtimes(filepath.Join(copied, filmPath), time.Time{}, time.Now().Add(time.Hour)), os.RemoveAll(m.settings.OutputDirectory), m.moveOutput(copied)))
	m.completeVersion(m.source)
	m.expectWithdrawal(filmPath, false)
	m.expectKeptFilmAfterTakedown(false)
}

func TestImportStaysTheMembersOwnAfterAMoveByCopying(t *testing.T) {
	m := newImportingMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	copied := m.copyOutput()
	requireSuccess(t, os.Chtimes(filepath.Join(copied, filmPath), time.Time{}, time.Now().Add(-time.Hour)))
	requireSuccess(t, errors.Join(os.RemoveAll(filepath.Join(copied, layout.DefaultStateName)), os.RemoveAll(m.settings.OutputDirectory), m.moveOutput(copied)))
	m.completeVersion(m.source)
	m.expectWithdrawal(filmPath, true)
	m.expectKeptFilmAfterTakedown(true)
}

// newUpgradedMember returns a complete member with the state of a release that had an empty marker and no list.
func newUpgradedMember(t *testing.T, source *testPack) *member {
	m := newCompleteMember(t, disktest.New(), source)
	m.closeStore()
	markerPath := m.version.GetReservedPath(layout.MarkerFileName)
	requireSuccess(t, errors.Join(m.version.Remove(getWrittenListPath(m.version.Location)), m.version.Remove(markerPath), fileio.CreateEmptyFile(m.version.FS, markerPath)))
	return m
}

func TestFileOfAReleaseWithoutAListIsNeverHiddenWhateverItsTimestamps(t *testing.T) {
	original := publishDefaultPack(t)
	for _, source := range []*testPack{original, original.removeDigests(t)} {
		newUpgradedMember(t, source).expectWithdrawal(filmPath, true)
	}
}

func TestImportWithoutADigestIsKept(t *testing.T) {
	original := publishDefaultPack(t).removeDigests(t)
	film := original.files[filmPath]
	newImportingMember(t, disktest.New(), original).expectWithdrawal(filmPath, true)
	newCompleteMember(t, disktest.New(), original).expectWithdrawal(filmPath, false)

	renamed := newImportingMember(t, disktest.New(), original)
	renamed.completeVersion(publishPack(t, renameFiles(original.files, filmPath, "films/moved.mp4"), manifest.BuildOptions{Previous: original.Source}))
	renamed.expectOutput(changeFile(renamed.source.files, filmPath, film))

	correction, keptPath := original.publishChange(t, filmPath, changeFourBytes(film)), layout.GetEditedPath(filmPath, 1)
	for _, next := range []*testPack{correction.removeDigests(t), correction} {
		m := newImportingMember(t, disktest.New(), original)
		m.switchVersion(next)
		m.expectFilmIsReused()
		m.expectOutput(changeFile(next.files, keptPath, film))
		m.completeVersion(correction.republish(9))
		m.takeDown(correction.getDigest(filmPath))
		requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
		m.expectTakedown(false, false)
		if actual := m.listCopies(); !slices.Equal(actual, []string{keptPath}) {
			t.Errorf("copies: actual %q, expected %q", actual, keptPath)
		}
	}
}

func TestOwnCopyInTheTargetIsAnImportOnlyIfTheMoveEndsThere(t *testing.T) {
	for _, ending := range []string{"source", "third", "target"} {
		fileSystem := disktest.New()
		m := newCompleteMember(t, fileSystem, publishDefaultPack(t))
		m.closeStore()
		source, target := m.settings.OutputDirectory, m.limitTargetVolume(15_000)
		m.overwriteFile(filepath.Join(target, "a.srt"), 0, m.source.files["a.srt"])
		expectError(t, m.moveOutput(target), space.ErrNoSpace)
		m.settings.FileSystem = fileSystem
		requireSuccess(t, m.moveOutput(map[string]string{"source": source, "third": source + "-third", "target": target}[ending]))
		m.completeVersion(m.source)
		m.expectWithdrawal("a.srt", ending == "target")
	}
}

func TestOwnCopyInTheTargetOfAnEarlyMoveOutlastsItsTakedown(t *testing.T) {
	m := newMember(t, disk.OS{}, publishDefaultPack(t))
	m.reopenStore()
	m.deliverTable()
	m.closeStore()
	m.settings.OutputDirectory += "-moved"
	requireSuccess(t, errors.Join(os.RemoveAll(m.version.GetStatePath(edits.StampsFileName)), os.MkdirAll(filepath.Dir(m.getPath(filmPath)), 0o700)))
	m.saveFile(filmPath, m.source.files[filmPath])
	requireSuccess(t, errors.Join(os.Chtimes(m.getPath(filmPath), time.Time{}, time.Now().Add(-time.Hour)), m.moveOutput(m.settings.OutputDirectory)))
	m.completeVersion(m.source)
	m.expectWithdrawal(filmPath, true)
	m.expectKeptFilmAfterTakedown(true)
}
