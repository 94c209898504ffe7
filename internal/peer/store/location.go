package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// DefaultStateName is the name that a store reserves in its output directory.
// It holds the partial files, and is the default state directory.
const DefaultStateName = manifest.StateDirectoryName

const (
	outputFileName    = "output"
	maxOutputPathSize = 64 << 10
)

// location is the pair of directories that a store uses.
type location struct {
	disk.FS
	stateDirectory  string
	outputDirectory string
	cache           *Cache            // nil outside a Store
	packName        string            // empty for the default pack
	member          identity.MemberID // 0 outside a Store
	growthTimeout   time.Duration     // likewise
}

func newLocation(fileSystem disk.FS, stateDirectory, outputDirectory string) (location, error) {
	stateDirectory, stateErr := filepath.Abs(stateDirectory)
	outputDirectory, outputErr := filepath.Abs(outputDirectory)
	return location{FS: fileSystem, stateDirectory: stateDirectory, outputDirectory: outputDirectory}, errors.Join(stateErr, outputErr)
}

// prepareLocation binds the state to the output directory, since record.owned
// would be wrong in any other. It creates that directory only until a file table is
// stored, and fails with ErrOutputUnavailable afterwards.
func prepareLocation(fileSystem disk.FS, stateDirectory, outputDirectory string) (location, error) {
	requested, err := newLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return location{}, err
	}
	if err := requested.checkStatePresent(); err != nil {
		return location{}, err
	}
	if err := cmp.Or(requested.checkOutputUsable(), requested.checkOutputIsFree()); err != nil {
		return location{}, err
	}
	bound, err := readLocation(fileSystem, requested.stateDirectory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && bound.outputDirectory != requested.outputDirectory {
		err = requested.bindDirectories()
	}
	if err != nil {
		return location{}, err
	}
	return requested, requested.writeMarkerIf(requested.checkOutputUsable)
}

func (l location) checkOutputUsable() error {
	presenceErr := l.findOutput()
	if !errors.Is(presenceErr, ErrOutputUnavailable) {
		return presenceErr
	}
	if layouts, err := l.listLayouts(); len(layouts) > 0 || err != nil {
		return cmp.Or(err, presenceErr)
	}
	return nil
}

// ReadOutputDirectory returns the directory that stateDirectory was last used with, or "" if that is unknown.
func ReadOutputDirectory(fileSystem disk.FS, stateDirectory string) string {
	bound, err := readLocation(fileSystem, stateDirectory)
	if err != nil {
		return ""
	}
	return bound.outputDirectory
}

func readLocation(fileSystem disk.FS, stateDirectory string) (location, error) {
	contents, err := disk.ReadFile(fileSystem, filepath.Join(stateDirectory, outputFileName), maxOutputPathSize)
	outputDirectory := string(contents)
	if !filepath.IsAbs(outputDirectory) {
		outputDirectory = filepath.Join(stateDirectory, outputDirectory)
	}
	return location{FS: fileSystem, stateDirectory: stateDirectory, outputDirectory: outputDirectory}, err
}

// bindDirectories adopts a directory that the member has moved or copied. A copy may be older than the record.
func (l location) bindDirectories() error {
	if err := l.convertFileLists(); err != nil && !disk.IsFull(err) {
		return err
	}
	if err := cmp.Or(l.restrictOwnership((*layout).listMovedFiles), l.reconcilePartialFiles(nil)); err != nil {
		return err
	}
	if previous := ReadOutputDirectory(l.FS, l.stateDirectory); previous != "" { // Its drive may return.
		former := formerOutput{Directory: previous, IsCleared: true} // Copies that are known from an earlier move have come along.
		if err := cmp.Or(l.forgetKnownCopies(former), l.saveFormerOutput(former)); err != nil {
			return err
		}
	}
	return l.writeOutputFile()
}

func (l location) writeOutputFile() error {
	reference := l.outputDirectory
	if l.isStateInOutput() {
		reference = ".." // the two can be moved together
	}
	return disk.ReplaceFile(l, filepath.Join(l.stateDirectory, outputFileName), []byte(reference), 0o600)
}

func (l location) isStateInOutput() bool { return filepath.Dir(l.stateDirectory) == l.outputDirectory }

// restrictOwnership durably clears record.owned for all but the files of listOwnFiles. The held
// pieces remain, so any other file with the right bytes is hashed and owned again.
func (l location) restrictOwnership(listOwnFiles func(*layout) ([]int, error)) error {
	versions, err := l.listAllVersions()
	if err != nil {
		return err
	}
	for _, version := range versions {
		stored, found, err := version.readRecord()
		if found {
			if stored.owned, err = version.filterOwned(stored.owned, listOwnFiles); err == nil {
				err = version.createRecord(stored)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *version) filterOwned(owned *bitmap.Bitmap, listOwnFiles func(*layout) ([]int, error)) (*bitmap.Bitmap, error) {
	kept := bitmap.New(owned.Len())
	layout, err := v.readLayout()
	if err != nil {
		return kept, nil // hasDeliveredFile then decides by the contents.
	}
	files, err := listOwnFiles(layout)
	for _, index := range files {
		if owned.Has(index) {
			kept.Set(index)
		}
	}
	return kept, err
}

// listMovedFiles is listUnmodifiedFiles and the files in the directory's written list, which may have been edited.
func (l *layout) listMovedFiles() ([]int, error) {
	files, err := l.listUnmodifiedFiles()
	written, listErr := l.readWrittenList()
	for index := range l.table.Files {
		if exists, _ := l.isFileAtFinalPath(index); exists && !l.isRetired() && written.hasFile(l.getFile(index)) {
			files = append(files, index)
		}
	}
	return files, errors.Join(err, listErr)
}

// listUnmodifiedFiles recognizes the files after the member has moved the directory, by their
// timestamps or, since a copy may have new ones, by their first and last bytes. It hashes a file that
// a correction has left in place, if this version has yet to verify it.
func (l *layout) listUnmodifiedFiles() (files []int, err error) {
	if l.isRetired() {
		return nil, nil
	}
	detector := newEditDetector([]*layout{l}, l)
	for index, metadata := range l.readMetadata() {
		isUnverified := !metadata.wasFinished() && l.hasExpectedSize(index)
		isPartial, _ := l.isRegularFile(l.getPartialPath(index)) // A power loss may have undone its rename.
		if _, statErr := l.Lstat(l.getFinalPath(index)); isPartial && errors.Is(statErr, fs.ErrNotExist) || l.isUnmodified(index, metadata) || l.hasVerifiedEdges(index, metadata) || isUnverified && detector.hasContents(l.getFile(index)) {
			files = append(files, index)
		}
	}
	return files, l.findOutput()
}

// syncParents makes the names of directories durable: a killed process may have
// created them without syncing. A parent that is closed to this user is skipped.
func (l location) syncParents(directories ...string) error {
	for _, directory := range directories {
		if err := l.SyncDirectory(filepath.Dir(directory)); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// getOutputPath returns the absolute path of a slash-separated path of the table.
func (l location) getOutputPath(tablePath string) string {
	return filepath.Join(l.outputDirectory, tablePath)
}

// removeFlatDirectory removes a directory of the store's own files, if it exists.
func (l location) removeFlatDirectory(directory string) error {
	names, err := l.ListDirectory(directory)
	if err != nil {
		return ignoreNotExist(err)
	}
	// Descending order removes the table first and the header last.
	for _, name := range slices.Backward(names) {
		if err := l.Remove(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	if err := l.Remove(directory); err != nil {
		return err
	}
	return l.SyncDirectory(filepath.Dir(directory))
}

// removeUnusedDirectory removes a directory of the table, unless it has more than the
// metadata of file managers. It reports whether it did.
func (l location) removeUnusedDirectory(tablePath string) bool {
	directory := l.getOutputPath(tablePath)
	names, _ := l.ListDirectory(directory) // After any error the last Remove fails.
	if slices.ContainsFunc(names, func(name string) bool { return !isFileManagerMetadata(name) }) {
		return false
	}
	for _, name := range names {
		_ = l.Remove(filepath.Join(directory, name))
	}
	return l.Remove(directory) == nil
}

// isFileManagerMetadata recognizes the files that Finder, Explorer and Dolphin create.
func isFileManagerMetadata(name string) bool {
	names := []string{".ds_store", ".localized", "thumbs.db", "ehthumbs.db", "desktop.ini", ".directory"}
	return strings.HasPrefix(name, "._") || slices.Contains(names, strings.ToLower(name))
}

func (l location) isRegularFile(path string) (bool, error) {
	info, err := l.Lstat(path)
	return err == nil && info.Type.IsRegular(), ignoreAbsence(err)
}

// ignoreAbsence is ignoreNotExist, and also ignores a refused name, which no file can have.
func ignoreAbsence(err error) error {
	if disk.IsNameRefused(err) {
		return nil
	}
	return ignoreNotExist(err)
}
