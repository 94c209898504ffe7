// Package former records the output directories that the member has left, and what each may still contain.
//
// A directory on an unplugged drive looks deleted. A fact about one therefore ends only when a search of the present
// directory disproves it, or when the member declares the directory deleted. Both files are replaced atomically, under
// the lock of the written list.
package former

import (
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/protocol/manifest"
)

const (
	formerOutputsFileName    = "former-outputs.json"
	formerOutputsFormat      = 1
	maxFormerOutputsFileSize = 64 << 20
)

// Output is a directory that a move has left. A takedown searches it for the member's own copies.
// A leftover is a file in its written list or its partial directories that the move could not delete.
type Output struct {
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
	Outputs []Output `json:"outputs"`
}

func getFormerOutputsPath(l layout.Location) string {
	return filepath.Join(l.StateDirectory, formerOutputsFileName)
}

// ListOutputs returns none if the file is absent or damaged.
func ListOutputs(l layout.Location) ([]Output, error) {
	var file formerOutputsFile
	if isIntact, err := fileio.LoadJSON(l.FS, getFormerOutputsPath(l), maxFormerOutputsFileSize, &file); !isIntact || file.Format != formerOutputsFormat {
		return nil, err
	}
	return file.Outputs, nil
}

// SaveOutput durably replaces the entry of former.Directory.
func SaveOutput(l layout.Location, former Output) error {
	return UpdateOutput(l, former.Directory, func(stored *Output) { *stored = former })
}

// UpdateOutput durably applies update to the entry of directory, or to a new one.
func UpdateOutput(l layout.Location, directory string, update func(*Output)) error {
	return ownership.UpdateWithLock(l, func(string) error { // Only the lock of the written list is needed.
		outputs, err := ListOutputs(l)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(outputs, func(other Output) bool { return other.Directory == directory })
		if index < 0 {
			index, outputs = len(outputs), append(outputs, Output{Directory: directory})
		}
		update(&outputs[index])
		return l.WriteJSON(getFormerOutputsPath(l), formerOutputsFile{formerOutputsFormat, outputs})
	})
}

// MayHaveTakenDownLeftover reports whether a leftover may have contents of takedowns.
func (o Output) MayHaveTakenDownLeftover(takedowns takedown.Set) bool {
	return slices.Contains(o.LeftoverDigests, 0) || slices.ContainsFunc(o.LeftoverDigests, takedowns.HasDigest)
}
