package merkle

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
)

// A fragment is a part of a block that can be verified before the block is whole. Its proof is the chaining value
// of SHA-256 at its start, from which the fragment and the rest of the block must lead to the block's hash. So the
// fragments of a block are numbered from its end. A forgery would be a second preimage of SHA-256's compression
// function, and the block's last fragment is checked with a plain hash of the whole block.
const (
	// FragmentSize is in bytes, and a multiple of sha256.BlockSize.
	FragmentSize      = 4 << 10
	fragmentsPerBlock = BlockSize / FragmentSize

	// sha256StateMagic starts a state that package sha256 has marshaled, a format that package hash keeps compatible.
	// The chaining value, a buffer of sha256.BlockSize and the byte count follow.
	sha256StateMagic = "sha\x03"
)

// Fragment is one fragment of a piece whose length is a multiple of BlockSize.
type Fragment struct {
	// Proof is the chaining value, followed in fragment 0 by the proof of the piece.
	Proof, Data []byte
}

// locateFragment returns the offsets in its piece of a fragment and of its block.
func locateFragment(index int) (offset, blockOffset int) {
	blockOffset = index / fragmentsPerBlock * BlockSize
	return blockOffset + BlockSize - (index%fragmentsPerBlock+1)*FragmentSize, blockOffset
}

// CutFragment returns fragment index of a piece, whose data it aliases.
func CutFragment(pieceProof, pieceData []byte, index int) Fragment {
	offset, blockOffset := locateFragment(index)
	state := sha256.New()
	state.Write(pieceData[blockOffset:offset])
	encoded, _ := state.(encoding.BinaryMarshaler).MarshalBinary() // It cannot fail.
	proof := encoded[len(sha256StateMagic):][:HashSize]
	if index == 0 {
		proof = slices.Concat(proof, pieceProof)
	}
	return Fragment{proof, pieceData[offset:][:FragmentSize]}
}

// CutResumedFragment is CutFragment for a receiver that lacks the earlier fragments.
// The proof has the chaining value, the rest of the block and the proof of the piece.
func CutResumedFragment(pieceProof, pieceData []byte, index int) Fragment {
	return extendProof(CutFragment(pieceProof, pieceData, index), pieceProof, pieceData, index)
}

func extendProof(fragment Fragment, pieceProof, pieceData []byte, index int) Fragment {
	offset, blockOffset := locateFragment(index)
	return Fragment{slices.Concat(fragment.Proof[:HashSize], pieceData[offset+FragmentSize:blockOffset+BlockSize], pieceProof), fragment.Data}
}

// SplitResumedProof returns the two parts of a proof of CutResumedFragment for index. pieceProof is empty if it is too short.
func SplitResumedProof(proof []byte, index int) (fragmentProof, pieceProof []byte) {
	offset := min(HashSize+index%fragmentsPerBlock*FragmentSize, len(proof))
	return proof[:offset], proof[offset:]
}

// VerifyResumedFragment returns ErrMismatch unless data is fragment index of the piece. fragmentProof is that of SplitResumedProof, whose pieceProof gave v.
func (v PieceVerifier) VerifyResumedFragment(index int, fragmentProof, data []byte) error {
	return v.verifyFragment(index, Hash(fragmentProof), data, fragmentProof[HashSize:])
}

// verifyFragment takes the fragment's data and the rest of its block.
func (v PieceVerifier) verifyFragment(index int, chainingValue Hash, data, rest []byte) error {
	offset, blockOffset := locateFragment(index)
	state, err := resumeHash(chainingValue, offset-blockOffset)
	if err != nil {
		return err
	}
	state.Write(data)
	state.Write(rest)
	if len(data) != FragmentSize || blockOffset+BlockSize > v.length || Hash(state.Sum(nil)) != Hash(v.blockHashes[blockOffset/BlockSize*HashSize:]) {
		return fmt.Errorf("fragment %d: %w", index, ErrMismatch)
	}
	return nil
}

// Assembly collects the fragments of one piece, in order. It is not safe for concurrent use.
type Assembly struct {
	verifyProof func(proof []byte) (PieceVerifier, error)
	verifier    PieceVerifier
	proofs      [][]byte
	data        []byte
}

// NewAssembly returns an empty Assembly for the piece whose proof verifyProof accepts.
func NewAssembly(verifyProof func(proof []byte) (PieceVerifier, error)) *Assembly {
	return &Assembly{verifyProof: verifyProof}
}

// Count returns the number of verified fragments.
func (a *Assembly) Count() int { return len(a.proofs) }

// IsWhole reports whether every fragment has been added.
func (a *Assembly) IsWhole() bool { return a.Count() > 0 && a.Count()*FragmentSize == len(a.data) }

// GetPiece returns the proof and data of a piece that IsWhole.
func (a *Assembly) GetPiece() (proof, data []byte) { return a.proofs[0][HashSize:], a.data }

// GetFragment returns a fragment below Count, which no later call modifies.
func (a *Assembly) GetFragment(index int) Fragment {
	offset, _ := locateFragment(index)
	return Fragment{a.proofs[index], a.data[offset:][:FragmentSize]}
}

// GetResumedFragment is GetFragment with the proof of CutResumedFragment.
func (a *Assembly) GetResumedFragment(index int) Fragment {
	return extendProof(a.GetFragment(index), a.proofs[0][HashSize:], a.data, index)
}

// AddFragment copies fragment. It returns ErrMismatch unless that is number Count of the piece.
func (a *Assembly) AddFragment(fragment Fragment) (err error) {
	mismatch := fmt.Errorf("fragment %d: %w", a.Count(), ErrMismatch)
	proof := slices.Clone(fragment.Proof)
	if len(proof) < HashSize || len(fragment.Data) != FragmentSize || a.IsWhole() {
		return mismatch
	}
	if a.Count() == 0 {
		if a.verifier, err = a.verifyProof(proof[HashSize:]); err != nil {
			return err
		}
		a.data = make([]byte, a.verifier.length)
	} else if len(proof) > HashSize {
		return mismatch
	}
	if len(a.data)%BlockSize != 0 {
		return mismatch
	}
	offset, blockOffset := locateFragment(a.Count())
	if err := a.verifier.verifyFragment(a.Count(), Hash(proof), fragment.Data, a.data[offset+FragmentSize:blockOffset+BlockSize]); err != nil {
		return err
	}
	copy(a.data[offset:], fragment.Data)
	a.proofs = append(a.proofs, proof)
	return nil
}

// resumeHash returns the state of SHA-256 after byteCount bytes. It ignores chainingValue if byteCount is zero.
func resumeHash(chainingValue Hash, byteCount int) (hash.Hash, error) {
	state := sha256.New()
	if byteCount == 0 {
		return state, nil
	}
	encoded := slices.Concat([]byte(sha256StateMagic), chainingValue[:], make([]byte, sha256.BlockSize))
	return state, state.(encoding.BinaryUnmarshaler).UnmarshalBinary(binary.BigEndian.AppendUint64(encoded, uint64(byteCount)))
}
