package output

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/former"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

// saveFormerOutputs precedes the move of the first file, since a source may be unplugged for good at any later time. Until
// the move ends, each written file counts as a leftover.
func (t *transfer) saveFormerOutputs(sources []layout.Location) error {
	filesByOwnership := map[bool][]transferFile{}
	for _, file := range t.files {
		filesByOwnership[file.isOwn] = append(filesByOwnership[file.isOwn], file)
	}
	for _, source := range sources {
		previous := newFormerOutput(source, listDigests(filesByOwnership[false], source), t.Location)
		if err := source.FindOutput(); err != nil { // The sizes of an unplugged drive are missing.
			return err
		}
		if err := cmp.Or(former.UpdateKnownCopies(t.Location, previous, nil, listDigests(filesByOwnership[true], source)), former.SaveOutput(t.Location, previous)); err != nil {
			return err
		}
	}
	return nil
}

// newFormerOutput describes the output directory of l, which has leftovers until RemoveLeftovers has found none.
func newFormerOutput(l layout.Location, leftoverDigests []manifest.Digest, target layout.Location) former.Output {
	return former.Output{
		Directory: l.OutputDirectory, Time: time.Now().Unix(), MarkerPath: l.ReadMarker().OutputDirectory,
		LeftoverDigests: sorted.Unique(leftoverDigests), FileSizes: former.ListOwnFileSizes(l, target),
	}
}

// RemoveLeftovers returns the paths of those that still cannot be deleted. delaysExit means that one is locked.
// A read-only or failing former drive delays nothing. Several stores may call it at once, but not during a move.
func RemoveLeftovers(l layout.Location) (paths []string, delaysExit bool) {
	outputs, _ := former.ListOutputs(l) // The next call repeats it.
	for _, output := range outputs {
		previous := l.SelectOutput(output.Directory)
		if output.IsCleared || !previous.HasOutputMarker() || FindOtherState(previous) != "" {
			continue
		}
		marker, err := previous.LoadMarker()
		if err != nil { // Its drive is failing, which does not show that the directory is another one.
			continue
		}
		isCopy := marker.OutputDirectory != output.MarkerPath && marker.OutputDirectory != output.Directory
		isReused := isCopy || l.IsOutputDirectory(output.Directory)
		if !isReused {
			remaining, err := deleteLeftovers(previous)
			if err != nil {
				paths, delaysExit = append(paths, remaining...), delaysExit || disk.IsInaccessible(err)
				continue
			}
		}
		markCleared := func(stored *former.Output) { stored.IsCleared, stored.LeftoverDigests = true, nil }
		if former.UpdateOutput(l, output.Directory, markCleared) == nil && !isReused {
			removeEmptyDirectories(previous)
		}
	}
	return paths, delaysExit
}

// deleteLeftovers durably deletes the written and the partial files of a former output directory. It returns the paths of the remaining ones.
func deleteLeftovers(l layout.Location) (paths []string, err error) {
	list, err := ownership.ReadWrittenList(l)
	if err != nil {
		return nil, err
	}
	remaining, err := ownership.DeleteWrittenFiles(l, list.ListEntries())
	for _, entry := range remaining {
		paths = append(paths, l.GetOutputPath(entry.Path))
	}
	for _, directory := range l.ListPartialDirectories() {
		err = errors.Join(err, fileio.RemoveFiles(l.FS, directory, fileio.ListEntryPaths(l.FS, directory)))
		paths = append(paths, fileio.ListEntryPaths(l.FS, directory)...)
	}
	return paths, errors.Join(err, fileio.RemoveFile(l.FS, l.GetReservedPath(incomingFileName)), l.FindOutput())
}

// EndAbsentFiles ends the entries whose files are gone, also in the lists of a move's directories, so that a file which the member saves
// at such a path is its own. No Store may be open.
func EndAbsentFiles(fileSystem disk.FS, stateDirectory string) error {
	output, err := layout.ReadLocation(fileSystem, stateDirectory)
	if err != nil {
		return fileio.IgnoreNotExist(err)
	}
	directories, _ := ReadMoveFile(output) // none without a move
	formerOutputs, err := former.ListOutputs(output)
	for _, previous := range formerOutputs {
		if !previous.IsCleared {
			directories = append(directories, output.SelectOutput(previous.Directory))
		}
	}
	for _, directory := range append(directories, output) {
		if FindOtherState(directory) == "" {
			err = errors.Join(err, ownership.EndAbsentFiles(directory, ownership.SelectEveryEntry))
		}
	}
	return err
}

// ForgetDirectories stores the member's declaration that former output directories, or all files of the packs in them, are deleted.
// It can run beside a peer.
func ForgetDirectories(fileSystem disk.FS, stateDirectory string, directories ...string) error {
	output := layout.Location{FS: fileSystem, StateDirectory: stateDirectory}
	formerOutputs, err := former.ListOutputs(output)
	if err != nil {
		return err
	}
	for _, directory := range directories {
		index := slices.IndexFunc(formerOutputs, func(previous former.Output) bool { return previous.Directory == filepath.Clean(directory) })
		if index < 0 {
			return fmt.Errorf("%q is not a former output directory", directory)
		}
		previous := formerOutputs[index]
		forget := func(stored *former.Output) { stored.LeftoverDigests, stored.FileSizes = nil, nil }
		if err := errors.Join(former.ForgetKnownCopies(output, previous), former.UpdateOutput(output, previous.Directory, forget)); err != nil {
			return err
		}
	}
	return nil
}
