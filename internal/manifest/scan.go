package manifest

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// scanDirectory lists a source directory as a table without offsets. It reports
// all unacceptable paths in one *PathError.
func scanDirectory(directory string) (*Table, error) {
	s := scanner{root: directory}
	if err := s.addDirectory(""); err != nil {
		return nil, fmt.Errorf("read source directory: %w", err)
	}
	if s.isFull() {
		return nil, fmt.Errorf("source directory %s has more than %d files", directory, MaxFileCount)
	}
	slices.SortFunc(s.table.Files, func(a, b File) int { return cmp.Compare(a.Path, b.Path) })
	slices.Sort(s.table.Directories)
	if err := newPathError(append(s.problems, s.table.findPathProblems()...)); err != nil {
		return nil, err
	}
	if len(s.table.Files) == 0 {
		return nil, fmt.Errorf("source directory %s has no files", directory)
	}
	return &s.table, nil
}

// IsFileManagerMetadata reports whether a pack omits entry. Finder and Explorer create
// and rewrite these files when a directory is viewed, which would damage the source
// or pause a member's download.
func IsFileManagerMetadata(entry fs.DirEntry) bool {
	return entry.Type().IsRegular() && slices.Contains([]string{".ds_store", "thumbs.db", "desktop.ini"}, strings.ToLower(entry.Name()))
}

type scanner struct {
	root     string
	table    Table
	problems []PathProblem
}

func (s *scanner) isFull() bool {
	return len(s.table.Files)+len(s.table.Directories)+len(s.problems) > MaxFileCount
}

func (s *scanner) addDirectory(relativePath string) error {
	entries, err := os.ReadDir(filepath.Join(s.root, relativePath))
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, IsFileManagerMetadata)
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

func (s *scanner) addEntry(relativePath string, entry fs.DirEntry) error {
	switch {
	case entry.IsDir():
		return s.addDirectory(relativePath)
	case entry.Type().IsRegular():
		info, err := entry.Info()
		if err != nil {
			return err
		}
		s.table.Files = append(s.table.Files, File{Path: relativePath, Size: info.Size(), Executable: info.Mode()&0o100 != 0})
	case entry.Type()&fs.ModeSymlink != 0:
		s.problems = append(s.problems, PathProblem{relativePath, "is a symbolic link; replace it with a copy of its target"})
	default:
		s.problems = append(s.problems, PathProblem{relativePath, "is a special file (device, pipe or socket); remove it"})
	}
	return nil
}
