package ledger

import "fmt"

// SyncError is the error of a failed Sync.
type SyncError struct {
	Path string
	Err  error
}

func (e *SyncError) Error() string { return fmt.Sprintf("sync ledger %s: %v", e.Path, e.Err) }

func (e *SyncError) Unwrap() error { return e.Err }

// GetSyncError returns the error of the latest Sync, or nil. It never waits for I/O.
func (l *Ledger) GetSyncError() *SyncError { return l.syncError.Load() }
