package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// An extent that its file cannot take yet is spooled: the file is locked, or would need
// extension. Its piece is held, and the extent is read from the spool until Run drains it
// into the file, which is not whole before that. The extents of an omitted file stay spooled.

// drainBatchRatio bounds the data that is stored twice to this fraction of the pack.
const drainBatchRatio = 100

// extentSet is safe for concurrent use.
type extentSet struct {
	mutex  sync.Mutex
	byFile map[int][]manifest.Extent // by ascending FileOffset
}

// compareOffsets orders extents of one file by their pieces, so that a part of an extent equals the whole.
func compareOffsets(a, b manifest.Extent) int {
	return cmp.Compare(a.FileOffset-int64(a.PieceOffset), b.FileOffset-int64(b.PieceOffset))
}

func (s *extentSet) setMembership(extent manifest.Extent, isMember bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	extents := s.byFile[extent.FileIndex]
	switch position, wasMember := slices.BinarySearchFunc(extents, extent, compareOffsets); {
	case isMember == wasMember:
	case isMember:
		s.byFile[extent.FileIndex] = slices.Insert(extents, position, extent)
	case len(extents) == 1:
		delete(s.byFile, extent.FileIndex)
	default:
		s.byFile[extent.FileIndex] = slices.Delete(extents, position, position+1)
	}
}

func (s *extentSet) contains(extent manifest.Extent) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isMember := slices.BinarySearchFunc(s.byFile[extent.FileIndex], extent, compareOffsets)
	return isMember
}

func (s *extentSet) hasFile(fileIndex int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byFile[fileIndex] != nil
}

// listExtents returns the members in the order of the pack.
func (s *extentSet) listExtents() (extents []manifest.Extent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range slices.Sorted(maps.Keys(s.byFile)) {
		extents = append(extents, s.byFile[index]...)
	}
	return extents
}

// needsSpooling reports whether err, from a write of extent, concerns only its file and is temporary.
func (p *pack) needsSpooling(extent manifest.Extent, err error) bool {
	if !disk.IsInaccessible(err) {
		return errors.Is(err, errNeedsExtension)
	}
	exists, _ := fileio.IsRegularFile(p.FS, p.getCurrentPath(extent.FileIndex)) // Otherwise the partial directory is the cause, which concerns all files.
	return exists || p.files[extent.FileIndex].isFinalized()
}

// spoolExtent takes the data of the extent's whole piece.
func (p *pack) spoolExtent(extent manifest.Extent, data []byte) error {
	err := p.spool.AddPiece(p.Layout, p.FindPiece(extent), data)
	p.spooled.setMembership(extent, err == nil)
	return err
}

// syncPieces makes written pieces durable, in their files and in the spool.
func (p *pack) syncPieces(pieceIndexes []int) error {
	var files []int
	hasSpooledExtent := false
	for _, extent := range p.ListExtents(pieceIndexes...) {
		if p.spooled.contains(extent) {
			hasSpooledExtent = true
		} else {
			files = append(files, extent.FileIndex)
		}
	}
	if err := p.syncFiles(sorted.Unique(files)); err != nil || !hasSpooledExtent {
		return err
	}
	return p.spool.File.Sync()
}

// loadSpool writes and commits the pieces of the spool, last slot first, and truncates it after each batch.
func (p *pack) loadSpool() error {
	for batch := range slices.Chunk(p.spool.ListPieces(), 1+p.Header.PieceCount()/drainBatchRatio) {
		var held, added []int
		buffer := make([]byte, p.Header.PieceSize)
		for _, piece := range batch {
			switch err := p.loadSpooledPiece(piece, buffer[:p.Header.PieceLength(piece)]); {
			case errors.Is(err, merkle.ErrMismatch):
			case err != nil:
				return err
			case p.record.Held.Has(piece):
				held = append(held, piece)
			default:
				added = append(added, piece)
			}
		}
		if err := errors.Join(p.syncPieces(held), p.CommitPieces(added)); err != nil {
			return err
		}
		p.releaseSlots(batch)
		if err := p.spool.TruncateFile(); err != nil {
			return err
		}
	}
	for _, extent := range p.spooled.listExtents() {
		p.applyEvent(extent.FileIndex, filestate.EventSharedPieceLost) // locateFiles counted the file as whole, but this extent is still only in the spool.
	}
	return nil
}

func (p *pack) loadSpooledPiece(pieceIndex int, buffer []byte) error {
	_, err := p.spool.ReadPiece(pieceIndex, buffer)
	if err == nil {
		err = p.WritePiece(pieceIndex, nil, buffer)
	}
	if !isMismatch(err) {
		return err
	}
	// The piece is withdrawn first. Otherwise, after a crash, finishDisplacement would take the repair copy for a finished import.
	if _, err := p.withdrawPieces([]int{pieceIndex}); err != nil {
		return err
	}
	return p.displaceAndWrite(pieceIndex, buffer)
}

// releaseSlots frees the slots of those pieces that have no spooled extent.
func (p *pack) releaseSlots(pieceIndexes []int) {
	for _, piece := range pieceIndexes {
		if !slices.ContainsFunc(p.ListExtents(piece), p.spooled.contains) {
			p.spool.ReleaseSlot(piece)
		}
	}
}

// releaseExtents ends the spooling of extents that are durable in their files, or withdrawn.
func (p *pack) releaseExtents(extents []manifest.Extent) {
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	for _, extent := range extents {
		if p.spooled.contains(extent) {
			p.spooled.setMembership(extent, false)
			p.releaseSlots([]int{p.FindPiece(extent)})
			p.checkWhole(extent.FileIndex)
		}
	}
}

// listDrainableExtents returns the committed, spooled extents of the files that are neither omitted nor blocked.
func (p *pack) listDrainableExtents() []manifest.Extent {
	return slices.DeleteFunc(p.spooled.listExtents(), func(extent manifest.Extent) bool {
		return p.files[extent.FileIndex].isOmitted() || p.blocked[extent.FileIndex] != "" || !p.record.Held.Has(p.FindPiece(extent))
	})
}

// drainSpool makes one step for the file that needs the least extension.
func (s *Store) drainSpool() error {
	var extents []manifest.Extent
	if s.shortage == nil {
		extents = s.pack.listDrainableExtents()
	}
	s.mutex.Lock()
	s.drainableCount = len(extents)
	s.mutex.Unlock()
	if len(extents) == 0 {
		return nil
	}
	firstExtents := slices.CompactFunc(slices.Clone(extents), func(a, b manifest.Extent) bool { return a.FileIndex == b.FileIndex })
	nearest := slices.MinFunc(firstExtents, func(a, b manifest.Extent) int { return cmp.Compare(s.pack.measureGap(a), s.pack.measureGap(b)) })
	if s.pack.measureGap(nearest) > pieces.GetMaxGap(s.pack.Layout) {
		return s.pack.blockIfInaccessible(nearest.FileIndex, s.pack.extendFile(nearest))
	}
	failed, err := s.pack.drainExtents(slices.DeleteFunc(extents, func(extent manifest.Extent) bool { return extent.FileIndex != nearest.FileIndex }))
	if err != nil {
		return s.pack.blockIfInaccessible(nearest.FileIndex, err)
	}
	return s.withdrawPieces(failed)
}

// drainExtents writes ascending extents of one file until they and their gaps reach extensionSize.
// It returns the pieces that are damaged in the spool or differ from a finalized file.
func (p *pack) drainExtents(extents []manifest.Extent) (failed []int, err error) {
	var written []manifest.Extent
	buffer, byteCount := make([]byte, p.Header.PieceSize), int64(0)
	for _, extent := range extents {
		piece, gap := p.FindPiece(extent), p.measureGap(extent)
		if byteCount >= extensionSize || gap > pieces.GetMaxGap(p.Layout) {
			break
		}
		byteCount += gap + int64(extent.Length)
		_, err := p.spool.ReadPiece(piece, buffer[:p.Header.PieceLength(piece)])
		if err == nil {
			err = p.writeExtent(extent, buffer[extent.PieceOffset:][:extent.Length])
		}
		switch {
		case isMismatch(err) || errors.Is(err, merkle.ErrMismatch):
			failed = append(failed, piece)
		case err != nil:
			return nil, err
		default:
			written = append(written, extent)
		}
	}
	if len(written) > 0 {
		if err := p.syncFiles([]int{extents[0].FileIndex}); err != nil {
			return nil, err
		}
		p.releaseExtents(written)
	}
	return failed, nil
}

// compactSpool frees the space of the released slots, once the others are likely to stay.
func (p *pack) compactSpool() error {
	if !p.spool.HasFreeSlot() || len(p.listDrainableExtents()) > 0 {
		return nil
	}
	return p.eraseFreeSlots()
}

// eraseFreeSlots deletes the bytes of the released slots, which may be those of a removed file.
func (p *pack) eraseFreeSlots() error {
	if !p.spool.HasFreeSlot() {
		return nil
	}
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	return p.spool.CompactSlots()
}
