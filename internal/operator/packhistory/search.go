package packhistory

import (
	"bytes"
	"path"
	"slices"
	"sync"

	"pollen/internal/operator"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/manifest"
)

// Files says where some contents have been published.
type Files struct {
	PackNames []string
	// Paths has their ascending paths in the output directory. A file under an embargo has only its pack's directory.
	Paths []string
}

// Index finds published files by their digests. It decodes each pack record once, and is safe for concurrent use.
type Index struct {
	directory *operator.Directory

	mutex sync.Mutex
	// indexed is the state of the last update. isComplete means that it has a readable record of every version up to its newest.
	indexed    *state.State
	isComplete bool
	versions   map[uint64]indexedVersion
	// locations has the digest 0 for the packs with files that have no digest.
	locations map[manifest.Digest]map[location]bool
}

type indexedVersion struct {
	// chunkHashes is the value of its record in state.State.Records.
	chunkHashes     []byte
	previousVersion uint64
}

type location struct{ packName, path string }

// NewIndex returns the Index of directory, whose log may grow.
func NewIndex(directory *operator.Directory) *Index {
	return &Index{directory: directory, versions: map[uint64]indexedVersion{}, locations: map[manifest.Digest]map[location]bool{}}
}

// FindFiles searches every version for files with one of digests. It returns
// no PackNames if a version has no readable record, so that any pack may have one.
func (x *Index) FindFiles(digests []manifest.Digest) (found Files) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.updateLocked()
	for _, digest := range append(slices.Clip(digests), 0) {
		for location := range x.locations[digest] {
			if found.PackNames = append(found.PackNames, location.packName); digest != 0 {
				found.Paths = append(found.Paths, path.Join(location.packName, location.path))
			}
		}
	}
	if _, hasNewest := x.versions[x.directory.Catalog().NewestVersion()]; !hasNewest || !x.isComplete { // A catalog can precede the log.
		found.PackNames = nil
	}
	slices.Sort(found.PackNames)
	slices.Sort(found.Paths)
	return Files{slices.Compact(found.PackNames), slices.Compact(found.Paths)}
}

// updateLocked adds the records that are new or have changed. Version numbers have gaps, so each record names its predecessor.
func (x *Index) updateLocked() {
	current := x.directory.State()
	if current == x.indexed {
		return
	}
	x.indexed, x.isComplete = current, true
	for _, version := range current.ListPackVersions() {
		if version > current.Catalog.NewestVersion() { // An interrupted command of an earlier release never signed it.
			break
		}
		chunkHashes := current.Records[state.FormatPackRecord(version)]
		if !bytes.Equal(x.versions[version].chunkHashes, chunkHashes) {
			record, table, err := readTable(x.directory, version)
			if err != nil {
				x.isComplete = false
				continue
			}
			x.addFilesLocked(record.PackName, table)
			x.versions[version] = indexedVersion{chunkHashes, record.GetPreviousVersion()}
		}
		previous := x.versions[version].previousVersion
		if _, hasPrevious := x.versions[previous]; !hasPrevious && previous != 0 && !x.directory.FollowsSkippedVersions(version) {
			x.isComplete = false
		}
	}
}

func (x *Index) addFilesLocked(packName string, table *manifest.Table) {
	for _, file := range table.Files {
		added := location{packName, file.Path}
		switch {
		case file.Digest == 0 && file.Size == 0:
			continue
		case file.Digest == 0:
			added.path = ""
		case file.IsEmbargoed():
			added.path = "(under embargo)"
		}
		if x.locations[file.Digest] == nil {
			x.locations[file.Digest] = map[location]bool{}
		}
		x.locations[file.Digest][added] = true
	}
}
