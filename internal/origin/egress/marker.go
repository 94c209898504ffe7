package egress

import (
	"crypto/rand"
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

func (m marker) getName() string {
	return markerPrefix + m.Key + "-" + strconv.FormatUint(m.Sequence, 10)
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
	prefix := markerPrefix + key + "-"
	for _, name := range machine.ListMarkers(prefix) {
		if sequence, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64); err == nil && sequence > found.Sequence {
			found = marker{key, sequence}
		}
	}
	return found
}

// replaceMarker can fail unnoticed, because a missing marker only raises the next process's count.
func replaceMarker(machine host.Host, previous, next marker) {
	machine.ReplaceMarker(previous.getName(), next.getName())
}
