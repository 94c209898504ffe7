package originclient

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/wire"
)

var errWritten = errors.New("the piece reached the consumer")

// refusingConsumer fails every write, so that no receipt is sent.
type refusingConsumer struct{ Consumer }

func (refusingConsumer) Reserve(int) bool                     { return true }
func (refusingConsumer) Release(int)                          {}
func (refusingConsumer) WritePiece(int, []byte, []byte) error { return errWritten }

func TestOnlyVerifiedPiecesReachTheConsumer(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "film"), slices.Repeat([]byte("frame"), 20_000), 0o644); err != nil {
		t.Fatal(err)
	}
	source, err := manifest.Build(t.Context(), directory, manifest.BuildOptions{PieceSize: 2 * wire.BlockSize})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		change   func(*grantedPiece)
		expected error
	}{
		"intact":             {func(*grantedPiece) {}, errWritten},
		"first block":        {func(piece *grantedPiece) { piece.data[0]++ }, merkle.ErrMismatch},
		"last block":         {func(piece *grantedPiece) { piece.data[len(piece.data)-1]++ }, merkle.ErrMismatch},
		"truncated":          {func(piece *grantedPiece) { piece.data = piece.data[:wire.BlockSize] }, merkle.ErrMismatch},
		"proof":              {func(piece *grantedPiece) { piece.proof[len(piece.proof)-1]++ }, merkle.ErrMismatch},
		"another index":      {func(piece *grantedPiece) { piece.grant.Piece++ }, merkle.ErrMismatch},
		"index out of range": {func(piece *grantedPiece) { piece.grant.Piece = -1 }, merkle.ErrMismatch},
	} {
		piece := &grantedPiece{grant: &wire.PackGrant{Piece: 1}}
		piece.proof, piece.data, err = source.ReadPiece(piece.grant.Piece, nil)
		if err != nil {
			t.Fatal(err)
		}
		test.change(piece)
		s := (&link{client: &client{Config: Config{Consumer: refusingConsumer{}}, header: source.Header()}}).newSession(nil)
		if err := s.storePiece(piece); !errors.Is(err, test.expected) {
			t.Errorf("%s: actual %v, expected %v", name, err, test.expected)
		}
	}
}
