package layout

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
)

// The marker tells the output directory from an empty mount point, or from a new directory of the same name. Its file is
// markerLine and the two paths of a Marker, each preceded by a NUL byte. It is empty if the disk was full.
const (
	markerLine    = "pollen marker %d\n"
	markerFormat  = 2
	maxMarkerSize = 2 * maxOutputPathSize
)

// Marker is the contents of the file MarkerFileName.
type Marker struct {
	Format int
	// StateDirectory owns the partial files. It is relative if it is in the output directory.
	StateDirectory string
	// OutputDirectory is where the marker was written. It differs once the member has moved the directory.
	OutputDirectory string
}

// NewMarker returns the marker that claims the output directory for the state directory.
func (l Location) NewMarker() Marker {
	if l.IsStateInOutput() {
		return Marker{markerFormat, filepath.Base(l.StateDirectory), l.OutputDirectory}
	}
	return Marker{markerFormat, l.StateDirectory, l.OutputDirectory}
}

// ReadMarker returns the zero value if the file is absent, unreadable, empty or damaged.
func (l Location) ReadMarker() Marker {
	marker, _ := l.LoadMarker()
	return marker
}

// LoadMarker is ReadMarker with the error of a failed read.
func (l Location) LoadMarker() (Marker, error) {
	contents, readErr := disk.ReadFile(l, l.GetReservedPath(MarkerFileName), maxMarkerSize)
	var format int
	fields := strings.Split(string(contents), "\x00")
	if _, err := fmt.Sscanf(fields[0], markerLine, &format); err != nil || len(fields) != 3 {
		return Marker{}, readErr
	}
	return Marker{format, fields[1], fields[2]}, readErr
}

// OverwriteMarker durably writes NewMarker into the existing marker file.
func (l Location) OverwriteMarker() error {
	marker := l.NewMarker()
	contents := []byte(strings.Join([]string{fmt.Sprintf(markerLine, marker.Format), marker.StateDirectory, marker.OutputDirectory}, "\x00"))
	return fileio.UseFile(l.FS, l.GetReservedPath(MarkerFileName), os.O_WRONLY, 0, func(file disk.File) error {
		return errors.Join(file.Truncate(int64(len(contents))), disk.WriteAndSync(file, contents, 0))
	})
}
