package store

import (
	"errors"
	"math"
	"path/filepath"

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
			if _, isTaken := paths[manifest.FoldPath(file.Path)]; !isTaken {
				from.applyEvent(oldIndex, eventKeptAsEdit)
			} else if err := m.renameImportedFile(from, oldIndex); err != nil {
				return err
			}
		}
	}
	return nil
}

// renameImportedFile keeps a file as an edit. If there is space, it leaves from a partial copy, so that its pieces are reused.
func (m *migration) renameImportedFile(from *source, oldIndex int) error {
	if err := from.preparePartialDirectory(); err != nil {
		return err
	}
	tablePath := from.table.Files[oldIndex].Path
	copyPath, copyErr := from.makeRepairCopy(from.getFinalPath(oldIndex), oldIndex)
	keepErr := m.keepEdit(tablePath, math.MaxInt)
	if from.applyEvent(oldIndex, eventKeptAsEdit); copyErr != nil {
		return m.occupants.addIfLocked(tablePath, keepErr)
	}
	if keepErr != nil {
		return errors.Join(m.occupants.addIfLocked(tablePath, keepErr), m.Remove(copyPath))
	}
	from.states[oldIndex] = statePartial
	return errors.Join(m.Rename(copyPath, from.getPartialPath(oldIndex)), m.SyncDirectory(from.partialDirectory))
}
