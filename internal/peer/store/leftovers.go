package store

import (
	"errors"
	"path/filepath"
	"slices"
)

const (
	leftoversFileName    = "leftovers.json"
	leftoversFormat      = 1
	maxLeftoversFileSize = 64 << 20
)

// leftover is a file that a move has copied, but could not delete from the former output directory.
// Each scan tries that again, unless the member has since changed the file.
type leftover struct {
	Directory string `json:"directory"` // the former output directory
	Path      string `json:"path"`      // absolute
	Size      int64  `json:"bytes"`
	Modified  int64  `json:"modified"`
}

type leftoversFile struct {
	Format    int        `json:"format"`
	Leftovers []leftover `json:"leftovers"`
}

func (l location) getLeftoversPath() string {
	return filepath.Join(l.stateDirectory, leftoversFileName)
}

// readLeftovers returns none if the file is absent or damaged. Any leftovers are then the member's own files.
func (l location) readLeftovers() []leftover {
	var file leftoversFile
	if !l.readJSON(l.getLeftoversPath(), maxLeftoversFileSize, &file) || file.Format != leftoversFormat {
		return nil
	}
	return file.Leftovers
}

func (l location) writeLeftovers(leftovers []leftover) error {
	if slices.Equal(leftovers, l.readLeftovers()) {
		return nil
	}
	return l.writeJSON(l.getLeftoversPath(), leftoversFile{leftoversFormat, leftovers})
}

// adoptLeftovers forgets the selected leftovers in the output directory. It must precede a return
// to that directory, where they may become the only copies of their files.
func (l location) adoptLeftovers(isSelected func(path string) bool) error {
	return l.writeLeftovers(slices.DeleteFunc(l.readLeftovers(), func(file leftover) bool {
		relativePath, _ := filepath.Rel(file.Directory, file.Path) // Both are absolute.
		return l.IsSameFile(file.Directory, l.outputDirectory) && isSelected(filepath.Join(l.outputDirectory, relativePath))
	}))
}

func selectAnyPath(string) bool { return true }

// removeLeftovers returns the paths of those that still cannot be deleted. It keeps waiting for
// those in an absent directory, but does not return them. Several stores may call it at once.
func (l location) removeLeftovers() (locked []string) {
	leftovers, hasAbsentDirectory := l.readLeftovers(), false
	for _, file := range leftovers {
		former := location{FS: l.FS, outputDirectory: file.Directory}
		if writtenIn := former.readMarker().outputDirectory; writtenIn != "" && writtenIn != file.Directory {
			continue // The member has put a copy of another output directory there.
		}
		info, err := l.Lstat(file.Path)
		if err == nil && info.Size == file.Size && info.Modified == file.Modified {
			err = errors.Join(l.Remove(file.Path), l.SyncDirectory(filepath.Dir(file.Path)))
		}
		if _, directoryErr := l.Lstat(file.Directory); directoryErr != nil {
			hasAbsentDirectory = true
		} else if ignoreNotExist(err) != nil {
			locked = append(locked, file.Path)
		}
	}
	if len(leftovers) > 0 && len(locked) == 0 && !hasAbsentDirectory {
		_ = l.Remove(l.getLeftoversPath()) // The next call repeats it.
	}
	return locked
}

// isInOutput reports whether path is below the output directory, as a leftover is after a move back.
func (l location) isInOutput(path string) bool {
	relativePath, err := filepath.Rel(l.outputDirectory, path)
	return err == nil && filepath.IsLocal(relativePath)
}
