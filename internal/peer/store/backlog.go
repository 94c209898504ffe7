package store

import "time"

// The write backlog is the data that waits for the next commit. Its limit is what the
// disk commits in targetCommitDuration, because a ledger sync can wait behind a commit,
// and partners wait for that sync.
const (
	targetCommitDuration = time.Second
	minBacklogLimit      = 2 << 20
	maxBacklogLimit      = 64 << 20
	// maxWaitingBacklog is the backlog at which WaitForBacklog blocks. As much again can be in a running commit.
	maxWaitingBacklog = 48 << 20
)

// IsBacklogFull reports whether pieces arrive faster than the disk commits them or drains
// the spool. The caller should then request no more. WritePiece still accepts those under way.
func (s *Store) IsBacklogFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	header := s.config.Header
	return s.isBacklogFullLocked() || header.PieceOffset(s.drainableCount) >= max(maxBacklogLimit, header.TotalSize/drainBatchRatio)
}

func (s *Store) isBacklogFullLocked() bool {
	limit := min(max(s.commitRate*targetCommitDuration.Seconds(), minBacklogLimit), maxBacklogLimit)
	return float64(s.config.Header.PieceOffset(len(s.pending)+len(s.deferred))) >= limit
}

// WaitForBacklog blocks until Run has begun to commit a backlog of maxWaitingBacklog. A source that sends
// without requests calls it before WritePiece, which bounds what a crash loses. It also blocks while Run loads a whole
// file table, because until Status.IsImporting is known that source would send pieces that are on disk.
func (s *Store) WaitForBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.mustWaitLocked() || s.isLoadingTableLocked() {
		s.backlogTaken.Wait()
	}
}

func (s *Store) isLoadingTableLocked() bool {
	tablePieceCount := s.config.Header.TablePieceCount()
	return s.awaitsTable && s.accepted.CountRange(0, tablePieceCount) == tablePieceCount
}

func (s *Store) setAwaitsTable(awaitsTable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.awaitsTable != awaitsTable {
		s.awaitsTable = awaitsTable
		s.backlogTaken.Broadcast()
	}
}

func (s *Store) mustWaitLocked() bool {
	return s.config.Header.PieceOffset(len(s.pending)) >= maxWaitingBacklog
}

func (s *Store) recordCommitRate(pieceCount int, duration time.Duration) {
	if pieceCount == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commitRate = float64(s.config.Header.PieceOffset(pieceCount)) / max(duration, time.Microsecond).Seconds()
}
