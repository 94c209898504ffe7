package egress

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"pollen/internal/platform/host"
)

const markerPrefix = "pollen-egress-"

// marker names an empty file in the machine's volatile directory, which is renamed after each
// write of an account. A file system snapshot restores the account's file with its ID, but not
// the marker. The zero value names no file.
type marker struct {
	Key      string `cbor:"1,keyasint,omitempty"`
	Sequence uint64 `cbor:"2,keyasint,omitempty"`
}

func (m marker) getPath(directory string) string {
	return filepath.Join(directory, markerPrefix+m.Key+"-"+strconv.FormatUint(m.Sequence, 10))
}

// getSuccessor returns the marker of the next write.
func (m marker) getSuccessor() marker {
	if m.Key == "" {
		m.Key = rand.Text()
	}
	return marker{m.Key, m.Sequence + 1}
}

// findMarker returns the newest marker with key on machine, or the zero value.
func findMarker(machine host.Host, key string) (found marker) {
	fileSystem, directory := machine.VolatileDirectory()
	names, _ := fileSystem.ListDirectory(directory) // An unreadable directory has no marker.
	for _, name := range names {
		suffix, hasKey := strings.CutPrefix(name, markerPrefix+key+"-")
		if sequence, err := strconv.ParseUint(suffix, 10, 64); hasKey && err == nil && sequence > found.Sequence {
			found = marker{key, sequence}
		}
	}
	return found
}

// replaceMarker ignores errors, because a missing marker only raises the next process's count.
func replaceMarker(machine host.Host, previous, next marker) {
	fileSystem, directory := machine.VolatileDirectory()
	if fileSystem.Rename(previous.getPath(directory), next.getPath(directory)) == nil {
		return
	}
	_ = fileSystem.Remove(previous.getPath(directory))
	if file, err := fileSystem.OpenFile(next.getPath(directory), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = file.Close()
	}
}
