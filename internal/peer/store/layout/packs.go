package layout

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// Several packs share one state directory and one output directory. A named pack has its state
// below packsDirectoryName, and its name is prefixed to every path of its table.
const (
	packsDirectoryName = "packs"
	// inactiveMarkerName is an empty file in the state of a pack that the member no longer gets.
	inactiveMarkerName = "inactive"
)

// SelectPack returns l for the pack called name, or for the default pack if name is empty.
func (l Location) SelectPack(name string) Location {
	l.PackName = name
	return l
}

// GetPackDirectory returns the directory of the pack's state.
func (l Location) GetPackDirectory() string {
	if l.PackName == "" {
		return l.StateDirectory
	}
	return filepath.Join(l.StateDirectory, packsDirectoryName, l.PackName)
}

// GetRulesPath returns the path of the member's preferences for the pack, whose metadata changes with them.
func (l Location) GetRulesPath() string { return filepath.Join(l.GetPackDirectory(), "selection.json") }

// ListPacks returns the default pack, which may have no version, and every named one.
func (l Location) ListPacks() ([]Location, error) {
	names, err := l.ListDirectory(filepath.Join(l.StateDirectory, packsDirectoryName))
	packs := []Location{l.SelectPack("")}
	for _, name := range names {
		if manifest.CheckPackName(name) == nil {
			packs = append(packs, l.SelectPack(name))
		}
	}
	return packs, fileio.IgnoreNotExist(err)
}

// ListAllVersions returns the versions of every pack.
func (l Location) ListAllVersions() (all []*Version, err error) {
	packs, err := l.ListPacks()
	for _, pack := range packs {
		versions, listErr := pack.ListVersions()
		all, err = append(all, versions...), errors.Join(err, listErr)
	}
	return all, err
}

// GetInactiveMarkerPath returns the path of the empty file that SetActivePacks creates.
func (l Location) GetInactiveMarkerPath() string {
	return filepath.Join(l.GetPackDirectory(), inactiveMarkerName)
}

// IsInactive reports whether the member no longer gets the pack.
func (l Location) IsInactive() bool {
	isInactive, _ := fileio.IsRegularFile(l.FS, l.GetInactiveMarkerPath()) // false after an error
	return isInactive
}

// ListNewestVersions returns the newest version of each pack that the member still gets, by name.
func ListNewestVersions(fileSystem disk.FS, stateDirectory, outputDirectory string) (newest []*Version, err error) {
	location, err := ReadLocation(fileSystem, stateDirectory)
	if outputDirectory != "" {
		location.OutputDirectory = outputDirectory
	}
	var versions []*Version
	if err == nil {
		versions, err = location.ListAllVersions()
	}
	for index, version := range versions {
		if !version.IsInactive() && (index == len(versions)-1 || versions[index+1].PackName != version.PackName) {
			newest = append(newest, version)
		}
	}
	if err = fileio.IgnoreNotExist(err); err == nil && len(newest) == 0 {
		err = ErrNoPack
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", stateDirectory, err)
	}
	return newest, nil
}

// ReadActiveLayouts returns location.ReadActiveLayout for each pack that the member still gets. A pack that
// has no file table yet has an empty one, unless it is the default pack and the only one.
func ReadActiveLayouts(fileSystem disk.FS, stateDirectory string) (layouts []*Layout, err error) {
	versions, err := ListNewestVersions(fileSystem, stateDirectory, "")
	for _, version := range versions {
		switch active, err := version.ReadActiveLayout(); {
		case err == nil:
			layouts = append(layouts, active)
		case !errors.Is(err, ErrNoTable):
			return nil, err
		case version.PackName != "":
			layouts = append(layouts, &Layout{Version: version, Table: &manifest.Table{Directories: []string{version.PackName}}})
		case len(versions) > 1:
			layouts = append(layouts, &Layout{Version: version, Table: new(manifest.Table)})
		}
	}
	if err == nil && len(layouts) == 0 {
		err = ErrNoTable
	}
	return layouts, err
}

// IsUnlisted reports whether l is the empty layout that ReadActiveLayouts returns for a pack without a file table.
func (l *Layout) IsUnlisted() bool { return l.Tree == nil }

// SetActivePacks marks every named pack in stateDirectory that is not in names as one that the
// member no longer gets. Its files stay and are moved with the others, but are neither listed
// nor verified. Open undoes that. It returns the stored versions of those packs.
func SetActivePacks(fileSystem disk.FS, stateDirectory string, names []string) (inactive []manifest.Header, err error) {
	packs, err := Location{FS: fileSystem, StateDirectory: stateDirectory}.ListPacks()
	for _, pack := range packs[1:] {
		if !slices.ContainsFunc(names, func(name string) bool { return manifest.IsSameName(name, pack.PackName) }) {
			versions, listErr := pack.ListVersions()
			for _, version := range versions {
				inactive = append(inactive, version.Header)
			}
			err = errors.Join(err, listErr, fileio.CreateEmptyFile(pack.FS, pack.GetInactiveMarkerPath()))
		}
	}
	return inactive, err
}

// prefixPaths puts the entries of table below the directory of the pack.
func (l Location) prefixPaths(table *manifest.Table) {
	if l.PackName == "" {
		return
	}
	for index, file := range table.Files {
		table.Files[index].Path = path.Join(l.PackName, file.Path)
	}
	for index, directory := range table.Directories {
		table.Directories[index] = path.Join(l.PackName, directory)
	}
}

// ErrNoPack reports a directory that is not the state directory of a store.
var ErrNoPack = errors.New("no pack has been joined there")

// ListLayouts returns the versions of all packs that have their file table.
func (l Location) ListLayouts() ([]*Layout, error) {
	versions, err := l.ListAllVersions()
	if err != nil {
		return nil, fileio.IgnoreNotExist(err)
	}
	return ReadLayouts(versions)
}
