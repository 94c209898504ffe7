package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// publishCorrection edits a subtitle, changes a file but not its size, renames a film,
// and replaces a directory by a file.
func publishCorrection(t testing.TB, previous *testPack) *testPack {
	files := maps.Clone(previous.files)
	files["a.srt"] = generateBytes("corrected", 811)
	files["films/extras/c"] = generateBytes("corrected", 30)
	files["stills"] = generateBytes("added", 100)
	files["y.mp4"] = files["z.mp4"]
	delete(files, "z.mp4")
	delete(files, "stills/d")
	return publishPack(t, files, manifest.BuildOptions{Previous: previous.Source})
}

func TestCorrectionTransfersAboutTheChange(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, m *member) {
		m.completeDownload()
		m.overwriteFile(m.getPath("films/notes"), 0, []byte("the member's own"))
		m.switchVersion(publishCorrection(t, m.source))
		m.expectState(Downloading)
		if count := m.completeDownload(); count > 5 {
			t.Errorf("fetched %d of %d pieces, expected the table and two for each of two changes", count, len(m.source.pieces))
		}
		if _, err := m.readOutput("z.mp4"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("reading the old name: %v, expected it to be gone", err)
		}
		_, err := m.readOutput("films/notes")
		requireSuccess(t, err)
	})
}

func TestCorrectionKeepsPartialFilesAcrossASkippedVersion(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0, 3, 5, 7, 9, 18, 20))
	m.source = publishCorrection(t, m.source)
	m.reopenStore()
	m.source = publishPack(t, m.source.files, manifest.BuildOptions{Previous: m.source.Source})
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0))
	if count := m.Held().Count(); count != 7 {
		t.Errorf("%d pieces are held, expected 7", count)
	}
	requireSuccess(t, m.checkHeldPieces())
	m.completeDownload()
}

func TestAnotherRootIsACorrectionWhateverItsVersionNumber(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, m *member) {
		original := m.source
		m.completeDownload()
		for _, next := range []*testPack{
			original.publishChange(t, "a.srt", []byte("version 2")),
			original.publishChange(t, "a.srt", []byte("another version 2")),
			original,
		} {
			m.switchVersion(next)
			if m.Status().State == Complete {
				t.Fatalf("root %x is complete before it is verified", next.Header().Root)
			}
			m.completeDownload()
			m.reopenStore()
			m.expectFetchedCount(0)
			m.expectOutput(next.files)
			if problems := m.verifyOutput(); len(problems) > 0 {
				t.Errorf("Verify found %v, expected no problem", problems)
			}
		}
	})
}

func TestCorrectionNeverReportsAReturnToZero(t *testing.T) {
	original := publishDefaultPack(t)
	for name, correction := range map[string]*testPack{
		"subtitle":   original.publishChange(t, "a.srt", generateBytes("corrected", 811)),
		"piece size": publishPack(t, original.files, manifest.BuildOptions{Previous: original.Source, PieceSize: 2 * testPieceSize}),
	} {
		m := newCompleteMember(t, disktest.New(), original)
		expectProgress := func(moment string) {
			status, header := m.Status(), correction.Header()
			byteCount := max(status.CarriedBytes, header.PieceOffset(status.HeldCount))
			if byteCount < header.TotalSize*9/10 || status.CarriedBytes >= header.TotalSize || status.FinishedFileCount < header.FileCount-1 {
				t.Errorf("%s, %s: status = %+v, expected most of %d bytes and %d files", name, moment, status, header.TotalSize, header.FileCount)
			}
		}
		m.switchVersion(correction)
		expectProgress("before the table")
		m.reopenStore()
		expectProgress("after a restart")
		requireSuccess(t, m.writePiece(0))
		for step := range 5 {
			requireSuccess(t, m.runStep(step%2 == 0))
			expectProgress(fmt.Sprint("step ", step))
		}
		m.completeDownload()
	}
}

func TestDirectoryWithOtherFilesCanBecomeAFile(t *testing.T) {
	for name, keptPath := range map[string]string{".DS_Store": "", "Thumbs.db": "", "._d": "", "notes": "stills (edited)/notes"} {
		m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
		m.saveFile("stills/"+name, []byte(name))
		m.switchVersion(publishCorrection(t, m.source))
		m.completeDownload()
		m.expectOutput(changeFile(changeFile(m.source.files, keptPath, []byte(name)), "", nil))
	}
}

func TestPatchedCorrectionFetchesNothingAndHashesOnlyWhatChanged(t *testing.T) {
	const filmSize = 4 << 20
	fileSystem, files := disktest.New(), map[string][]byte{"a.srt": []byte("first"), "film": generateBytes("film", filmSize)}
	m := newMember(t, fileSystem, publishPack(t, files, manifest.BuildOptions{PieceSize: 16 << 10}))
	m.settings.Cache = new(Cache)
	m.reopenStore()
	m.completeDownload()
	before := fileSystem.Counters().ReadByteCount
	base := m.source.Table()
	m.switchVersion(m.source.publishChange(t, "a.srt", []byte("corrected")))
	if other := m.source.publishChange(t, "a.srt", []byte("different")); m.ApplyPatch(other.BuildPatch(base)) == nil {
		t.Error("the patch of another version was applied")
	}
	requireSuccess(t, m.ApplyPatch(m.source.BuildPatch(base)))
	requireSuccess(t, m.Flush())
	m.expectState(Complete)
	if count := fileSystem.Counters().ReadByteCount - before; count > filmSize/50 {
		t.Errorf("read %d bytes, expected less than %d", count, filmSize/50)
	}
	m.overwriteFile(m.getPath("film"), filmSize/2, []byte("edit"))
	m.switchVersion(m.source.publishChange(t, "a.srt", []byte("corrected again")))
	m.completeDownload()
}

func TestRenameFetchesOnlyTheTable(t *testing.T) {
	files := map[string][]byte{"a": generateBytes("a", 12_345), "b": generateBytes("b", 23_456)}
	m := newCompleteMember(t, disktest.New(), publishPack(t, files, manifest.BuildOptions{PieceSize: 2 * testPieceSize}))
	m.switchVersion(publishPack(t, renameFiles(files, "b", "0"), manifest.BuildOptions{Previous: m.source.Source}))
	m.expectFetchedCount(1)
}
