package layout

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

const (
	versionPrefix = "pack-"
	// PartialPrefix starts the name of each partial directory.
	PartialPrefix = "partial-"
)

// The files in a version's directory.
const (
	HeaderFileName = "header"
	RecordFileName = "record"
	SpoolFileName  = "spool"
	TableFileName  = "table"
	// RetiredFileName has the time at which a later version took over.
	RetiredFileName = "retired"
	// DecryptionLogName exists while a batch of extents is decrypted in place.
	DecryptionLogName = "decryption"
	// CompletedMarkerName is empty, and exists once the version has been complete.
	CompletedMarkerName = "completed"
	// TrimmingMarkerName is empty, and exists while partial files may have the bytes of deleted pieces.
	TrimmingMarkerName = "trimming"
)

// ErrNoTable reports that a version's table file is absent or damaged.
var ErrNoTable = errors.New("the file table has not been received")

// Version is the stored state of one version of the pack.
type Version struct {
	Location
	Header manifest.Header
	// Generation orders the versions as this member received them. It equals
	// Header.Version unless that has failed to increase.
	Generation       uint64
	Directory        string // in the state directory
	PartialDirectory string // in the output directory, so that renames stay on one volume

	wasRetired bool // when it was listed, so that no later I/O error makes it active again
}

// NewVersion returns the paths of the version with generation, and a zero Header. It does no I/O.
func (l Location) NewVersion(generation uint64) *Version {
	number := strconv.FormatUint(generation, 10)
	partialName := PartialPrefix + number
	if l.PackName != "" {
		partialName += "-" + l.PackName
	}
	return &Version{
		Location:         l,
		Generation:       generation,
		Directory:        filepath.Join(l.GetPackDirectory(), versionPrefix+number),
		PartialDirectory: l.GetReservedPath(partialName),
	}
}

// ListVersions returns the pack's versions, oldest first. The last is the current one.
func (l Location) ListVersions() ([]*Version, error) {
	versions, _, err := l.ReadVersions()
	return versions, err
}

// ReadVersions is ListVersions, and also reports whether a later version has no intact header.
func (l Location) ReadVersions() (versions []*Version, isNewestDamaged bool, err error) {
	names, err := l.ListDirectory(l.GetPackDirectory())
	if err != nil {
		return nil, false, fileio.IgnoreNotExist(err)
	}
	var newestGeneration uint64
	for _, name := range names {
		number, hasPrefix := strings.CutPrefix(name, versionPrefix)
		generation, err := strconv.ParseUint(number, 10, 64)
		if err != nil || !hasPrefix {
			continue
		}
		stored := l.NewVersion(generation)
		newestGeneration = max(newestGeneration, generation)
		stored.Header, err = readHeader(l, stored.Directory)
		if err == nil {
			stored.wasRetired, err = fileio.IsRegularFile(l.FS, stored.GetStatePath(RetiredFileName))
		}
		if err == nil {
			versions = append(versions, stored)
		} else if !errors.Is(err, errNoHeader) {
			return nil, false, err
		}
	}
	slices.SortStableFunc(versions, func(a, b *Version) int { return cmp.Compare(a.Generation, b.Generation) })
	return versions, newestGeneration > 0 && (len(versions) == 0 || versions[len(versions)-1].Generation < newestGeneration), nil
}

// ReadActiveLayout returns the newest version that has a record, and so describes the files.
// It is not the newest version while the file table of a correction is arriving.
func (l Location) ReadActiveLayout() (*Layout, error) {
	versions, err := l.ListVersions()
	if err != nil {
		return nil, err
	}
	for _, version := range slices.Backward(versions) {
		if version.HasMarker(RecordFileName) {
			return version.ReadLayout()
		}
	}
	return nil, ErrNoTable
}

// ReadVersion returns the version number of the header that was last opened in
// stateDirectory, or zero if there is none or it is unreadable.
func ReadVersion(fileSystem disk.FS, stateDirectory, packName string) uint64 {
	versions, _ := Location{FS: fileSystem, StateDirectory: stateDirectory, PackName: packName}.ListVersions()
	if len(versions) == 0 {
		return 0
	}
	return versions[len(versions)-1].Header.Version
}

// AddVersion durably makes header the newest version.
func (l Location) AddVersion(header manifest.Header) (*Version, error) {
	versions, err := l.ListVersions()
	if err != nil {
		return nil, err
	}
	generation := header.Version
	if len(versions) > 0 {
		newest := versions[len(versions)-1]
		if newest.Header.Version == header.Version && newest.Header.Root == header.Root && !newest.IsRetired() {
			newest.Header = header
			return newest, nil
		}
		generation = max(generation, newest.Generation+1)
	}
	added := l.NewVersion(generation)
	added.Header = header
	return added, added.WriteHeader()
}

// GetStatePath returns the path of the file called name in the version's directory.
func (v *Version) GetStatePath(name string) string { return filepath.Join(v.Directory, name) }

// GetPartialPath names a file by its index, so no final path is ever extended.
func (v *Version) GetPartialPath(fileIndex int) string {
	return v.PartialDirectory + string(filepath.Separator) + strconv.Itoa(fileIndex)
}

// ReadLayout loads the table file and verifies it against the header's root.
func (v *Version) ReadLayout() (*Layout, error) {
	if cached := v.Cache.FindLayout(v); cached != nil && v.HasMarker(TableFileName) {
		return cached, nil
	}
	encoded, err := disk.ReadFile(v, v.GetStatePath(TableFileName), v.Header.TableSize)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrTooLarge) {
		return nil, ErrNoTable
	} else if err != nil {
		return nil, err
	}
	keys, err := v.ReadEmbargoKeys()
	if err != nil {
		return nil, err
	}
	layout, err := v.DecodeLayout(encoded, keys)
	if err != nil {
		return nil, fmt.Errorf("%w intact: %w", ErrNoTable, err)
	}
	return layout, nil
}

// DecodeLayout verifies an encoded table against the header's root, and reveals the paths that keys unlock.
func (v *Version) DecodeLayout(encoded []byte, keys []embargo.Key) (*Layout, error) {
	table, err := manifest.DecodeTable(v.Header, encoded, keys...)
	if err != nil {
		return nil, err
	}
	tree, err := table.BuildTree(v.Header)
	if err != nil {
		return nil, err
	}
	v.prefixPaths(table)
	return &Layout{Version: v, Table: table, Tree: tree}, nil
}

// WriteLayout verifies the start of the stream and stores it as the table file.
func (v *Version) WriteLayout(stream []byte) (*Layout, error) {
	keys, err := v.ReadEmbargoKeys()
	if err != nil {
		return nil, err
	}
	layout, err := v.DecodeLayout(stream, keys)
	if err != nil {
		return nil, err
	}
	if err := disk.ReplaceFile(v, v.GetStatePath(TableFileName), layout.Table.Encode(), 0o600); err != nil {
		return nil, err
	}
	v.Cache.AddLayout(layout)
	return layout, nil
}

// MakePartialDirectory creates no parent, which may be on a drive that has just been unplugged.
func (v *Version) MakePartialDirectory() error {
	if _, err := v.Lstat(filepath.Dir(v.PartialDirectory)); err != nil {
		return cmp.Or(v.FindOutput(), err)
	}
	if err := v.MakeDirectory(v.PartialDirectory, 0o777); err != nil {
		if info, _ := v.Lstat(v.PartialDirectory); info.Type.IsDir() {
			return nil
		}
		return err
	}
	return v.SyncDirectory(filepath.Dir(v.PartialDirectory))
}

// PreparePartialDirectory is MakePartialDirectory for a directory that a killed process
// may have created.
func (v *Version) PreparePartialDirectory() error {
	return errors.Join(v.MakePartialDirectory(), fileio.SyncParents(v.FS, v.PartialDirectory, filepath.Dir(v.PartialDirectory)))
}

// HasMarker reports whether the version's directory has a file called name. It is false after an error.
func (v *Version) HasMarker(name string) bool {
	_, err := v.Lstat(v.GetStatePath(name))
	return err == nil
}

// CreateMarker durably creates the empty file called name in the version's directory.
func (v *Version) CreateMarker(name string) error {
	if err := fileio.UseFile(v.FS, v.GetStatePath(name), os.O_WRONLY|os.O_CREATE, 0o600, disk.File.Sync); err != nil {
		return err
	}
	return v.SyncDirectory(v.Directory)
}

// IsRetired reports whether the handover to a later version is complete. The version then owns no final path.
func (v *Version) IsRetired() bool { return v.wasRetired || v.HasMarker(RetiredFileName) }

// ListSuperseded returns the other stored versions, oldest first.
func (v *Version) ListSuperseded() ([]*Version, error) {
	versions, err := v.ListVersions()
	return slices.DeleteFunc(versions, func(other *Version) bool { return other.Directory == v.Directory }), err
}

// ListRetainedFiles returns the paths of the files that may be deleted to free space.
func (v *Version) ListRetainedFiles() []string {
	if !v.IsRetired() {
		return nil
	}
	return fileio.ListEntryPaths(v.FS, v.PartialDirectory)
}

// GetSpaceReserve returns the free bytes below which retained files are deleted.
func (v *Version) GetSpaceReserve() int64 {
	return min(max(v.Header.TotalSize/space.SpaceReserveRatio, space.MinFreeBytes), space.MaxFreeBytes)
}

// ReadLayouts returns the layouts of those versions that have a file table.
func ReadLayouts(versions []*Version) ([]*Layout, error) {
	var layouts []*Layout
	for _, version := range versions {
		layout, err := version.ReadLayout()
		if err == nil {
			layouts = append(layouts, layout)
		} else if !errors.Is(err, ErrNoTable) {
			return nil, err
		}
	}
	return layouts, nil
}
