package store

import (
	"fmt"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// FileProgress is the durable state of one file.
type FileProgress struct {
	Path      string `json:"path"`
	Size      int64  `json:"bytes"`
	HeldBytes int64  `json:"held_bytes"`
	// IsReady means that the file was verified and given its final path, and is not known to be damaged.
	IsReady    bool       `json:"ready"`
	Preference Preference `json:"preference"`
}

// ListFiles returns the files of the newest pack in stateDirectory, ascending by path. It
// writes nothing, so it can run beside a peer.
func ListFiles(fileSystem disk.FS, stateDirectory string) ([]FileProgress, error) {
	layout, err := readNewestLayout(fileSystem, stateDirectory, "")
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", stateDirectory, err)
	}
	return layout.readFileProgress(layout.table.Files)
}

// ListFiles is the function ListFiles without the cost of reading the file table. The list
// is empty until that is whole.
func (s *Store) ListFiles() ([]FileProgress, error) {
	selection := s.Selection()
	if selection == nil {
		return nil, nil
	}
	return s.version.readFileProgress(selection.Files)
}

func (v *version) readFileProgress(files []manifest.File) ([]FileProgress, error) {
	rules, err := v.readRules()
	if err != nil {
		return nil, err
	}
	stored, _, err := v.decodeRecordFile()
	if err != nil {
		return nil, err
	}
	preferences, _ := matchRules(files, rules)
	list := make([]FileProgress, len(files))
	for index, file := range files {
		heldBytes := file.Size
		if first, end := v.header.PieceRange(file); first < end {
			heldBytes = int64(float64(file.Size) * (float64(stored.held.CountRange(first, end)) / float64(end-first)))
		}
		isReady := stored.owned.Has(index) && heldBytes == file.Size
		if !isReady && preferences[index] == PreferRemove {
			heldBytes = 0 // What remains is kept for other files or for partners.
		}
		list[index] = FileProgress{file.Path, file.Size, heldBytes, isReady, preferences[index]}
	}
	return list, nil
}
