package store

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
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
	data, _ := disk.ReadFile(l, l.getLeftoversPath(), maxLeftoversFileSize)
	if json.Unmarshal(data, &file) != nil || file.Format != leftoversFormat {
		return nil
	}
	return file.Leftovers
}

func (l location) writeLeftovers(leftovers []leftover) error {
	if slices.Equal(leftovers, l.readLeftovers()) {
		return nil
	}
	data, err := json.Marshal(leftoversFile{leftoversFormat, leftovers})
	if err != nil {
		return err
	}
	return disk.ReplaceFile(l, l.getLeftoversPath(), data, 0o600)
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

// removeLeftovers returns the paths of those that still cannot be deleted. Several stores may call it at once.
func (l location) removeLeftovers() (locked []string) {
	leftovers := l.readLeftovers()
	for _, file := range leftovers {
		info, err := l.Lstat(file.Path)
		if err == nil && info.Size == file.Size && info.Modified == file.Modified {
			err = errors.Join(l.Remove(file.Path), l.SyncDirectory(filepath.Dir(file.Path)))
		}
		if ignoreNotExist(err) != nil {
			locked = append(locked, file.Path)
		}
	}
	if len(leftovers) > 0 && len(locked) == 0 {
		_ = l.Remove(l.getLeftoversPath()) // The next call repeats it.
	}
	return locked
}
