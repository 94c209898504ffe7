package store

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// taggedPiece is inside the first file of newTaggingMember.
const taggedPiece = 2

// newTaggingMember returns a member that has received, as from a partner, all pieces but the one after taggedPiece.
func newTaggingMember(t *testing.T) (*member, *disktest.FS) {
	files := map[string][]byte{"a": generateBytes("a", 300_000), "b": generateBytes("b", 20), "c": generateBytes("c", 150_000)}
	fileSystem := disktest.New()
	m := newMember(t, fileSystem, publishPack(t, files, manifest.BuildOptions{PieceSize: 4 * merkle.BlockSize}))
	m.reopenStore()
	for piece, data := range m.source.pieces {
		verifier, err := m.VerifyProof(piece, m.source.proofs[piece])
		requireSuccess(t, err)
		for index, block := range slices.Collect(slices.Chunk(data, merkle.BlockSize)) {
			requireSuccess(t, verifier.VerifyBlock(index, block))
		}
		if piece != taggedPiece+1 {
			requireSuccess(t, m.deliverPieces(piece))
		}
	}
	return m, fileSystem
}

func (m *member) overwriteBytes(path string, offset int64, length int) {
	requireSuccess(m.t, fileio.UseFile(m.pack.FS, path, os.O_WRONLY, 0, func(file disk.File) error {
		return disk.WriteAndSync(file, generateBytes("damage", length), offset)
	}))
}

// expectVerifiedBlocks reads the proof and each block of a piece.
func (m *member) expectVerifiedBlocks(piece int) {
	m.t.Helper()
	if proof, err := m.ReadProof(piece, nil); !bytes.Equal(proof, m.source.proofs[piece]) {
		m.t.Fatalf("piece %d: error %v, expected the source's proof", piece, err)
	}
	for index, expected := range slices.Collect(slices.Chunk(m.source.pieces[piece], merkle.BlockSize)) {
		if actual := generateBytes("stale", len(expected)); !m.ReadBlocks(piece, index, actual) || !bytes.Equal(actual, expected) {
			m.t.Fatalf("block %d of piece %d is not verified, or differs from the source", index, piece)
		}
	}
}

func TestUploadReadsATaggedPieceOnce(t *testing.T) {
	m, fileSystem := newTaggingMember(t)
	for piece := taggedPiece + 2; piece < len(m.source.pieces); piece++ {
		before := fileSystem.Counters().ReadByteCount
		m.expectVerifiedBlocks(piece)
		if actual, limit := fileSystem.Counters().ReadByteCount-before, len(m.source.pieces[piece])+1024; actual > limit {
			t.Errorf("piece %d: read %d bytes, expected at most %d", piece, actual, limit)
		}
	}
	if _, err := m.ReadProof(taggedPiece+1, nil); !errors.Is(err, ErrNotHeld) {
		t.Errorf("ReadProof of a tagged piece that is not held = %v, expected ErrNotHeld", err)
	}
	m.completeDownload()
	if m.pack.HasMarker(tagsFileName) {
		t.Error("the tags of a complete pack remain")
	}
}

func TestLostTagsAreComputedAgain(t *testing.T) {
	m, _ := newTaggingMember(t)
	m.overwriteBytes(m.pack.GetStatePath(tagsFileName), 0, 4096)
	m.expectVerifiedBlocks(taggedPiece)
	m.reopenStore()
	m.expectVerifiedBlocks(taggedPiece)
	if actual := m.completeDownload(); actual != 1 {
		t.Errorf("fetched %d pieces, expected 1", actual)
	}
}

func TestDamageToATaggedPieceIsNeitherSentNorFinished(t *testing.T) {
	m, _ := newTaggingMember(t)
	m.overwriteBytes(m.pack.GetPartialPath(0), m.source.header.PieceOffset(taggedPiece)-m.pack.Table.Files[0].Offset, 8)
	if m.ReadBlocks(taggedPiece, 0, make([]byte, merkle.BlockSize)) {
		t.Error("ReadBlocks verified a damaged block")
	}
	if actual := m.completeDownload(); actual != 2 {
		t.Errorf("fetched %d pieces, expected the missing and the damaged one", actual)
	}
}
