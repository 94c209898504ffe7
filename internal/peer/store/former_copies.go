package store

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// A known copy is one of the member's own files that a move or a search has seen in a former output directory. A search
// that no longer finds it proves its deletion only if the directory's sentinel file is there, since the mount point of an
// unplugged drive is empty too. Otherwise the member must declare the directory deleted.

const (
	knownCopiesFileName = "former-copies.json"
	knownCopiesFormat   = 1
)

// knownCopies maps a former output directory to the ascending digests of its known copies, with 0 for unknown contents.
type knownCopies map[string][]manifest.Digest

type knownCopiesFile struct {
	Format      int         `json:"format"`
	Directories knownCopies `json:"directories"`
}

// readKnownCopies returns none if the file is absent or damaged.
func (l location) readKnownCopies() (knownCopies, error) {
	var file knownCopiesFile
	isIntact, err := l.loadJSON(filepath.Join(l.stateDirectory, knownCopiesFileName), maxFormerOutputsFileSize, &file)
	if !isIntact || file.Format != knownCopiesFormat || file.Directories == nil {
		return knownCopies{}, err
	}
	return file.Directories, nil
}

// getSentinelName includes the time of the move, which tells the directory from that of another drive with its path.
func (o formerOutput) getSentinelName() string { return fmt.Sprint("former-", o.Time) }

func (l location) hasSentinel(former formerOutput) bool {
	exists, _ := l.isRegularFile(l.selectOutput(former.Directory).getReservedPath(former.getSentinelName())) // false after an error
	return exists
}

// updateKnownCopies durably deletes the digests of former that satisfy isGone, and adds added. isGone is nil for a move.
func (l location) updateKnownCopies(former formerOutput, isGone func(manifest.Digest) bool, added []manifest.Digest) error {
	return l.updateWrittenList(func(string) error { // for its lock
		stored, err := l.readKnownCopies()
		if err != nil {
			return err
		}
		next, digests := maps.Clone(stored), slices.Clone(stored[former.Directory])
		if isGone != nil {
			digests = slices.DeleteFunc(digests, isGone)
		}
		if next[former.Directory] = sortUnique(append(digests, added...)); len(next[former.Directory]) == 0 {
			delete(next, former.Directory)
		}
		if !maps.EqualFunc(stored, next, slices.Equal) {
			err = l.writeJSON(filepath.Join(l.stateDirectory, knownCopiesFileName), knownCopiesFile{knownCopiesFormat, next})
		}
		isPresent := isGone == nil || len(added) > 0
		if err == nil && isPresent && len(next[former.Directory]) > 0 && !l.hasSentinel(former) {
			l.createSentinel(former)
		}
		return err
	})
}

func (l location) forgetKnownCopies(former formerOutput) error {
	return l.updateKnownCopies(former, func(manifest.Digest) bool { return true }, nil)
}

// createSentinel ignores errors, as on a read-only drive. The copies then stay known until the member's declaration.
func (l location) createSentinel(former formerOutput) {
	directory := l.selectOutput(former.Directory)
	path := directory.getReservedPath(former.getSentinelName())
	_ = l.MakeDirectory(filepath.Dir(path), 0o777)
	if l.createEmptyFile(path) == nil {
		_ = l.syncParents(path, filepath.Dir(path))
	}
}

// recordKnownCopies takes the copies that a pass has found in former, and names it if that pass cannot have seen every known one.
// hadSentinel and hadFile are the results of hasSentinel and hasUnsearchedFile before the pass.
func (s *copySearch) recordKnownCopies(former formerOutput, found []Copy, hadSentinel, hadFile bool) error {
	var digests []manifest.Digest
	areAllReadable := true
	for _, copied := range found {
		digests, areAllReadable = append(digests, copied.digests...), areAllReadable && copied.readErr == nil
	}
	isExhaustive := areAllReadable && hadSentinel && s.output.hasSentinel(former)
	isGone := func(digest manifest.Digest) bool { return isExhaustive && s.takedowns.hasDigest(digest) }
	unsearched := former.listUnsearchedDigests(s.takedowns)
	var err error
	if isExhaustive || len(digests) > 0 {
		err = s.output.updateKnownCopies(former, isGone, digests)
	}
	if len(unsearched) > 0 && areAllReadable && (isExhaustive || hadFile && s.hasUnsearchedFile(former)) {
		if unsearched = nil; err == nil {
			err = s.output.updateFormerOutput(former.Directory, func(stored *formerOutput) { stored.SearchedDigests = s.takedowns.Digests })
		}
	}
	if err != nil && !disk.IsFull(err) {
		return err
	}
	known, err := s.output.readKnownCopies()
	if !isExhaustive && len(found) == 0 {
		s.addAbsentDirectory(former.Directory, append(unsearched, known[former.Directory]...))
	}
	return err
}

// addAbsentDirectory names directory if one of digests, those of the files that it is known to have, may be taken down.
func (s *copySearch) addAbsentDirectory(directory string, digests []manifest.Digest) {
	absent := Copy{Path: directory, Kind: AbsentDirectory, readErr: errors.New("the former output directory is absent; connect its drive")}
	if !slices.Contains(digests, 0) {
		if absent.digests = s.takedowns.selectDigests(digests); len(absent.digests) == 0 {
			return
		}
	}
	s.Copies = append(s.Copies, absent)
}

// ForgetDirectories stores the member's declaration that former output directories, or all files of the packs in them, are deleted.
// It can run beside a peer.
func ForgetDirectories(fileSystem disk.FS, stateDirectory string, directories ...string) error {
	output := location{FS: fileSystem, stateDirectory: stateDirectory}
	formerOutputs, err := output.readFormerOutputs()
	if err != nil {
		return err
	}
	for _, directory := range directories {
		index := slices.IndexFunc(formerOutputs, func(former formerOutput) bool { return former.Directory == filepath.Clean(directory) })
		if index < 0 {
			return fmt.Errorf("%q is not a former output directory", directory)
		}
		former := formerOutputs[index]
		forget := func(stored *formerOutput) { stored.LeftoverDigests, stored.FileSizes = nil, nil }
		if err := errors.Join(output.forgetKnownCopies(former), output.updateFormerOutput(former.Directory, forget)); err != nil {
			return err
		}
	}
	return nil
}
