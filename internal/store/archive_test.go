package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/disk/disktest"
	"pollen/internal/manifest"
)

// openArchives opens the archives and then the store, as a peer does.
func (m *member) openArchives(owedPieces ...int) ([]Archive, error) {
	m.closeStore()
	m.settings.Header = m.source.Header()
	archives, err := OpenArchives(m.settings, func(manifest.Header) ([]int, bool) { return slices.Clone(owedPieces), len(owedPieces) > 0 })
	if err != nil {
		return nil, err
	}
	return archives, m.openStore()
}

func TestOwedPiecesSurviveACorrectionWithACrashAtEveryWrite(t *testing.T) {
	original := publishDefaultPack(t)
	correction, owedPieces := publishCorrection(t, original), []int{0, 1, len(original.pieces) - 1}
	for writeNumber, crashed := 1, true; crashed; writeNumber++ {
		fileSystem := disktest.New()
		m := newMember(t, fileSystem, original)
		m.reopenStore()
		m.completeDownload()
		m.source = correction
		fileSystem.CrashAt(writeNumber)
		_, err := m.openArchives(owedPieces...)
		crashed = errors.Is(err, disktest.ErrCrashed)
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
		_, err = m.openArchives(owedPieces...)
		requireSuccess(t, err)
		m.completeDownload()

		archives, err := m.openArchives(owedPieces...)
		if err != nil || len(archives) != 1 {
			t.Fatalf("crash at write %d: %d archives, error %v, expected 1", writeNumber, len(archives), err)
		}
		for piece, expected := range original.pieces {
			_, actual, err := archives[0].ReadPiece(piece, make([]byte, testPieceSize))
			if isOwed := slices.Contains(owedPieces, piece); isOwed != bytes.Equal(actual, expected) || isOwed == errors.Is(err, ErrNotHeld) {
				t.Fatalf("crash at write %d: piece %d, owed %v: %d bytes, error %v", writeNumber, piece, isOwed, len(actual), err)
			}
		}
		_, err = m.openArchives()
		requireSuccess(t, err)
		if remaining, err := m.version.listWithPrefix(archivePrefix); err != nil || len(remaining) > 0 {
			t.Fatalf("%d archives without an open swap, error %v, expected none", len(remaining), err)
		}
	}
}
