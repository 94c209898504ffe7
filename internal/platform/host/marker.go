package host

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// ListMarkers returns the names that start with prefix in the VolatileDirectory. A marker is an empty file
// whose name states how far a file on disk has advanced, so it shows a rollback of that file without a reboot.
// A prefix or a name may start with "SUBDIRECTORY/", which the results omit.
func (h Host) ListMarkers(prefix string) []string {
	fileSystem, directory := h.VolatileDirectory()
	subdirectory, prefix := path.Split(prefix)
	names, _ := fileSystem.ListDirectory(filepath.Join(directory, subdirectory)) // An unreadable directory has no marker.
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// ReplaceMarker renames the marker previousName, or creates nextName if it cannot. It reports
// no error, because a missing marker means only that the machine gives no evidence.
func (h Host) ReplaceMarker(previousName, nextName string) {
	fileSystem, directory := h.VolatileDirectory()
	previousPath, nextPath := filepath.Join(directory, previousName), filepath.Join(directory, nextName)
	if fileSystem.Rename(previousPath, nextPath) == nil {
		return
	}
	_ = fileSystem.Remove(previousPath)
	_ = fileSystem.MakeDirectory(filepath.Dir(nextPath), 0o700) // It usually exists.
	if file, err := fileSystem.OpenFile(nextPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = file.Close()
	}
}
