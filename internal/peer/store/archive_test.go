package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// checkSupersededPieces reads pieces of a superseded version and compares them with source's.
func (m *member) checkSupersededPieces(source *testPack, pieceIndexes []int) error {
	for _, piece := range pieceIndexes {
		proof, data, err := m.ReadSupersededPiece(source.Header(), piece, nil)
		if err != nil {
			return err
		}
		if !bytes.Equal(proof, source.proofs[piece]) || !bytes.Equal(data, source.pieces[piece]) {
			return fmt.Errorf("piece %d of version %d differs from the source", piece, source.Header().Version)
		}
	}
	return nil
}

func TestEveryHeldPieceOfASupersededVersionCanBeRead(t *testing.T) {
	original := publishDefaultPack(t)
	film := original.files[filmPath]
	for correctionName, correction := range map[string]*testPack{
		"renames":             publishCorrection(t, original),
		"first bytes of film": original.publishChange(t, filmPath, slices.Concat([]byte("edit"), film[4:])),
		"middle of film":      original.publishChange(t, filmPath, slices.Concat(film[:5000], []byte("edit"), film[5004:])),
		"piece size":          publishPack(t, original.files, manifest.BuildOptions{Previous: original.Source, PieceSize: 2 * testPieceSize}),
	} {
		for holdingsName, held := range map[string][]int{
			"complete": original.shufflePieces(1), "partial": {0, 1, 6, 13, 15, 20}, "without table": {1, 6, 20},
		} {
			t.Run(correctionName+", "+holdingsName, func(t *testing.T) {
				m := newMember(t, disktest.New(), original)
				m.reopenStore()
				requireSuccess(t, m.deliverPieces(held...))
				m.switchVersion(correction)
				requireSuccess(t, m.checkSupersededPieces(original, held))
				m.completeDownload()
				requireSuccess(t, m.checkSupersededPieces(original, held))
				m.switchVersion(correction.publishChange(t, filmPath, nil))
				m.completeDownload()
				requireSuccess(t, m.checkSupersededPieces(original, held))
			})
		}
	}
}

func TestAbsentPieceOfASupersededVersionIsNotHeld(t *testing.T) {
	original := publishDefaultPack(t)
	m := newMember(t, disktest.New(), original)
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0, 5))
	m.switchVersion(publishCorrection(t, original))
	if headers := m.ListSuperseded(); len(headers) != 1 || headers[0].Root != original.Header().Root {
		t.Errorf("ListSuperseded = %v, expected version 1", headers)
	}
	for _, piece := range []int{-1, 4, 20, len(original.pieces)} {
		if _, _, err := m.ReadSupersededPiece(original.Header(), piece, nil); !errors.Is(err, ErrNotHeld) {
			t.Errorf("ReadSupersededPiece(%d) = %v, expected ErrNotHeld", piece, err)
		}
	}
}

func TestArchiveOfAnEarlierReleaseIsRead(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disktest.New(), original.publishChange(t, filmPath, nil))
	archived := m.version.NewVersion(1)
	archived.Header, archived.Directory = original.Header(), filepath.Join(m.settings.StateDirectory, "archive-1")
	encoded, err := cbor.Marshal(archived.Header)
	requireSuccess(t, errors.Join(err, archived.MakeDirectory(archived.Directory, 0o700)))
	m.overwriteFile(archived.GetStatePath(layout.HeaderFileName), 0, append([]byte("pollen store 1\n"), encoded...))
	spool, err := pieces.OpenSpool(archived)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(spool.WritePiece(5, original.proofs[5], original.pieces[5]), spool.CommitPieces([]int{5}), spool.Close(), archived.SyncDirectory(m.settings.StateDirectory)))
	m.checkConversionWithCrashes(func() {
		for range 2 {
			m.reopenStore()
			m.expectFetchedCount(0)
			requireSuccess(t, m.checkSupersededPieces(original, []int{5}))
		}
		if paths := listFilePaths(m.settings.FileSystem, archived.Directory); len(paths) > 0 {
			t.Errorf("%q exist, expected them to be converted", paths)
		}
	})
}

func TestCorrectionOfAFilmKeepsThePiecesOfBothVersionsWithACrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	original := publishDefaultPack(t)
	correction := original.publishChange(t, filmPath, slices.Concat([]byte("edit"), original.files[filmPath][4:]))
	for _, held := range [][]int{{0, 1, 6, 13, 20}, original.shufflePieces(1)} {
		for writeNumber, crashed := 1, true; crashed; writeNumber++ {
			fileSystem := disktest.New()
			m := newMember(t, fileSystem, original)
			m.reopenStore()
			requireSuccess(t, m.deliverPieces(held...))
			m.switchVersion(correction)
			fileSystem.CrashAt(writeNumber)
			crashed = errors.Is(cmp.Or(m.deliverPieces(0), m.deliverPieces(1)), disktest.ErrCrashed) // the table, then the changed piece
			announced := m.Held()
			fileSystem.LosePower(nil)
			m.reopenStore()
			if lost := pieces.Subtract(announced, m.Held()); len(lost) > 0 {
				t.Fatalf("crash at write %d: lost announced pieces %v", writeNumber, lost)
			}
			err := errors.Join(m.deliverPieces(0, 1), m.checkHeldPieces(), m.checkSupersededPieces(original, held))
			if actual := m.Held().Count(); err != nil || actual != len(held) {
				t.Fatalf("crash at write %d: %d pieces, error %v, expected %d", writeNumber, actual, err, len(held))
			}
		}
	}
}

func TestRemovalLeavesOnlyOwedPiecesInASupersededSpool(t *testing.T) {
	original := publishDefaultPack(t)
	m := newMember(t, sparseFS{disktest.New()}, original)
	m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
		owed := bitmap.New(header.PieceCount())
		owed.Set(7)
		return owed, false
	}
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(5, 6, 7, 8))
	m.followCorrection(changeFile(original.files, "notes", []byte("notes")))
	m.applyPreference(selection.PreferRemove, filmPath)
	requireSuccess(t, m.checkSupersededPieces(original, []int{7}))
	expectError(t, m.checkSupersededPieces(original, []int{8}), ErrNotHeld)
}

// The answer to an open request may name a piece of the file table, which no removal needs to delete.
func TestTakedownKeepsTheTablePiecesOfASupersededSpool(t *testing.T) {
	files := map[string][]byte{filmPath: bytes.Repeat([]byte("film"), testPieceSize)}
	for index := range testPieceSize / 16 {
		files[fmt.Sprint("notes", index)] = fmt.Append(nil, index)
	}
	original := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	dataPiece := original.Header().TablePieceCount() + 1
	m := newMember(t, disktest.New(), original)
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0, dataPiece))
	m.switchVersion(original.publishChange(t, "zz", []byte("added")))
	m.takeDown(original.getDigest(filmPath))
	for range 2 { // without the table of the correction, and with it
		requireSuccess(t, m.Flush())
		requireSuccess(t, m.checkSupersededPieces(original, []int{0}))
		expectError(t, m.checkSupersededPieces(original, []int{dataPiece}), ErrNotHeld)
		m.fetchSelection()
	}
}

func TestTakedownWaitsForAnswersBeforeTrimmingASupersededSpool(t *testing.T) {
	original := publishDefaultPack(t)
	correction := original.publishChange(t, "zz", []byte("added"))
	synctest.Test(t, func(t *testing.T) {
		m := newMember(t, disktest.New(), original)
		m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
			return bitmap.New(header.PieceCount()), header.Root == original.header.Root
		}
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(7))
		m.switchVersion(correction)
		m.completeDownload()
		m.takeDown(original.getDigest(filmPath))
		requireSuccess(t, m.Flush())
		requireSuccess(t, m.checkSupersededPieces(original, []int{7}))
		if m.takedownsID != 0 {
			t.Error("the takedown is confirmed while piece 7 is in the spool")
		}
		time.Sleep(purge.AnswerTimeout)
		m.isRemovalDue = true // as after a scan
		requireSuccess(t, m.Flush())
		expectError(t, m.checkSupersededPieces(original, []int{7}), ErrNotHeld)
		m.expectTakedown(true, true)
	})
}

func TestRemovalWaitsForTheAnswerToARequestOfASupersededVersion(t *testing.T) {
	original := publishDefaultPack(t)
	for name, correction := range map[string]*testPack{
		"retained":   original.publishChange(t, filmPath, generateBytes("another cut", 9999)),
		"taken over": original.publishChange(t, "zz", []byte("added")),
	} {
		for _, isAnswered := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				m, isUnanswered := newMember(t, disktest.New(), original), true
				m.settings.HasUnansweredRequest = func(header manifest.Header) bool { return isUnanswered && header.Root == original.header.Root }
				m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
					owed := bitmap.New(header.PieceCount())
					if !isUnanswered && header.Root == original.header.Root {
						owed.Set(7)
					}
					return owed, m.settings.HasUnansweredRequest(header)
				}
				m.completeVersion(original)
				m.completeVersion(correction)
				m.applyPreference(selection.PreferRemove, filmPath)
				if isUnanswered = !isAnswered; isUnanswered {
					time.Sleep(purge.AnswerTimeout)
				}
				m.isRemovalDue = true // as after a scan
				requireSuccess(t, m.Flush())
				if err := m.checkSupersededPieces(original, []int{7}); (err == nil) != isAnswered {
					t.Errorf("%s: reading piece 7 returned %v, expected success: %t", name, err, isAnswered)
				}
				expectError(t, m.checkSupersededPieces(original, []int{8}), ErrNotHeld)
			})
		}
	}
}

func TestRemovalKeepsAnOwedPieceThatANewerVersionHasTakenOver(t *testing.T) {
	original := publishDefaultPack(t)
	m := newMember(t, sparseFS{disktest.New()}, original)
	m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
		owed := bitmap.New(header.PieceCount())
		if header.Version == original.header.Version {
			owed.Set(7)
		}
		return owed, false
	}
	m.reopenStore()
	m.completeDownload()
	m.followCorrection(changeFile(original.files, "notes", []byte("notes")))
	m.applyPreference(selection.PreferRemove, filmPath)
	requireSuccess(t, m.checkSupersededPieces(original, []int{7}))
	expectError(t, m.checkSupersededPieces(original, []int{8}), ErrNotHeld)
}

func TestSupersededPieceIsReadAfterSeparateCorrectionsOfItsFiles(t *testing.T) {
	files := map[string][]byte{"a": []byte("first"), "b": []byte("second"), "c": []byte("the third")}
	original := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	m := newCompleteMember(t, disktest.New(), original)
	for index, path := range []string{"a", "b", "b", "c"} {
		m.followCorrection(changeFile(m.source.files, path, bytes.Repeat([]byte(path), 20+index)))
		requireSuccess(t, m.checkSupersededPieces(original, original.shufflePieces(1)))
	}
}
