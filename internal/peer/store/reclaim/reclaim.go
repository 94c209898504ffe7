package reclaim

import (
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
)

// listOrphanedDirectories returns the pack's partial directories that belong to no stored version,
// as after a loss of the state directory and a correction. An active pack whose newest version is unknown has none.
func listOrphanedDirectories(l layout.Location) []string {
	directories := l.ListPartialDirectories() // first, because a version is stored before its directory is created
	versions, isNewestDamaged, err := l.ReadVersions()
	isNewestUnknown := len(versions) == 0 || isNewestDamaged
	if err != nil || isNewestUnknown && !l.IsInactive() {
		return nil
	}
	return slices.DeleteFunc(directories, func(directory string) bool {
		number, _, _ := strings.Cut(strings.TrimPrefix(filepath.Base(directory), layout.PartialPrefix), "-")
		generation, _ := strconv.ParseUint(number, 10, 64) // After an error the paths differ.
		return directory != l.NewVersion(generation).PartialDirectory ||
			slices.ContainsFunc(versions, func(stored *layout.Version) bool { return stored.Generation == generation })
	})
}

// RemoveOrphanedFiles durably empties the pack's partial directories that belong to no stored version.
func RemoveOrphanedFiles(l layout.Location) (err error) {
	for _, directory := range listOrphanedDirectories(l) {
		err = errors.Join(err, fileio.RemoveFiles(l.FS, directory, fileio.ListEntryPaths(l.FS, directory)))
	}
	return err
}

// CollectRetainedFiles returns the paths of the retained files of versions, in their order.
func CollectRetainedFiles(versions []*layout.Version) (paths []string) {
	for _, stored := range versions {
		paths = append(paths, stored.ListRetainedFiles()...)
	}
	return paths
}

// ListFiles returns the hidden files that no pack of the member needs, least valuable
// first: orphaned ones, retained ones, and the partial files of inactive packs.
func ListFiles(l layout.Location) []string {
	var orphaned, inactive []string
	packs, _ := l.ListPacks() // An unreadable pack frees nothing.
	for _, pack := range packs {
		for _, directory := range listOrphanedDirectories(pack) {
			orphaned = append(orphaned, fileio.ListEntryPaths(l.FS, directory)...)
		}
		if !pack.IsInactive() {
			continue
		}
		versions, _ := pack.ListVersions()
		for _, stored := range slices.DeleteFunc(versions, (*layout.Version).IsRetired) {
			inactive = append(inactive, fileio.ListEntryPaths(l.FS, stored.PartialDirectory)...)
		}
	}
	versions, _ := l.ListAllVersions()
	return slices.Concat(orphaned, CollectRetainedFiles(versions), inactive)
}

// FreeSpace deletes reclaimable files until requiredBytes are free or none is left.
func FreeSpace(l layout.Location, requiredBytes int64) error {
	return RemoveUntilFree(l, requiredBytes, func() []string { return ListFiles(l) })
}

// RemoveUntilFree deletes the paths that listFiles returns, in order, until requiredBytes are free. Too little space is no error.
func RemoveUntilFree(l layout.Location, requiredBytes int64, listFiles func() []string) error {
	if err := l.CheckFreeSpace(requiredBytes); !errors.Is(err, space.ErrNoSpace) {
		return err
	}
	for _, path := range listFiles() {
		if err := fileio.RemoveFile(l.FS, path); fileio.IgnoreNotExist(err) != nil && !disk.IsInaccessible(err) {
			return err
		}
		if err := l.CheckFreeSpace(requiredBytes); !errors.Is(err, space.ErrNoSpace) {
			return err
		}
	}
	return nil
}
