package store

import (
	"errors"
	"time"
)

// The scrub reads a pack of 48 GB once in 32 hours (journal/complete-reports.md).
const (
	scrubInterval  = 20 * time.Second
	scrubBatchSize = 8 << 20
	// scrubBatchTimeout ends a batch early, because Run applies no removal or takedown meanwhile.
	scrubBatchTimeout = 5 * time.Second
)

// scrubBatch hashes the next pieces of a finished download, to find the damage that
// changes no timestamp: a write through a memory mapping, or decay of the medium.
func (s *Store) scrubBatch() error {
	if s.pack == nil || !s.pack.complete && !s.status.State.isQuiescent() {
		return nil
	}
	header := s.config.Header
	buffer, start := make([]byte, header.PieceSize), time.Now()
	for range min(header.PieceCount(), max(1, scrubBatchSize/header.PieceSize)) {
		// ReadPiece queues a damaged piece for the next step of Run.
		if _, _, err := s.ReadPiece(s.scrubIndex, buffer); err != nil && !errors.Is(err, ErrNotHeld) {
			return err
		}
		s.scrubIndex = (s.scrubIndex + 1) % header.PieceCount()
		if time.Since(start) > scrubBatchTimeout {
			break
		}
	}
	s.ioMutex.Lock()
	defer s.ioMutex.Unlock()
	return s.pack.handles.CloseAll() // open files keep a drive from being ejected
}
