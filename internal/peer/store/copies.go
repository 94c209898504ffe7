package store

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// CopyFinder finds taken-down contents at the final paths of stored tables by reading the files,
// whatever the records say. The zero value has no candidate.
type CopyFinder struct {
	candidates []copyCandidate       // oldest version first
	digests    map[string]fileDigest // by path
	pack       location              // of untracked
	untracked  []fileEntry           // that are taken down and not yet deleted
	pending    pendingDigest         // of searchLostPacks

	hasUnidentifiedFile bool
	listErr             error // a read error that may hide some of candidates or untracked
}

// HasUnidentifiedFile reports whether the last FindInactiveCopies has hashed a file that no
// table has. Another key could show that it is taken down.
func (f *CopyFinder) HasUnidentifiedFile() bool { return f.hasUnidentifiedFile }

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
// keys are the released ones, under which a takedown lists a file that has had an embargo.
func (f *CopyFinder) FindInactiveCopies(fileSystem disk.FS, stateDirectory string, keys ...embargo.Key) ([]string, error) {
	f.hasUnidentifiedFile = false
	root, err := readLocation(fileSystem, stateDirectory)
	takedowns, takedownsErr := root.loadTakedowns()
	if err := cmp.Or(takedownsErr, err); err != nil || len(takedowns.Digests) == 0 {
		return nil, ignoreNotExist(err)
	}
	versions, listErr := root.listAllVersions()
	layouts, err := readLayouts(slices.DeleteFunc(versions, func(stored *version) bool { return !stored.isInactive() }))
	paths, searchErr := f.searchLostPacks(root, takedowns, keys)
	if err := errors.Join(listErr, err, searchErr); err != nil || len(layouts) == 0 {
		return paths, err
	}
	f.setCandidates(layouts, takedowns)
	return slices.Concat(paths, f.listCopies(excludeNoPath), root.listTakenDownLeftovers(takedowns)), errors.Join(f.listErr, root.findOutput())
}

func excludeNoPath(string) bool { return false }

func (f *CopyFinder) setCandidates(layouts []*layout, takedowns Takedowns) {
	f.candidates, f.listErr = nil, nil
	for position, stored := range layouts {
		if position == 0 || layouts[position-1].packName != stored.packName {
			f.addKeptCandidates(stored.version, layouts, takedowns)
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

// setUntrackedFiles selects the taken-down files that pack has downloaded and none of layouts has.
func (f *CopyFinder) setUntrackedFiles(pack location, layouts []*layout, takedowns Takedowns) {
	list := pack.readFileList(downloadedListPrefix)
	f.pack, f.untracked, f.listErr = pack, nil, cmp.Or(f.listErr, list.readErr)
	for _, entry := range list.selectUntracked(layouts) {
		if entry.isTakenDown(takedowns) {
			f.untracked = append(f.untracked, entry)
		}
	}
}

// syncEarlierDeletions is syncDeletions for the candidates and the untracked files. It must follow setUntrackedFiles.
func (f *CopyFinder) syncEarlierDeletions() error {
	paths := listTablePaths(f.untracked)
	for _, candidate := range f.candidates {
		paths = append(paths, candidate.Path)
	}
	return f.pack.syncDeletions(paths...)
}

// addKeptCandidates also adds an earlier cut of a taken-down file of layouts, if its table had no digest by which to list it.
func (f *CopyFinder) addKeptCandidates(stored *version, layouts []*layout, takedowns Takedowns) {
	findTakenDownPaths := sync.OnceValue(func() map[string]bool {
		paths := map[string]bool{}
		for _, other := range layouts {
			for _, index := range other.selectTakenDownFiles(takedowns, nil) {
				tablePath := other.table.Files[index].Path
				paths[tablePath], paths[getEditedPath(tablePath, 1)] = true, true
			}
		}
		return paths
	})
	kept, err := stored.loadKeptFiles()
	f.listErr = cmp.Or(f.listErr, err)
	for _, entry := range kept {
		if entry.isTakenDown(takedowns) || entry.PublicDigest == 0 && findTakenDownPaths()[entry.Path] {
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
	for _, entry := range f.untracked {
		if !isExcluded(entry.Path) && f.pack.hasSizeOf(entry) {
			paths = append(paths, entry.Path)
		}
	}
	return sortUnique(paths)
}

// deleteCopies durably deletes the copies that count as the pack's.
func (f *CopyFinder) deleteCopies(isExcluded func(tablePath string) bool) (err error) {
	isDeletable := func(entry fileEntry) bool { return !isExcluded(entry.Path) }
	if err = f.pack.deleteDownloadedFiles(slices.DeleteFunc(slices.Clone(f.untracked), func(entry fileEntry) bool { return !isDeletable(entry) })); err == nil {
		f.untracked = slices.DeleteFunc(f.untracked, isDeletable)
	}
	snapshots := versionSnapshots{}
	for _, candidate := range f.candidates {
		stored, path := candidate.version, candidate.version.getOutputPath(candidate.Path)
		if info, _ := stored.Lstat(path); info.Size != candidate.Size || isExcluded(candidate.Path) || f.isMembersOwn(candidate, snapshots) {
			continue
		}
		isCopy, readErr := f.hasCopy(candidate)
		if err = errors.Join(err, readErr); isCopy {
			err = errors.Join(err, stored.Remove(path), stored.SyncDirectory(filepath.Dir(path)))
		}
	}
	return err
}

// versionSnapshots caches the state files of each version for one call of deleteCopies.
type versionSnapshots map[*version]*versionSnapshot

type versionSnapshot struct {
	record
	occupants occupantList
	metadata  []verifiedMetadata
}

func (s versionSnapshots) readSnapshot(stored *version) *versionSnapshot {
	if s[stored] == nil {
		decoded, _, _ := stored.decodeRecordFile() // owns nothing after an error
		s[stored] = &versionSnapshot{decoded, stored.readOccupants(), stored.readMetadata()}
	}
	return s[stored]
}

// isMembersOwn reports whether a file at the path of candidate came there after the pack's had left.
func (f *CopyFinder) isMembersOwn(candidate copyCandidate, snapshots versionSnapshots) bool {
	if candidate.hasEditedPath {
		return true
	}
	stored := snapshots.readSnapshot(candidate.version)
	if stored.owned.Has(candidate.index) || stored.occupants.isLocked(candidate.Path) {
		return false
	}
	for _, other := range slices.Backward(f.candidates) {
		if other.Path != candidate.Path || other.hasEditedPath {
			continue
		}
		if metadata := snapshots.readSnapshot(other.version).metadata[other.index]; metadata.Size == removedSize {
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
		f.cacheDigest(path, fileDigest{info, digest})
	}
	return f.digests[path].digest, nil
}

func (f *CopyFinder) cacheDigest(path string, computed fileDigest) {
	if f.digests == nil {
		f.digests = map[string]fileDigest{}
	}
	f.digests[path] = computed
}

func (l location) computeDigest(path string, size int64) (digest manifest.Digest, err error) {
	err = l.useFileAt(path, os.O_RDONLY, 0, func(file disk.File) (err error) {
		digest, err = manifest.ComputeDigest(file, size)
		return err
	})
	return digest, err
}
