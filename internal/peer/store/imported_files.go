package store

import (
	"errors"
	"math"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// An imported file was at its final path although no store had downloaded it, so it may be the
// member's only copy. A correction that withdraws or replaces it does not retain it. It becomes a
// kept file instead, which stays visible, supplies pieces, follows a move, and withholds the
// confirmation of its takedown. It gets an edited name once a selected file needs its path.

const importedFileName = "imported.json"

type importedFiles struct {
	Format  int               `json:"format"`
	Digests []manifest.Digest `json:"digests"` // ascending
	// Kept has each path that a kept file has had, since it is written before a rename.
	Kept []fileEntry `json:"kept"`
}

func (l location) getImportedPath() string {
	return filepath.Join(l.getPackDirectory(), importedFileName)
}

// readImportedFiles returns none if the file is absent or damaged.
func (l location) readImportedFiles() (imported importedFiles) {
	if !l.readJSON(l.getImportedPath(), maxFileListSize, &imported) || imported.Format != fileListFormat {
		return importedFiles{Format: fileListFormat}
	}
	return imported
}

// recordImports durably adds the digests of those of duplicates that were not downloaded. It must
// precede the save of their record.owned.
func (p *pack) recordImports(duplicates []int) error {
	var added []manifest.Digest
	for _, index := range duplicates {
		if file := p.table.Files[index]; file.Size > 0 && file.Digest != 0 && !p.wasDownloaded(index) {
			added = append(added, file.Digest)
		}
	}
	if len(added) == 0 {
		return nil
	}
	imported := p.readImportedFiles()
	imported.Digests = sortUnique(append(imported.Digests, added...))
	return p.writeJSON(p.getImportedPath(), imported)
}

func (p *pack) wasDownloaded(fileIndex int) bool {
	if metadata := p.files[fileIndex].metadata; metadata != (verifiedMetadata{}) {
		return metadata.wasFinished()
	}
	if p.downloadedDigests == nil {
		p.downloadedDigests = map[manifest.Digest]bool{}
		for _, entry := range p.readDownloadedFiles() {
			p.downloadedDigests[entry.Digest] = true
		}
	}
	return p.downloadedDigests[p.table.Files[fileIndex].Digest]
}

// addKeptFiles durably adds those of entries that are new.
func (l location) addKeptFiles(entries ...fileEntry) error {
	if len(entries) == 0 {
		return nil
	}
	imported, isAdded := l.readImportedFiles(), map[fileEntry]bool{}
	for _, entry := range entries {
		isAdded[entry] = true
	}
	imported.Kept = append(slices.DeleteFunc(imported.Kept, func(entry fileEntry) bool { return isAdded[entry] }), entries...)
	return l.writeJSON(l.getImportedPath(), imported)
}

// addRenamedKeptFiles must precede the rename of the file or directory at tablePath to newPath.
func (l location) addRenamedKeptFiles(tablePath, newPath string) error {
	var renamed []fileEntry
	for _, entry := range l.readImportedFiles().Kept {
		if strings.HasPrefix(entry.Path+"/", tablePath+"/") && l.hasSizeOf(entry) {
			entry.Path = newPath + entry.Path[len(tablePath):]
			renamed = append(renamed, entry)
		}
	}
	return l.addKeptFiles(renamed...)
}

// keptPaths has the absolute paths of the kept files that exist, by digest.
type keptPaths map[manifest.Digest][]string

func (l location) findKeptPaths() keptPaths {
	paths := keptPaths{}
	for _, entry := range l.readImportedFiles().Kept {
		if l.hasSizeOf(entry) {
			paths[entry.Digest] = append(paths[entry.Digest], l.getOutputPath(entry.Path))
		}
	}
	return paths
}

// newImportTest returns a function that reports whether a file was imported and is not taken down.
func (l location) newImportTest() func(manifest.File) bool {
	digests, takedowns := l.readImportedFiles().Digests, l.readTakedowns()
	return func(file manifest.File) bool { return file.IsListedIn(digests) && !takedowns.contains(file) }
}

// findImportedFiles returns the imported files that are at their final paths, or on their way there after a rename.
func (s *source) findImportedFiles() *bitmap.Bitmap {
	imported, returning, isImported := bitmap.New(len(s.states)), s.findReturningFiles(), s.newImportTest()
	for index, state := range s.states {
		if (state.isFinalized() || state == statePartial && returning.Has(index)) && isImported(s.table.Files[index]) {
			imported.Set(index)
		}
	}
	return imported
}

// keepImportedFiles durably makes kept files of the imported ones that from has not handed over.
func (m *migration) keepImportedFiles(from *source) error {
	files := slices.DeleteFunc(slices.Collect(from.imported.All()), func(index int) bool { return from.states[index] == stateReleased })
	entries := make([]fileEntry, len(files))
	for position, index := range files {
		if entries[position] = newFileEntry(from.table.Files[index]); !from.states[index].isFinalized() {
			entries[position].Path = from.findUnusedPath(entries[position].Path)
		}
	}
	if err := m.addKeptFiles(entries...); err != nil {
		return err
	}
	for position, index := range files {
		if !from.states[index].isFinalized() {
			keptPath := m.getOutputPath(entries[position].Path)
			if err := errors.Join(m.RenameExclusive(from.getPartialPath(index), keptPath), m.SyncDirectory(filepath.Dir(keptPath))); err != nil {
				return err
			}
		}
		from.applyEvent(index, eventHandedOver)
	}
	return nil
}

// findUnusedPath returns tablePath or else an edited path that does not exist. It is in the root if the directory of tablePath is absent.
func (l *layout) findUnusedPath(tablePath string) string {
	if l.checkDirectory(path.Dir(tablePath)) != nil {
		tablePath = path.Base(tablePath)
	}
	candidate := tablePath
	for editedPath := range l.listEditedPaths(tablePath, math.MaxInt) {
		if _, err := l.Lstat(l.getOutputPath(candidate)); err != nil {
			break
		}
		candidate = editedPath
	}
	return candidate
}

// renameKeptFiles durably gives an edited name to each kept file whose path a directory or a selected file needs.
func (p *pack) renameKeptFiles() error {
	blocking, err := p.listBlockingKeptFiles()
	if err != nil {
		return err
	}
	renamed, directories := slices.Clone(blocking), make([]string, len(blocking))
	for position, entry := range blocking {
		renamed[position].Path, directories[position] = p.findUnusedPath(entry.Path), path.Dir(entry.Path)
	}
	if err := p.addKeptFiles(renamed...); err != nil {
		return err
	}
	for position, entry := range blocking {
		err := p.RenameExclusive(p.getOutputPath(entry.Path), p.getOutputPath(renamed[position].Path))
		if err := p.occupants.addIfLocked(entry.Path, err); err != nil {
			return err
		}
	}
	return errors.Join(p.syncDirectories(sortUnique(directories), 1), p.setOccupants(p.occupants))
}

// listBlockingKeptFiles returns the files for renameKeptFiles. It adds the unreadable ones to occupants instead.
func (p *pack) listBlockingKeptFiles() (blocking []fileEntry, err error) {
	kept := p.readImportedFiles().Kept
	if len(kept) == 0 {
		return nil, nil
	}
	tablePaths := p.indexFoldedPaths()
	for _, entry := range kept {
		tablePath, isNeeded := tablePaths[manifest.FoldPath(entry.Path)]
		if index, isFile := p.findFile(tablePath); isFile {
			hasReturned := tablePath == entry.Path && p.table.Files[index].Digest == entry.Digest
			isNeeded = !hasReturned && !p.files[index].isFinalized() && !p.files[index].isOmitted()
		}
		if !isNeeded {
			continue
		}
		isKept, err := p.hasContentsOf(entry)
		if isKept {
			blocking = append(blocking, entry)
		}
		if err := p.occupants.addIfLocked(entry.Path, err); err != nil {
			return nil, err
		}
	}
	return blocking, nil
}
