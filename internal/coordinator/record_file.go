package coordinator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/ledger"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
)

// recordFile keeps a table with one record for each member in a ledger file of the state directory.
type recordFile struct {
	name, description string
	saveInterval      time.Duration
	// mergeRecord adds a stored record to the table, and putChanges stores the records that have changed.
	mergeRecord func(member identity.MemberID, encoded []byte) error
	putChanges  func(records *ledger.Ledger) error

	records *ledger.Ledger // nil until loadRecords has opened the file
}

// loadRecords opens the file at path, unless it is open, and merges it into the table. It deletes a damaged file.
func (f *recordFile) loadRecords(fileSystem disk.FS, path string) (err error) {
	if f.records != nil {
		return nil
	}
	f.records, err = ledger.Open(fileSystem, path)
	if errors.Is(err, ledger.ErrCorrupt) {
		return errors.Join(fmt.Errorf("%s is damaged and will be rebuilt", path), fileSystem.Remove(path))
	} else if err != nil {
		return err
	}
	for _, member := range f.records.Members() {
		if err := f.mergeRecord(member, f.records.Get(member)); err != nil {
			return fmt.Errorf("%s: record of member %d: %w", path, member, err)
		}
	}
	return nil
}

func (f *recordFile) saveRecords(fileSystem disk.FS, path string) error {
	if err := f.loadRecords(fileSystem, path); err != nil {
		return err
	}
	if err := f.putChanges(f.records); err != nil {
		return err
	}
	return f.records.Sync()
}

// persistRecords loads file, and then saves it in the background until ctx is done.
// While the disk fails, the coordinator serves from memory.
func (c *Coordinator) persistRecords(ctx context.Context, file *recordFile) {
	fileSystem, path, isFailing := c.config.Host.FS(), filepath.Join(c.config.StateDirectory, file.name), false
	logFirstFailure := func(err error) {
		if err != nil && !isFailing {
			c.config.Logger.Warn("the members' "+file.description+" are in memory only; retrying", "error", err)
		}
		isFailing = err != nil
	}
	logFirstFailure(file.loadRecords(fileSystem, path))
	c.tasks.Go(func() {
		for active := true; active; {
			active = wait.Sleep(ctx, file.saveInterval)
			logFirstFailure(file.saveRecords(fileSystem, path))
		}
		if file.records != nil {
			logFirstFailure(file.records.Close())
		}
	})
}
