package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// A migration clears the final paths of the version that it replaces. Files of other versions can remain: after a loss
// of the state, in an earlier copy of the output directory, or because they are the member's own. Eviction makes occupants of those that must leave.

// reconcileWrittenList ends the pack's entries whose files are gone, and evicts the written files that it no longer has.
func (s *Store) reconcileWrittenList() error {
	p := s.pack
	list, err := p.readWrittenList()
	if err != nil {
		return err
	}
	var others, identified []writtenFile
	for _, entry := range list.listEntries() {
		index, exists := p.findFile(entry.Path)
		switch {
		case entry.PackName != p.packName:
		case !exists || !p.files[index].isFinalized() || !list.hasFile(p.getFile(index)):
			others = append(others, entry)
		case p.finished.Has(index) && entry.PublicDigest != p.table.Files[index].PublicDigest():
			identified = append(identified, p.newWrittenFile(index))
		}
	}
	p.hasOtherEntries = len(others) > 0
	// After an error, as on a full disk, the next scan repeats both.
	p.isWrittenListStale = errors.Join(p.endWrittenFiles(p.selectAbsentFiles(others)...), p.addWrittenFiles(identified...)) != nil
	return s.evictFiles(p.selectWithdrawnFiles(others), nil)
}

// selectWithdrawnFiles returns those of entries that an earlier version has written, except any that can supply a file of p.
func (p *pack) selectWithdrawnFiles(entries []writtenFile) []writtenFile {
	if len(entries) == 0 {
		return nil
	}
	isAwaited := map[manifest.Digest]bool{0: true}
	for index, file := range p.table.Files {
		if !p.files[index].isFinalized() && !p.files[index].isOmitted() {
			isAwaited[file.Digest], isAwaited[file.PublicDigest()] = true, true
		}
	}
	return slices.DeleteFunc(entries, func(entry writtenFile) bool {
		isEarlier := entry.Version != 0 && entry.Version < p.header.Version
		index, exists := p.findFile(entry.Path)
		isInTable := exists && (p.files[index].isFinalized() || entry.mayEqual(p.table.Files[index]))
		return !isEarlier || isInTable || isAwaited[entry.Digest] || isAwaited[entry.PublicDigest]
	})
}

// evictBlockingFiles evicts what has the path of a selected file or of a directory, if Pollen has written it
// or a superseded version has had it there. Anything else is imported or is a ConflictError.
func (s *Store) evictBlockingFiles() error {
	p := s.pack
	blocking := p.listBlockingPaths()
	if len(blocking) == 0 {
		return nil
	}
	list, listErr := p.readWrittenList()
	superseded, readErr := readLayouts(s.superseded)
	if err := cmp.Or(listErr, readErr); err != nil {
		return err
	}
	var written []writtenFile
	var paths []string
	for _, entry := range list.listEntries() {
		blocked := slices.DeleteFunc(addAncestors([]string{entry.Path}), func(name string) bool { return !blocking[name] })
		index, exists := p.findFile(entry.Path)
		isImportable := exists && entry.mayEqual(p.table.Files[index])
		if len(blocked) == 0 || isImportable || p.isInOtherPack(entry) {
			continue
		}
		if written = append(written, entry); blocked[0] != entry.Path {
			paths = append(paths, blocked[0])
		}
	}
	detector := newEditDetector(superseded, p.layout)
	for _, tablePath := range slices.Sorted(maps.Keys(blocking)) {
		if p.isFromSupersededVersion(tablePath, detector) {
			paths = append(paths, tablePath)
		}
	}
	return s.evictFiles(written, paths)
}

// listBlockingPaths returns the final paths of the unfinished, selected files that exist, and the directories of the table that are files.
func (p *pack) listBlockingPaths() map[string]bool {
	blocking := map[string]bool{}
	files := p.listFilesAwaitingPaths()
	for position, exists := range mapFiles(p, files, func(index int) bool {
		_, err := p.Lstat(p.getFinalPath(index))
		return err == nil
	}) {
		if exists {
			blocking[p.table.Files[files[position]].Path] = true
		}
	}
	for _, directory := range p.listDirectories() {
		if isFile, _ := p.isRegularFile(p.getOutputPath(directory)); isFile && !p.isDirectoryOccupied(directory) {
			blocking[directory] = true
		}
	}
	return blocking
}

// isInOtherPack reports whether another pack may still have the file of entry. Its own correction then vacates the path.
func (p *pack) isInOtherPack(entry writtenFile) bool {
	if entry.PackName == p.packName {
		return false
	}
	other := p.selectPack(entry.PackName)
	other.cache = nil
	active, err := other.readActiveLayout()
	if err != nil {
		return !errors.Is(err, errNoTable)
	}
	_, exists := active.findFile(entry.Path)
	return exists && !other.isInactive()
}

// isFromSupersededVersion reports whether tablePath has a directory of a superseded version, or a file of one that the current version lacks there.
func (p *pack) isFromSupersededVersion(tablePath string, detector *editDetector) bool {
	if p.checkDirectory(tablePath) == nil {
		return slices.ContainsFunc(detector.superseded, func(older *layout) bool {
			return slices.ContainsFunc(older.table.Files, func(file manifest.File) bool { return strings.HasPrefix(file.Path, tablePath+"/") })
		})
	}
	index, exists := p.findFile(tablePath)
	return slices.ContainsFunc(detector.listFiles(tablePath), func(older tableFile) bool {
		isReplaced := !exists || !p.getFile(index).mayEqual(older)
		return isReplaced && p.hasSizeOf(tablePath, older.Size) && detector.hasContents(older)
	})
}

// evictFiles makes occupants of paths and of the files of written, and tries to release them. An edited one of written becomes the member's own instead.
func (s *Store) evictFiles(written []writtenFile, paths []string) error {
	p := s.pack
	var edited []writtenFile
	for _, entry := range written {
		if _, isOccupant := p.occupants[entry.Path]; isOccupant {
			continue
		}
		if isAsWritten, err := p.isAsWritten(entry); isAsWritten || disk.IsInaccessible(err) {
			paths = append(paths, entry.Path)
		} else if exists, _ := p.isFileAt(entry.Path); exists && err == nil && entry.Digest != 0 {
			edited = append(edited, entry)
		}
	}
	_ = p.endWrittenFiles(edited...) // An entry that stays protects the edit by its digest.
	if len(paths) == 0 {
		return nil
	}
	for _, tablePath := range paths {
		p.occupants[tablePath] = disk.Info{}
	}
	if err := p.setOccupants(p.occupants); err != nil {
		return err
	}
	_, err := s.releaseOccupants()
	return err
}
