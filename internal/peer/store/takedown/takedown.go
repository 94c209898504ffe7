package takedown

import (
	"maps"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

const (
	takedownsFileName        = "takedowns.json"
	takedownVersionsFileName = "takedown-versions.json"
	takedownsFormat          = 1
	maxTakedownsFileSize     = 8 << 20
)

// Set lists the contents that the operator has taken down. They have selection.PreferRemove in every
// pack and version, whatever the member prefers.
type Set struct {
	// ID is reported in Status.TakedownsID once the files are deleted.
	ID      uint64            `json:"id"`
	Digests []manifest.Digest `json:"digests"`
	// Sizes has the size of each of Digests, in any order, or is empty if any is unknown.
	Sizes []int64 `json:"sizes,omitempty"`
	// Keys are the released ones, under which Digests lists the files that have had an embargo.
	Keys []embargo.Key `json:"keys,omitempty"`
	// CatalogIDs has the catalog.Takedown.ID of each takedown. Earlier releases stored none.
	CatalogIDs []uint32 `json:"catalog_ids,omitempty"`
	// Versions has, by pack name, the first version that no takedown outdates. It is stored in a file of its own.
	Versions map[string]uint64 `json:"-"`
}

type takedownsFile struct {
	Format int `json:"format"`
	Set
}

type takedownVersionsFile struct {
	Format   int               `json:"format"`
	Versions map[string]uint64 `json:"versions"` // by pack name
}

// Covers reports whether Digests, which must be ascending, has all of digests.
func (t Set) Covers(digests []manifest.Digest) bool {
	return !slices.ContainsFunc(digests, func(digest manifest.Digest) bool { return !t.HasDigest(digest) })
}

// HasDigest reports whether Digests, which must be ascending, has digest.
func (t Set) HasDigest(digest manifest.Digest) bool {
	_, isListed := slices.BinarySearch(t.Digests, digest)
	return isListed
}

// SelectDigests returns those of digests that are taken down.
func (t Set) SelectDigests(digests []manifest.Digest) []manifest.Digest {
	return slices.DeleteFunc(slices.Clone(digests), func(digest manifest.Digest) bool { return !t.HasDigest(digest) })
}

func (t Set) hasSameEntries(other Set) bool {
	return slices.Equal(t.Digests, other.Digests) && slices.Equal(t.CatalogIDs, other.CatalogIDs)
}

// IsEqual reports whether all fields are equal.
func (t Set) IsEqual(other Set) bool {
	hasSameDetails := slices.Equal(t.Sizes, other.Sizes) && slices.Equal(t.Keys, other.Keys) && maps.Equal(t.Versions, other.Versions)
	return t.ID == other.ID && t.hasSameEntries(other) && hasSameDetails
}

// Contains requires ascending Digests.
func (t Set) Contains(file manifest.File) bool {
	return file.IsListedIn(t.Digests)
}

// OverlapsPieces reports whether any of pieces has bytes of a file of l that is taken down.
func (t Set) OverlapsPieces(l *layout.Layout, pieces []int) bool {
	return slices.ContainsFunc(l.ListFiles(pieces), func(index int) bool { return t.Contains(l.Table.Files[index]) })
}

// GetPath returns the path of the stored Set, whose metadata changes with it.
func GetPath(l layout.Location) string {
	return filepath.Join(l.StateDirectory, takedownsFileName)
}

// Read returns none if the file is absent or damaged. purge.SetTakedowns then writes it again.
func Read(l layout.Location) Set {
	takedowns, _ := Load(l)
	return takedowns
}

// Load is Read, and also returns the error of fileio.LoadJSON.
func Load(l layout.Location) (Set, error) {
	var file takedownsFile
	if isIntact, err := fileio.LoadJSON(l.FS, GetPath(l), maxTakedownsFileSize, &file); !isIntact || file.Format != takedownsFormat {
		return Set{}, err
	}
	var versions takedownVersionsFile
	isIntact, err := fileio.LoadJSON(l.FS, getVersionsPath(l), maxTakedownsFileSize, &versions)
	if err != nil {
		return Set{}, err
	}
	if isIntact && versions.Format == takedownsFormat { // Otherwise Prepare sets them again.
		file.Versions = versions.Versions
	}
	return file.Set, nil
}

func getVersionsPath(l layout.Location) string {
	return filepath.Join(l.StateDirectory, takedownVersionsFileName)
}

// Write durably replaces the stored Set.
func Write(l layout.Location, takedowns Set) error {
	if takedowns.Versions != nil {
		if err := l.WriteJSON(getVersionsPath(l), takedownVersionsFile{takedownsFormat, takedowns.Versions}); err != nil {
			return err
		}
	}
	return l.WriteJSON(GetPath(l), takedownsFile{takedownsFormat, takedowns})
}

// Repair stores previous, the last argument of purge.SetTakedowns, again if reading it fails with a medium error.
func Repair(fileSystem disk.FS, stateDirectory string, previous Set) error {
	root := layout.Location{FS: fileSystem, StateDirectory: stateDirectory}
	if _, err := Load(root); !disk.IsMediumError(err) {
		return nil
	}
	return Write(root, previous)
}

// Prepare returns the argument of purge.SetTakedowns for digests and catalogIDs. Its ID is new unless those are
// the stored ones. If any of them is new, its Versions are packVersions, so that SelectFiles applies to the earlier ones.
func Prepare(fileSystem disk.FS, stateDirectory string, digests []manifest.Digest, packVersions map[string]uint64, catalogIDs ...uint32) (Set, error) {
	root := layout.Location{FS: fileSystem, StateDirectory: stateDirectory}
	stored, err := Load(root)
	if err != nil { // Without the stored ID, the next one could repeat an earlier one.
		return stored, err
	}
	next := Set{ID: stored.ID + 1, Digests: sorted.Unique(slices.Clone(digests)), CatalogIDs: catalogIDs, Versions: stored.Versions}
	hasNewID := stored.CatalogIDs != nil && slices.ContainsFunc(catalogIDs, func(id uint32) bool { return !slices.Contains(stored.CatalogIDs, id) })
	if needsVersions := hasNewID || !stored.Covers(digests) || stored.Versions == nil; len(digests) > 0 && needsVersions {
		next.Versions = packVersions
		return next, nil
	}
	if stored.hasSameEntries(next) {
		return stored, nil
	}
	return next, nil
}

// IsOutdated reports whether the version was already replaced when a takedown became due. It may
// then retain contents that the operator cannot name: of a table without digests, or of a lost version.
func (t Set) IsOutdated(v *layout.Version) bool {
	return v.IsRetired() && v.Header.Version < t.Versions[v.PackName]
}

// SelectFiles returns the indexes of the files of l that takedowns delete. Of an outdated
// version those are all that newest lacks. newest is nil while a version may yet import from them.
func SelectFiles(l *layout.Layout, takedowns Set, newest *layout.Layout) (files []int) {
	isOutdated, isPublished := len(takedowns.Digests) > 0 && newest != nil && takedowns.IsOutdated(l.Version), map[manifest.Digest]bool{}
	if isOutdated {
		for _, file := range newest.Table.Files {
			isPublished[file.Digest] = file.Digest != 0
		}
	}
	for index, file := range l.Table.Files {
		if takedowns.Contains(file) || isOutdated && !isPublished[file.Digest] {
			files = append(files, index)
		}
	}
	return files
}
