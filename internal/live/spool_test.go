package live

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/wire"
)

func (f *testFeed) openSpool(directory string) *Spool { return f.openSpoolOn(disk.OS{}, directory) }

func (f *testFeed) openSpoolOn(fileSystem disk.FS, directory string) *Spool {
	spool, err := OpenSpool(fileSystem, directory, f.verifier)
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
	if decoded := feed.writePieces(spool, decodable, decodable.DataPieceCount); !bytes.Equal(decoded.CopyPayload().Media, decodable.CopyPayload().Media) {
		t.Error("piece k did not decode the chunk")
	}
	feed.writePieces(spool, partial, 3)
	feed.writePieces(spool, unowed, 3)

	spool = feed.openSpool(directory) // without Close, as after SIGKILL
	feed.checkHeld(spool, decodable, 30, true)
	if err := spool.Prune(103, minAnswerDistance, []wire.PieceID{feed.readPiece(decodable, 30).Piece, feed.readPiece(partial, 1).Piece}, nil); err != nil {
		t.Fatal(err)
	}
	for _, spool := range []*Spool{spool, feed.openSpool(directory)} {
		feed.checkHeld(spool, decodable, 30, true)
		feed.checkHeld(spool, partial, 1, true)
		feed.checkHeld(spool, decodable, 0, false)
		feed.checkHeld(spool, unowed, 0, false)
	}
	if err := spool.Prune(103, minAnswerDistance, nil, nil); err != nil {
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
	if err := spool.Prune(MaxSequence, minAnswerDistance, nil, []wire.PieceID{100 * MaxPieceCount}); err != nil {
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
		for index := range chunk.PieceCount {
			owed = append(owed, feed.readPiece(chunk, index).Piece)
		}
		chunks = append(chunks, chunk)
	}
	if err := spool.Prune(MaxSequence, minAnswerDistance, owed, nil); err != nil {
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
	feed, fileSystem := newTestFeed(t, 4_000), disktest.New()
	earlier, later := feed.signChunk(100, 16_000), feed.signChunk(101, 16_000)
	feed.writePieces(feed.openSpoolOn(fileSystem, "/live"), earlier, 3)
	fileSystem.Restart()
	spool := feed.openSpoolOn(fileSystem, "/live")
	feed.writePieces(spool, later, 3)
	if err := spool.Sync(); err != nil {
		t.Fatal(err)
	}
	fileSystem.LosePower(nil)
	spool = feed.openSpoolOn(fileSystem, "/live")
	feed.checkHeld(spool, earlier, 2, true)
	feed.checkHeld(spool, later, 2, true)
}

func TestPiecesKeptByPruneSurviveAPowerLoss(t *testing.T) {
	const first wire.PieceID = 100 * MaxPieceCount
	for name, test := range map[string]struct{ owed, unanswered []wire.PieceID }{
		"one piece is owed":       {owed: []wire.PieceID{first}},
		"every piece is owed":     {owed: []wire.PieceID{first, first + 1}},
		"a request is unanswered": {unanswered: []wire.PieceID{first + 5}},
	} {
		t.Run(name, func(t *testing.T) {
			feed, fileSystem := newTestFeed(t, 4_000), disktest.New()
			chunk := feed.signChunk(100, 16_000)
			feed.writePieces(feed.openSpoolOn(fileSystem, "/live"), chunk, 2)
			fileSystem.Restart()
			if err := feed.openSpoolOn(fileSystem, "/live").Prune(MaxSequence, minAnswerDistance, test.owed, test.unanswered); err != nil {
				t.Fatal(err)
			}
			fileSystem.LosePower(nil)
			feed.checkHeld(feed.openSpoolOn(fileSystem, "/live"), chunk, 0, true)
		})
	}
}

// FuzzOpenSpool replaces a range of a valid file, because a fuzzer cannot sign a header.
func FuzzOpenSpool(f *testing.F) {
	original := newTestFeed(f, 1_000)
	chunk := original.signChunk(100, 4_000)
	var contents []byte
	for index := range chunk.DataPieceCount + 1 {
		contents, _ = wire.Append(contents, original.readPiece(chunk, index))
	}
	frameSize := len(contents) / (chunk.DataPieceCount + 1)
	f.Add(uint16(len(contents)), uint16(0), []byte{})
	f.Add(uint16(frameSize+2), uint16(1), []byte{0xff})
	f.Add(uint16(0), uint16(len(contents)), []byte("not a frame"))
	f.Fuzz(func(t *testing.T, offset, length uint16, replacement []byte) {
		feed, fileSystem := *original, disktest.New()
		feed.TB = t
		start, end := min(int(offset), len(contents)), min(int(offset)+int(length), len(contents))
		if err := disk.ReplaceFile(fileSystem, "/100"+spoolExtension, slices.Concat(contents[:start], replacement, contents[end:]), 0o600); err != nil {
			t.Fatal(err)
		}
		spool := feed.openSpoolOn(fileSystem, "/")
		for index := range start / frameSize {
			feed.checkHeld(spool, chunk, index, true)
		}
		for _, holding := range spool.ListHoldings(0, true) {
			for _, index := range holding.Indexes {
				feed.checkHeld(spool, chunk, index, true)
			}
		}
	})
}

func TestSpoolKeepsEveryPossibleAnswerWithinALongDeadline(t *testing.T) {
	feed, stream := newTestFeed(t, 4_000), Stream{ChunkDuration: time.Second, Deadline: 12 * time.Second}
	spool, chunk := feed.openSpool(t.TempDir()), feed.signChunk(112, 10_000)
	feed.writePieces(spool, chunk, chunk.DataPieceCount)
	if err := spool.Prune(MaxSequence, stream.ComputeAnswerDistance(), nil, []wire.PieceID{100 * MaxPieceCount}); err != nil {
		t.Fatal(err)
	}
	feed.checkHeld(spool, chunk, 0, true)
}
