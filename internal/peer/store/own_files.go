package store

import (
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"

	"pollen/internal/protocol/manifest"
)

// An imported file was at its final path before the store had written it. It counts as the pack's,
// but may be the member's only copy, so a correction never hides it among the retained files.

const (
	importsFileName    = "imports.json"
	importsFormat      = 1
	maxImportsFileSize = 64 << 20
)

type importsFile struct {
	Format  int               `json:"format"`
	Digests []manifest.Digest `json:"digests"` // ascending
}

func (l location) getImportsPath() string {
	return filepath.Join(l.getPackDirectory(), importsFileName)
}

// readImportedDigests returns none if the file is absent or damaged.
func (l location) readImportedDigests() []manifest.Digest {
	var file importsFile
	if !l.readJSON(l.getImportsPath(), maxImportsFileSize, &file) || file.Format != importsFormat {
		return nil
	}
	return file.Digests
}

// recordImports durably adds those of files that this version finds at their final paths for the
// first time. It must precede the save of their record.owned.
func (p *pack) recordImports(files []int) error {
	var added []manifest.Digest
	for _, index := range files {
		if file := p.table.Files[index]; file.Size > 0 && file.Digest != 0 && !p.files[index].metadata.wasFinished() {
			added = append(added, file.Digest)
		}
	}
	if len(added) == 0 {
		return nil
	}
	return p.writeJSON(p.getImportsPath(), importsFile{importsFormat, sortUnique(append(added, p.readImportedDigests()...))})
}

// newImportTest returns a function that reports whether a file was imported and is not taken down.
func (l location) newImportTest() func(manifest.File) bool {
	imported, takedowns := l.readImportedDigests(), l.readTakedowns()
	return func(file manifest.File) bool { return file.IsListedIn(imported) && !takedowns.contains(file) }
}

// keepImportedFiles releases the imported files whose contents the new version lacks. One stays at
// its path if that is free, and otherwise gets an edited name.
func (m *migration) keepImportedFiles() error {
	isImported, paths := m.newImportTest(), m.indexFoldedPaths()
	for _, from := range m.sources {
		successors := map[int]int{}
		for index, oldIndex := range from.matches {
			successors[oldIndex] = index
		}
		for oldIndex, file := range from.table.Files {
			index, hasSuccessor := successors[oldIndex]
			if !from.states[oldIndex].isFinalized() || !isImported(file) || hasSuccessor && m.getFile(index).mayEqual(from.getFile(oldIndex)) {
				continue
			}
			_, isTaken := paths[manifest.FoldPath(file.Path)]
			if err := m.releaseImportedFile(from, oldIndex, isTaken, hasSuccessor); err != nil {
				return err
			}
		}
	}
	return m.renameWithdrawnImports(paths)
}

// releaseImportedFile gives a file an edited name if isPathTaken. For a successor it leaves from a
// partial copy if there is space, so that its pieces are reused.
func (m *migration) releaseImportedFile(from *source, oldIndex int, isPathTaken, hasSuccessor bool) (err error) {
	if err := from.preparePartialDirectory(); err != nil {
		return err
	}
	tablePath, hasCopy := from.table.Files[oldIndex].Path, false
	if hasSuccessor {
		_, copyErr := from.makeRepairCopy(from.getFinalPath(oldIndex), oldIndex)
		hasCopy = copyErr == nil
	}
	if isPathTaken {
		err = m.keepEdit(tablePath, math.MaxInt)
	}
	if from.applyEvent(oldIndex, eventKeptAsEdit); err != nil || !hasCopy {
		return errors.Join(m.occupants.addIfLocked(tablePath, err), ignoreNotExist(m.Remove(from.getCopyPath())))
	}
	from.states[oldIndex] = statePartial
	return errors.Join(m.Rename(from.getCopyPath(), from.getPartialPath(oldIndex)), m.SyncDirectory(from.partialDirectory))
}

// renameWithdrawnImports gives an edited name to each imported file that an earlier correction has
// left at one of paths, unless the new version has its contents there.
func (m *migration) renameWithdrawnImports(paths map[string]string) error {
	imported := m.readImportedDigests()
	if len(imported) == 0 {
		return nil
	}
	for _, from := range m.sources {
		for oldIndex, state := range from.states {
			if state.isFinalized() {
				delete(paths, manifest.FoldPath(from.table.Files[oldIndex].Path))
			}
		}
	}
	for _, tablePath := range slices.Sorted(maps.Values(paths)) {
		if isFile, _ := m.isFileAt(tablePath); !isFile || m.occupants.isLocked(tablePath) {
			continue
		}
		info, _ := m.Lstat(m.getOutputPath(tablePath))
		digest, _ := m.computeDigest(m.getOutputPath(tablePath), info.Size) // After an error the load names the conflict.
		index, isListed := m.findFile(tablePath)
		if !slices.Contains(imported, digest) || isListed && m.table.Files[index].Digest == digest {
			continue
		}
		if err := m.occupants.addIfLocked(tablePath, m.keepEdit(tablePath, math.MaxInt)); err != nil {
			return err
		}
	}
	return nil
}
