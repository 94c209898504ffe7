package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// CopyFinder finds taken-down contents at the final paths of stored tables by reading the files,
// whatever the records say. The zero value has no candidate.
type CopyFinder struct {
	candidates []copyCandidate       // oldest version first
	digests    map[string]fileDigest // by path
}

// copyCandidate is a taken-down file of a version.
type copyCandidate struct {
	manifest.File
	index   int
	version *version
	// hasEditedPath means that Path is where a correction may have kept the file for the member.
	hasEditedPath bool
}

type fileDigest struct {
	info   disk.Info
	digest manifest.Digest
}

// FindInactiveCopies returns the paths of the taken-down files that SetTakedowns has left in the
// directories of inactive packs, because they may be the member's own, or are leftovers.
func (f *CopyFinder) FindInactiveCopies(fileSystem disk.FS, stateDirectory string) ([]string, error) {
	root, err := readLocation(fileSystem, stateDirectory)
	takedowns := root.readTakedowns()
	if err != nil || len(takedowns.Digests) == 0 {
		return nil, ignoreNotExist(err)
	}
	versions, listErr := root.listAllVersions()
	layouts, err := readLayouts(slices.DeleteFunc(versions, func(stored *version) bool { return !stored.isInactive() }))
	paths, searchErr := f.searchLostPacks(root, takedowns)
	if err := errors.Join(listErr, err, searchErr); err != nil || len(layouts) == 0 {
		return paths, err
	}
	f.setCandidates(layouts, takedowns)
	return slices.Concat(paths, f.listCopies(excludeNoPath), root.listTakenDownLeftovers(takedowns)), root.findOutput()
}

func excludeNoPath(string) bool { return false }

func (f *CopyFinder) setCandidates(layouts []*layout, takedowns Takedowns) {
	f.candidates = nil
	for position, stored := range layouts {
		if position == 0 || layouts[position-1].packName != stored.packName {
			f.addKeptCandidates(stored.version, takedowns)
		}
		for index, file := range stored.table.Files {
			if takedowns.contains(file) {
				edited := file
				edited.Path = getEditedPath(file.Path, 1)
				f.candidates = append(f.candidates, copyCandidate{file, index, stored.version, false}, copyCandidate{edited, index, stored.version, true})
			}
		}
	}
}

func (f *CopyFinder) addKeptCandidates(stored *version, takedowns Takedowns) {
	for _, entry := range stored.readImportedFiles().Kept {
		if entry.isTakenDown(takedowns) {
			file := manifest.File{Path: entry.Path, Size: entry.Size, Digest: entry.Digest}
			f.candidates = append(f.candidates, copyCandidate{File: file, version: stored, hasEditedPath: true})
		}
	}
}

// listCopies returns the table paths of the files that have taken-down contents, or their size and are unreadable.
func (f *CopyFinder) listCopies(isExcluded func(tablePath string) bool) (paths []string) {
	for _, candidate := range f.candidates {
		if isExcluded(candidate.Path) {
			continue
		}
		if isCopy, err := f.hasCopy(candidate); isCopy || err != nil {
			paths = append(paths, candidate.Path)
		}
	}
	return sortUnique(paths)
}

// deleteCopies durably deletes the copies that count as the pack's.
func (f *CopyFinder) deleteCopies(isExcluded func(tablePath string) bool) (err error) {
	for _, candidate := range f.candidates {
		stored, path := candidate.version, candidate.version.getOutputPath(candidate.Path)
		if info, _ := stored.Lstat(path); info.Size != candidate.Size || isExcluded(candidate.Path) || f.isMembersOwn(candidate) {
			continue
		}
		isCopy, readErr := f.hasCopy(candidate)
		if err = errors.Join(err, readErr); isCopy {
			err = errors.Join(err, stored.Remove(path), stored.SyncDirectory(filepath.Dir(path)))
		}
	}
	return err
}

// isMembersOwn reports whether a file at the path of candidate came there after the pack's had left.
func (f *CopyFinder) isMembersOwn(candidate copyCandidate) bool {
	if candidate.hasEditedPath {
		return true
	}
	stored, _, _ := candidate.version.decodeRecordFile() // owns nothing after an error
	if stored.owned.Has(candidate.index) || candidate.version.readOccupants().isLocked(candidate.Path) {
		return false
	}
	for _, other := range slices.Backward(f.candidates) {
		if other.Path != candidate.Path || other.hasEditedPath {
			continue
		}
		if metadata := other.version.readMetadata()[other.index]; metadata.Size == removedSize {
			return true
		} else if metadata.wasFinished() {
			break
		}
	}
	return candidate.version.isRetired()
}

// hasCopy reads the file only if it has the size of candidate, and has changed since the last read.
func (f *CopyFinder) hasCopy(candidate copyCandidate) (bool, error) {
	stored, path := candidate.version, candidate.version.getOutputPath(candidate.Path)
	if exists, err := stored.isFileAt(candidate.Path); !exists {
		return false, err
	}
	info, err := stored.Lstat(path)
	if err != nil || info.Size != candidate.Size {
		return false, ignoreNotExist(err)
	}
	digest, err := f.readDigest(stored.location, path, info)
	return err == nil && digest == candidate.Digest, err
}

// readDigest hashes the file at path, unless it had the same info at the last call.
func (f *CopyFinder) readDigest(l location, path string, info disk.Info) (manifest.Digest, error) {
	if f.digests[path].info != info {
		digest, err := l.computeDigest(path, info.Size)
		if err != nil {
			return 0, err
		}
		if f.digests == nil {
			f.digests = map[string]fileDigest{}
		}
		f.digests[path] = fileDigest{info, digest}
	}
	return f.digests[path].digest, nil
}

func (l location) computeDigest(path string, size int64) (digest manifest.Digest, err error) {
	err = l.useFileAt(path, os.O_RDONLY, 0, func(file disk.File) (err error) {
		digest, err = manifest.ComputeDigest(file, size)
		return err
	})
	return digest, err
}
