package manifest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/merkle"
)

// The final layout and the keys depend on the digests. So one read computes those and the piece hashes of a provisional
// layout, and only a piece that then has other extents or an encrypted file is read again.

// A batch has at least digestChunkSize bytes. It ends with a piece if that keeps it within maxBatchSize,
// since the piece at its end is otherwise read by two batches.
const maxBatchSize = 16 << 20

// hashBatch is consecutive digest chunks, and the pieces that begin in them or in the padding after them.
type hashBatch struct {
	chunks     []Extent
	start, end int64 // stream offsets
}

// firstRead is the result of reading every file.
type firstRead struct {
	provisional   *Source
	contentHashes [][sha256.Size]byte // by file index: the hash from which its digest is taken
	pieceHashes   []merkle.Hash       // zero for a piece that was left out
}

func (s *Source) listHashBatches() (batches []hashBatch) {
	for index, file := range s.table.Files {
		for offset := int64(0); offset < file.Size; offset += digestChunkSize {
			if start := file.Offset + offset; len(batches) == 0 {
				batches = []hashBatch{{}}
			} else if last := &batches[len(batches)-1]; start-last.start >= maxBatchSize || start-last.start >= digestChunkSize && start%int64(s.header.PieceSize) == 0 {
				last.end = start
				batches = append(batches, hashBatch{start: start})
			}
			last := &batches[len(batches)-1]
			last.chunks, last.end = append(last.chunks, Extent{FileIndex: index, FileOffset: offset, Length: int(min(digestChunkSize, file.Size-offset))}), s.header.TotalSize
		}
	}
	return batches
}

// readFiles hashes the files of s on all cores. It leaves out the pieces of each file for which isDeferred is true, and calls onProgress concurrently.
func (s *Source) readFiles(ctx context.Context, isDeferred []bool, onProgress func(Extent)) (*firstRead, error) {
	files, batches := s.table.Files, s.listHashBatches()
	result := &firstRead{s, make([][sha256.Size]byte, len(files)), make([]merkle.Hash, s.header.PieceCount())}
	chunkHashes := make([][]byte, len(files))
	for index, file := range files {
		chunkHashes[index] = make([]byte, countPieces(file.Size, digestChunkSize)*sha256.Size)
	}
	buffers := make([][]byte, disk.LimitOpenFiles(runtime.GOMAXPROCS(0)))
	err := parallel.Run(len(buffers), len(batches), func(worker, index int) error {
		batch := batches[index]
		endPiece := countPieces(batch.end, s.header.PieceSize)
		length := int(min(s.header.PieceOffset(endPiece), s.header.TotalSize) - batch.start)
		buffers[worker] = slices.Grow(buffers[worker], length)
		data := buffers[worker][:length]
		err := s.table.assembleRange(batch.start, data, func(extent Extent, part []byte) error {
			return readFileRange(filepath.Join(s.directory, files[extent.FileIndex].Path), extent.FileOffset, part)
		})
		if err != nil {
			return fmt.Errorf("read source file: %w", err)
		}
		for _, chunk := range batch.chunks {
			hash := sha256.Sum256(data[files[chunk.FileIndex].Offset+chunk.FileOffset-batch.start:][:chunk.Length])
			copy(chunkHashes[chunk.FileIndex][chunk.FileOffset/digestChunkSize*sha256.Size:], hash[:])
			onProgress(chunk)
		}
		for piece := countPieces(batch.start, s.header.PieceSize); piece < endPiece; piece++ {
			if !slices.ContainsFunc(s.listExtents(piece), func(extent Extent) bool { return isDeferred[extent.FileIndex] }) {
				result.pieceHashes[piece] = merkle.HashPiece(data[s.header.PieceOffset(piece)-batch.start:][:s.header.PieceLength(piece)])
			}
		}
		return ctx.Err()
	})
	for index := range files {
		result.contentHashes[index] = sha256.Sum256(chunkHashes[index])
	}
	return result, err
}

// findPieceHash returns the hash of the provisional piece with the bytes that final has in piece.
func (r *firstRead) findPieceHash(final *Source, piece int) (hash merkle.Hash, exists bool) {
	extents := final.listExtents(piece)
	if len(extents) == 0 || slices.ContainsFunc(extents, func(extent Extent) bool { return final.table.Files[extent.FileIndex].Encryption != nil }) {
		return hash, false
	}
	counterpart := int((r.provisional.table.Files[extents[0].FileIndex].Offset + extents[0].FileOffset) / int64(final.header.PieceSize))
	isEqual := r.provisional.header.PieceLength(counterpart) == final.header.PieceLength(piece) && slices.Equal(r.provisional.listExtents(counterpart), extents)
	return r.pieceHashes[counterpart], isEqual && r.pieceHashes[counterpart] != hash
}

// hashPieces returns the piece hashes of final, which has the same files. It calls onProgress concurrently.
func (r *firstRead) hashPieces(ctx context.Context, final *Source, onProgress func(Extent)) ([]merkle.Hash, error) {
	hashes := make([]merkle.Hash, final.header.PieceCount())
	return hashes, final.visitPieces(ctx, func(piece int, buffer []byte) error {
		var exists bool
		if hashes[piece], exists = r.findPieceHash(final, piece); !exists {
			data, err := final.readData(piece, buffer)
			if err != nil {
				return err
			}
			hashes[piece] = merkle.HashPiece(data)
		}
		for _, extent := range final.listExtents(piece) {
			onProgress(extent)
		}
		return nil
	})
}

func (s *Source) listExtents(piece int) []Extent {
	return slices.Collect(s.table.Extents(s.header, piece))
}
