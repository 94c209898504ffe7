package store

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// newImportingMember returns a complete member that has supplied the file at filmPath itself.
func newImportingMember(t *testing.T, fileSystem disk.FS, source *testPack) *member {
	m := newMember(t, fileSystem, source)
	m.reopenStore()
	requireSuccess(t, disk.MakeDirectories(fileSystem, m.getPath(path.Dir(filmPath)), 0o700))
	m.saveFile(filmPath, source.files[filmPath])
	m.completeDownload()
	return m
}

// changeFourBytes returns contents with a change in one piece.
func changeFourBytes(contents []byte) []byte {
	return slices.Concat(contents[:5000], []byte("edit"), contents[5004:])
}

func (m *member) expectFilmIsReused() {
	m.t.Helper()
	if count, limit := m.completeDownload(), m.source.header.TablePieceCount()+1+layout.EdgePieceCount; count > limit {
		m.t.Errorf("fetched %d pieces, expected at most %d", count, limit)
	}
}

func TestCorrectionKeepsAnImportedFileThroughAPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	original, prepared := publishDefaultPack(t), disktest.New()
	film := original.files[filmPath]
	newImportingMember(t, prepared, original)
	for keptPath, contents := range map[string][]byte{filmPath: nil, layout.GetEditedPath(filmPath, 1): changeFourBytes(film)} {
		correction := original.publishChange(t, filmPath, contents)
		for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
			fileSystem := prepared.Clone()
			m := newMember(t, fileSystem, correction)
			m.reopenStore()
			fileSystem.CrashAt(writeNumber)
			hasCrashed = m.deliverPieces(0) != nil
			fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
			m.reopenStore()
			m.expectFilmIsReused()
			m.expectOutput(changeFile(correction.files, keptPath, film))
		}
	}
}

func TestKeptFileSuppliesALaterVersionAndYieldsItsPath(t *testing.T) {
	original := publishDefaultPack(t)
	film, withdrawal := original.files[filmPath], original.publishChange(t, filmPath, nil)
	for next, keptPath := range map[*testPack]string{
		withdrawal.publishChange(t, filmPath, film):                  filmPath,
		withdrawal.publishChange(t, "films/B.mp4", film):             filmPath,
		withdrawal.publishChange(t, filmPath, changeFourBytes(film)): layout.GetEditedPath(filmPath, 1),
		withdrawal.publishChange(t, filmPath+"/film", film):          layout.GetEditedPath(filmPath, 1),
	} {
		m := newImportingMember(t, disktest.New(), original)
		m.switchVersion(withdrawal)
		m.completeDownload()
		m.switchVersion(next)
		m.expectFilmIsReused()
		m.expectOutput(changeFile(next.files, keptPath, film))
	}
}

func TestImportedFileIsKeptIfItIsLockedOrAwaitsItsNewName(t *testing.T) {
	original, fileSystem := publishDefaultPack(t), disktest.New()
	film := original.files[filmPath]
	m := newImportingMember(t, fileSystem, original)
	fileSystem.OpenElsewhere(m.getPath(filmPath), false)
	m.switchVersion(original.publishChange(t, filmPath, changeFourBytes(film)))
	m.fetchSelection()
	fileSystem.OpenElsewhere("", false)
	m.completeDownload()
	m.expectOutput(changeFile(m.source.files, layout.GetEditedPath(filmPath, 1), film))

	m = newImportingMember(t, disktest.New(), original)
	renamed := changeFile(renameFiles(original.files, filmPath, "films/B.mp4"), "a.srt", generateBytes("new", 700))
	m.switchVersion(publishPack(t, renamed, manifest.BuildOptions{Previous: original.Source}))
	m.deliverTable()
	if _, err := m.readOutput("films/B.mp4"); err == nil {
		t.Fatal("the renamed file is finished, expected it to lack a shared piece")
	}
	m.switchVersion(m.source.publishChange(t, "films/B.mp4", nil))
	m.completeDownload()
	m.expectOutput(changeFile(m.source.files, filmPath, film))
}

func TestKeptFileWithholdsTheConfirmationAfterAMoveAndTheExpiryOfItsVersion(t *testing.T) {
	original := publishDefaultPack(t)
	for keptPath, contents := range map[string][]byte{filmPath: nil, layout.GetEditedPath(filmPath, 1): []byte("new cut")} {
		m := newImportingMember(t, disktest.New(), original)
		m.switchVersion(original.publishChange(t, filmPath, contents))
		m.completeDownload()
		keptPath = m.getPath(keptPath)
		requireSuccess(t, errors.Join(m.removeSuperseded(m.superseded[0]), m.Close(), m.moveOutput(m.settings.OutputDirectory+"-moved")))
		m.takeDown(original.getDigest(filmPath))
		m.reopenStore()
		m.completeDownload()
		m.expectTakedown(false, false)
		if actual := m.listCopies(); !slices.Equal(actual, []string{keptPath}) {
			t.Errorf("copies: actual %q, expected %q", actual, keptPath)
		}
		requireSuccess(t, errors.Join(m.version.Remove(keptPath), m.Flush()))
		m.expectTakedown(true, true)
	}
}

func TestRenamedImportStaysVisibleOnASmallDiskAfterAPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	original, prepared := publishDefaultPack(t), disktest.New()
	newImportingMember(t, prepared, original)
	expected := map[string][]byte{filmPath: original.files[filmPath]}
	files := changeFile(renameFiles(original.files, filmPath, "films/moved.mp4"), "films/new.mp4", make([]byte, 2<<20))
	correction := publishPack(t, files, manifest.BuildOptions{Previous: original.Source, PieceSize: 64 << 10})
	withdrawal := publishPack(t, changeFile(original.files, filmPath, nil), manifest.BuildOptions{Previous: correction.Source})
	for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
		fileSystem := prepared.Clone()
		m := newMember(t, limitedDisk{fileSystem, 30_000}, correction)
		m.reopenStore()
		fileSystem.CrashAt(writeNumber)
		hasCrashed = m.deliverPieces(0) != nil
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
		m.reopenStore()
		m.deliverTable()
		expectError(t, m.shortage, space.ErrNoSpace)
		requireSuccess(t, errors.Join(m.Flush(), m.compareFiles(expected)))
		m.settings.FileSystem = fileSystem
		if !hasCrashed {
			m.completeVersion(correction)
			m.expectOutput(changeFile(correction.files, filmPath, expected[filmPath]))
		}
		m.completeVersion(withdrawal)
		m.expectOutput(original.files)
	}
}
