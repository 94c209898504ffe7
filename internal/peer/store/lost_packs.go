package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// AddLostPacks stores as inactive each pack that has no state and is not in activeNames, but has partial or written
// files in outputDirectory. A member that has lost its state and left a pack's group never gets that pack's file table
// again, and a takedown must still purge it. Its first call must precede Open, and none may overlap MoveOutput.
func AddLostPacks(fileSystem disk.FS, stateDirectory, outputDirectory string, activeNames []string) error {
	root, err := newLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil || root.findOtherState() != "" {
		return err
	}
	if _, err = readLocation(fileSystem, root.stateDirectory); errors.Is(err, fs.ErrNotExist) && root.hasOutputMarker() {
		_, err = prepareLocation(fileSystem, stateDirectory, outputDirectory)
	}
	if err != nil {
		return ignoreNotExist(err)
	}
	list, err := root.readWrittenList()
	var names []string
	for _, entry := range list {
		names = append(names, entry.PackName)
	}
	for _, directory := range root.listPartialDirectories() {
		_, name, _ := strings.Cut(strings.TrimPrefix(filepath.Base(directory), partialPrefix), "-")
		names = append(names, name)
	}
	for _, name := range sortUnique(names) {
		pack, isActive := root.selectPack(name), slices.ContainsFunc(activeNames, func(active string) bool { return manifest.IsSameName(active, name) })
		if name != "" && manifest.CheckPackName(name) == nil && !isActive && !pack.isInactive() {
			err = errors.Join(err, disk.MakeDirectories(root, pack.getPackDirectory(), 0o700), pack.createEmptyFile(pack.getInactiveMarkerPath()))
		}
	}
	return err
}
