package operator

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/changelog"
)

const (
	// maxBootTimeDifference allows for a slow reading of the two clocks, and is less than any restore takes.
	maxBootTimeDifference = 2 * time.Second
	markerSize            = 8
)

// marker is a file outside the operator directory. It exists only while the entry that it names is the newest.
// A disk image or a bucket's failover can roll a log back without a trace. So a command continues a local log's epoch, or any log's
// range of member numbers, only if it can delete the marker, and otherwise starts a new one.
//
// An image of the whole machine may have the markers too. So a marker has the wall clock minus the time since boot. A reboot
// changes that, and so does the correction of the clock after a restore of the machine's memory.
type marker struct {
	machine    host.Host
	fileSystem disk.FS
	path       string
}

func (d *Directory) getMarker(purpose string, id changelog.ID) marker {
	fileSystem, directory := d.machine.VolatileDirectory()
	name := sha256.Sum256(fmt.Append(nil, id, d.machine.ReadBootID())) // Other users must not learn the ID.
	return marker{d.machine, fileSystem, filepath.Join(directory, fmt.Sprint("pollen-operator-", os.Geteuid()), fmt.Sprintf("%s-%x", purpose, name[:16]))}
}

func (m marker) readBootTime() time.Time {
	if m.machine.VolatileFileSystem != nil && m.machine.Clock == nil { // A simulation has a wall clock of its own.
		return time.Unix(0, 0)
	}
	return m.machine.WallTime().Add(-m.machine.LocalTime())
}

// getEpochMarker returns the marker of the head of chain. The writer of the next entry deletes it.
func (d *Directory) getEpochMarker(chain *changelog.Chain) marker {
	return d.getMarker("epoch", chain.Head().ID)
}

// getRangeMarker returns the marker of the last member number of current. The command that issues the next number deletes it.
func (d *Directory) getRangeMarker(current *state.State) marker {
	return d.getMarker("members", current.Revisions[state.MembersRevision])
}

// claim deletes the marker, and reports whether this boot has created it.
func (m marker) claim() bool {
	encoded, _ := disk.ReadFile(m.fileSystem, m.path, markerSize) // It is empty after an error.
	if m.fileSystem.Remove(m.path) != nil || len(encoded) != markerSize {
		return false
	}
	return m.readBootTime().Sub(time.UnixMilli(int64(binary.BigEndian.Uint64(encoded)))).Abs() < maxBootTimeDifference
}

// create ignores a failure, after which the next command starts an epoch or a range.
func (m marker) create() {
	_ = m.fileSystem.MakeDirectory(filepath.Dir(m.path), 0o700) // It usually exists.
	if file, err := m.fileSystem.OpenFile(m.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		_, _ = file.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(m.readBootTime().UnixMilli())), 0)
		_ = file.Close()
	}
}

// markNewest records that no copy of the directory's log has more entries.
func (d *Directory) markNewest() {
	own := d.own.Load()
	if d.getRangeMarker(&own.State).create(); d.isLogLocal() {
		d.getEpochMarker(own.Chain).create()
	}
}
