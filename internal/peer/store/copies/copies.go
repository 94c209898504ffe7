package copies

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

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/former"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// SearchBatchSize is the number of hashed bytes after which FindCopies returns.
const SearchBatchSize = 256 << 20

// editedSuffix matches what layout.GetEditedPath inserts, and captures the extension.
var editedSuffix = regexp.MustCompile(` \(edited(?: \d+)?\)(\.[^./]*)?$`)

// ErrSearchUnfinished reports that FindCopies must be called again for a result.
var ErrSearchUnfinished = errors.New("the search for taken-down files is unfinished")

// Kind says what the Path of a Copy is.
type Kind int

// The kinds of a Copy.
const (
	FileCopy Kind = iota
	// Unreadable is a directory that the search was not permitted to examine, or an own file that a storage fault hides.
	Unreadable
	// AbsentDirectory is a former output directory that had a leftover or a known copy. See output.ForgetDirectories.
	AbsentDirectory
)

// Copy is a file that has or may have taken-down contents, and that no store deletes.
type Copy struct {
	// Path is relative to the output directory, or absolute in a former one.
	Path string
	Kind Kind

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
	return c.getCheckedFile().VerifyUnchanged(fileSystem) == nil && c.readErr == nil
}

func (c Copy) getCheckedFile() fileio.CheckedFile {
	return fileio.CheckedFile{Path: c.absolutePath, Info: c.info}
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

// Finder searches the output directory and the former ones for taken-down contents, by size and digest.
// It needs no file table, and remembers the digests of unchanged files. The zero value is ready for use.
type Finder struct {
	digests map[string]layout.FileDigest // by path
	pending struct {                     // a file that is hashed in part
		path   string
		info   disk.Info
		hasher manifest.DigestHasher
	}
}

// copySearch is one pass over the directories.
type copySearch struct {
	*Finder
	SearchResult
	output         layout.Location
	roots          []string // the directories to search
	takedowns      takedown.Set
	earlierCuts    map[string]int64 // see listEarlierCuts
	remainingBytes int64
	// listImportedPaths is that of output, or nil. A match at one of those paths is not named yet.
	listImportedPaths func() (map[string]bool, error)
	// awaitsDeletion means that a store has yet to delete a written file, or to release an imported one.
	awaitsDeletion bool
}

// FindCopies searches for the contents of the stored takedowns. It must not run during output.MoveFiles.
func (f *Finder) FindCopies(fileSystem disk.FS, stateDirectory, outputDirectory string) (SearchResult, error) {
	outputLocation, err := layout.NewLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return SearchResult{}, err
	}
	search := copySearch{Finder: f, output: outputLocation, remainingBytes: SearchBatchSize}
	search.listImportedPaths = sync.OnceValues(func() (map[string]bool, error) { return listImportedPaths(outputLocation) })
	if err = search.searchDirectories(); err == nil && search.awaitsDeletion {
		err = ErrSearchUnfinished
	}
	return search.SearchResult, err
}

// Delete durably deletes the copies that FindCopies names by paths, or all of them without paths. It returns
// those that it has deleted. It is the member's own command, and can run beside a peer.
func Delete(fileSystem disk.FS, stateDirectory string, paths ...string) (deleted []string, err error) {
	outputLocation, err := layout.ReadLocation(fileSystem, stateDirectory)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", stateDirectory, err)
	}
	search := copySearch{Finder: new(Finder), output: outputLocation, remainingBytes: math.MaxInt64}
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
		if deleteErr == nil {
			if deleteErr = found.getCheckedFile().Remove(fileSystem); errors.Is(deleteErr, fileio.ErrChanged) || errors.Is(deleteErr, fs.ErrNotExist) {
				continue
			}
			deleteErr = errors.Join(deleteErr, fileSystem.SyncDirectory(filepath.Dir(found.absolutePath)))
		}
		if found.Kind != FileCopy {
			err = errors.Join(err, fmt.Errorf("search %q: %w", found.Path, deleteErr))
		} else if deleteErr != nil {
			err = errors.Join(err, fmt.Errorf("delete %q: %w", found.Path, deleteErr))
		} else {
			deleted = append(deleted, found.Path)
		}
	}
	if len(deleted) > 0 { // A second search records the deletions now, since the member may then unplug the drive.
		search.SearchResult = SearchResult{}
		_ = search.searchDirectories()
	}
	return deleted, err
}

func (s *copySearch) searchDirectories() (err error) {
	if s.takedowns, err = takedown.Load(s.output); err != nil {
		return err
	}
	if s.TakedownsID = s.takedowns.ID; len(s.takedowns.Digests) == 0 {
		return nil
	}
	formerOutputs, formerErr := former.ListOutputs(s.output)
	if err := cmp.Or(formerErr, s.loadEarlierCuts(), s.checkOutputPresent()); err != nil {
		return err
	}
	s.roots = []string{s.output.OutputDirectory}
	for _, previous := range formerOutputs {
		if !slices.ContainsFunc(s.roots, func(root string) bool { return s.output.SelectOutput(root).IsOutputDirectory(previous.Directory) }) {
			s.roots = append(s.roots, previous.Directory)
		}
	}
	written, err := ownership.ReadWrittenList(s.output)
	if err := cmp.Or(err, s.searchDirectory(s.output, written, ".")); err != nil {
		return err
	}
	for _, previous := range formerOutputs {
		if !slices.Contains(s.roots[1:], previous.Directory) {
			continue
		}
		foundCount, hadSentinel, hadFile := len(s.Copies), former.HasSentinel(s.output, previous), s.hasUnsearchedFile(previous)
		// The nil list makes the search report the leftovers there, as it does the member's own copies.
		if err := s.searchDirectory(s.output.SelectOutput(previous.Directory), nil, "."); err != nil {
			return err
		}
		if err := s.recordKnownCopies(previous, s.Copies[foundCount:], hadSentinel, hadFile); err != nil {
			return err
		}
	}
	for _, previous := range formerOutputs {
		s.addHiddenLeftovers(previous)
	}
	return s.checkOutputPresent()
}

// checkOutputPresent fails while files are on an unplugged drive, or have yet to be moved to the output directory.
func (s *copySearch) checkOutputPresent() error {
	bound, err := layout.ReadLocation(s.output.FS, s.output.StateDirectory)
	if err != nil { // No store has been opened.
		return fileio.IgnoreNotExist(err)
	}
	if _, err := output.ReadMoveFile(bound); !errors.Is(err, fs.ErrNotExist) || !s.output.IsOutputDirectory(bound.OutputDirectory) {
		return fmt.Errorf("%w, because the files are being moved", ErrSearchUnfinished)
	}
	return bound.FindOutput()
}

// addHiddenLeftovers names a former directory whose leftovers the search cannot see, because they are partial files or the drive is absent.
func (s *copySearch) addHiddenLeftovers(outputLocation former.Output) {
	previous := s.output.SelectOutput(outputLocation.Directory)
	if s.output.IsOutputDirectory(outputLocation.Directory) || !outputLocation.MayHaveTakenDownLeftover(s.takedowns) {
		return
	}
	if !previous.HasOutputMarker() {
		s.addAbsentDirectory(outputLocation.Directory, outputLocation.LeftoverDigests)
	} else if previous.HasPartialFiles() && output.FindOtherState(previous) == "" {
		s.Copies = append(s.Copies, Copy{Path: previous.GetReservedPath("."), readErr: errors.New("its unfinished files are locked or read-only")})
	}
}

func (s *copySearch) loadEarlierCuts() error {
	packs, err := s.output.ListPacks()
	s.earlierCuts = map[string]int64{}
	for _, pack := range packs {
		err = errors.Join(err, listEarlierCuts(pack, s.takedowns, s.earlierCuts))
	}
	return err
}

// listEarlierCuts adds to sizes, by final and edited path, each file of a table without digests whose path a taken-down
// file has had since. The operator could not list its contents.
func listEarlierCuts(l layout.Location, takedowns takedown.Set, sizes map[string]int64) error {
	versions, err := l.ListVersions()
	if len(versions) < 2 {
		return err
	}
	oldest, err := layout.ReadLayouts(versions[:1])
	if len(oldest) == 0 || oldest[0].HasDigests() {
		return err
	}
	layouts, err := layout.ReadLayouts(versions)
	for _, newer := range layouts {
		for _, index := range takedown.SelectFiles(newer, takedowns, nil) {
			for _, older := range layouts {
				if oldIndex, exists := older.FindFile(newer.Table.Files[index].Path); exists && !older.HasDigests() {
					file := older.Table.Files[oldIndex]
					sizes[file.Path], sizes[layout.GetEditedPath(file.Path, 1)] = file.Size, file.Size
				}
			}
		}
	}
	return err
}

// searchDirectory follows no symbolic link below root. A directory that this user may not read counts as a copy.
func (s *copySearch) searchDirectory(root layout.Location, written ownership.WrittenList, directory string) error {
	names, err := root.ListDirectory(root.GetOutputPath(directory))
	isFormer := root.OutputDirectory != s.output.OutputDirectory
	mayBeAbsent := errors.Is(err, fs.ErrNotExist) || isFormer && !errors.Is(err, fs.ErrPermission)
	if directory == "." && mayBeAbsent {
		err = nil
	}
	newCopy := func(tablePath string) Copy {
		found := Copy{Path: tablePath, absolutePath: root.GetOutputPath(tablePath)}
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
		case found.info.Type.IsDir() && tablePath != layout.DefaultStateName && !s.isExcludedDirectory(found.absolutePath):
			err = s.searchDirectory(root, written, tablePath)
		case found.info.Type.IsRegular() && found.info.Size > 0:
			entry, _ := written.FindEntry(tablePath)
			err = s.examineFile(found, tablePath, entry)
		}
	}
	if errors.Is(err, fs.ErrPermission) {
		if found := newCopy(directory); !manifest.IsSystemPath(directory) { // A system directory, such as lost+found, is unreadable on every drive.
			found.Kind, found.readErr = Unreadable, err
			s.Copies = append(s.Copies, found)
		}
		return nil
	}
	if errors.Is(err, fs.ErrNotExist) { // The entry may have been renamed to a path that this pass has already visited.
		return ErrSearchUnfinished
	}
	return err
}

func (s *copySearch) isExcludedDirectory(directory string) bool {
	isSame := func(other string) bool { return s.output.IsSameFile(directory, other) }
	return directory == s.output.StateDirectory || len(s.roots) > 1 && slices.ContainsFunc(s.roots, isSame)
}

// examineFile adds found if it is a copy. entry is its entry in the written list, or has another path.
func (s *copySearch) examineFile(found Copy, tablePath string, entry ownership.WrittenFile) error {
	isWritten, areSizesKnown := entry.Path == tablePath && entry.Size == found.info.Size, len(s.takedowns.Sizes) > 0
	isWrittenAndTakenDown := isWritten && entry.IsTakenDown(s.takedowns)
	isWrittenWithOtherDigest := isWritten && entry.Digest != 0 && !isWrittenAndTakenDown
	switch {
	case isWrittenAndTakenDown: // It is hashed, because the member may have edited it, and no store deletes an edit.
	case !isWritten && s.earlierCuts[tablePath] == found.info.Size:
		s.Copies = append(s.Copies, found)
		return nil
	case areSizesKnown && !slices.Contains(s.takedowns.Sizes, found.info.Size):
		return nil
	case !areSizesKnown && isWrittenWithOtherDigest:
		return nil
	}
	digest, err := s.resumeDigest(found.absolutePath, found.info)
	if errors.Is(err, ErrSearchUnfinished) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil {
		// An unreadable file is reported only if its size or its written entry matches a takedown.
		hasTakenDownSize := !isWritten && areSizesKnown
		if hasTakenDownSize && fileio.FilterTransientError(err) != nil {
			found.Kind = Unreadable
		}
		if found.readErr = err; isWrittenAndTakenDown || hasTakenDownSize {
			s.Copies = append(s.Copies, found)
		}
		return nil
	}
	if isWrittenAndTakenDown && digest == entry.Digest {
		if err := fileio.CheckRemovable(s.output.FS, found.absolutePath); err == nil || errors.Is(err, fs.ErrNotExist) {
			s.awaitsDeletion = true
			return nil
		}
	}
	found.digests = []manifest.Digest{digest}
	for _, key := range s.takedowns.Keys {
		found.digests = append(found.digests, digest.Conceal(key))
	}
	if !isWritten || entry.Digest == 0 { // A takedown for a table without digests names a path, which a repair may have changed to an edited one.
		for _, name := range []string{tablePath, editedSuffix.ReplaceAllString(tablePath, "$1")} {
			found.digests = append(found.digests, manifest.ComputeNameDigest(name, found.info.Size))
		}
	}
	if found.digests = s.takedowns.SelectDigests(found.digests); len(found.digests) > 0 {
		return s.addMatch(found, isWritten)
	} else if !isWritten {
		s.HasUnidentifiedFile = true
	}
	return nil
}

// resumeDigest subtracts what it reads from remainingBytes, and fails with ErrSearchUnfinished once that is used up.
func (s *copySearch) resumeDigest(path string, info disk.Info) (manifest.Digest, error) {
	if cached := s.digests[path]; cached.Info == info {
		return cached.Digest, nil
	}
	err := fileio.UseFile(s.output.FS, path, os.O_RDONLY, 0, func(file disk.File) error {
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
		s.digests = map[string]layout.FileDigest{}
	}
	s.digests[path] = layout.FileDigest{Info: info, Digest: s.pending.hasher.Sum()}
	return s.digests[path].Digest, nil
}
