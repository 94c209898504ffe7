package store

import (
	"errors"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// An output directory with a marker of format 1 has lists of downloaded and kept files for each pack, and its state
// has lists of imports and leftovers. They are converted to the written list before the marker gets format 2.
// Releases with an empty marker or none did not record who wrote a file, so all of their files are the member's own.

const (
	downloadedListPrefix = "downloaded"
	keptListPrefix       = "kept"
	importedFileName     = "imported.json"
	leftoversFileName    = "leftovers.json"
	earlierOutputName    = "earlier-output.json"
)

// convertFileLists can be repeated after a crash or an error, until the marker is rewritten.
func (l location) convertFileLists() error {
	if l.readMarker().format != 1 {
		return nil
	}
	listPaths, err := l.listFormat1Lists()
	entries, ownedErr := l.listOwnedDownloads()
	err = errors.Join(err, ownedErr)
	owned := writtenList{}
	for _, entry := range entries {
		owned[manifest.FoldPath(entry.Path)] = entry
	}
	for _, listPath := range listPaths {
		listed, readErr := l.readDownloadedList(listPath)
		err = errors.Join(err, readErr)
		entries = append(entries, slices.DeleteFunc(listed, func(entry writtenFile) bool { return owned[manifest.FoldPath(entry.Path)].Path != "" })...)
	}
	if err != nil {
		return err
	}
	return errors.Join(l.addWrittenFiles(entries...), l.convertLeftovers())
}

// removeFormat1Lists follows the rewrite of the marker. A list that stays is never read again, so it ignores errors.
func (l location) removeFormat1Lists() {
	paths, _ := l.listFormat1Lists()
	if len(paths) > 0 {
		_ = l.removeFiles(l.getReservedPath("."), paths)
	}
	if _, err := l.Lstat(l.getMoveFilePath()); err == nil { // Another directory of the move may await its conversion.
		return
	}
	packs, _ := l.listPacks()
	for _, pack := range packs {
		for _, name := range []string{importedFileName, leftoversFileName, earlierOutputName} {
			if exists, _ := l.isRegularFile(filepath.Join(pack.getPackDirectory(), name)); exists {
				_ = l.removeFile(filepath.Join(pack.getPackDirectory(), name))
			}
		}
	}
}

// listFormat1Lists returns the paths of the operator's lists in the output directory.
func (l location) listFormat1Lists() ([]string, error) {
	suffix, err := l.readOperatorSuffix()
	return slices.DeleteFunc(l.listEntryPaths(l.getReservedPath(".")), func(listPath string) bool {
		name := filepath.Base(listPath)
		return err != nil || !strings.HasPrefix(name, downloadedListPrefix+suffix) && !strings.HasPrefix(name, keptListPrefix+suffix)
	}), err
}

// readDownloadedList returns no entry for a list of kept files. Its name is "downloaded.KEY-PACK.json", or lacks "-PACK".
func (l location) readDownloadedList(listPath string) ([]writtenFile, error) {
	var list struct {
		Member identity.MemberID `json:"member"`
		Files  []writtenFile     `json:"files"`
	}
	stem, isList := strings.CutSuffix(filepath.Base(listPath), ".json")
	if !isList || !strings.HasPrefix(stem, downloadedListPrefix) {
		return nil, nil
	}
	if isIntact, err := l.loadJSON(listPath, maxWrittenListSize, &list); !isIntact {
		return nil, err
	}
	_, packName, _ := strings.Cut(stem, "-")
	imports, err := l.selectPack(packName).readImports()
	for index := range list.Files {
		list.Files[index].PackName, list.Files[index].Member = packName, list.Member
	}
	return slices.DeleteFunc(list.Files, func(entry writtenFile) bool { return imports[entry.Digest] || imports[entry.PublicDigest] }), err
}

// readImports returns the digests of the pack's imported files.
func (l location) readImports() (map[manifest.Digest]bool, error) {
	var file struct {
		Digests []manifest.Digest `json:"digests"`
	}
	_, err := l.loadJSON(filepath.Join(l.getPackDirectory(), importedFileName), maxWrittenListSize, &file)
	imports := map[manifest.Digest]bool{}
	for _, digest := range file.Digests {
		imports[digest] = true
	}
	return imports, err
}

// listOwnedDownloads returns the owned files that are no imports, since a list of downloads lacks the latest ones and
// those without a digest. It gives its final path to each import that was in its partial path during a rename.
func (l location) listOwnedDownloads() (entries []writtenFile, err error) {
	if _, moveErr := l.Lstat(l.getMoveFilePath()); moveErr == nil || !l.isStateInOutput() && l.readMarker().outputDirectory != ReadOutputDirectory(l.FS, l.stateDirectory) {
		return nil, nil // The records may describe another directory.
	}
	layouts, err := l.listLayouts()
	for _, stored := range slices.DeleteFunc(layouts, (*layout).isRetired) {
		imports, importsErr := stored.readImports()
		record, _, recordErr := stored.decodeRecordFile()
		err = errors.Join(err, importsErr, ignoreNotExist(recordErr))
		returning := stored.findReturningFiles()
		for index, file := range stored.table.Files {
			isImport := imports[file.Digest] || imports[file.PublicDigest()] || file.Digest == 0 && len(imports) > 0
			if record.owned.Has(index) && !isImport {
				entries = append(entries, stored.newWrittenFile(index))
			} else if isImport && returning.Has(index) && stored.makeDirectories(addAncestors([]string{path.Dir(file.Path)})) == nil {
				if stored.RenameExclusive(stored.getPartialPath(index), stored.getFinalPath(index)) == nil {
					err = errors.Join(err, stored.syncFinalPath(index))
				}
			}
		}
	}
	return entries, err
}

// convertLeftovers records the directory of each leftover, and adds the file to the written list there. If that
// directory is absent or read-only, the file becomes the member's own.
func (l location) convertLeftovers() error {
	var file struct {
		Leftovers []struct {
			Directory  string             `json:"directory"`
			Path       string             `json:"path"`
			Size       int64              `json:"bytes"`
			Digests    [2]manifest.Digest `json:"digests"`
			Time       int64              `json:"time"`
			MarkerPath string             `json:"marker_path"`
		} `json:"leftovers"`
	}
	_, err := l.loadJSON(filepath.Join(l.stateDirectory, leftoversFileName), maxWrittenListSize, &file)
	packs, listErr := l.listPacks()
	imports := map[manifest.Digest]bool{} // A move has tried to delete those too.
	for _, pack := range packs {
		digests, readErr := pack.readImports()
		maps.Copy(imports, digests)
		err = errors.Join(err, readErr)
	}
	if err := errors.Join(err, listErr); err != nil {
		return err
	}
	for len(file.Leftovers) > 0 { // Those of one move are adjacent.
		first := file.Leftovers[0]
		former := formerOutput{Directory: first.Directory, Time: first.Time, MarkerPath: first.MarkerPath}
		var entries []writtenFile
		for ; len(file.Leftovers) > 0 && file.Leftovers[0].Directory == first.Directory; file.Leftovers = file.Leftovers[1:] {
			leftover := file.Leftovers[0]
			if imports[leftover.Digests[0]] {
				continue
			}
			relativePath, _ := filepath.Rel(leftover.Directory, leftover.Path) // Both are absolute.
			former.LeftoverDigests = append(former.LeftoverDigests, leftover.Digests[:]...)
			entries = append(entries, writtenFile{Path: filepath.ToSlash(relativePath), Size: leftover.Size, Digest: leftover.Digests[0], PublicDigest: leftover.Digests[1]})
		}
		_ = l.selectOutput(former.Directory).addWrittenFiles(entries...)
		err = errors.Join(err, l.saveFormerOutput(former))
	}
	return err
}
