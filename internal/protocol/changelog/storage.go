package changelog

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// ErrUnknownOutcome reports a write that may have taken effect, or still may.
var ErrUnknownOutcome = errors.New("the outcome of the write is unknown")

// Storage holds immutable objects, named by slash-separated paths. Its methods are safe for
// concurrent use, also by several processes, and each sees every write that has returned.
type Storage interface {
	// Create durably stores data if name is absent, and otherwise returns fs.ErrExist. After any
	// other error but ErrUnknownOutcome, it has stored nothing.
	Create(ctx context.Context, name string, data []byte) error
	// Read returns fs.ErrNotExist if name is absent, and fails if it has more than sizeLimit bytes.
	Read(ctx context.Context, name string, sizeLimit int64) ([]byte, error)
	// List returns the sorted names, with their directory, of the objects directly in directory.
	List(ctx context.Context, directory string) ([]string, error)
	// ListAfter returns the sorted names that follow previousName, of the objects in the subdirectories of directory.
	ListAfter(ctx context.Context, directory, previousName string) ([]string, error)
	// Delete durably removes name, if it exists. No valid entry is deleted.
	Delete(ctx context.Context, name string) error
}

const (
	entryDirectory    = "entries"
	snapshotDirectory = "snapshots"
	// entriesPerDirectory stays below FAT's limit of names in a directory.
	entriesPerDirectory = 10_000
)

func formatEntryName(index uint32) string {
	return fmt.Sprintf("%s/%06d/%04d", entryDirectory, index/entriesPerDirectory, index%entriesPerDirectory)
}

// parseEntryName reverses formatEntryName.
func parseEntryName(name string) (index uint32, isEntry bool) {
	parsed, err := strconv.ParseUint(strings.ReplaceAll(strings.TrimPrefix(name, entryDirectory), "/", ""), 10, 32)
	return uint32(parsed), err == nil && formatEntryName(uint32(parsed)) == name
}

// formatSnapshotName includes the hash, because competing writers each store a snapshot before one of them creates the entry.
func formatSnapshotName(owner *entry) string {
	return fmt.Sprintf("%s/%010d-%x", snapshotDirectory, owner.Header.Position.Index, owner.Snapshot[:16])
}

// parseSnapshotName returns the index of the snapshot's entry.
func parseSnapshotName(name string) (index uint32, isSnapshot bool) {
	digits, _, hasHash := strings.Cut(strings.TrimPrefix(name, snapshotDirectory+"/"), "-")
	parsed, err := strconv.ParseUint(digits, 10, 32)
	return uint32(parsed), hasHash && err == nil
}
