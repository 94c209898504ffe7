package output

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

const (
	formerOutputsFileName    = "former-outputs.json"
	formerOutputsFormat      = 1
	maxFormerOutputsFileSize = 64 << 20
)

// Former is a directory that a move has left. A takedown searches it for the member's own copies.
// A leftover is a file in its written list or its partial directories that the move could not delete.
type Former struct {
	Directory string `json:"directory"`
	// Time is that of the move, in Unix seconds.
	Time int64 `json:"time"`
	// MarkerPath is the marker's outputDirectory at the move, if that was readable. One other than it and Directory means that the member has copied a download there since.
	MarkerPath string `json:"marker_path,omitempty"`
	// IsCleared means that RemoveLeftovers has found no leftover. Until then LeftoverDigests has those that the move
	// has seen, with 0 for unknown contents.
	IsCleared       bool              `json:"cleared,omitempty"`
	LeftoverDigests []manifest.Digest `json:"leftover_digests,omitempty"`
	// FileSizes has the ascending sizes of the files that the move left. SearchedDigests has the digests of the takedowns at the last exhaustive search.
	FileSizes       []int64           `json:"file_sizes,omitempty"`
	SearchedDigests []manifest.Digest `json:"searched_digests,omitempty"`
}

type formerOutputsFile struct {
	Format  int      `json:"format"`
	Outputs []Former `json:"outputs"`
}

func getFormerOutputsPath(l layout.Location) string {
	return filepath.Join(l.StateDirectory, formerOutputsFileName)
}

// ReadFormerOutputs returns none if the file is absent or damaged.
func ReadFormerOutputs(l layout.Location) ([]Former, error) {
	var file formerOutputsFile
	if isIntact, err := fileio.LoadJSON(l.FS, getFormerOutputsPath(l), maxFormerOutputsFileSize, &file); !isIntact || file.Format != formerOutputsFormat {
		return nil, err
	}
	return file.Outputs, nil
}

// saveFormerOutput durably replaces the entry of former.Directory.
func saveFormerOutput(l layout.Location, former Former) error {
	return UpdateFormerOutput(l, former.Directory, func(stored *Former) { *stored = former })
}

// UpdateFormerOutput durably applies update to the entry of directory, or to a new one.
func UpdateFormerOutput(l layout.Location, directory string, update func(*Former)) error {
	return ownership.UpdateWithLock(l, func(string) error { // for its lock
		outputs, err := ReadFormerOutputs(l)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(outputs, func(other Former) bool { return other.Directory == directory })
		if index < 0 {
			index, outputs = len(outputs), append(outputs, Former{Directory: directory})
		}
		update(&outputs[index])
		return l.WriteJSON(getFormerOutputsPath(l), formerOutputsFile{formerOutputsFormat, outputs})
	})
}

// saveFormerOutputs precedes the move of the first file, since a source may be unplugged for good at any later time. Until
// the move ends, each written file counts as a leftover.
func (t *transfer) saveFormerOutputs(sources []layout.Location) error {
	filesByOwnership := map[bool][]transferFile{}
	for _, file := range t.files {
		filesByOwnership[file.isOwn] = append(filesByOwnership[file.isOwn], file)
	}
	for _, source := range sources {
		former := newFormerOutput(source, listDigests(filesByOwnership[false], source), t.Location)
		if err := source.FindOutput(); err != nil { // The sizes of an unplugged drive are missing.
			return err
		}
		if err := cmp.Or(UpdateKnownCopies(t.Location, former, nil, listDigests(filesByOwnership[true], source)), saveFormerOutput(t.Location, former)); err != nil {
			return err
		}
	}
	return nil
}

// newFormerOutput describes the output directory of l, which has leftovers until RemoveLeftovers has found none.
func newFormerOutput(l layout.Location, leftoverDigests []manifest.Digest, target layout.Location) Former {
	return Former{
		Directory: l.OutputDirectory, Time: time.Now().Unix(), MarkerPath: readMarker(l).outputDirectory,
		LeftoverDigests: sorted.Unique(leftoverDigests), FileSizes: ListOwnFileSizes(l, target),
	}
}

// RemoveLeftovers returns the paths of those that still cannot be deleted. delaysExit means that one is locked.
// A read-only or failing former drive delays nothing. Several stores may call it at once, but not during a move.
func RemoveLeftovers(l layout.Location) (paths []string, delaysExit bool) {
	outputs, _ := ReadFormerOutputs(l) // The next call repeats it.
	for _, output := range outputs {
		former := l.SelectOutput(output.Directory)
		if output.IsCleared || !former.HasOutputMarker() || FindOtherState(former) != "" {
			continue
		}
		writtenIn := readMarker(former).outputDirectory
		isCopy := writtenIn != output.MarkerPath && writtenIn != output.Directory
		isReused := isCopy || l.IsOutputDirectory(output.Directory)
		if !isReused {
			remaining, err := deleteLeftovers(former)
			if err != nil {
				paths, delaysExit = append(paths, remaining...), delaysExit || disk.IsInaccessible(err)
				continue
			}
		}
		markCleared := func(stored *Former) { stored.IsCleared, stored.LeftoverDigests = true, nil }
		if UpdateFormerOutput(l, output.Directory, markCleared) == nil && !isReused {
			removeEmptyDirectories(former)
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

// MayHaveTakenDownLeftover reports whether a leftover may have contents of takedowns.
func (o Former) MayHaveTakenDownLeftover(takedowns takedown.Set) bool {
	return slices.Contains(o.LeftoverDigests, 0) || slices.ContainsFunc(o.LeftoverDigests, takedowns.HasDigest)
}

// EndAbsentFiles ends the entries whose files are gone, also in the lists of a move's directories, so that a file which the member saves
// at such a path is its own. No Store may be open.
func EndAbsentFiles(fileSystem disk.FS, stateDirectory string) error {
	output, err := layout.ReadLocation(fileSystem, stateDirectory)
	if err != nil {
		return fileio.IgnoreNotExist(err)
	}
	directories, _ := ReadMoveFile(output) // none without a move
	formerOutputs, err := ReadFormerOutputs(output)
	for _, former := range formerOutputs {
		if !former.IsCleared {
			directories = append(directories, output.SelectOutput(former.Directory))
		}
	}
	for _, directory := range append(directories, output) {
		if FindOtherState(directory) == "" {
			err = errors.Join(err, ownership.EndAbsentFiles(directory, ownership.SelectEveryEntry))
		}
	}
	return err
}
