package host

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
)

// MarkerDirectoryVariable names the environment variable by which tests replace the machine's directories of markers.
const MarkerDirectoryVariable = "POLLEN_TEST_MARKER_DIRECTORY"

// listMarkerDirectories returns directories whose files outlive a process, and which cannot be rolled
// back while the machine runs. Each has a copy of every marker. Other users may write to them.
func (h Host) listMarkerDirectories() (fileSystem disk.FS, paths []string) {
	if h.VolatileFileSystem != nil {
		return h.VolatileFileSystem, []string{"/"}
	}
	if directory := os.Getenv(MarkerDirectoryVariable); directory != "" {
		return disk.OS{}, []string{directory}
	}
	return disk.OS{}, listVolatileDirectories()
}

// VolatileDirectory returns the one of those directories that outlasts the most, for a marker that must exist only once.
func (h Host) VolatileDirectory() (fileSystem disk.FS, path string) {
	fileSystem, paths := h.listMarkerDirectories()
	return fileSystem, paths[len(paths)-1]
}

// ListMarkers returns the markers that start with prefix, sorted. A marker is an empty file in memory
// whose name states how far a file on disk has advanced, so it shows a rollback of that file without a reboot.
// A prefix or a name may start with "SUBDIRECTORY/", which the results omit.
func (h Host) ListMarkers(prefix string) (markers []string) {
	fileSystem, directories := h.listMarkerDirectories()
	subdirectory, prefix := path.Split(prefix)
	for _, directory := range directories {
		names, _ := fileSystem.ListDirectory(filepath.Join(directory, subdirectory)) // An unreadable directory has no marker.
		markers = append(markers, slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })...)
	}
	slices.Sort(markers)
	return slices.Compact(markers)
}

// ReplaceMarker renames the marker previousName, or creates nextName if it cannot. It reports
// no error, because a missing marker means only that the machine gives no evidence.
func (h Host) ReplaceMarker(previousName, nextName string) {
	fileSystem, directories := h.listMarkerDirectories()
	for _, directory := range directories {
		previousPath, nextPath := filepath.Join(directory, previousName), filepath.Join(directory, nextName)
		if fileSystem.Rename(previousPath, nextPath) == nil {
			continue
		}
		_ = fileSystem.Remove(previousPath)
		_ = fileSystem.MakeDirectory(filepath.Dir(nextPath), 0o700) // It usually exists.
		if file, err := fileSystem.OpenFile(nextPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			_ = file.Close()
		}
	}
}
