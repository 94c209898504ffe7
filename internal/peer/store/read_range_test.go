package store

import (
	"bytes"
	"errors"
	"testing"
)

func TestRangesOfHeldPiecesMatchTheSource(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, m *member) {
		for piece, expected := range m.source.pieces {
			if err := m.ReadRange(piece, 0, make([]byte, 1)); !errors.Is(err, ErrNotHeld) {
				t.Fatalf("ReadRange of the missing piece %d = %v, expected ErrNotHeld", piece, err)
			}
			requireSuccess(t, m.deliverPieces(piece))
			hasTableBytes := piece < m.source.Header().TablePieceCount()
			for offset := 0; offset < len(expected); offset += 97 {
				actual := make([]byte, min(300, len(expected)-offset))
				err := m.ReadRange(piece, offset, actual)
				if err != nil && !hasTableBytes || err == nil && !bytes.HasPrefix(expected[offset:], actual) {
					t.Fatalf("piece %d, offset %d: error %v, expected the source's bytes", piece, offset, err)
				}
			}
		}
	})
}
