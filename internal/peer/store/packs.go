package store

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/films"
	"pollen/internal/protocol/manifest"
)

// Several packs share one state directory and one output directory. A named pack has its state
// below packsDirectoryName, and its name is prefixed to every path of its table.
const (
	packsDirectoryName = "packs"
	// inactiveMarkerName is an empty file in the state of a pack that the member no longer gets.
	inactiveMarkerName = "inactive"
)

func (l location) selectPack(name string) location {
	l.packName = name
	return l
}

func (l location) getPackDirectory() string {
	if l.packName == "" {
		return l.stateDirectory
	}
	return filepath.Join(l.stateDirectory, packsDirectoryName, l.packName)
}

// listPacks returns the default pack, which may have no version, and every named one.
func (l location) listPacks() ([]location, error) {
	names, err := l.ListDirectory(filepath.Join(l.stateDirectory, packsDirectoryName))
	packs := []location{l.selectPack("")}
	for _, name := range names {
		if manifest.CheckPackName(name) == nil {
			packs = append(packs, l.selectPack(name))
		}
	}
	return packs, ignoreNotExist(err)
}

// listAllVersions returns the versions of every pack.
func (l location) listAllVersions() (all []*version, err error) {
	packs, err := l.listPacks()
	for _, pack := range packs {
		versions, listErr := pack.listVersions()
		all, err = append(all, versions...), errors.Join(err, listErr)
	}
	return all, err
}

func (l location) getInactiveMarkerPath() string {
	return filepath.Join(l.getPackDirectory(), inactiveMarkerName)
}

func (l location) isInactive() bool {
	isInactive, _ := l.isRegularFile(l.getInactiveMarkerPath()) // false after an error
	return isInactive
}

// listNewestVersions returns the newest version of each pack that the member still gets, by name.
func listNewestVersions(fileSystem disk.FS, stateDirectory, outputDirectory string) (newest []*version, err error) {
	location, err := readLocation(fileSystem, stateDirectory)
	if outputDirectory != "" {
		location.outputDirectory = outputDirectory
	}
	var versions []*version
	if err == nil {
		versions, err = location.listAllVersions()
	}
	for index, version := range versions {
		if !version.isInactive() && (index == len(versions)-1 || versions[index+1].packName != version.packName) {
			newest = append(newest, version)
		}
	}
	if err = ignoreNotExist(err); err == nil && len(newest) == 0 {
		err = ErrNoPack
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", stateDirectory, err)
	}
	return newest, nil
}

// readActiveLayouts returns location.readActiveLayout for each pack that the member still gets. A pack that
// has no file table yet has an empty one, unless it is the default pack and the only one.
func readActiveLayouts(fileSystem disk.FS, stateDirectory string) (layouts []*layout, err error) {
	versions, err := listNewestVersions(fileSystem, stateDirectory, "")
	for _, version := range versions {
		switch active, err := version.readActiveLayout(); {
		case err == nil:
			layouts = append(layouts, active)
		case !errors.Is(err, errNoTable):
			return nil, err
		case version.packName != "":
			layouts = append(layouts, &layout{version: version, table: &manifest.Table{Directories: []string{version.packName}}})
		case len(versions) > 1:
			layouts = append(layouts, &layout{version: version, table: new(manifest.Table)})
		}
	}
	if err == nil && len(layouts) == 0 {
		err = errNoTable
	}
	return layouts, err
}

// SetActivePacks marks every named pack in stateDirectory that is not in names as one that the
// member no longer gets. Its files stay and are moved with the others, but are neither listed
// nor verified. Open undoes that. It returns the stored versions of those packs.
func SetActivePacks(fileSystem disk.FS, stateDirectory string, names []string) (inactive []manifest.Header, err error) {
	packs, err := location{FS: fileSystem, stateDirectory: stateDirectory}.listPacks()
	for _, pack := range packs[1:] {
		if !slices.ContainsFunc(names, func(name string) bool { return manifest.IsSameName(name, pack.packName) }) {
			versions, listErr := pack.listVersions()
			for _, version := range versions {
				inactive = append(inactive, version.header)
			}
			err = errors.Join(err, listErr, pack.createEmptyFile(pack.getInactiveMarkerPath()))
		}
	}
	return inactive, err
}

// prefixPaths puts the entries of table below the directory of the pack.
func (l location) prefixPaths(table *manifest.Table) {
	if l.packName == "" {
		return
	}
	for index, file := range table.Files {
		table.Files[index].Path = path.Join(l.packName, file.Path)
	}
	for index, directory := range table.Directories {
		table.Directories[index] = path.Join(l.packName, directory)
	}
}

// rankFiles applies the operator's order, whose patterns omit the pack's name.
func (l *layout) rankFiles(order []string) []int {
	files := slices.Clone(l.table.Files)
	for index, file := range files {
		files[index].Path = strings.TrimPrefix(file.Path, l.packName+"/")
	}
	return films.RankFiles(files, order)
}
