package store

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

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

const (
	versionPrefix = "pack-"
	partialPrefix = "partial-"
	// archivePrefix names a version that an earlier release reduced to a spool.
	archivePrefix = "archive-"

	headerFileName = "header"
	recordFileName = "record"
	spoolFileName  = "spool"
	tableFileName  = "table"
)

// errNoTable reports that a version's table file is absent or damaged.
var errNoTable = errors.New("the file table has not been received")

// version is the stored state of one version of the pack.
type version struct {
	location
	header manifest.Header
	// generation orders the versions as this member received them. It equals
	// header.Version unless that has failed to increase.
	generation       uint64
	directory        string // in the state directory
	partialDirectory string // in the output directory, so that renames stay on one volume
}

// newVersion takes versionPrefix or archivePrefix.
func (l location) newVersion(prefix string, generation uint64) *version {
	number := strconv.FormatUint(generation, 10)
	partialName := partialPrefix + number
	if l.packName != "" {
		partialName += "-" + l.packName
	}
	return &version{
		location:         l,
		generation:       generation,
		directory:        filepath.Join(l.getPackDirectory(), prefix+number),
		partialDirectory: l.getReservedPath(partialName),
	}
}

// listVersions returns the pack's versions, oldest first. The last is the current one.
func (l location) listVersions() ([]*version, error) {
	versions, _, err := l.readVersions()
	return versions, err
}

// readVersions is listVersions, and also reports whether a later version has no intact header.
func (l location) readVersions() (versions []*version, isNewestDamaged bool, err error) {
	names, err := l.ListDirectory(l.getPackDirectory())
	if err != nil {
		return nil, false, ignoreNotExist(err)
	}
	var newestGeneration uint64
	for _, name := range names {
		prefix := strings.TrimRight(name, "0123456789")
		generation, err := strconv.ParseUint(name[len(prefix):], 10, 64)
		if err != nil || prefix != versionPrefix && prefix != archivePrefix {
			continue
		}
		stored := l.newVersion(prefix, generation)
		newestGeneration = max(newestGeneration, generation)
		stored.header, err = readHeader(l, stored.directory)
		if err == nil {
			versions = append(versions, stored)
		} else if !errors.Is(err, errNoHeader) {
			return nil, false, err
		}
	}
	slices.SortStableFunc(versions, func(a, b *version) int { return cmp.Compare(a.generation, b.generation) })
	return versions, newestGeneration > 0 && (len(versions) == 0 || versions[len(versions)-1].generation < newestGeneration), nil
}

// readActiveLayout returns the newest version that has a record, and so describes the files.
// It is not the newest version while the file table of a correction is arriving.
func (l location) readActiveLayout() (*layout, error) {
	versions, err := l.listVersions()
	if err != nil {
		return nil, err
	}
	for _, version := range slices.Backward(versions) {
		if version.hasMarker(recordFileName) {
			return version.readLayout()
		}
	}
	return nil, errNoTable
}

// ReadVersion returns the version number of the header that was last opened in
// stateDirectory, or zero if there is none or it is unreadable.
func ReadVersion(fileSystem disk.FS, stateDirectory, packName string) uint64 {
	versions, _ := location{FS: fileSystem, stateDirectory: stateDirectory, packName: packName}.listVersions()
	if len(versions) == 0 {
		return 0
	}
	return versions[len(versions)-1].header.Version
}

// addVersion durably makes header the newest version.
func (l location) addVersion(header manifest.Header) (*version, error) {
	versions, err := l.listVersions()
	if err != nil {
		return nil, err
	}
	generation := header.Version
	if len(versions) > 0 {
		newest := versions[len(versions)-1]
		if newest.header.Version == header.Version && newest.header.Root == header.Root && !newest.isRetired() {
			newest.header = header
			return newest, nil
		}
		generation = max(generation, newest.generation+1)
	}
	added := l.newVersion(versionPrefix, generation)
	added.header = header
	return added, added.writeHeader()
}

func (v *version) getStatePath(name string) string { return filepath.Join(v.directory, name) }

// getPartialPath names a file by its index, so no final path is ever extended.
func (v *version) getPartialPath(fileIndex int) string {
	return v.partialDirectory + string(filepath.Separator) + strconv.Itoa(fileIndex)
}

// readLayout loads the table file and verifies it against the header's root.
func (v *version) readLayout() (*layout, error) {
	if cached := v.cache.findLayout(v); cached != nil && v.hasMarker(tableFileName) {
		return cached, nil
	}
	encoded, err := disk.ReadFile(v, v.getStatePath(tableFileName), v.header.TableSize)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrTooLarge) {
		return nil, errNoTable
	} else if err != nil {
		return nil, err
	}
	keys, err := v.readEmbargoKeys()
	if err != nil {
		return nil, err
	}
	layout, err := v.decodeLayout(encoded, keys)
	if err != nil {
		return nil, fmt.Errorf("%w intact: %w", errNoTable, err)
	}
	return layout, nil
}

func (v *version) decodeLayout(encoded []byte, keys []embargo.Key) (*layout, error) {
	table, err := manifest.DecodeTable(v.header, encoded, keys...)
	if err != nil {
		return nil, err
	}
	tree, err := table.BuildTree(v.header)
	if err != nil {
		return nil, err
	}
	v.prefixPaths(table)
	return &layout{version: v, table: table, tree: tree}, nil
}

// writeLayout verifies the start of the stream and stores it as the table file.
func (v *version) writeLayout(stream []byte) (*layout, error) {
	keys, err := v.readEmbargoKeys()
	if err != nil {
		return nil, err
	}
	layout, err := v.decodeLayout(stream, keys)
	if err != nil {
		return nil, err
	}
	if err := disk.ReplaceFile(v, v.getStatePath(tableFileName), layout.table.Encode(), 0o600); err != nil {
		return nil, err
	}
	v.cache.addLayout(layout)
	return layout, nil
}

// makePartialDirectory creates no parent, which may be on a drive that has just been unplugged.
func (v *version) makePartialDirectory() error {
	if _, err := v.Lstat(filepath.Dir(v.partialDirectory)); err != nil {
		return cmp.Or(v.findOutput(), err)
	}
	if err := v.MakeDirectory(v.partialDirectory, 0o777); err != nil {
		if info, _ := v.Lstat(v.partialDirectory); info.Type.IsDir() {
			return nil
		}
		return err
	}
	return v.SyncDirectory(filepath.Dir(v.partialDirectory))
}

// preparePartialDirectory is makePartialDirectory for a directory that a killed process
// may have created.
func (v *version) preparePartialDirectory() error {
	return errors.Join(v.makePartialDirectory(), v.syncParents(v.partialDirectory, filepath.Dir(v.partialDirectory)))
}

func (v *version) hasMarker(name string) bool {
	_, err := v.Lstat(v.getStatePath(name))
	return err == nil
}

func (v *version) createMarker(name string) error {
	if err := v.useFileAt(v.getStatePath(name), os.O_WRONLY|os.O_CREATE, 0o600, disk.File.Sync); err != nil {
		return err
	}
	return v.SyncDirectory(v.directory)
}
