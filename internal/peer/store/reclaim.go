package store

import (
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/platform/disk"
)

// listOrphanedDirectories returns the pack's partial directories that belong to no stored version,
// as after a loss of the state directory and a correction. An active pack whose newest version is unknown has none.
func (l location) listOrphanedDirectories() []string {
	directories := l.listPartialDirectories() // first, because a version is stored before its directory is created
	versions, isNewestDamaged, err := l.readVersions()
	if (len(versions) == 0 || isNewestDamaged) && !l.isInactive() || err != nil {
		return nil
	}
	return slices.DeleteFunc(directories, func(directory string) bool {
		number, _, _ := strings.Cut(strings.TrimPrefix(filepath.Base(directory), partialPrefix), "-")
		generation, _ := strconv.ParseUint(number, 10, 64) // After an error the paths differ.
		return directory != l.newVersion(versionPrefix, generation).partialDirectory ||
			slices.ContainsFunc(versions, func(stored *version) bool { return stored.generation == generation })
	})
}

func (l location) removeOrphanedFiles() (err error) {
	for _, directory := range l.listOrphanedDirectories() {
		err = errors.Join(err, l.removeFiles(directory, l.listEntryPaths(directory)))
	}
	return err
}

// removeFiles durably deletes those of paths in directory that exist.
func (l location) removeFiles(directory string, paths []string) (err error) {
	for _, path := range paths {
		if exists, statErr := l.isRegularFile(path); exists || statErr != nil {
			err = errors.Join(err, l.Remove(path))
		}
	}
	return errors.Join(err, ignoreNotExist(l.SyncDirectory(directory)))
}

// removeFile is removeFiles for one path.
func (l location) removeFile(path string) error {
	return l.removeFiles(filepath.Dir(path), []string{path})
}

func collectRetainedFiles(versions []*version) (paths []string) {
	for _, stored := range versions {
		paths = append(paths, stored.listRetainedFiles()...)
	}
	return paths
}

// listReclaimableFiles returns the hidden files that no pack of the member needs, least valuable
// first: orphaned ones, retained ones, and the partial files of inactive packs.
func (l location) listReclaimableFiles() []string {
	var orphaned, inactive []string
	packs, _ := l.listPacks() // An unreadable pack frees nothing.
	for _, pack := range packs {
		for _, directory := range pack.listOrphanedDirectories() {
			orphaned = append(orphaned, l.listEntryPaths(directory)...)
		}
		if !pack.isInactive() {
			continue
		}
		versions, _ := pack.listVersions()
		for _, stored := range slices.DeleteFunc(versions, (*version).isRetired) {
			inactive = append(inactive, l.listEntryPaths(stored.partialDirectory)...)
		}
	}
	versions, _ := l.listAllVersions()
	return slices.Concat(orphaned, collectRetainedFiles(versions), inactive)
}

// measureFiles returns an upper bound of the space of paths, so that they never cause a pause.
func (l location) measureFiles(paths []string) (total int64) {
	for _, path := range paths {
		info, _ := l.Lstat(path) // zero on error
		total += info.Size
	}
	return total
}

// reclaimSpace deletes reclaimable files until requiredBytes are free or none is left.
func (l location) reclaimSpace(requiredBytes int64) error {
	return l.removeUntilFree(requiredBytes, l.listReclaimableFiles)
}

func (l location) removeUntilFree(requiredBytes int64, listFiles func() []string) error {
	if err := l.checkFreeSpace(requiredBytes); !errors.Is(err, ErrNoSpace) {
		return err
	}
	for _, path := range listFiles() {
		if err := l.removeFile(path); ignoreNotExist(err) != nil && !disk.IsInaccessible(err) {
			return err
		}
		if err := l.checkFreeSpace(requiredBytes); !errors.Is(err, ErrNoSpace) {
			return err
		}
	}
	return nil
}

// keepSpaceReserve reclaims space as the disk fills, and not for the whole pack at once,
// so that a large version that is soon undone costs little retained data. Another pack may
// yet import from its files, so those are deleted only for missing pieces.
func (s *Store) keepSpaceReserve() error {
	reserve := s.version.getSpaceReserve()
	if s.mayUseRetainedFiles() || s.pack.deltas != nil {
		reserve = minSpaceReserve
	}
	if len(s.superseded) > 0 {
		if err := s.version.removeUntilFree(reserve, func() []string { return collectRetainedFiles(s.superseded) }); err != nil {
			return err
		}
	}
	if s.status.State != Downloading {
		return nil
	}
	missingBytes := int64(s.held.Len()-s.Status().HeldCount) * int64(s.config.Header.PieceSize)
	return s.version.reclaimSpace(min(reserve, missingBytes))
}
