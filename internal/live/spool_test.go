package live

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/wire"
)

func (f *testFeed) openSpool(directory string) *Spool {
	spool, err := OpenSpool(directory, f.verifier)
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = spool.Close() })
	return spool
}

// writePieces writes the first count pieces and returns what the last write decoded.
func (f *testFeed) writePieces(spool *Spool, chunk *Chunk, count int) (decoded *Chunk) {
	for index := range count {
		var err error
		if decoded, err = spool.WritePiece(chunk.Header, f.readPiece(chunk, index)); err != nil {
			f.Fatal(err)
		}
	}
	return decoded
}

func (f *testFeed) checkHeld(spool *Spool, chunk *Chunk, index int, isExpected bool) {
	f.Helper()
	expected := f.readPiece(chunk, index)
	actual, err := spool.ReadPiece(expected.Piece)
	if !isExpected && !errors.Is(err, ErrNotHeld) {
		f.Errorf("piece %d of chunk %d: error %v, expected ErrNotHeld", index, chunk.Sequence, err)
	}
	if isExpected && (err != nil || !bytes.Equal(actual.Data, expected.Data) || !bytes.Equal(actual.Proof, expected.Proof)) {
		f.Errorf("piece %d of chunk %d differs from the original: %v", index, chunk.Sequence, err)
	}
}

func TestOwedPiecesOutliveTheProcessAndTheDeadline(t *testing.T) {
	feed, directory := newTestFeed(t, 4_000), t.TempDir()
	decodable, partial, unowed := feed.signChunk(100, 16_000), feed.signChunk(101, 16_000), feed.signChunk(102, 16_000)
	spool := feed.openSpool(directory)
	if decoded := feed.writePieces(spool, decodable, decodable.DataPieceCount); !bytes.Equal(decoded.Media(), decodable.Media()) {
		t.Error("piece k did not decode the chunk")
	}
	feed.writePieces(spool, partial, 3)
	feed.writePieces(spool, unowed, 3)

	spool = feed.openSpool(directory) // without Close, as after SIGKILL
	feed.checkHeld(spool, decodable, 30, true)
	if err := spool.Prune(103, []wire.PieceID{feed.readPiece(decodable, 30).Piece, feed.readPiece(partial, 1).Piece}, nil); err != nil {
		t.Fatal(err)
	}
	for _, spool := range []*Spool{spool, feed.openSpool(directory)} {
		feed.checkHeld(spool, decodable, 30, true)
		feed.checkHeld(spool, partial, 1, true)
		feed.checkHeld(spool, decodable, 0, false)
		feed.checkHeld(spool, unowed, 0, false)
	}
	if err := spool.Prune(103, nil, nil); err != nil {
		t.Fatal(err)
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 0 {
		t.Errorf("%d files remain after every swap is settled", len(entries))
	}
}

func TestUnansweredRequestKeepsEveryPossibleAnswer(t *testing.T) {
	feed := newTestFeed(t, 4_000)
	spool, concurrent, later := feed.openSpool(t.TempDir()), feed.signChunk(102, 16_000), feed.signChunk(110, 16_000)
	feed.writePieces(spool, concurrent, concurrent.DataPieceCount)
	feed.writePieces(spool, later, 1)
	if err := spool.Prune(MaxSequence, nil, []wire.PieceID{100 * MaxPieceCount}); err != nil {
		t.Fatal(err)
	}
	feed.checkHeld(spool, concurrent, 30, true)
	feed.checkHeld(spool, later, 0, false)
}

func TestSpoolKeepsOnlyTheNewestOwedPieces(t *testing.T) {
	feed := newTestFeed(t, 4_000)
	spool := feed.openSpool(t.TempDir())
	var chunks []*Chunk
	var owed []wire.PieceID
	for sequence := uint64(100); len(owed) <= maxOwedPieceCount; sequence++ {
		chunk := feed.signChunk(sequence, 100_000)
		feed.writePieces(spool, chunk, chunk.DataPieceCount)
		for index := range chunk.PieceCount() {
			owed = append(owed, feed.readPiece(chunk, index).Piece)
		}
		chunks = append(chunks, chunk)
	}
	if err := spool.Prune(MaxSequence, owed, nil); err != nil {
		t.Fatal(err)
	}
	feed.checkHeld(spool, chunks[0], 0, false)
	feed.checkHeld(spool, chunks[1], 0, true)
}

func TestSpoolNeverReturnsDamagedData(t *testing.T) {
	feed, directory := newTestFeed(t, 4_000), t.TempDir()
	chunk, spool := feed.signChunk(100, 16_000), feed.openSpool(directory)
	feed.writePieces(spool, chunk, 3)
	path := filepath.Join(directory, "100"+spoolExtension)
	contents, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	contents[len(contents)-1] ^= 1
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	feed.checkHeld(spool, chunk, 2, true) // from memory
	if err := spool.Close(); err != nil {
		t.Fatal(err)
	}
	for _, spool := range []*Spool{feed.openSpool(directory), spool} {
		feed.checkHeld(spool, chunk, 1, true)
		feed.checkHeld(spool, chunk, 2, false)
	}
	feed.writePieces(spool, chunk, 3)
	feed.checkHeld(spool, chunk, 2, true)
}

func TestSyncCoversPiecesOfAnEarlierProcess(t *testing.T) {
	feed, directory := newTestFeed(t, 4_000), t.TempDir()
	feed.writePieces(feed.openSpool(directory), feed.signChunk(100, 16_000), 3)
	spool := feed.openSpool(directory)
	feed.writePieces(spool, feed.signChunk(101, 16_000), 3)
	if err := spool.Sync(); err != nil {
		t.Fatal(err)
	}
	for _, sequence := range []uint64{100, 101} {
		if file := spool.files[sequence]; file.syncedSize != file.size {
			t.Errorf("chunk %d: %d bytes synced, expected %d", sequence, file.syncedSize, file.size)
		}
	}
}
