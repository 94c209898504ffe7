package store

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// A file is the pack's if a store of this member has written it, and otherwise the member's own.
// An imported file was found at its final path, so it may be the member's only copy.
// A correction that withdraws or replaces it does not retain it. It becomes a
// kept file instead, which stays visible, supplies pieces, follows a move, and withholds the
// confirmation of its takedown. It gets an edited name once a selected file needs its path.

const (
	importedFileName = "imported.json"
	// keptListPrefix names the copy of importedFiles.Kept in the output directory, which outlasts a separate state.
	keptListPrefix = "kept"
)

type importedFiles struct {
	Format  int               `json:"format"`
	Digests []manifest.Digest `json:"digests"` // ascending
	// Kept has each path that a kept file has had, since it is written before a rename.
	Kept []fileEntry `json:"kept"`
	// TargetPaths has the absolute paths of the files that the target of an unfinished move already had, ascending.
	TargetPaths []string `json:"target_paths,omitempty"`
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

// readKeptFiles returns the pack's kept files, including those that only the output directory lists.
func (l location) readKeptFiles() []fileEntry {
	return mergeEntries(l.readFileList(l.getListPath(keptListPrefix)).Files, l.readImportedFiles().Kept)
}

// readAllKeptFiles is readKeptFiles for every pack, since a directory can pass from one to another.
func (l location) readAllKeptFiles() (entries []fileEntry) {
	packs, _ := l.listPacks() // only the default pack after an error
	for _, pack := range packs {
		entries = mergeEntries(entries, pack.readKeptFiles())
	}
	return entries
}

// recordImports durably adds the digests of those of duplicates that were not downloaded, and removes
// those of the files in written that are new copies. It must precede the save of their record.owned.
func (p *pack) recordImports(duplicates, written []int) error {
	var added []manifest.Digest
	for _, index := range duplicates {
		if file := p.table.Files[index]; file.Size > 0 && file.Digest != 0 && !p.wasDownloaded(index) {
			added = append(added, file.Digest)
		}
	}
	if err := p.updateImportedDigests(added, p.listEndedImports(written)); err != nil {
		return err
	}
	p.hasImports = p.hasImports || len(added) > 0
	return nil
}

// listEndedImports returns the ascending digests of those of written whose imported file has been removed, lost or
// kept. A renamed file passes through its partial path too, and another path may have an import with the same digest.
func (p *pack) listEndedImports(written []int) []manifest.Digest {
	if !p.hasImports || len(written) == 0 {
		return nil
	}
	digests, isEnded, copies := p.readImportedFiles().Digests, map[manifest.Digest]bool{}, bitmap.New(len(p.files))
	if written = slices.DeleteFunc(written, func(index int) bool { return !p.table.Files[index].IsListedIn(digests) }); len(written) == 0 {
		return nil
	}
	delivered := p.readChanges().Delivered
	for _, index := range written {
		_, isRenamed := slices.BinarySearch(delivered, index)
		if !isRenamed || p.files[index].metadata != (verifiedMetadata{}) {
			isEnded[p.table.Files[index].Digest] = true
			copies.Set(index)
		}
	}
	for index, file := range p.table.Files {
		_, isRenamed := slices.BinarySearch(delivered, index)
		if !copies.Has(index) && (p.record.owned.Has(index) || isRenamed && p.files[index].metadata.Size != removedSize) {
			delete(isEnded, file.Digest)
		}
	}
	return slices.Sorted(maps.Keys(isEnded))
}

// updateImportedDigests requires that removed is ascending.
func (l location) updateImportedDigests(added, removed []manifest.Digest) error {
	if len(added)+len(removed) == 0 {
		return nil
	}
	imported := l.readImportedFiles()
	imported.Digests = sortUnique(append(added, slices.DeleteFunc(imported.Digests, func(digest manifest.Digest) bool {
		_, isRemoved := slices.BinarySearch(removed, digest)
		return isRemoved
	})...))
	return l.writeJSON(l.getImportedPath(), imported)
}

// recordReplacedFiles durably records as imported each finished file that has another modification time
// and is not in the output directory's list, as when the member's own copies replace a lost drive.
func (l location) recordReplacedFiles() error {
	if l.hasMarkerOfBoundOutput() { // Its list may lack the most recent downloads.
		return nil
	}
	layouts, err := l.listLayouts()
	for _, stored := range slices.DeleteFunc(layouts, (*layout).isRetired) {
		err = errors.Join(err, stored.disownForeignList(l.member))
		isListed := stored.readDownloadedSet()
		var added []manifest.Digest
		for index, metadata := range stored.readMetadata() {
			file := stored.table.Files[index]
			isUnlisted := file.Size > 0 && file.Digest != 0 && !isListed[newFileEntry(file)]
			if isUnlisted && metadata.wasFinished() && stored.hasExpectedSize(index) && !stored.isUnmodified(index, metadata) {
				added = append(added, file.Digest)
			}
		}
		err = errors.Join(err, stored.updateImportedDigests(added, nil))
	}
	return err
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
	return p.downloadedDigests[p.table.Files[fileIndex].Digest] || p.isFromEarlierRelease(p.getFinalPath(fileIndex))
}

// addKeptFiles durably adds those of entries that are new.
func (l location) addKeptFiles(entries ...fileEntry) error {
	if len(entries) == 0 {
		return nil
	}
	imported := l.readImportedFiles()
	imported.Kept = mergeEntries(imported.Kept, entries)
	if err := l.writeJSON(l.getImportedPath(), imported); err != nil {
		return err
	}
	return l.extendFileList(keptListPrefix, fileList{Files: entries})
}

// addRenamedKeptFiles must precede the rename of the file or directory at tablePath to newPath.
func (l location) addRenamedKeptFiles(tablePath, newPath string) error {
	var renamed []fileEntry
	for _, entry := range l.readAllKeptFiles() {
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
	for _, entry := range l.readKeptFiles() {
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

// renameKeptFiles durably gives an edited name to each kept or untracked file whose path a directory or a selected file needs.
func (p *pack) renameKeptFiles() error {
	kept := p.readAllKeptFiles()
	addUntracked := func(entries ...fileEntry) error {
		return p.extendFileList(downloadedListPrefix, fileList{Files: entries})
	}
	isOccupant := func(entry fileEntry) bool {
		_, exists := p.occupants[entry.Path]
		return exists
	}
	untracked := slices.DeleteFunc(mergeEntries(p.listUntrackedFiles(p.layout), p.listUntrackedFilesOfOtherPacks()), isOccupant)
	return cmp.Or(p.renameBlockingDirectories(slices.Concat(kept, untracked)), p.renameBlockingFiles(kept, p.addKeptFiles), p.renameBlockingFiles(untracked, addUntracked))
}

// listUntrackedFilesOfOtherPacks returns only those at paths that p needs.
func (p *pack) listUntrackedFilesOfOtherPacks() (entries []fileEntry) {
	isUnneeded := func(entry fileEntry) bool {
		index, exists := p.findFile(entry.Path)
		return !exists || !p.needsFinalPath(index)
	}
	packs, _ := p.listPacks() // only the default pack after an error
	for _, other := range packs {
		if other.packName == p.packName || len(slices.DeleteFunc(other.readDownloadedFiles(), isUnneeded)) == 0 {
			continue
		}
		versions, listErr := other.listVersions()
		if layouts, err := readLayouts(versions); listErr == nil && err == nil {
			entries = mergeEntries(entries, slices.DeleteFunc(other.listUntrackedFiles(layouts...), isUnneeded))
		}
	}
	return entries
}

func (p *pack) needsFinalPath(fileIndex int) bool {
	return !p.files[fileIndex].isFinalized() && !p.files[fileIndex].isOmitted()
}

// renameBlockingDirectories renames each ancestor of entries that has the path of a selected file. Its entries become kept files.
func (p *pack) renameBlockingDirectories(entries []fileEntry) error {
	if len(entries) == 0 {
		return nil
	}
	tablePaths, blocking := p.indexFoldedPaths(), map[string][]fileEntry{}
	for _, entry := range entries {
		for directory := path.Dir(entry.Path); directory != "."; directory = path.Dir(directory) {
			if index, isFile := p.findFile(tablePaths[manifest.FoldPath(directory)]); isFile && p.needsFinalPath(index) && !p.isOccupied(index) && p.hasSizeOf(entry) {
				blocking[directory] = append(blocking[directory], entry)
			}
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(blocking)) {
		if err := p.addKeptFiles(blocking[directory]...); err != nil {
			return err
		}
		if err := errors.Join(p.occupants.addIfLocked(directory, p.keepEdit(directory, math.MaxInt)), p.setOccupants(p.occupants)); err != nil {
			return err
		}
	}
	return nil
}

// renameBlockingFiles passes the new entries to recordRenames before it renames any file.
func (p *pack) renameBlockingFiles(entries []fileEntry, recordRenames func(...fileEntry) error) error {
	blocking, err := p.listBlockingEntries(entries)
	if err != nil {
		return err
	}
	renamed, directories := slices.Clone(blocking), make([]string, len(blocking))
	for position, entry := range blocking {
		renamed[position].Path, directories[position] = p.findUnusedPath(entry.Path), path.Dir(entry.Path)
	}
	if err := recordRenames(renamed...); err != nil {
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

// listBlockingEntries returns the files for renameBlockingFiles. It adds the unreadable ones to occupants instead.
func (p *pack) listBlockingEntries(entries []fileEntry) (blocking []fileEntry, err error) {
	if len(entries) == 0 {
		return nil, nil
	}
	tablePaths := p.indexFoldedPaths()
	for _, entry := range entries {
		tablePath, isNeeded := tablePaths[manifest.FoldPath(entry.Path)]
		if index, isFile := p.findFile(tablePath); isFile {
			hasReturned := tablePath == entry.Path && p.table.Files[index].Digest == entry.Digest
			isNeeded = !hasReturned && p.needsFinalPath(index)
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
