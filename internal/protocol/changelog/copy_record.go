package changelog

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
)

const (
	recordFileName       = "branches"
	maxRecordedEntrySize = 32 << 10
	maxRecordSize        = MaxBranchCount * (MaxChangesSize + MaxEntrySize)
)

// record is the stored form of a Copy. Each snapshot is a file beside it, so that a change does not rewrite it. So is each large
// entry, for which the record has its Hash.
type record struct {
	FormatVersion int        `cbor:"1,keyasint"`
	Branches      [][][]byte `cbor:"2,keyasint"`
}

func getSnapshotFileName(owner *entry) string { return fmt.Sprintf("%x", *owner.Snapshot) }

// splitForRecord returns the element of record.Branches for c, and adds the rest to files.
func (c *Chain) splitForRecord(files map[string][]byte) [][]byte {
	files[getSnapshotFileName(c.entries[0])] = c.snapshot.encoded
	encodings := listEncodings(c.entries)
	for index, held := range c.entries {
		if len(held.encoded) > maxRecordedEntrySize {
			files[hex.EncodeToString(held.hash[:])], encodings[index] = held.encoded, held.hash[:]
		}
	}
	return encodings
}

// SaveBranches atomically and durably replaces the copy in directory with branches, and deletes all other files there.
// saved is the argument of the last call that returned nil, or nil. Calls for one directory must not overlap.
func SaveBranches(fileSystem disk.FS, directory string, branches, saved []*Chain) error {
	if err := disk.MakeDirectories(fileSystem, directory, 0o700); err != nil {
		return err
	}
	next, keptNames := record{FormatVersion: formatVersion}, []string{recordFileName}
	savedFiles := map[string][]byte{}
	for _, branch := range saved {
		branch.splitForRecord(savedFiles)
	}
	files := map[string][]byte{}
	for _, branch := range branches {
		next.Branches = append(next.Branches, branch.splitForRecord(files))
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if keptNames = append(keptNames, name); savedFiles[name] != nil {
			if _, err := fileSystem.Lstat(filepath.Join(directory, name)); err == nil {
				continue
			}
		}
		if err := disk.ReplaceFile(fileSystem, filepath.Join(directory, name), files[name], 0o600); err != nil {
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

// findEncoding returns nil unless a branch has the entry with hash.
func (c *Copy) findEncoding(hash Hash) []byte {
	for _, branch := range c.ListBranches() {
		if index := slices.IndexFunc(branch.entries, func(held *entry) bool { return held.hash == hash }); index >= 0 {
			return branch.entries[index].encoded
		}
	}
	return nil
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
		for index, hash := range encodings {
			if len(hash) != len(Hash{}) { // No entry is that short.
				continue
			}
			if encodings[index] = c.findEncoding(Hash(hash)); encodings[index] == nil { // An unreadable one stays empty, and so is invalid.
				encodings[index], _ = disk.ReadFile(fileSystem, filepath.Join(directory, hex.EncodeToString(hash)), MaxEntrySize)
			}
		}
		err = errors.Join(err, c.acceptEntries(encodings, func(owner *entry) ([]byte, error) {
			return disk.ReadFile(fileSystem, filepath.Join(directory, getSnapshotFileName(owner)), MaxSnapshotSize)
		}))
	}
	if err != nil {
		return fmt.Errorf("load the copy of the change log in %s: %w", directory, err)
	}
	return nil
}
