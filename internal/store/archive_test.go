package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pollen/internal/disk/disktest"
	"pollen/internal/manifest"
)

// checkSupersededPieces reads pieces of a superseded version and compares them with source's.
func (m *member) checkSupersededPieces(source *testPack, pieces []int) error {
	for _, piece := range pieces {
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
	archived := m.version.newVersion(archivePrefix, 1)
	archived.header = original.Header()
	requireSuccess(t, archived.writeHeader())
	spool, err := openSpool(archived)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(spool.writePiece(5, original.proofs[5], original.pieces[5]), spool.close()))
	for range 2 {
		m.reopenStore()
		m.expectFetchedCount(0)
		requireSuccess(t, m.checkSupersededPieces(original, []int{5}))
	}
}
