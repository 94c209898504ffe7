package ownership

import (
	"maps"
	"path/filepath"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/manifest"
)

// A replaced file is an occupant by choice: it keeps its path, so that the member can use it, until its successor
// has been read back. It leaves sooner, and is retained, if the successor is skipped, any pack lacks space or a takedown needs that.

const (
	replacedFileName = "replaced.json"
	replacedFormat   = 1
)

// ReplacedFile has the facts by which a takedown applies to a replaced file.
type ReplacedFile struct {
	Version      uint64          `json:"version"` // the last that had it
	Digest       manifest.Digest `json:"digest"`
	PublicDigest manifest.Digest `json:"public_digest"`
}

type replacedListFile struct {
	Format int                     `json:"format"`
	Files  map[string]ReplacedFile `json:"files"` // by table path
}

func getReplacedPath(l layout.Location) string {
	return filepath.Join(l.GetPackDirectory(), replacedFileName)
}

// ReadReplacedFiles returns those that are among occupants. If their list is damaged, they leave their paths like any other.
func ReadReplacedFiles(l layout.Location, occupants OccupantList) (map[string]ReplacedFile, error) {
	if len(occupants) == 0 {
		return map[string]ReplacedFile{}, nil
	}
	var file replacedListFile
	if isIntact, err := fileio.LoadJSON(l.FS, getReplacedPath(l), MaxOccupantsFileSize, &file); !isIntact || file.Format != replacedFormat || file.Files == nil {
		return map[string]ReplacedFile{}, err
	}
	maps.DeleteFunc(file.Files, func(tablePath string, _ ReplacedFile) bool { return !occupants.IsLocked(tablePath) })
	return file.Files, nil
}

// WriteReplacedFiles durably replaces the list, which is keyed by table path.
func WriteReplacedFiles(l layout.Location, files map[string]ReplacedFile) error {
	return l.WriteJSON(getReplacedPath(l), replacedListFile{replacedFormat, files})
}
