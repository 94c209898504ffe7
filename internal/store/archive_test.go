package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/bitmap"
	"pollen/internal/disk/disktest"
	"pollen/internal/manifest"
)

// openArchives opens the archives and then the store, as a peer does.
func (m *member) openArchives(swaps OpenSwaps) ([]Archive, error) {
	m.closeStore()
	m.settings.Header = m.source.Header()
	archives, err := OpenArchives(m.settings, func(manifest.Header) OpenSwaps { return swaps })
	if err != nil {
		return nil, err
	}
	return archives, m.openStore()
}

func TestOwedPiecesSurviveACorrectionWithACrashAtEveryWrite(t *testing.T) {
	original := publishDefaultPack(t)
	correction, owedPieces := publishCorrection(t, original), []int{0, 1, len(original.pieces) - 1}
	swaps := OpenSwaps{Count: len(owedPieces), OwedPieces: slices.Clone(owedPieces)}
	for writeNumber, crashed := 1, true; crashed; writeNumber++ {
		fileSystem := disktest.New()
		m := newMember(t, fileSystem, original)
		m.reopenStore()
		m.completeDownload()
		m.source = correction
		fileSystem.CrashAt(writeNumber)
		_, err := m.openArchives(swaps)
		crashed = errors.Is(err, disktest.ErrCrashed)
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
		_, err = m.openArchives(swaps)
		requireSuccess(t, err)
		m.completeDownload()

		archives, err := m.openArchives(swaps)
		if err != nil || len(archives) != 1 {
			t.Fatalf("crash at write %d: %d archives, error %v, expected 1", writeNumber, len(archives), err)
		}
		for piece, expected := range original.pieces {
			_, actual, err := archives[0].ReadPiece(piece, make([]byte, testPieceSize))
			if isOwed := slices.Contains(owedPieces, piece); isOwed != bytes.Equal(actual, expected) || isOwed == errors.Is(err, ErrNotHeld) {
				t.Fatalf("crash at write %d: piece %d, owed %v: %d bytes, error %v", writeNumber, piece, isOwed, len(actual), err)
			}
		}
		_, err = m.openArchives(OpenSwaps{})
		requireSuccess(t, err)
		if remaining, err := m.version.listWithPrefix(archivePrefix); err != nil || len(remaining) > 0 {
			t.Fatalf("%d archives without an open swap, error %v, expected none", len(remaining), err)
		}
	}
}

func TestArchiveHasEveryHeldPieceAfterALostAnswerIfAllFit(t *testing.T) {
	header := manifest.Header{TotalSize: 8 << 20, PieceSize: minArchiveLimit / 3}
	for name, test := range map[string]struct {
		heldCount      int
		mayOweAnyPiece bool
		expected       []int
	}{
		"all answers known":    {3, false, []int{1}},
		"lost answer":          {3, true, []int{0, 1, 2}},
		"above the size limit": {4, true, []int{1}},
	} {
		held := bitmap.New(header.PieceCount())
		for piece := range test.heldCount {
			held.Set(piece)
		}
		swaps := OpenSwaps{Count: 2, OwedPieces: []int{1}, MayOweAnyPiece: test.mayOweAnyPiece}
		if actual := swaps.choosePieces(header, held); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: actual %v, expected %v", name, actual, test.expected)
		}
	}
}
