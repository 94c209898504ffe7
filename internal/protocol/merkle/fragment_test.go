package merkle

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAssemblyAcceptsOnlyTheNextTrueFragment(t *testing.T) {
	data, other := make([]byte, 2*BlockSize), make([]byte, 2*BlockSize)
	source := rand.NewChaCha8([32]byte{})
	_, _ = source.Read(data)
	_, _ = source.Read(other)
	tree := NewTree([]Hash{HashPiece(data), HashPiece(other)})
	proof, _ := tree.AppendProof(nil, 0, data)
	otherProof, _ := tree.AppendProof(nil, 1, other)
	verifyProof := func(proof []byte) (PieceVerifier, error) { return VerifyProof(tree.Root(), 2, 0, len(data), proof) }
	verifyResumed := func(fragment Fragment, index int) error {
		fragmentProof, pieceProof := SplitResumedProof(fragment.Proof, index)
		verifier, err := verifyProof(pieceProof)
		if err != nil {
			return err
		}
		return verifier.VerifyResumedFragment(index, fragmentProof, fragment.Data)
	}
	flipBit := func(original []byte, offset int) []byte {
		flipped := slices.Clone(original)
		flipped[offset] ^= 1
		return flipped
	}
	first, second, fragmentCount := NewAssembly(verifyProof), NewAssembly(verifyProof), len(data)/FragmentSize
	for index := range fragmentCount {
		fragment := CutFragment(proof, data, index)
		invalid := map[string]Fragment{
			"changed data": {fragment.Proof, flipBit(fragment.Data, index)}, "short data": {fragment.Proof, fragment.Data[1:]},
			"short proof": {fragment.Proof[1:], fragment.Data}, "long proof": {append(slices.Clone(fragment.Proof), 0), fragment.Data},
			"other piece": CutFragment(otherProof, other, index), "later fragment": CutFragment(proof, data, (index+1)%fragmentCount),
		}
		if (index+1)%fragmentsPerBlock != 0 { // The start of a block needs no chaining value.
			invalid["changed chaining value"] = Fragment{flipBit(fragment.Proof, index), fragment.Data}
		}
		for name, candidate := range invalid {
			if err := first.AddFragment(candidate); !errors.Is(err, ErrMismatch) {
				t.Errorf("fragment %d, %s: actual %v, expected ErrMismatch", index, name, err)
			}
		}
		// The second assembly gets each fragment from the first, before its block is whole.
		if err := first.AddFragment(fragment); err != nil || second.IsWhole() || second.AddFragment(first.GetFragment(index)) != nil {
			t.Fatalf("fragment %d was not passed on: %v", index, err)
		}
		resumed := first.GetResumedFragment(index)
		if err := verifyResumed(resumed, index); err != nil || !bytes.Equal(resumed.Proof, CutResumedFragment(proof, data, index).Proof) {
			t.Errorf("resumed fragment %d: error %v, expected none and the proof of CutResumedFragment", index, err)
		}
		invalid["resumed, changed data"] = Fragment{resumed.Proof, flipBit(resumed.Data, index)}
		invalid["resumed, changed proof"] = Fragment{flipBit(resumed.Proof, HashSize), resumed.Data}
		for name, candidate := range invalid {
			if err := verifyResumed(candidate, index); !errors.Is(err, ErrMismatch) {
				t.Errorf("fragment %d as a resumed one, %s: actual %v, expected ErrMismatch", index, name, err)
			}
		}
		if err := verifyResumed(resumed, index+fragmentCount); !errors.Is(err, ErrMismatch) {
			t.Errorf("resumed fragment %d beyond the piece: actual %v, expected ErrMismatch", index+fragmentCount, err)
		}
	}
	if actualProof, actual := second.GetPiece(); !second.IsWhole() || !bytes.Equal(actual, data) || !bytes.Equal(actualProof, proof) {
		t.Error("the assembled piece differs from the original")
	}
	if err := second.AddFragment(CutFragment(proof, data, 1)); !errors.Is(err, ErrMismatch) {
		t.Errorf("a fragment beyond the piece: actual %v, expected ErrMismatch", err)
	}
}
