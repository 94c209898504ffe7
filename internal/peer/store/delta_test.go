package store

import (
	"bytes"
	"encoding/hex"
	"math/bits"
	"slices"
	"strconv"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

const deltaPieceSize, deltaFilmSize = 4 * merkle.BlockSize, 2_000_000

func publishFilm(t *testing.T) (*testPack, []byte) {
	film := generateBytes("film", deltaFilmSize)
	return publishPack(t, map[string][]byte{"film": film, "notes": []byte("notes")}, manifest.BuildOptions{PieceSize: deltaPieceSize, Layout: manifest.Isolated}), film
}

func insertBytes(data []byte, offsets ...int) []byte {
	for _, offset := range offsets {
		data = slices.Concat(data[:offset], []byte("subtitle"), data[offset:])
	}
	return data
}

func (m *member) findLocalBlocks(piece int) delta.LocalBlocks {
	return m.FindLocalBlocks(piece, m.source.proofs[piece], delta.ComputeFingerprints(m.source.pieces[piece]))
}

// fetchTable returns the number of blocks that it needs.
func (m *member) fetchTable() (blockCount int) {
	for piece := range m.source.header.TablePieceCount() {
		blockCount += m.fetchDelta(piece)
	}
	return blockCount
}

// fetchDelta returns the number of blocks of piece that the member lacks, and checks the others.
func (m *member) fetchDelta(piece int) int {
	local, blocks := m.findLocalBlocks(piece), slices.Collect(slices.Chunk(m.source.pieces[piece], merkle.BlockSize))
	for index, expected := range blocks {
		if !local.Set.Has(index) {
			continue
		}
		if actual, err := local.Read(index, make([]byte, merkle.BlockSize)); !bytes.Equal(actual, expected) {
			m.t.Fatalf("local block %d of piece %d differs from the source, with error %v", index, piece, err)
		}
	}
	requireSuccess(m.t, m.deliverPieces(piece))
	return len(blocks) - bits.OnesCount64(uint64(local.Set))
}

// fetchDeltas completes the download after the table, and returns the pieces and blocks that it needs.
func (m *member) fetchDeltas() (pieceCount, blockCount int) {
	for piece := range m.source.pieces {
		if !m.Held().Has(piece) {
			pieceCount, blockCount = pieceCount+1, blockCount+m.fetchDelta(piece)
		}
	}
	m.expectState(Complete)
	m.expectOutput(m.source.files)
	return pieceCount, blockCount
}

func TestCorrectionNeedsOnlyTheBlocksWithEdits(t *testing.T) {
	original, film := publishFilm(t)
	edited := insertBytes(film, 1_500_000, 900_000, 300_000)
	for name, test := range map[string]struct {
		path                         string
		contents                     []byte
		maxPieceCount, maxBlockCount int
	}{
		"new title":  {"film", insertBytes(film, 100), 1, 1},
		"insertions": {"film", edited, 3, 3},
		"renamed":    {"corrected", edited, 4, 3},
		"cut":        {"film", slices.Concat([]byte("title"), film[:500_000], film[800_000:]), 2, 2},
		"moved end":  {"film", slices.Concat(film[1_900_000:], film[:1_900_000]), 3, 1},
	} {
		m := newCompleteMember(t, disktest.New(), original)
		m.switchVersion(publishPack(t, map[string][]byte{test.path: test.contents, "notes": []byte("notes")}, manifest.BuildOptions{Previous: original.Source, Layout: manifest.Isolated}))
		m.fetchTable()
		if pieceCount, blockCount := m.fetchDeltas(); pieceCount > test.maxPieceCount || blockCount > test.maxBlockCount {
			t.Errorf("%s: %d pieces and %d blocks, expected at most %d and %d", name, pieceCount, blockCount, test.maxPieceCount, test.maxBlockCount)
		}
		if requireSuccess(t, m.Flush()); m.HasAnyDeltaBase() {
			t.Errorf("%s: the index outlasts the download", name)
		}
	}
}

func TestUnfinishedVersionAndItsPredecessorBothSupplyBlocks(t *testing.T) {
	original, film := publishFilm(t)
	m := newCompleteMember(t, disktest.New(), original)
	recut := slices.Concat(generateBytes("opening", 5*deltaPieceSize), insertBytes(film, 1_000_000, 500_000))
	m.switchVersion(original.publishChange(t, "film", recut))
	requireSuccess(t, m.deliverPieces(0, 1, 2, 3, 4, 5))
	m.switchVersion(m.source.publishChange(t, "film", insertBytes(recut, 0)))
	m.fetchTable()
	m.reopenStore()
	requireSuccess(t, m.Flush())
	if _, blockCount := m.fetchDeltas(); blockCount > 5 {
		t.Errorf("fetched %d blocks, expected at most 5", blockCount)
	}
}

func TestLargeTableIsFetchedAsADelta(t *testing.T) {
	files := map[string][]byte{"film": generateBytes("film", 100_000)}
	for index := range 1500 {
		files[hex.EncodeToString(generateBytes(strconv.Itoa(index), 60))] = nil
	}
	original := publishPack(t, files, manifest.BuildOptions{PieceSize: deltaPieceSize})
	m := newCompleteMember(t, disktest.New(), original)
	m.switchVersion(original.publishChange(t, "0", []byte("first")))
	if blockCount, totalCount := m.fetchTable(), merkle.CountBlocks(int(m.source.header.TableSize)); blockCount > 3 || totalCount < 10 {
		t.Errorf("fetched %d of %d blocks, expected at most 3 of at least 10", blockCount, totalCount)
	}
}

// A partner chooses the fingerprints. Only bytes that the signed piece has may change the reply.
func TestFalseFingerprintsAndProofsFindNothing(t *testing.T) {
	original, film := publishFilm(t)
	m := newCompleteMember(t, disktest.New(), original)
	m.switchVersion(original.publishChange(t, "film", generateBytes("other", deltaFilmSize)))
	m.fetchTable()
	guesses := delta.ComputeFingerprints(film[:deltaPieceSize])
	if !m.HasDeltaBase(1) || m.FindLocalBlocks(1, m.source.proofs[1], guesses).Set != 0 || m.FindLocalBlocks(1, original.proofs[1], guesses).Set != 0 {
		t.Error("expected a base, and no block of the earlier film")
	}
}

func TestEncryptedFileHasNoBaseButAReleasedOneIsABase(t *testing.T) {
	key, film := embargo.Key{1}, generateBytes("film", deltaFilmSize)
	options := manifest.BuildOptions{PieceSize: deltaPieceSize, SelectEmbargo: func(manifest.File) (*embargo.Key, error) { return &key, nil }}
	m := newMember(t, disktest.New(), publishPack(t, map[string][]byte{"film": film}, options))
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(m.source.shufflePieces(1)...))
	options.Previous = m.source.Source
	m.switchVersion(publishPack(t, map[string][]byte{"film": insertBytes(film, 1_000_000)}, options))
	m.fetchTable()
	if m.HasAnyDeltaBase() || m.Held().Count() != 1 {
		t.Errorf("holds %d pieces and has a base: %v; expected only the table", m.Held().Count(), m.HasAnyDeltaBase())
	}
	m.settings.EmbargoKeys = []embargo.Key{key}
	m.reopenStore()
	m.completeDownload()
	m.switchVersion(m.source.publishChange(t, "film", insertBytes(film, 1_000_000, 500_000)))
	m.fetchTable()
	if _, blockCount := m.fetchDeltas(); blockCount > 1 {
		t.Errorf("fetched %d blocks for an edit after the release, expected 1", blockCount)
	}
}

func TestLocalBlockThatChangesAfterTheReplyIsAnError(t *testing.T) {
	original, film := publishFilm(t)
	m := newCompleteMember(t, disktest.New(), original)
	m.switchVersion(original.publishChange(t, "film", insertBytes(film, 100)))
	m.fetchTable()
	local := m.findLocalBlocks(1)
	m.overwriteFile(m.getPath("film"), 20_000, []byte("edit"))
	if _, err := local.Read(1, make([]byte, merkle.BlockSize)); !local.Set.Has(1) || err == nil {
		t.Errorf("blocks %#b and error %v, expected block 1 and a mismatch", local.Set, err)
	}
}
