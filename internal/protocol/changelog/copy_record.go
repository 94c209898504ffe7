package changelog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
)

const (
	recordFileName = "branches"
	maxRecordSize  = MaxBranchCount * (MaxChangesSize + MaxEntrySize)
)

// record is the stored form of a Copy. Each snapshot is a file beside it, so that a change does not rewrite it.
type record struct {
	FormatVersion int        `cbor:"1,keyasint"`
	Branches      [][][]byte `cbor:"2,keyasint"`
}

func getSnapshotFileName(owner *entry) string { return fmt.Sprintf("%x", *owner.Snapshot) }

// SaveBranches atomically and durably replaces the copy in directory with branches, and deletes all other snapshots there.
// saved is the argument of the last call that returned nil, or nil. Calls for one directory must not overlap.
func SaveBranches(fileSystem disk.FS, directory string, branches, saved []*Chain) error {
	if err := disk.MakeDirectories(fileSystem, directory, 0o700); err != nil {
		return err
	}
	next, keptNames := record{FormatVersion: formatVersion}, []string{recordFileName}
	for _, branch := range branches {
		name := getSnapshotFileName(branch.entries[0])
		next.Branches, keptNames = append(next.Branches, listEncodings(branch.entries)), append(keptNames, name)
		if slices.ContainsFunc(saved, func(other *Chain) bool { return getSnapshotFileName(other.entries[0]) == name }) {
			if _, err := fileSystem.Lstat(filepath.Join(directory, name)); err == nil {
				continue
			}
		}
		if err := disk.ReplaceFile(fileSystem, filepath.Join(directory, name), branch.snapshot.encoded, 0o600); err != nil {
			return err
		}
	}
	encoded, err := cbor.Marshal(next)
	if err != nil {
		return fmt.Errorf("encode the copy of the change log: %w", err)
	}
	if err := disk.ReplaceFile(fileSystem, filepath.Join(directory, recordFileName), encoded, 0o600); err != nil {
		return err
	}
	names, err := fileSystem.ListDirectory(directory)
	for _, name := range names {
		if !slices.Contains(keptNames, name) {
			err = errors.Join(err, fileSystem.Remove(filepath.Join(directory, name)), fileSystem.SyncDirectory(directory))
		}
	}
	return err
}

// LoadBranches verifies and adds what SaveBranches wrote to directory, if anything. A damaged branch does not hide the others.
func (c *Copy) LoadBranches(fileSystem disk.FS, directory string) error {
	encoded, err := disk.ReadFile(fileSystem, filepath.Join(directory, recordFileName), maxRecordSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var saved record
	if err == nil {
		err = cbor.Unmarshal(encoded, &saved)
	}
	if err == nil && saved.FormatVersion != formatVersion {
		saved.Branches, err = nil, fmt.Errorf("format version is %d, expected %d", saved.FormatVersion, formatVersion)
	}
	for _, encodings := range saved.Branches {
		err = errors.Join(err, c.acceptEntries(encodings, func(owner *entry) ([]byte, error) {
			return disk.ReadFile(fileSystem, filepath.Join(directory, getSnapshotFileName(owner)), MaxSnapshotSize)
		}))
	}
	if err != nil {
		return fmt.Errorf("load the copy of the change log in %s: %w", directory, err)
	}
	return nil
}
