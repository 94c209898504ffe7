package manifest

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
)

// listing is the content of a source directory at one moment.
type listing struct {
	table Table                // without offsets
	infos map[string]disk.Info // of each file, by path
	Omissions
}

// Omissions are the entries of a source directory that are not in its pack. A
// directory stands for everything in it.
type Omissions struct {
	SystemPaths   []string
	ExcludedPaths []string
	// UnusedPatterns are those of BuildOptions.Exclude that match nothing.
	UnusedPatterns []string
	// AmbiguousPatterns are the unused ones that match something if their brackets list characters.
	AmbiguousPatterns []string
}

// scanDirectory reports all unacceptable paths in one *PathError, with those of extraChecks.
func scanDirectory(directory string, excludePatterns []string, extraChecks ...func(*Table) []PathProblem) (*listing, error) {
	s := scanner{root: directory, excludePatterns: compilePatterns(excludePatterns)}
	s.infos, s.unusedPatterns = make(map[string]disk.Info), slices.Clone(s.excludePatterns)
	if err := s.addDirectory(""); err != nil {
		return nil, fmt.Errorf("read source directory: %w", err)
	}
	if s.isFull() {
		return nil, fmt.Errorf("source directory %s has more than %d files", directory, MaxFileCount)
	}
	slices.SortFunc(s.table.Files, comparePaths)
	slices.Sort(s.table.Directories)
	for _, findProblems := range extraChecks {
		s.problems = append(s.problems, findProblems(&s.table)...)
	}
	if err := newPathError(append(s.problems, s.table.findPathProblems()...)); err != nil {
		return nil, err
	}
	s.recordUnusedPatterns()
	return &s.listing, nil
}

type scanner struct {
	listing
	root            string
	excludePatterns patternList
	unusedPatterns  patternList
	includedNames   []string // from normalizeName
	problems        []PathProblem
}

func (s *scanner) isFull() bool {
	return len(s.table.Files)+len(s.table.Directories)+len(s.problems) > MaxFileCount
}

func (s *scanner) addDirectory(relativePath string) error {
	entries, err := os.ReadDir(filepath.Join(s.root, relativePath))
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return s.omitEntry(path.Join(relativePath, entry.Name())) })
	if len(entries) == 0 && relativePath != "" {
		s.table.Directories = append(s.table.Directories, relativePath)
	}
	for _, entry := range entries {
		if s.isFull() {
			break
		}
		entryPath := path.Join(relativePath, entry.Name())
		if err := s.addEntry(entryPath, entry); err != nil {
			s.problems = append(s.problems, PathProblem{entryPath, fmt.Sprintf("cannot be read: %q", err)})
		}
	}
	return nil
}

// omitEntry reports whether the entry is left out, and records it if so.
func (s *scanner) omitEntry(relativePath string) bool {
	name := normalizeName(relativePath)
	isMatch := func(p pattern) bool { return p.matches(name) }
	switch {
	case slices.ContainsFunc(s.excludePatterns, isMatch):
		s.ExcludedPaths = append(s.ExcludedPaths, relativePath)
		s.unusedPatterns = slices.DeleteFunc(s.unusedPatterns, isMatch)
	case IsSystemPath(path.Base(relativePath)):
		s.SystemPaths = append(s.SystemPaths, relativePath)
	default:
		s.includedNames = append(s.includedNames, name)
		return false
	}
	return true
}

func (s *scanner) recordUnusedPatterns() {
	for _, unused := range s.unusedPatterns {
		s.UnusedPatterns = append(s.UnusedPatterns, unused.text)
		if unused.glob != unused.normalized && slices.ContainsFunc(s.includedNames, unused.matchesInShell) {
			s.AmbiguousPatterns = append(s.AmbiguousPatterns, unused.text)
		}
	}
}

func (s *scanner) addEntry(relativePath string, entry fs.DirEntry) error {
	if entry.IsDir() {
		return s.addDirectory(relativePath)
	}
	// Unlike entry.Type, info.Type counts a cloud placeholder on Windows as a regular file.
	switch info, err := (disk.OS{}).Lstat(filepath.Join(s.root, relativePath)); {
	case err != nil:
		return err
	case info.Type.IsRegular():
		entryInfo, err := entry.Info()
		if err != nil {
			return err
		}
		s.table.Files = append(s.table.Files, File{Path: relativePath, Size: info.Size, Executable: entryInfo.Mode()&0o100 != 0})
		s.infos[relativePath] = info
	case info.Type&fs.ModeSymlink != 0:
		s.problems = append(s.problems, PathProblem{relativePath, "is a symbolic link; replace it with a copy of its target"})
	default:
		s.problems = append(s.problems, PathProblem{relativePath, "is a special file (device, pipe or socket); remove it"})
	}
	return nil
}
