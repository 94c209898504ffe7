package blocktag

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/merkle"
)

const pieceLength = 15*merkle.BlockSize + 100

// fixture is a Cache for a pack of one piece.
type fixture struct {
	*Cache
	proof, data []byte
	verifier    merkle.PieceVerifier
}

func newFixture(t testing.TB) fixture {
	f := fixture{Cache: NewCache(disk.OS{}, filepath.Join(t.TempDir(), "tags"), pieceLength), data: make([]byte, pieceLength)}
	t.Cleanup(f.RemoveFile)
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.data)
	tree := merkle.NewTree([]merkle.Hash{merkle.HashPiece(f.data)})
	f.proof, _ = tree.AppendProof(nil, 0, f.data)
	var err error
	if f.verifier, err = merkle.VerifyProof(tree.Root(), 1, 0, pieceLength, f.proof); err != nil {
		t.Fatal(err)
	}
	return f
}

// receivePiece continues after an invalid block.
func (f fixture) receivePiece(data []byte) (invalidCount int) {
	verifier := f.WrapVerifier(f.verifier, 0, f.proof)
	for index, block := range slices.Collect(slices.Chunk(data, merkle.BlockSize)) {
		if verifier.VerifyBlock(index, block) != nil {
			invalidCount++
		}
	}
	return invalidCount
}

func flipBit(data []byte, offset int) []byte {
	data = bytes.Clone(data)
	data[offset] ^= 1
	return data
}

func TestOnlyVerifiedBlocksMatchAtTheirPosition(t *testing.T) {
	received, added := newFixture(t), newFixture(t)
	received.receivePiece(received.data)
	added.AddPiece(0, added.proof, added.data)
	for _, f := range []fixture{received, added} {
		entry := f.LoadEntry(0, pieceLength)
		if !bytes.Equal(entry.BlockHashes(), f.proof) {
			t.Error("the block hashes differ from those of the proof")
		}
		for name, test := range map[string]struct {
			blockIndex int
			data       []byte
			expected   bool
		}{
			"whole":       {0, f.data, true},
			"last blocks": {14, f.data[14*merkle.BlockSize:], true},
			"other index": {1, f.data[:merkle.BlockSize], false},
			"truncated":   {0, f.data[:pieceLength-1], false},
			"first bit":   {0, flipBit(f.data, 0), false},
			"last bit":    {0, flipBit(f.data, pieceLength-1), false},
		} {
			if actual := entry.MatchesBlocks(test.blockIndex, test.data); actual != test.expected {
				t.Errorf("%s: actual %t, expected %t", name, actual, test.expected)
			}
		}
	}
}

func TestAnInvalidBlockGetsNoTag(t *testing.T) {
	f := newFixture(t)
	invalid := flipBit(f.data, merkle.BlockSize)
	if count := f.receivePiece(invalid); count != 1 || f.LoadEntry(0, pieceLength).MatchesBlocks(0, invalid) {
		t.Errorf("%d blocks were refused, expected 1 and no match", count)
	}
}

func TestTagsOfAnotherCacheDoNotMatch(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	invalid := flipBit(f.data, 0)
	f.AddPiece(0, f.proof, f.data)
	other.AddPiece(0, f.proof, invalid)
	f.saveEntry(other.LoadEntry(0, pieceLength))
	if f.LoadEntry(0, pieceLength).MatchesBlocks(0, invalid) {
		t.Error("invalid data matches the tags of another key")
	}
}

func TestTheFileHasNoGaps(t *testing.T) {
	f := newFixture(t)
	for _, pieceIndex := range []int{180_000, 3, 180_000} {
		f.AddPiece(pieceIndex, f.proof, f.data)
	}
	if info, err := os.Stat(f.path); err != nil || info.Size() != 2*f.slotSize || !f.LoadEntry(3, pieceLength).MatchesBlocks(0, f.data) {
		t.Errorf("Stat = %v, %v; expected two slots of %d bytes and a match", info, err, f.slotSize)
	}
}

func TestVerificationNeedsNoFile(t *testing.T) {
	f := newFixture(t)
	if err := os.Mkdir(f.path, 0o700); err != nil {
		t.Fatal(err)
	}
	if count := f.receivePiece(f.data); count != 0 || f.LoadEntry(0, pieceLength).MatchesBlocks(0, f.data) {
		t.Errorf("%d blocks were refused, expected none and no match", count)
	}
}

func BenchmarkRecognizingAPiece(b *testing.B) {
	f := newFixture(b)
	f.AddPiece(0, f.proof, f.data)
	for name, recognize := range map[string]func(){
		"tags": func() { f.LoadEntry(0, pieceLength).MatchesBlocks(0, f.data) },
		"hash": func() { merkle.HashPiece(f.data) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(pieceLength)
			for b.Loop() {
				recognize()
			}
		})
	}
}
