package store

import "fmt"

// ReadRange fills data from offset in a held piece. It verifies nothing, so the caller must
// compare the result with what ReadPiece returned. It fails for bytes that are in no file.
func (s *Store) ReadRange(pieceIndex, offset int, data []byte) error {
	s.ioMutex.RLock()
	defer s.ioMutex.RUnlock()
	s.mutex.Lock()
	isHeld := s.held.Has(pieceIndex)
	s.mutex.Unlock()
	if s.pack == nil || !isHeld {
		return fmt.Errorf("read a range of piece %d: %w", pieceIndex, ErrNotHeld)
	}
	readCount := 0
	for extent := range s.pack.table.Extents(s.pack.header, pieceIndex) {
		start, end := max(extent.PieceOffset, offset), min(extent.PieceOffset+extent.Length, offset+len(data))
		if start >= end {
			continue
		}
		extent.FileOffset += int64(start - extent.PieceOffset)
		extent.PieceOffset, extent.Length = start, end-start
		if err := s.pack.readExtent(extent, data[start-offset:end-offset]); err != nil {
			return fmt.Errorf("read a range of piece %d: %w", pieceIndex, err)
		}
		readCount += extent.Length
	}
	if readCount < len(data) {
		return fmt.Errorf("read a range of piece %d: only %d of %d bytes are in files", pieceIndex, readCount, len(data))
	}
	return nil
}
