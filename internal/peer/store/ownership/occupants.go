package ownership

import (
	"maps"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
)

// An occupant is a file or directory that must leave its path, but is locked or has no free edited
// name. No version owns it, so corrections go on without it. Only a file that needs its path waits.

const (
	occupantsFileName    = "occupants.json"
	occupantsFormat      = 1
	MaxOccupantsFileSize = 64 << 20
)

// OccupantList maps the table path of each occupant to the zero value if it is locked, and
// otherwise to the metadata with which it was found to be an edit.
type OccupantList map[string]disk.Info

type occupantsFile struct {
	Format    int          `json:"format"`
	Occupants OccupantList `json:"occupants"`
}

func getOccupantsPath(l layout.Location) string {
	return filepath.Join(l.GetPackDirectory(), occupantsFileName)
}

// ReadOccupants returns an empty list if the file is absent or damaged. Any occupants are then the member's own files.
func ReadOccupants(l layout.Location) (OccupantList, error) {
	var file occupantsFile
	if isIntact, err := fileio.LoadJSON(l.FS, getOccupantsPath(l), MaxOccupantsFileSize, &file); !isIntact || file.Format != occupantsFormat || file.Occupants == nil {
		return OccupantList{}, err
	}
	return file.Occupants, nil
}

// WriteOccupants durably replaces the list, unless it is unchanged.
func WriteOccupants(l layout.Location, occupants OccupantList) error {
	if stored, err := ReadOccupants(l); err == nil && maps.Equal(occupants, stored) {
		return nil
	}
	return l.WriteJSON(getOccupantsPath(l), occupantsFile{occupantsFormat, occupants})
}

// AddIfLocked returns nil if err makes tablePath an occupant, and otherwise err.
func (o OccupantList) AddIfLocked(tablePath string, err error) error {
	if !disk.IsInaccessible(err) {
		return err
	}
	o[tablePath] = disk.Info{}
	return nil
}

// IsEdit reports whether the occupant at tablePath is an edit without a free edited name.
func (o OccupantList) IsEdit(tablePath string) bool { return o[tablePath] != disk.Info{} }

// IsLocked reports whether tablePath has an occupant that is no such edit.
func (o OccupantList) IsLocked(tablePath string) bool {
	_, exists := o[tablePath]
	return exists && !o.IsEdit(tablePath)
}

// ListLockedPaths returns the paths for which IsLocked holds, in no fixed order.
func (o OccupantList) ListLockedPaths() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(o)), o.IsEdit)
}
