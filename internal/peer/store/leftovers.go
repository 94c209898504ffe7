package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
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
	// Digests are manifest.File.Digest and PublicDigest, or zero for a retained file.
	Digests [2]manifest.Digest `json:"digests"`
	// Time is that of the move, in Unix seconds. After RetentionPeriod an absent directory counts as deleted.
	Time int64 `json:"time"`
	// MarkerPath is the marker's outputDirectory at the move. It is an earlier mount point if Directory was read-only.
	MarkerPath string `json:"marker_path,omitempty"`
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
		return l.IsSameFile(file.Directory, l.outputDirectory) && isSelected(l.relocateLeftover(file))
	}))
}

// findMovedLeftovers returns new entries for the leftovers that the member has moved or copied to l with the
// bound output directory, and the other entries. That directory has leftovers after a move back to it.
func (l location) findMovedLeftovers() (moved, unmoved []leftover) {
	isMoved, writtenIn := l.hasMarkerOfBoundOutput(), l.readMarker().outputDirectory
	for _, file := range l.readLeftovers() {
		path := l.relocateLeftover(file)
		info, err := l.Lstat(path)
		isSame := isMoved && file.Directory == writtenIn && err == nil && info.Type.IsRegular() && info.Size == file.Size
		if isSame && info.Modified != file.Modified {
			digest, err := l.computeDigest(path, file.Size)
			isSame = err == nil && digest == file.Digests[0]
		}
		if isSame {
			moved = append(moved, leftover{l.outputDirectory, path, file.Size, info.Modified, file.Digests, file.Time, writtenIn})
		} else {
			unmoved = append(unmoved, file)
		}
	}
	return moved, unmoved
}

func selectAnyPath(string) bool { return true }

// removeLeftovers returns the paths of those that still cannot be deleted. delaysExit means that one is locked or
// in the output directory. A read-only or failing former drive delays nothing. Several stores may call it at once.
func (l location) removeLeftovers() (locked []string, delaysExit bool) {
	remaining := slices.DeleteFunc(l.readLeftovers(), func(file leftover) bool {
		if l.isClaimedByOtherState(file) {
			return false
		}
		isAbsent, err := l.removeLeftover(file)
		if err != nil {
			locked = append(locked, file.Path)
			exists, _ := l.isRegularFile(file.Path) // false after an error
			delaysExit = delaysExit || exists && disk.IsInaccessible(err) || l.isInOutput(file.Path)
		}
		return err == nil && (!isAbsent || time.Since(time.Unix(file.Time, 0)) > RetentionPeriod)
	})
	_ = l.writeLeftovers(remaining) // The next call repeats it.
	return locked, delaysExit
}

// isClaimedByOtherState reports whether file exists in the output directory of another download, which may have imported it.
func (l location) isClaimedByOtherState(file leftover) bool {
	former := location{FS: l.FS, stateDirectory: l.stateDirectory, outputDirectory: file.Directory}
	_, err := l.Lstat(file.Path)
	return err == nil && former.findOtherState() != ""
}

// removeLeftover spares a file that has changed or is another one. isAbsent means that its
// directory is unplugged or deleted, since a move keeps the marker of one with leftovers.
func (l location) removeLeftover(file leftover) (isAbsent bool, err error) {
	former := location{FS: l.FS, outputDirectory: file.Directory}
	writtenIn := former.readMarker().outputDirectory
	isCopy := writtenIn != "" && writtenIn != file.Directory && writtenIn != file.MarkerPath
	isAlias := file.Directory != l.outputDirectory && l.IsSameFile(file.Path, l.relocateLeftover(file))
	info, err := l.Lstat(file.Path)
	if err == nil && !isCopy && !isAlias && info.Size == file.Size && info.Modified == file.Modified {
		err = errors.Join(l.Remove(file.Path), l.SyncDirectory(filepath.Dir(file.Path)))
	} else if errors.Is(err, fs.ErrNotExist) && former.hasOutputMarker() {
		err = cmp.Or(former.syncDeletions(filepath.ToSlash(file.getRelativePath())), err)
	}
	return errors.Is(err, fs.ErrNotExist) && !former.hasOutputMarker(), ignoreNotExist(err)
}

func (f leftover) getRelativePath() string {
	relativePath, _ := filepath.Rel(f.Directory, f.Path) // Both are absolute.
	return relativePath
}

// relocateLeftover returns the path of file in the output directory.
func (l location) relocateLeftover(file leftover) string {
	return filepath.Join(l.outputDirectory, file.getRelativePath())
}

// listTakenDownLeftovers calls removeLeftovers, and returns the paths of the remaining ones that takedowns may cover.
func (l location) listTakenDownLeftovers(takedowns Takedowns) (paths []string) {
	l.removeLeftovers()
	for _, file := range l.readLeftovers() {
		if file.Digests[0] == 0 || takedowns.Covers(file.Digests[:1]) || takedowns.Covers(file.Digests[1:]) {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func (l location) hasLeftovers() bool {
	return slices.ContainsFunc(l.readLeftovers(), func(file leftover) bool { return file.Directory == l.outputDirectory })
}

// isInOutput reports whether path is below the output directory, as a leftover is after a move back.
func (l location) isInOutput(path string) bool {
	relativePath, err := filepath.Rel(l.outputDirectory, path)
	return err == nil && filepath.IsLocal(relativePath)
}
