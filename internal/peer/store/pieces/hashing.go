package pieces

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"

	"pollen/internal/peer/blocktag"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/manifest"
)

// extentReader fills data from the start of an extent.
type extentReader func(extent manifest.Extent, data []byte) error

// AssemblePiece reads a piece into data, verifies it and returns its proof.
func AssemblePiece(l *layout.Layout, pieceIndex int, data []byte, readExtent extentReader) ([]byte, error) {
	if err := l.Table.AssemblePiece(l.Header, pieceIndex, data, readExtent); err != nil {
		return nil, err
	}
	return l.Tree.AppendProof(nil, pieceIndex, data)
}

// checkPiece reads a piece into data and verifies it.
func checkPiece(l *layout.Layout, pieceIndex int, data []byte, tags *blocktag.Cache, readExtent extentReader) error {
	err := l.Table.AssemblePiece(l.Header, pieceIndex, data, readExtent)
	if err == nil && (tags == nil || !tags.LoadEntry(pieceIndex, len(data)).MatchesBlocks(0, data)) {
		_, err = l.Tree.AppendProof(nil, pieceIndex, data)
	}
	return err
}

// HashPieces returns those of pieces that are damaged. Each worker uses one of buffers,
// which it allocates if it is nil. A piece that matches tags, which may be nil, needs no hash.
func HashPieces(l *layout.Layout, pieces []int, buffers [][]byte, tags *blocktag.Cache, readExtent extentReader) ([]int, error) {
	var mutex sync.Mutex
	var damaged []int
	err := parallel.Run(disk.LimitOpenFiles(len(buffers)), len(pieces), func(worker, index int) error {
		if buffers[worker] == nil {
			buffers[worker] = make([]byte, l.Header.PieceSize)
		}
		err := checkPiece(l, pieces[index], buffers[worker][:l.Header.PieceLength(pieces[index])], tags, readExtent)
		if !fileio.IsDamage(err) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		damaged = append(damaged, pieces[index])
		return nil
	})
	return damaged, err
}

// HashStoredPieces is HashPieces on all cores, for the files that open returns. isDecrypted
// reports whether one must have no ciphertext. retryRead follows an I/O error, like layout.Location.RetryRead.
func HashStoredPieces(ctx context.Context, l *layout.Layout, pieces []int, isDecrypted func(fileIndex int) bool, open func(fileIndex int) (disk.File, error), retryRead func(read func() error) error) ([]int, error) {
	handles := fileio.NewHandleCache(nil)
	damaged, err := HashPieces(l, pieces, make([][]byte, runtime.GOMAXPROCS(0)), nil, func(extent manifest.Extent, data []byte) error {
		openFile := func() (disk.File, error) { return open(extent.FileIndex) }
		err := handles.UseFile(extent.FileIndex, openFile, fileio.ReadInto(data, extent.FileOffset))
		if disk.IsMediumError(err) {
			err = retryRead(func() error {
				file, err := openFile()
				if err != nil {
					return err
				}
				return errors.Join(fileio.ReadInto(data, extent.FileOffset)(file), file.Close())
			})
		}
		RestoreCiphertext(l, extent, data, isDecrypted(extent.FileIndex))
		return cmp.Or(ctx.Err(), err)
	})
	return damaged, errors.Join(err, handles.CloseAll())
}

// ReadRange fills data from offset in a piece, with zeros for the bytes that are in no file.
func ReadRange(l *layout.Layout, pieceIndex, offset int, data []byte, readExtent extentReader) error {
	filledCount := 0
	for extent := range l.Table.Extents(l.Header, pieceIndex) {
		start, end := max(extent.PieceOffset-offset, 0), min(extent.PieceOffset+extent.Length-offset, len(data))
		if start >= end {
			continue
		}
		extent.FileOffset += int64(offset + start - extent.PieceOffset)
		extent.PieceOffset, extent.Length = offset+start, end-start
		if err := readExtent(extent, data[start:end]); err != nil {
			return err
		}
		clear(data[filledCount:start])
		filledCount = end
	}
	clear(data[filledCount:])
	return nil
}
