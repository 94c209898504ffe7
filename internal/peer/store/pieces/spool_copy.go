package pieces

import (
	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/merkle"
)

// CopyEqualPieces durably adds the pieces of source, a spool of another version, that are also data pieces of this one, whose layout is target.
// It finds them by their hashes, so it needs no file table of that version.
func (s *Spool) CopyEqualPieces(source *Spool, target *layout.Layout) error {
	sourcePieces := map[merkle.Hash]int{}
	buffer := make([]byte, source.Header.PieceSize)
	readPiece := func(piece int) ([]byte, error) {
		data := buffer[:source.Header.PieceLength(piece)]
		_, err := source.ReadPiece(piece, data)
		return data, err
	}
	for piece := range source.Held.All() {
		data, err := readPiece(piece)
		if err != nil {
			return err
		}
		sourcePieces[merkle.HashPiece(data)] = piece
	}
	var copied []int
	for piece := s.Header.TablePieceCount(); piece < s.Header.PieceCount(); piece++ {
		hash := target.Tree.PieceHash(piece)
		sourcePiece, exists := sourcePieces[hash]
		if !exists || s.Held.Has(piece) {
			continue
		}
		delete(sourcePieces, hash) // A piece of zeros could otherwise fill the disk.
		data, err := readPiece(sourcePiece)
		if err != nil {
			return err
		}
		proof, err := target.Tree.AppendProof(nil, piece, data)
		if err == nil {
			err = s.WritePiece(piece, proof, data)
		}
		if err != nil {
			return err
		}
		copied = append(copied, piece)
	}
	return s.CommitPieces(copied)
}
