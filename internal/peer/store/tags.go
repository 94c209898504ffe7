package store

import (
	"pollen/internal/peer/blocktag"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/protocol/merkle"
)

const tagsFileName = "tags"

// VerifyProof checks the proof of a piece. Blocks that pass the verifier are later
// recognized by their tags, unless a piece has only one: its hash costs no more than its tag's I/O.
func (s *Store) VerifyProof(pieceIndex int, proof []byte) (blocktag.Verifier, error) {
	verifier, err := s.config.Header.VerifyProof(pieceIndex, proof)
	if err == nil && verifier.Length() > merkle.BlockSize {
		s.ioMutex.RLock()
		defer s.ioMutex.RUnlock()
		if s.pack != nil {
			return s.pack.tags.WrapVerifier(verifier, pieceIndex, proof), nil
		}
	}
	return blocktag.Verifier{PieceVerifier: verifier}, err
}

// ReadProof returns the proof of a held piece. If its blocks have no tags, it calls ReadPiece
// with buffer and adds them.
func (s *Store) ReadProof(pieceIndex int, buffer []byte) (proof []byte, _ error) {
	s.useHeldPiece(pieceIndex, func(p *pack, entry blocktag.Entry) {
		proof, _ = p.Tree.AppendProofOfHashes(nil, pieceIndex, entry.BlockHashes()) // It is nil after a mismatch.
	})
	if proof != nil {
		return proof, nil
	}
	proof, data, err := s.ReadPiece(pieceIndex, buffer)
	if err == nil {
		s.useHeldPiece(pieceIndex, func(p *pack, _ blocktag.Entry) { p.tags.AddPiece(pieceIndex, proof, data) })
	}
	return proof, err
}

// ReadBlocks fills data with the blocks of a held piece from blockIndex on, and reports whether
// they match their tags. If not, only ReadPiece can tell whether the piece is damaged.
func (s *Store) ReadBlocks(pieceIndex, blockIndex int, data []byte) (isVerified bool) {
	s.useHeldPiece(pieceIndex, func(p *pack, entry blocktag.Entry) {
		isVerified = pieces.ReadRange(p.Layout, pieceIndex, blockIndex*merkle.BlockSize, data, p.readExtent) == nil && entry.MatchesBlocks(blockIndex, data)
	})
	return isVerified
}

// useHeldPiece calls use unless the piece is missing or in the spool.
func (s *Store) useHeldPiece(pieceIndex int, use func(*pack, blocktag.Entry)) {
	s.ioMutex.RLock()
	defer s.ioMutex.RUnlock()
	s.mutex.Lock()
	isHeld := s.held.Has(pieceIndex)
	s.mutex.Unlock()
	if isHeld && s.pack != nil {
		use(s.pack, s.pack.tags.LoadEntry(pieceIndex, s.config.Header.PieceLength(pieceIndex)))
	}
}
