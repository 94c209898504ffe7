package output

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

// AddLostPacks stores as inactive each pack that has no state and is not in activeNames, but has partial or written
// files in outputDirectory. A member that has lost its state and left a pack's group never gets that pack's file table
// again, and a takedown must still purge it. Its first call must precede Open, and none may overlap MoveFiles.
func AddLostPacks(fileSystem disk.FS, stateDirectory, outputDirectory string, activeNames []string) error {
	root, err := layout.NewLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil || FindOtherState(root) != "" {
		return err
	}
	if _, err = layout.ReadLocation(fileSystem, root.StateDirectory); errors.Is(err, fs.ErrNotExist) && root.HasOutputMarker() {
		_, err = PrepareLocation(fileSystem, stateDirectory, outputDirectory)
	}
	if err != nil {
		return fileio.IgnoreNotExist(err)
	}
	list, err := ownership.ReadWrittenList(root)
	var names []string
	for _, entry := range list {
		names = append(names, entry.PackName)
	}
	for _, directory := range root.ListPartialDirectories() {
		_, name, _ := strings.Cut(strings.TrimPrefix(filepath.Base(directory), layout.PartialPrefix), "-")
		names = append(names, name)
	}
	for _, name := range sorted.Unique(names) {
		pack, isActive := root.SelectPack(name), slices.ContainsFunc(activeNames, func(active string) bool { return manifest.IsSameName(active, name) })
		isNamedPack := name != "" && manifest.CheckPackName(name) == nil
		if isNamedPack && !isActive && !pack.IsInactive() {
			err = errors.Join(err, pack.MakeOwnDirectory(pack.GetPackDirectory(), 0o700), fileio.CreateEmptyFile(pack.FS, pack.GetInactiveMarkerPath()))
		}
	}
	return err
}
