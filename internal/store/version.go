package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/disk"
	"pollen/internal/manifest"
)

const (
	versionPrefix = "pack-"
	partialPrefix = "partial-"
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
	header           manifest.Header
	directory        string // in the state directory
	partialDirectory string // in the output directory, so that renames stay on one volume
}

// newVersion takes versionPrefix or archivePrefix.
func (l location) newVersion(prefix string, header manifest.Header) *version {
	number := strconv.FormatUint(header.Version, 10)
	return &version{
		location:         l,
		header:           header,
		directory:        filepath.Join(l.stateDirectory, prefix+number),
		partialDirectory: filepath.Join(l.outputDirectory, DefaultStateName, partialPrefix+number),
	}
}

// listVersions returns the stored versions, oldest first.
func (l location) listVersions() ([]*version, error) { return l.listWithPrefix(versionPrefix) }

func (l location) listWithPrefix(prefix string) ([]*version, error) {
	names, err := l.ListDirectory(l.stateDirectory)
	if err != nil {
		return nil, err
	}
	var versions []*version
	for _, name := range names {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		if header, err := readHeader(l, filepath.Join(l.stateDirectory, name)); err == nil {
			versions = append(versions, l.newVersion(prefix, header))
		} else if !errors.Is(err, errNoHeader) {
			return nil, err
		}
	}
	slices.SortFunc(versions, func(a, b *version) int { return cmp.Compare(a.header.Version, b.header.Version) })
	return versions, nil
}

// addVersion durably makes header the newest version.
func (l location) addVersion(header manifest.Header) (*version, error) {
	versions, err := l.listVersions()
	if err != nil {
		return nil, err
	}
	added := l.newVersion(versionPrefix, header)
	if len(versions) > 0 {
		switch newest := versions[len(versions)-1].header; {
		case newest.Version == header.Version && newest.Root == header.Root:
			return added, nil
		case newest.Version >= header.Version:
			return nil, fmt.Errorf("%s holds version %d of a pack, which version %d with root %x cannot replace; use another directory",
				l.stateDirectory, newest.Version, header.Version, header.Root[:4])
		}
	}
	return added, added.writeHeader()
}

func (v *version) getStatePath(name string) string { return filepath.Join(v.directory, name) }

// getPartialPath names a file by its index, so no real name is ever extended.
func (v *version) getPartialPath(fileIndex int) string {
	return v.partialDirectory + string(filepath.Separator) + strconv.Itoa(fileIndex)
}

// readLayout loads the table file and verifies it against the header's root.
func (v *version) readLayout() (*layout, error) {
	encoded, err := disk.ReadFile(v, v.getStatePath(tableFileName), v.header.TableSize)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrTooLarge) {
		return nil, errNoTable
	} else if err != nil {
		return nil, err
	}
	layout, err := v.decodeLayout(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w intact: %w", errNoTable, err)
	}
	return layout, nil
}

func (v *version) decodeLayout(encoded []byte) (*layout, error) {
	table, err := manifest.DecodeTable(v.header, encoded)
	if err != nil {
		return nil, err
	}
	tree, err := table.BuildTree(v.header)
	if err != nil {
		return nil, err
	}
	return &layout{version: v, table: table, tree: tree}, nil
}

// removeFiles deletes the version's state and partial files.
func (v *version) removeFiles() error {
	if err := v.removeFlatDirectory(v.partialDirectory); err != nil {
		return err
	}
	return v.removeFlatDirectory(v.directory)
}

func (v *version) makePartialDirectory() error {
	return disk.MakeDirectories(v, v.partialDirectory, 0o777)
}
