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

	"pollen/internal/platform/disk"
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
	// TargetDigests has, by target directory, those of Digests that are imports only if the move ends there.
	TargetDigests map[string][]manifest.Digest `json:"target_digests,omitempty"`

	readErr error // of loadJSON; the other fields are then unknown
}

// addOwn adds the digests of files that count as the member's own.
func (f *importedFiles) addOwn(digests []manifest.Digest) {
	f.Digests = sortUnique(append(f.Digests, digests...))
}

func (f *importedFiles) removeDigests(digests []manifest.Digest) {
	f.Digests = subtractDigests(f.Digests, digests)
}

func hasDigest(ascending []manifest.Digest, digest manifest.Digest) bool {
	_, exists := slices.BinarySearch(ascending, digest)
	return exists
}

// subtractDigests modifies neither slice, and keeps the order of minuend.
func subtractDigests(minuend, subtrahend []manifest.Digest) []manifest.Digest {
	ascending := slices.Sorted(slices.Values(subtrahend))
	return slices.DeleteFunc(slices.Clone(minuend), func(digest manifest.Digest) bool { return hasDigest(ascending, digest) })
}

func (l location) getImportedPath() string {
	return filepath.Join(l.getPackDirectory(), importedFileName)
}

// readImportedFiles returns none if the file is absent or damaged.
func (l location) readImportedFiles() (imported importedFiles) {
	if isIntact, err := l.loadJSON(l.getImportedPath(), maxFileListSize, &imported); !isIntact || imported.Format != fileListFormat {
		return importedFiles{Format: fileListFormat, readErr: err}
	}
	return imported
}

// readKeptFiles returns the pack's kept files, including those that only the output directory lists.
func (l location) readKeptFiles() []fileEntry {
	entries, _ := l.loadKeptFiles()
	return entries
}

// loadKeptFiles is readKeptFiles, and fails if a read error may hide one.
func (l location) loadKeptFiles() ([]fileEntry, error) {
	list, imported := l.readFileList(keptListPrefix), l.readImportedFiles()
	return mergeEntries(list.Files, imported.Kept), cmp.Or(list.readErr, imported.readErr)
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
	var own []manifest.Digest
	for _, index := range duplicates {
		if p.table.Files[index].Size == 0 || p.wasDownloaded(index) {
			continue
		}
		entry, err := p.identifyFile(p.table.Files[index], p.getPartialPath(index))
		if err != nil {
			return err
		}
		own = append(own, entry.Digest)
	}
	ended := p.listEndedImports(written)
	if len(own)+len(ended) == 0 {
		return nil
	}
	p.hasImports = true
	return p.updateImportedFiles(func(imported *importedFiles) {
		imported.removeDigests(ended)
		imported.addOwn(own)
	})
}

// identifyFile returns the entry of file, whose contents are at path. It hashes them if the
// table has no digests, and then leaves PublicDigest zero.
func (l location) identifyFile(file manifest.File, path string) (entry fileEntry, err error) {
	if entry = newFileEntry(file); entry.Digest == 0 {
		entry.Digest, err = l.computeDigest(path, file.Size)
	}
	return entry, err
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

func (l location) updateImportedFiles(update func(*importedFiles)) error {
	imported := l.readImportedFiles()
	if imported.readErr != nil {
		return imported.readErr
	}
	update(&imported)
	return l.writeJSON(l.getImportedPath(), imported)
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
	if err := l.updateImportedFiles(func(imported *importedFiles) { imported.Kept = mergeEntries(imported.Kept, entries) }); err != nil {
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

// keptPaths has the absolute paths of the kept files that exist, by their Size and their Digest in a table.
type keptPaths map[fileEntry][]string

func (k keptPaths) listPaths(file manifest.File) []string {
	return k[fileEntry{Size: file.Size, Digest: file.Digest}]
}

func (l location) findKeptPaths() keptPaths {
	paths := keptPaths{}
	for _, entry := range l.readKeptFiles() {
		if l.hasSizeOf(entry) {
			key := fileEntry{Size: entry.Size, Digest: entry.Digest}
			if entry.PublicDigest == 0 {
				key.Digest = 0
			}
			paths[key] = append(paths[key], l.getOutputPath(entry.Path))
		}
	}
	return paths
}

// importIndex recognizes the files that were imported and are not taken down.
type importIndex struct {
	location
	digests   []manifest.Digest // ascending
	takedowns Takedowns
	readErr   error // see importedFiles
}

func (l location) readImportIndex() importIndex {
	imported := l.readImportedFiles()
	return importIndex{l, imported.Digests, l.readTakedowns(), imported.readErr}
}

func (i importIndex) contains(entry fileEntry) bool {
	return (hasDigest(i.digests, entry.Digest) || hasDigest(i.digests, entry.PublicDigest)) && !entry.isTakenDown(i.takedowns)
}

// findEntry is identifyFile and contains. It reads nothing in a pack without imports.
func (i importIndex) findEntry(file manifest.File, path string) (entry fileEntry, isImported bool, err error) {
	if len(i.digests) == 0 {
		return entry, false, i.readErr
	}
	entry, err = i.identifyFile(file, path)
	return entry, err == nil && i.contains(entry), err
}

// findImportedFiles sets from.imported to the imports that lose their final paths, or are on their way there after a rename.
func (m *migration) findImportedFiles(from *source) error {
	returning, staying, imports := from.findReturningFiles(), m.findStayingFiles(from), from.readImportIndex()
	from.imported = map[int]fileEntry{}
	for index, state := range from.states {
		if staying[index] || !state.isFinalized() && (state != statePartial || !returning.Has(index)) {
			continue
		}
		entry, isImported, err := imports.findEntry(from.table.Files[index], from.getCurrentPath(index))
		if err != nil && !isDataLoss(err) {
			return err
		}
		if isImported {
			from.imported[index] = entry
		}
	}
	return nil
}

// keepImportedFiles durably makes kept files of the imported ones that from has not handed over.
func (m *migration) keepImportedFiles(from *source) error {
	files := slices.DeleteFunc(slices.Sorted(maps.Keys(from.imported)), func(index int) bool { return from.states[index] == stateReleased })
	entries := make([]fileEntry, len(files))
	for position, index := range files {
		if entries[position] = from.imported[index]; !from.states[index].isFinalized() {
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

// revealRenamedImports gives each import that a correction has renamed its final path, if it has the
// right digest. During a shortage of space, the pieces that it lacks are neither imported nor fetched.
func (p *pack) revealRenamedImports() error {
	imports := p.readImportIndex()
	for index := range p.findReturningFiles().All() {
		file := p.table.Files[index]
		if p.files[index].getState() != statePartial || !imports.contains(newFileEntry(file)) || p.isOccupied(index) || !p.isFinalPathFree(index) || p.makeParents(index) != nil {
			continue
		}
		if digest, _ := p.computeDigest(p.getPartialPath(index), file.Size); digest != file.Digest { // zero after an error
			continue
		}
		p.record.owned.Set(index)
		if err := p.saveRecord(); err != nil {
			return err
		}
		err := p.moveFile(index, eventFound, p.RenameExclusive)
		if err == nil {
			err = errors.Join(p.syncFinalPath(index), p.readFileInfo(index))
		} else if disk.IsInaccessible(err) {
			p.record.owned.Clear(index)
			err = p.saveRecord()
		}
		if err != nil {
			return err
		}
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
