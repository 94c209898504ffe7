package merkle

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

// generatePieces returns pieces of two and a half blocks, and their tree.
func generatePieces(pieceCount int) ([][]byte, *Tree) {
	random := rand.NewChaCha8([32]byte{})
	pieces, hashes := make([][]byte, pieceCount), make([]Hash, pieceCount)
	for index := range pieces {
		pieces[index] = make([]byte, 5*BlockSize/2)
		_, _ = random.Read(pieces[index])
		hashes[index] = HashPiece(pieces[index])
	}
	return pieces, NewTree(hashes)
}

func TestRootFollowsTheDocumentedFormat(t *testing.T) {
	hash := func(parts ...[]byte) []byte { return new(sha256.Sum256(slices.Concat(parts...)))[:] }
	pieces, tree := generatePieces(3)
	var leaves [][]byte
	for _, piece := range pieces {
		leaves = append(leaves, hash(hash(piece[:16384]), hash(piece[16384:32768]), hash(piece[32768:])))
	}
	if expected := Hash(hash(hash(leaves[0], leaves[1]), hash(leaves[2], make([]byte, 32)))); tree.Root() != expected {
		t.Errorf("actual %x, expected %x", tree.Root(), expected)
	}
}

func TestProofIsValidOnlyAtItsIndex(t *testing.T) {
	for pieceCount := 1; pieceCount <= 17; pieceCount++ {
		pieces, tree := generatePieces(pieceCount)
		for index, piece := range pieces {
			proof, err := tree.AppendProof([]byte("prefix"), index, piece)
			if err != nil {
				t.Fatal(err)
			}
			for claimed := -1; claimed <= 2*pieceCount; claimed++ {
				_, err := VerifyProof(tree.Root(), pieceCount, claimed, len(piece), proof[len("prefix"):])
				if (err == nil) != (claimed == index) {
					t.Errorf("proof of piece %d of %d at index %d: %v", index, pieceCount, claimed, err)
				}
			}
		}
	}
}

func TestVerifierAcceptsOnlyTheOriginalBlocks(t *testing.T) {
	pieces, tree := generatePieces(5)
	piece := pieces[4]
	proof, _ := tree.AppendProof(nil, 4, piece)
	verifier, err := VerifyProof(tree.Root(), 5, 4, len(piece), proof)
	if err := errors.Join(err, verifier.VerifyPiece(piece)); err != nil {
		t.Fatal(err)
	}
	for index, block := range slices.Collect(slices.Chunk(piece, BlockSize)) {
		for claimed := -1; claimed <= 3; claimed++ {
			if err := verifier.VerifyBlock(claimed, block); (err == nil) != (claimed == index) {
				t.Errorf("block %d at index %d: %v", index, claimed, err)
			}
		}
	}
	piece[0] ^= 1
	_, proofErr := tree.AppendProof(nil, 4, piece)
	for name, err := range map[string]error{
		"AppendProof":   proofErr,
		"VerifyBlock":   verifier.VerifyBlock(0, piece[:BlockSize]),
		"VerifyPiece":   verifier.VerifyPiece(piece),
		"zero verifier": PieceVerifier{}.VerifyPiece(nil),
	} {
		if !errors.Is(err, ErrMismatch) {
			t.Errorf("%s: actual %v, expected ErrMismatch", name, err)
		}
	}
}

func FuzzVerifyProof(f *testing.F) {
	pieces, tree := generatePieces(5)
	proofs := make([][]byte, len(pieces))
	for index, piece := range pieces {
		proofs[index], _ = tree.AppendProof(nil, index, piece)
		f.Add(index, proofs[index])
	}
	for offset := 0; offset < len(proofs[4]); offset += HashSize {
		modified := slices.Clone(proofs[4])
		modified[offset] ^= 1
		f.Add(4, modified)
		f.Add(4, proofs[4][:offset])
	}
	f.Fuzz(func(t *testing.T, index int, proof []byte) {
		_, err := VerifyProof(tree.Root(), len(pieces), index, len(pieces[0]), proof)
		if expected := index >= 0 && index < len(pieces) && bytes.Equal(proof, proofs[index]); (err == nil) != expected {
			t.Errorf("piece %d, proof %x: actual %v, expected valid = %t", index, proof, err, expected)
		}
	})
}
