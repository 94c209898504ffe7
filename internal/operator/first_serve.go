package operator

import (
	"errors"
	"os"

	"pollen/internal/platform/disk"
)

// unservedFileName exists from Init until the first start of a dashboard. It has its own
// disk.ReadFileID, so a restored one is void. The suffix is the format version.
const unservedFileName = "unserved-1"

// markUnserved does not sync, since a lost file only makes the dashboard list more members.
func (d *Directory) markUnserved() error {
	path := d.getPath(PrivateDirectoryName, unservedFileName)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	fileID, err := disk.ReadFileID(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(fileID), 0o600)
}

// ClaimFirstServe reports whether no member can have joined yet. That is true at most once, and never for a copy of the directory.
func (d *Directory) ClaimFirstServe() bool {
	path := d.getPath(PrivateDirectoryName, unservedFileName)
	savedID, err := os.ReadFile(path)
	if err != nil {
		return false
	}
	isOriginal, err := disk.HasFileID(path, string(savedID))
	return errors.Join(err, os.Remove(path)) == nil && isOriginal
}
