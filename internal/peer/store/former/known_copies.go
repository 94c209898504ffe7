package former

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

// A known copy is one of the member's own files that a move or a search has seen in a former output directory. A search
// that no longer finds it proves its deletion only if the directory's sentinel file is there, since the mount point of an
// unplugged drive is empty too. Otherwise the member must declare the directory deleted.

const (
	knownCopiesFileName = "former-copies.json"
	knownCopiesFormat   = 1
)

// KnownCopies maps a former output directory to the ascending digests of its known copies, with 0 for unknown contents.
type KnownCopies map[string][]manifest.Digest

type knownCopiesFile struct {
	Format      int         `json:"format"`
	Directories KnownCopies `json:"directories"`
}

// ReadKnownCopies returns none if the file is absent or damaged.
func ReadKnownCopies(l layout.Location) (KnownCopies, error) {
	var file knownCopiesFile
	isIntact, err := fileio.LoadJSON(l.FS, filepath.Join(l.StateDirectory, knownCopiesFileName), maxFormerOutputsFileSize, &file)
	if !isIntact || file.Format != knownCopiesFormat || file.Directories == nil {
		return KnownCopies{}, err
	}
	return file.Directories, nil
}

// getSentinelName includes the time of the move, which tells the directory from that of another drive with its path.
func (o Output) getSentinelName() string { return fmt.Sprint("former-", o.Time) }

// HasSentinel reports whether the directory of former is present, and on the drive that the move left.
func HasSentinel(l layout.Location, former Output) bool {
	exists, _ := fileio.IsRegularFile(l.FS, l.SelectOutput(former.Directory).GetReservedPath(former.getSentinelName())) // false after an error
	return exists
}

// UpdateKnownCopies durably deletes the digests of former that satisfy isGone, and adds added. isGone is nil for a move.
func UpdateKnownCopies(l layout.Location, former Output, isGone func(manifest.Digest) bool, added []manifest.Digest) error {
	return ownership.UpdateWithLock(l, func(string) error { // Only the lock of the written list is needed.
		stored, err := ReadKnownCopies(l)
		if err != nil {
			return err
		}
		next, digests := maps.Clone(stored), slices.Clone(stored[former.Directory])
		if isGone != nil {
			digests = slices.DeleteFunc(digests, isGone)
		}
		if next[former.Directory] = sorted.Unique(append(digests, added...)); len(next[former.Directory]) == 0 {
			delete(next, former.Directory)
		}
		if !maps.EqualFunc(stored, next, slices.Equal) {
			err = l.WriteJSON(filepath.Join(l.StateDirectory, knownCopiesFileName), knownCopiesFile{knownCopiesFormat, next})
		}
		isPresent := isGone == nil || len(added) > 0
		needsSentinel := isPresent && len(next[former.Directory]) > 0
		if err == nil && needsSentinel && !HasSentinel(l, former) {
			createSentinel(l, former)
		}
		return err
	})
}

// ForgetKnownCopies durably deletes all digests of former.
func ForgetKnownCopies(l layout.Location, former Output) error {
	return UpdateKnownCopies(l, former, func(manifest.Digest) bool { return true }, nil)
}

// createSentinel ignores errors, as on a read-only drive. The copies then stay known until the member's declaration.
func createSentinel(l layout.Location, former Output) {
	directory := l.SelectOutput(former.Directory)
	path := directory.GetReservedPath(former.getSentinelName())
	_ = l.MakeDirectory(filepath.Dir(path), 0o777)
	if fileio.CreateEmptyFile(l.FS, path) == nil {
		_ = fileio.SyncParents(l.FS, path, filepath.Dir(path))
	}
}
