package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// searchBatchSize is the number of hashed bytes after which FindCopies returns.
const searchBatchSize = 256 << 20

// editedSuffix matches what getEditedPath inserts, and captures the extension.
var editedSuffix = regexp.MustCompile(` \(edited(?: \d+)?\)(\.[^./]*)?$`)

// ErrSearchUnfinished reports that FindCopies must be called again for a result.
var ErrSearchUnfinished = errors.New("the search for taken-down files is unfinished")

// CopyKind says what the Path of a Copy is.
type CopyKind int

// The kinds of a Copy.
const (
	FileCopy CopyKind = iota
	// UnreadableDirectory has files that the search was not permitted to examine.
	UnreadableDirectory
	// AbsentDirectory is a former output directory that had a leftover or a known copy. See ForgetDirectories.
	AbsentDirectory
)

// Copy is a file that has or may have taken-down contents, and that no store deletes.
type Copy struct {
	// Path is relative to the output directory, or absolute in a former one.
	Path string
	Kind CopyKind

	digests      []manifest.Digest // those of the takedowns that match it, or nil if any may
	absolutePath string
	info         disk.Info
	readErr      error // why its contents are unknown
}

// MayHaveContentsOf reports whether the file may have one of the digests of a takedown.
func (c Copy) MayHaveContentsOf(digests []manifest.Digest) bool {
	return c.digests == nil || slices.ContainsFunc(c.digests, func(digest manifest.Digest) bool { return slices.Contains(digests, digest) })
}

// IsUnchanged reports whether the file is as FindCopies saw it.
func (c Copy) IsUnchanged(fileSystem disk.FS) bool {
	info, err := fileSystem.Lstat(c.absolutePath)
	return err == nil && info == c.info && c.readErr == nil
}

// SearchResult is the result of FindCopies.
type SearchResult struct {
	// TakedownsID is that of the stored takedowns that the search was for.
	TakedownsID uint64
	Copies      []Copy
	// HasUnidentifiedFile means that one of the member's own files has a taken-down size and another digest.
	// A further key could show that it is a copy.
	HasUnidentifiedFile bool
}

// CopyFinder searches the output directory and the former ones for taken-down contents, by size and digest.
// It needs no file table, and remembers the digests of unchanged files. The zero value is ready for use.
type CopyFinder struct {
	digests map[string]fileDigest // by path
	pending struct {              // a file that is hashed in part
		path   string
		info   disk.Info
		hasher manifest.DigestHasher
	}
}

type fileDigest struct {
	info   disk.Info
	digest manifest.Digest
}

// copySearch is one pass over the directories.
type copySearch struct {
	*CopyFinder
	SearchResult
	output         location
	roots          []string // the directories to search
	takedowns      Takedowns
	earlierCuts    map[string]int64 // see listEarlierCuts
	remainingBytes int64
	// listImportedPaths is that of output, or nil. A match at one of those paths is not named yet.
	listImportedPaths func() (map[string]bool, error)
	// awaitsDeletion means that a store has yet to delete a written file, or to release an imported one.
	awaitsDeletion bool
}

// FindCopies searches for the contents of the stored takedowns. It must not run during MoveOutput.
func (f *CopyFinder) FindCopies(fileSystem disk.FS, stateDirectory, outputDirectory string) (SearchResult, error) {
	output, err := newLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return SearchResult{}, err
	}
	search := copySearch{CopyFinder: f, output: output, remainingBytes: searchBatchSize}
	search.listImportedPaths = sync.OnceValues(output.listImportedPaths)
	if err = search.searchDirectories(); err == nil && search.awaitsDeletion {
		err = ErrSearchUnfinished
	}
	return search.SearchResult, err
}

// DeleteCopies durably deletes the copies that FindCopies names by paths, or all of them without paths. It returns
// those that it has deleted. It is the member's own command, and can run beside a peer.
func DeleteCopies(fileSystem disk.FS, stateDirectory string, paths ...string) (deleted []string, err error) {
	output, err := readLocation(fileSystem, stateDirectory)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", stateDirectory, err)
	}
	search := copySearch{CopyFinder: new(CopyFinder), output: output, remainingBytes: math.MaxInt64}
	if err := search.searchDirectories(); err != nil {
		return nil, err
	}
	copies := search.Copies
	if len(paths) > 0 {
		copies = nil
	}
	for _, named := range paths {
		named = filepath.Clean(named)
		index := slices.IndexFunc(search.Copies, func(found Copy) bool { return named == filepath.Clean(found.Path) || named == found.absolutePath })
		if index < 0 {
			return nil, fmt.Errorf("%q is not a copy of a taken-down file; nothing was deleted", named)
		}
		copies = append(copies, search.Copies[index])
	}
	for _, found := range copies {
		deleteErr := found.readErr
		if deleteErr == nil && !found.IsUnchanged(fileSystem) {
			continue
		}
		if deleteErr == nil {
			deleteErr = output.removeFile(found.absolutePath)
		}
		if found.Kind != FileCopy {
			err = errors.Join(err, fmt.Errorf("search the directory %q: %w", found.Path, deleteErr))
		} else if deleteErr != nil {
			err = errors.Join(err, fmt.Errorf("delete %q: %w", found.Path, deleteErr))
		} else {
			deleted = append(deleted, found.Path)
		}
	}
	if len(deleted) > 0 { // It records the deletion of known copies, before the member can unplug their drive.
		search.SearchResult = SearchResult{}
		_ = search.searchDirectories()
	}
	return deleted, err
}

func (s *copySearch) searchDirectories() (err error) {
	if s.takedowns, err = s.output.loadTakedowns(); err != nil {
		return err
	}
	if s.TakedownsID = s.takedowns.ID; len(s.takedowns.Digests) == 0 {
		return nil
	}
	formerOutputs, formerErr := s.output.readFormerOutputs()
	if err := cmp.Or(formerErr, s.loadEarlierCuts(), s.checkOutputPresent()); err != nil {
		return err
	}
	s.roots = []string{s.output.outputDirectory}
	for _, former := range formerOutputs {
		if !slices.ContainsFunc(s.roots, func(root string) bool { return s.output.selectOutput(root).isOutputDirectory(former.Directory) }) {
			s.roots = append(s.roots, former.Directory)
		}
	}
	written, err := s.output.readWrittenList()
	if err := cmp.Or(err, s.searchDirectory(s.output, written, ".")); err != nil {
		return err
	}
	for _, former := range formerOutputs {
		if !slices.Contains(s.roots[1:], former.Directory) {
			continue
		}
		foundCount, hadSentinel, hadFile := len(s.Copies), s.output.hasSentinel(former), s.hasUnsearchedFile(former)
		// Its written files are leftovers, which are named like any copy.
		if err := s.searchDirectory(s.output.selectOutput(former.Directory), nil, "."); err != nil {
			return err
		}
		if err := s.recordKnownCopies(former, s.Copies[foundCount:], hadSentinel, hadFile); err != nil {
			return err
		}
	}
	for _, former := range formerOutputs {
		s.addHiddenLeftovers(former)
	}
	return s.checkOutputPresent()
}

// checkOutputPresent fails while files are on an unplugged drive, or have yet to be moved to the output directory.
func (s *copySearch) checkOutputPresent() error {
	bound, err := readLocation(s.output.FS, s.output.stateDirectory)
	if err != nil { // No store has been opened.
		return ignoreNotExist(err)
	}
	if _, err := bound.readMoveFile(); !errors.Is(err, fs.ErrNotExist) || !s.output.isOutputDirectory(bound.outputDirectory) {
		return fmt.Errorf("%w, because the files are being moved", ErrSearchUnfinished)
	}
	return bound.findOutput()
}

// addHiddenLeftovers names a former directory whose leftovers the search cannot see, because they are partial files or the drive is absent.
func (s *copySearch) addHiddenLeftovers(output formerOutput) {
	former := s.output.selectOutput(output.Directory)
	if s.output.isOutputDirectory(output.Directory) || !output.mayHaveTakenDownLeftover(s.takedowns) {
		return
	}
	if !former.hasOutputMarker() {
		s.addAbsentDirectory(output.Directory, output.LeftoverDigests)
	} else if former.hasPartialFiles() && former.findOtherState() == "" {
		s.Copies = append(s.Copies, Copy{Path: former.getReservedPath("."), readErr: errors.New("its unfinished files are locked or read-only")})
	}
}

func (s *copySearch) loadEarlierCuts() error {
	packs, err := s.output.listPacks()
	s.earlierCuts = map[string]int64{}
	for _, pack := range packs {
		err = errors.Join(err, pack.listEarlierCuts(s.takedowns, s.earlierCuts))
	}
	return err
}

// listEarlierCuts adds to sizes, by final and edited path, each file of a table without digests whose path a taken-down
// file has had since. The operator could not list its contents.
func (l location) listEarlierCuts(takedowns Takedowns, sizes map[string]int64) error {
	versions, err := l.listVersions()
	if len(versions) < 2 {
		return err
	}
	oldest, err := readLayouts(versions[:1])
	if len(oldest) == 0 || oldest[0].hasDigests() {
		return err
	}
	layouts, err := readLayouts(versions)
	for _, newer := range layouts {
		for _, index := range newer.selectTakenDownFiles(takedowns, nil) {
			for _, older := range layouts {
				if oldIndex, exists := older.findFile(newer.table.Files[index].Path); exists && !older.hasDigests() {
					file := older.table.Files[oldIndex]
					sizes[file.Path], sizes[getEditedPath(file.Path, 1)] = file.Size, file.Size
				}
			}
		}
	}
	return err
}

func (l *layout) hasDigests() bool { return len(l.table.Files) == 0 || l.table.Files[0].Digest != 0 }

// searchDirectory follows no symbolic link below root. A directory that this user may not read counts as a copy.
func (s *copySearch) searchDirectory(root location, written writtenList, directory string) error {
	names, err := root.ListDirectory(root.getOutputPath(directory))
	isFormer := root.outputDirectory != s.output.outputDirectory
	if directory == "." && (isFormer && !errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist)) {
		err = nil
	}
	newCopy := func(tablePath string) Copy {
		found := Copy{Path: tablePath, absolutePath: root.getOutputPath(tablePath)}
		if isFormer || tablePath == "." {
			found.Path = found.absolutePath
		}
		return found
	}
	for _, name := range names {
		if err != nil {
			break
		}
		tablePath := path.Join(directory, name)
		found := newCopy(tablePath)
		found.info, err = root.Lstat(found.absolutePath)
		switch {
		case errors.Is(err, fs.ErrPermission) && manifest.IsSystemPath(tablePath):
			err = nil
		case found.info.Type.IsDir() && tablePath != DefaultStateName && !s.isExcludedDirectory(found.absolutePath):
			err = s.searchDirectory(root, written, tablePath)
		case found.info.Type.IsRegular() && found.info.Size > 0:
			entry, _ := written.findEntry(tablePath)
			err = s.examineFile(found, tablePath, entry)
		}
	}
	if errors.Is(err, fs.ErrPermission) {
		if found := newCopy(directory); !manifest.IsSystemPath(directory) { // Only the system may read those, as on every drive's root.
			found.Kind, found.readErr = UnreadableDirectory, err
			s.Copies = append(s.Copies, found)
		}
		return nil
	}
	if errors.Is(err, fs.ErrNotExist) { // The entry may have got a name that this pass has missed.
		return ErrSearchUnfinished
	}
	return err
}

func (s *copySearch) isExcludedDirectory(directory string) bool {
	isSame := func(other string) bool { return s.output.IsSameFile(directory, other) }
	return directory == s.output.stateDirectory || len(s.roots) > 1 && slices.ContainsFunc(s.roots, isSame)
}

// examineFile adds found if it is a copy. entry is its entry in the written list, or has another path.
func (s *copySearch) examineFile(found Copy, tablePath string, entry writtenFile) error {
	isWritten, areSizesKnown := entry.Path == tablePath && entry.Size == found.info.Size, len(s.takedowns.Sizes) > 0
	switch {
	case isWritten && entry.isTakenDown(s.takedowns): // Only its digest tells it from an edit, which no store deletes.
	case !isWritten && s.earlierCuts[tablePath] == found.info.Size:
		s.Copies = append(s.Copies, found)
		return nil
	case areSizesKnown && !slices.Contains(s.takedowns.Sizes, found.info.Size):
		return nil
	case !areSizesKnown && isWritten && entry.Digest != 0 && !entry.isTakenDown(s.takedowns):
		return nil
	}
	digest, err := s.resumeDigest(found.absolutePath, found.info)
	if errors.Is(err, ErrSearchUnfinished) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil {
		// An unreadable file is suspected only for its size or its entry.
		if found.readErr = err; isWritten && entry.isTakenDown(s.takedowns) || !isWritten && areSizesKnown {
			s.Copies = append(s.Copies, found)
		}
		return nil
	}
	if isWritten && entry.isTakenDown(s.takedowns) && digest == entry.Digest {
		if err := s.output.checkRemovable(found.absolutePath); err == nil || errors.Is(err, fs.ErrNotExist) {
			s.awaitsDeletion = true
			return nil
		}
	}
	found.digests = []manifest.Digest{digest}
	for _, key := range s.takedowns.Keys {
		found.digests = append(found.digests, digest.Conceal(key))
	}
	if !isWritten || entry.Digest == 0 { // A repair or a correction may have given it an edited name.
		for _, name := range []string{tablePath, editedSuffix.ReplaceAllString(tablePath, "$1")} {
			found.digests = append(found.digests, manifest.ComputeNameDigest(name, found.info.Size))
		}
	}
	if found.digests = s.takedowns.selectDigests(found.digests); len(found.digests) > 0 {
		return s.addMatch(found, isWritten)
	} else if !isWritten {
		s.HasUnidentifiedFile = true
	}
	return nil
}

// resumeDigest subtracts what it reads from remainingBytes, and fails with ErrSearchUnfinished once that is used up.
func (s *copySearch) resumeDigest(path string, info disk.Info) (manifest.Digest, error) {
	if cached := s.digests[path]; cached.info == info {
		return cached.digest, nil
	}
	err := s.output.useFileAt(path, os.O_RDONLY, 0, func(file disk.File) error {
		if s.pending.path != path || s.pending.info != info {
			s.pending.path, s.pending.info, s.pending.hasher = path, info, manifest.DigestHasher{}
		}
		for hasher := &s.pending.hasher; hasher.Offset < info.Size; {
			if s.remainingBytes <= 0 {
				return ErrSearchUnfinished
			}
			startOffset := hasher.Offset
			if err := hasher.HashChunk(file, info.Size); err != nil {
				return err
			}
			s.remainingBytes -= hasher.Offset - startOffset
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	if s.digests == nil {
		s.digests = map[string]fileDigest{}
	}
	s.digests[path] = fileDigest{info, s.pending.hasher.Sum()}
	return s.digests[path].digest, nil
}
