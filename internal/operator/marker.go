package operator

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/changelog"
)

// marker is an empty file outside the disk, which no restore brings back. It names an entry, and exists only
// while nothing has followed that entry. A local log may be a restored disk image, which nothing on that disk
// shows, so it continues its epoch and its range of member numbers only if it can delete their markers.
type marker struct {
	fileSystem disk.FS
	path       string
}

func (d *Directory) getMarker(purpose string, id changelog.ID) marker {
	fileSystem, directory := host.Host{VolatileFileSystem: d.volatileFileSystem}.VolatileDirectory()
	name := sha256.Sum256(fmt.Append(nil, id)) // Other users must not learn the ID.
	return marker{fileSystem, filepath.Join(directory, fmt.Sprint("pollen-operator-", os.Geteuid()), fmt.Sprintf("%s-%x", purpose, name[:16]))}
}

// getEpochMarker returns the marker that any entry after chain ends.
func (d *Directory) getEpochMarker(chain *changelog.Chain) marker {
	return d.getMarker("epoch", chain.Head().ID)
}

// getRangeMarker returns the marker that any member number after those of current ends.
func (d *Directory) getRangeMarker(current *state.State) marker {
	return d.getMarker("members", current.Revisions[state.MembersRevision])
}

// claim deletes the marker, and reports whether it existed.
func (m marker) claim() bool { return m.fileSystem.Remove(m.path) == nil }

// create ignores a failure, after which the next command starts an epoch or a range.
func (m marker) create() {
	_ = m.fileSystem.MakeDirectory(filepath.Dir(m.path), 0o700) // It usually exists.
	if file, err := m.fileSystem.OpenFile(m.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = file.Close()
	}
}

// markNewest records that no copy of the directory's log has more entries. A bucket needs no marker.
func (d *Directory) markNewest() {
	if own := d.own.Load(); d.isLogLocal() {
		d.getEpochMarker(own.Chain).create()
		d.getRangeMarker(&own.State).create()
	}
}
