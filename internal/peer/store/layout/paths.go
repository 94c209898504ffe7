package layout

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

// AddAncestors returns directories and their ancestors below the root, each
// once, parents first.
func AddAncestors(directories []string) []string {
	all := map[string]bool{}
	for _, directory := range directories {
		for ; directory != "." && !all[directory]; directory = path.Dir(directory) {
			all[directory] = true
		}
	}
	return slices.Sorted(maps.Keys(all))
}

// MakeDirectories durably creates directories of the table, given parents
// first. It refuses symbolic links, which could lead out of the output directory.
func (l Location) MakeDirectories(directories []string) error {
	var parents []string
	for _, directory := range directories {
		err := l.CheckDirectory(directory)
		if errors.Is(err, fs.ErrNotExist) {
			err = l.MakeDirectory(l.GetOutputPath(directory), 0o777)
			parents = append(parents, path.Dir(directory))
		}
		if err != nil { // A later call would not sync those that exist by then.
			return cmp.Or(l.SyncDirectories(sorted.Unique(parents), 1), err)
		}
	}
	return l.SyncDirectories(sorted.Unique(parents), 1)
}

// CheckDirectory fails unless the table path directory is a directory. Any other type is a *fileio.ConflictError.
func (l Location) CheckDirectory(directory string) error {
	info, err := l.Lstat(l.GetOutputPath(directory))
	if err == nil && !info.Type.IsDir() {
		return &fileio.ConflictError{Path: l.GetOutputPath(directory), Info: info}
	}
	return err
}

// SyncDirectories syncs directories, which are table paths, with up to workerCount goroutines.
func (l Location) SyncDirectories(directories []string, workerCount int) error {
	return parallel.Run(disk.LimitOpenFiles(workerCount), len(directories), func(_, index int) error {
		return fileio.IgnoreInaccessible(l.SyncDirectory(l.GetOutputPath(directories[index]))) // This user has no way to sync it.
	})
}

// SyncDeletions makes it durable that files have left tablePaths, since a killed process may have deleted or renamed
// them without syncing. It skips the directories that are absent, or that no process of this user can have changed.
func (l Location) SyncDeletions(tablePaths ...string) error {
	var directories []string
	for _, tablePath := range tablePaths {
		directories = append(append(directories, "."), AddAncestors([]string{path.Dir(tablePath)})...)
	}
	for _, directory := range sorted.Unique(directories) {
		if directory != "." && l.CheckDirectory(directory) != nil { // The output directory may be a symbolic link.
			continue
		}
		if err := l.SyncDirectory(l.GetOutputPath(directory)); fileio.IgnoreNotExist(err) != nil && !disk.IsInaccessible(err) && !disk.IsReadOnly(err) {
			return err
		}
	}
	return nil
}

// SyncFinalPath makes the presence or absence of a file's final path durable.
func (l *Layout) SyncFinalPath(fileIndex int) error {
	return l.SyncDirectory(filepath.Dir(l.GetFinalPath(fileIndex)))
}

// IsFileAt reports whether tablePath is a regular file that is reached through no symbolic link.
func (l Location) IsFileAt(tablePath string) (bool, error) {
	for _, directory := range AddAncestors([]string{path.Dir(tablePath)}) {
		if info, err := l.Lstat(l.GetOutputPath(directory)); err != nil || !info.Type.IsDir() {
			return false, fileio.IgnoreAbsence(err)
		}
	}
	return fileio.IsRegularFile(l.FS, l.GetOutputPath(tablePath))
}

// IsFileAtFinalPath is IsFileAt for a file's final path.
func (l *Layout) IsFileAtFinalPath(fileIndex int) (bool, error) {
	return l.IsFileAt(l.Table.Files[fileIndex].Path)
}

// MayBeAtFinalPath is IsFileAtFinalPath for a file that was there, but is true while its directory cannot be searched.
func (l *Layout) MayBeAtFinalPath(fileIndex int) (bool, error) {
	exists, err := l.IsFileAtFinalPath(fileIndex)
	return exists || disk.IsInaccessible(err), fileio.IgnoreInaccessible(err)
}

// InspectFinalPath fails unless a file of the right size is at the final path.
func (l *Layout) InspectFinalPath(fileIndex int) (disk.Info, error) {
	info, err := l.Lstat(l.GetFinalPath(fileIndex))
	if err == nil && (!info.Type.IsRegular() || info.Size != l.Table.Files[fileIndex].Size) {
		err = &fileio.ConflictError{Path: l.GetFinalPath(fileIndex), Info: info}
	}
	return info, err
}

// HasExpectedSize reports whether a regular file with the table's size is at a file's final path.
func (l *Layout) HasExpectedSize(fileIndex int) bool {
	_, err := l.InspectFinalPath(fileIndex)
	return err == nil
}

// HasSizeOf reports whether a regular file of size bytes is at tablePath.
func (l Location) HasSizeOf(tablePath string, size int64) bool {
	exists, _ := l.IsFileAt(tablePath) // false after an error
	info, _ := l.Lstat(l.GetOutputPath(tablePath))
	return exists && info.Size == size
}

// RemoveUnusedDirectory removes a directory of the table, unless it has more than the
// metadata of file managers. It reports whether it did.
func (l Location) RemoveUnusedDirectory(tablePath string) bool {
	directory := l.GetOutputPath(tablePath)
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

// maxExtensionSize is the longest suffix, in bytes, that counts as a file name extension.
const maxExtensionSize = 16

// GetEditedPath turns "a/b.srt" into "a/b (edited).srt", or "a/b (edited 2).srt" for
// number 2. It shortens a name that would become too long.
func GetEditedPath(tablePath string, number int) string {
	directory, name := path.Split(tablePath)
	extension := path.Ext(name)
	if len(extension) > maxExtensionSize || extension == name {
		extension = ""
	}
	suffix := " (edited)" + extension
	if number > 1 {
		suffix = fmt.Sprintf(" (edited %d)%s", number, extension)
	}
	stem := strings.TrimSuffix(name, extension)
	return directory + strings.ToValidUTF8(stem[:min(len(stem), manifest.MaxNameSize-len(suffix))], "") + suffix
}

// minListedFileCount is the number of stat calls that cost as much as listing a small directory.
const minListedFileCount = 4

// OmitFilesInEmptyDirectories returns files without those whose final paths are free because their directory is empty or absent.
// It compares no names, since a volume may fold them. Early in a download this saves a stat call for nearly every file.
func (l *Layout) OmitFilesInEmptyDirectories(files []int) []int {
	getDirectory := func(index int) string {
		directory, _ := path.Split(l.Table.Files[index].Path)
		return directory
	}
	fileCounts, isEmpty := map[string]int{}, map[string]bool{}
	for _, index := range files {
		directory := getDirectory(index)
		if fileCounts[directory]++; fileCounts[directory] == minListedFileCount {
			names, err := l.ListDirectory(l.GetOutputPath(directory))
			hasOnlyState := directory == "" && slices.Equal(names, []string{DefaultStateName})
			isEmpty[directory] = fileio.IgnoreNotExist(err) == nil && (len(names) == 0 || hasOnlyState)
		}
	}
	return slices.DeleteFunc(slices.Clone(files), func(index int) bool { return isEmpty[getDirectory(index)] })
}
