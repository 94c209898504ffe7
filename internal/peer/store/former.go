package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

const (
	formerOutputsFileName    = "former-outputs.json"
	formerOutputsFormat      = 1
	maxFormerOutputsFileSize = 64 << 20
)

// formerOutput is a directory that a move has left. A takedown searches it for the member's own copies.
// A leftover is a file in its written list or its partial directories that the move could not delete.
type formerOutput struct {
	Directory string `json:"directory"`
	// Time is that of the move, in Unix seconds.
	Time int64 `json:"time"`
	// MarkerPath is the marker's outputDirectory at the move, if that was readable. One other than it and Directory means that the member has copied a download there since.
	MarkerPath string `json:"marker_path,omitempty"`
	// IsCleared means that removeLeftovers has found no leftover. Until then LeftoverDigests has those that the move
	// has seen, with 0 for unknown contents.
	IsCleared       bool              `json:"cleared,omitempty"`
	LeftoverDigests []manifest.Digest `json:"leftover_digests,omitempty"`
	// FileSizes has the ascending sizes of the files that the move left. SearchedDigests has the digests of the takedowns at the last exhaustive search.
	FileSizes       []int64           `json:"file_sizes,omitempty"`
	SearchedDigests []manifest.Digest `json:"searched_digests,omitempty"`
}

type formerOutputsFile struct {
	Format  int            `json:"format"`
	Outputs []formerOutput `json:"outputs"`
}

func (l location) getFormerOutputsPath() string {
	return filepath.Join(l.stateDirectory, formerOutputsFileName)
}

// readFormerOutputs returns none if the file is absent or damaged.
func (l location) readFormerOutputs() ([]formerOutput, error) {
	var file formerOutputsFile
	if isIntact, err := l.loadJSON(l.getFormerOutputsPath(), maxFormerOutputsFileSize, &file); !isIntact || file.Format != formerOutputsFormat {
		return nil, err
	}
	return file.Outputs, nil
}

// saveFormerOutput durably replaces the entry of former.Directory.
func (l location) saveFormerOutput(former formerOutput) error {
	return l.updateFormerOutput(former.Directory, func(stored *formerOutput) { *stored = former })
}

// updateFormerOutput durably applies update to the entry of directory, or to a new one.
func (l location) updateFormerOutput(directory string, update func(*formerOutput)) error {
	return l.updateWrittenList(func(string) error { // for its lock
		outputs, err := l.readFormerOutputs()
		if err != nil {
			return err
		}
		index := slices.IndexFunc(outputs, func(other formerOutput) bool { return other.Directory == directory })
		if index < 0 {
			index, outputs = len(outputs), append(outputs, formerOutput{Directory: directory})
		}
		update(&outputs[index])
		return l.writeJSON(l.getFormerOutputsPath(), formerOutputsFile{formerOutputsFormat, outputs})
	})
}

// saveFormerOutputs precedes the move of the first file, since a source may be unplugged for good at any later time. Until
// the move ends, each written file counts as a leftover.
func (t *transfer) saveFormerOutputs(sources []location) error {
	filesByOwnership := map[bool][]transferFile{}
	for _, file := range t.files {
		filesByOwnership[file.isOwn] = append(filesByOwnership[file.isOwn], file)
	}
	for _, source := range sources {
		former := source.newFormerOutput(listDigests(filesByOwnership[false], source), t.location)
		if err := source.findOutput(); err != nil { // The sizes of an unplugged drive are missing.
			return err
		}
		if err := cmp.Or(t.updateKnownCopies(former, nil, listDigests(filesByOwnership[true], source)), t.saveFormerOutput(former)); err != nil {
			return err
		}
	}
	return nil
}

// newFormerOutput describes the output directory of l, which has leftovers until removeLeftovers has found none.
func (l location) newFormerOutput(leftoverDigests []manifest.Digest, target location) formerOutput {
	return formerOutput{
		Directory: l.outputDirectory, Time: time.Now().Unix(), MarkerPath: l.readMarker().outputDirectory,
		LeftoverDigests: sortUnique(leftoverDigests), FileSizes: l.listOwnFileSizes(target),
	}
}

// selectOutput returns l with another output directory.
func (l location) selectOutput(directory string) location {
	l.outputDirectory = directory
	return l
}

// removeLeftovers returns the paths of those that still cannot be deleted. delaysExit means that one is locked.
// A read-only or failing former drive delays nothing. Several stores may call it at once, but not during a move.
func (l location) removeLeftovers() (paths []string, delaysExit bool) {
	outputs, _ := l.readFormerOutputs() // The next call repeats it.
	for _, output := range outputs {
		former := l.selectOutput(output.Directory)
		if output.IsCleared || !former.hasOutputMarker() || former.findOtherState() != "" {
			continue
		}
		writtenIn := former.readMarker().outputDirectory
		isCopy := writtenIn != output.MarkerPath && writtenIn != output.Directory
		isReused := isCopy || l.isOutputDirectory(output.Directory)
		if !isReused {
			remaining, err := former.deleteLeftovers()
			if err != nil {
				paths, delaysExit = append(paths, remaining...), delaysExit || disk.IsInaccessible(err)
				continue
			}
		}
		markCleared := func(stored *formerOutput) { stored.IsCleared, stored.LeftoverDigests = true, nil }
		if l.updateFormerOutput(output.Directory, markCleared) == nil && !isReused {
			former.removeEmptyDirectories()
		}
	}
	return paths, delaysExit
}

func (l location) isOutputDirectory(directory string) bool {
	return directory == l.outputDirectory || l.IsSameFile(directory, l.outputDirectory)
}

// deleteLeftovers durably deletes the written and the partial files of a former output directory. It returns the paths of the remaining ones.
func (l location) deleteLeftovers() (paths []string, err error) {
	list, err := l.readWrittenList()
	if err != nil {
		return nil, err
	}
	remaining, err := l.deleteWrittenFiles(list.listEntries())
	for _, entry := range remaining {
		paths = append(paths, l.getOutputPath(entry.Path))
	}
	for _, directory := range l.listPartialDirectories() {
		err = errors.Join(err, l.removeFiles(directory, l.listEntryPaths(directory)))
		paths = append(paths, l.listEntryPaths(directory)...)
	}
	return paths, errors.Join(err, l.removeFile(l.getReservedPath(incomingFileName)), l.findOutput())
}

// mayHaveTakenDownLeftover reports whether a leftover may have contents of takedowns.
func (o formerOutput) mayHaveTakenDownLeftover(takedowns Takedowns) bool {
	return slices.Contains(o.LeftoverDigests, 0) || slices.ContainsFunc(o.LeftoverDigests, takedowns.hasDigest)
}
