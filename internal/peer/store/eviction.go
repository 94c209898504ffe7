package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// A handover clears the final paths of the version that it replaces. Files of other versions can remain: after a loss
// of the state, in an earlier copy of the output directory, or because they are the member's own. Eviction makes occupants of those that must leave.

// reconcileWrittenList ends the pack's entries whose files are gone, and evicts the written files that it no longer has.
func (s *Store) reconcileWrittenList() error {
	p := s.pack
	list, err := ownership.ReadWrittenList(p.Location)
	if err != nil {
		return err
	}
	var others, identified []ownership.WrittenFile
	for _, entry := range list.ListEntries() {
		index, exists := p.FindFile(entry.Path)
		switch {
		case entry.PackName != p.PackName:
		case !exists || !p.files[index].isFinalized() || !list.HasFile(p.GetFile(index)):
			others = append(others, entry)
		case p.finished.Has(index) && !entry.NeedsConsent && entry.PublicDigest != p.Table.Files[index].PublicDigest():
			identified = append(identified, ownership.NewWrittenFile(p.Layout, index))
		}
	}
	p.hasOtherEntries = len(others) > 0
	// After an error, as on a full disk, the next scan repeats both.
	p.isWrittenListStale = errors.Join(ownership.EndWrittenFiles(p.Location, ownership.SelectAbsentFiles(p.Location, others)...), ownership.AddWrittenFiles(p.Location, identified...)) != nil
	return s.evictFiles(p.selectWithdrawnFiles(others), nil)
}

// selectWithdrawnFiles returns those of entries that an earlier version has written, except any that can supply a file of p.
func (p *pack) selectWithdrawnFiles(entries []ownership.WrittenFile) []ownership.WrittenFile {
	if len(entries) == 0 {
		return nil
	}
	isAwaited := map[manifest.Digest]bool{0: true}
	for index, file := range p.Table.Files {
		if !p.files[index].isFinalized() && !p.files[index].isOmitted() {
			isAwaited[file.Digest], isAwaited[file.PublicDigest()] = true, true
		}
	}
	return slices.DeleteFunc(entries, func(entry ownership.WrittenFile) bool {
		isEarlier := entry.Version != 0 && entry.Version < p.Header.Version
		index, exists := p.FindFile(entry.Path)
		isInTable := exists && (p.files[index].isFinalized() || entry.MayEqual(p.Table.Files[index]))
		maySupplyFile := isAwaited[entry.Digest] || isAwaited[entry.PublicDigest]
		return !isEarlier || isInTable || maySupplyFile
	})
}

// evictBlockingFiles evicts what has the path of a selected file or of a directory, if Pollen has written it
// or a superseded version has had it there. Anything else is imported or is a fileio.ConflictError.
func (s *Store) evictBlockingFiles() error {
	p := s.pack
	blocking := p.listBlockingPaths()
	if len(blocking) == 0 {
		return nil
	}
	list, listErr := ownership.ReadWrittenList(p.Location)
	superseded, readErr := layout.ReadLayouts(s.superseded)
	if err := cmp.Or(listErr, readErr); err != nil {
		return err
	}
	var written []ownership.WrittenFile
	var paths []string
	for _, entry := range list.ListEntries() {
		blocked := slices.DeleteFunc(layout.AddAncestors([]string{entry.Path}), func(name string) bool { return !blocking[name] })
		index, exists := p.FindFile(entry.Path)
		isImportable := exists && entry.MayEqual(p.Table.Files[index])
		if len(blocked) == 0 || isImportable || p.isInOtherPack(entry) {
			continue
		}
		if written = append(written, entry); blocked[0] != entry.Path {
			paths = append(paths, blocked[0])
		}
	}
	detector := edits.NewDetector(superseded, p.Layout)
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
	files := p.OmitFilesInEmptyDirectories(p.listFilesAwaitingPaths())
	for position, exists := range mapFiles(p, files, func(index int) bool {
		_, err := p.Lstat(p.GetFinalPath(index))
		return err == nil
	}) {
		if exists {
			blocking[p.Table.Files[files[position]].Path] = true
		}
	}
	for _, directory := range p.ListDirectories() {
		if isFile, _ := fileio.IsRegularFile(p.FS, p.GetOutputPath(directory)); isFile && !p.isDirectoryOccupied(directory) {
			blocking[directory] = true
		}
	}
	return blocking
}

// isInOtherPack reports whether another pack may still have the file of entry. Its own correction then vacates the path.
func (p *pack) isInOtherPack(entry ownership.WrittenFile) bool {
	if entry.PackName == p.PackName {
		return false
	}
	other := p.SelectPack(entry.PackName)
	other.Cache = nil
	active, err := other.ReadActiveLayout()
	if err != nil {
		return !errors.Is(err, layout.ErrNoTable)
	}
	_, exists := active.FindFile(entry.Path)
	return exists && !other.IsInactive()
}

// isFromSupersededVersion reports whether tablePath has a directory of a superseded version, or a file of one that the current version lacks there.
func (p *pack) isFromSupersededVersion(tablePath string, detector *edits.Detector) bool {
	if p.CheckDirectory(tablePath) == nil {
		return slices.ContainsFunc(detector.Superseded, func(older *layout.Layout) bool {
			return slices.ContainsFunc(older.Table.Files, func(file manifest.File) bool { return strings.HasPrefix(file.Path, tablePath+"/") })
		})
	}
	index, exists := p.FindFile(tablePath)
	return slices.ContainsFunc(detector.ListFiles(tablePath), func(older layout.TableFile) bool {
		isReplaced := !exists || !p.GetFile(index).MayEqual(older)
		return isReplaced && p.HasSizeOf(tablePath, older.Size) && detector.HasContents(older)
	})
}

// evictFiles makes occupants of paths and of the files of written, and tries to release them. An edited one of written becomes the member's own instead.
func (s *Store) evictFiles(written []ownership.WrittenFile, paths []string) error {
	p := s.pack
	var edited []ownership.WrittenFile
	for _, entry := range written {
		if _, isOccupant := p.occupants[entry.Path]; isOccupant {
			continue
		}
		if file, err := ownership.FindUneditedFile(p.Location, entry); file != nil || disk.IsInaccessible(err) {
			paths = append(paths, entry.Path)
		} else if exists, _ := p.IsFileAt(entry.Path); exists && err == nil && entry.Digest != 0 {
			edited = append(edited, entry)
		}
	}
	_ = ownership.EndWrittenFiles(p.Location, edited...) // After an error the entry stays, and its differing digest still prevents the edit's deletion.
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
