package migrations

import (
	"errors"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/former"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// An output directory of 0.4.0, whose marker has format 1, has lists of downloaded and kept files for each pack, and its state
// has lists of imports and leftovers. They are converted to the written list before the marker gets format 2.
// Earlier releases, with an empty marker or none, did not record who wrote a file, so all of their files are the member's own.

const (
	downloadedListPrefix = "downloaded"
	keptListPrefix       = "kept"
	importedFileName     = "imported.json"
	leftoversFileName    = "leftovers.json"
	earlierOutputName    = "earlier-output.json"
)

// ConvertOutputDirectory must precede each rewrite of a marker. That rewrite commits the conversion, and the caller
// then calls removeConvertedFiles. Until then the conversion can be repeated after a crash or an error.
func ConvertOutputDirectory(l layout.Location) (removeConvertedFiles func(), err error) {
	if l.ReadMarker().Format != 1 {
		return func() {}, nil
	}
	return func() { RemoveFileLists(l); removeStateLists(l) }, convertFileLists(l)
}

func convertFileLists(l layout.Location) error {
	listPaths, err := listFormat1Lists(l)
	entries, ownedErr := listOwnedDownloads(l)
	err = errors.Join(err, ownedErr)
	owned := ownership.WrittenList{}
	for _, entry := range entries {
		owned[manifest.FoldPath(entry.Path)] = entry
	}
	for _, listPath := range listPaths {
		listed, readErr := readDownloadedList(l, listPath)
		err = errors.Join(err, readErr)
		entries = append(entries, slices.DeleteFunc(listed, func(entry ownership.WrittenFile) bool { return owned[manifest.FoldPath(entry.Path)].Path != "" })...)
	}
	if err != nil {
		return err
	}
	return errors.Join(ownership.AddWrittenFiles(l, entries...), convertLeftovers(l))
}

// RemoveFileLists deletes the lists of 0.4.0 from an output directory that is converted or no longer used.
// A list that stays is never read again, so it ignores errors.
func RemoveFileLists(l layout.Location) {
	paths, _ := listFormat1Lists(l)
	if len(paths) > 0 {
		_ = fileio.RemoveFiles(l.FS, l.GetReservedPath("."), paths)
	}
}

// removeStateLists is RemoveFileLists for the state directory.
func removeStateLists(l layout.Location) {
	if _, err := l.Lstat(l.GetMoveFilePath()); err == nil { // Another directory of the move may await its conversion.
		return
	}
	packs, _ := l.ListPacks()
	for _, pack := range packs {
		for _, name := range []string{importedFileName, leftoversFileName, earlierOutputName} {
			if exists, _ := fileio.IsRegularFile(l.FS, filepath.Join(pack.GetPackDirectory(), name)); exists {
				_ = fileio.RemoveFile(l.FS, filepath.Join(pack.GetPackDirectory(), name))
			}
		}
	}
}

// listFormat1Lists returns the paths of the operator's lists in the output directory.
func listFormat1Lists(l layout.Location) ([]string, error) {
	suffix, err := ownership.ReadOperatorSuffix(l)
	return slices.DeleteFunc(fileio.ListEntryPaths(l.FS, l.GetReservedPath(".")), func(listPath string) bool {
		name := filepath.Base(listPath)
		return err != nil || !strings.HasPrefix(name, downloadedListPrefix+suffix) && !strings.HasPrefix(name, keptListPrefix+suffix)
	}), err
}

// readDownloadedList returns no entry for a list of kept files. Its name is "downloaded.KEY-PACK.json", or lacks "-PACK".
func readDownloadedList(l layout.Location, listPath string) ([]ownership.WrittenFile, error) {
	var list struct {
		Member identity.MemberID       `json:"member"`
		Files  []ownership.WrittenFile `json:"files"`
	}
	stem, isList := strings.CutSuffix(filepath.Base(listPath), ".json")
	if !isList || !strings.HasPrefix(stem, downloadedListPrefix) {
		return nil, nil
	}
	if isIntact, err := fileio.LoadJSON(l.FS, listPath, ownership.MaxWrittenListSize, &list); !isIntact {
		return nil, err
	}
	_, packName, _ := strings.Cut(stem, "-")
	imports, err := readImports(l.SelectPack(packName))
	for index := range list.Files {
		list.Files[index].PackName, list.Files[index].Member = packName, list.Member
	}
	return slices.DeleteFunc(list.Files, func(entry ownership.WrittenFile) bool { return imports[entry.Digest] || imports[entry.PublicDigest] }), err
}

// readImports returns the digests of the pack's imported files.
func readImports(l layout.Location) (map[manifest.Digest]bool, error) {
	var file struct {
		Digests []manifest.Digest `json:"digests"`
	}
	_, err := fileio.LoadJSON(l.FS, filepath.Join(l.GetPackDirectory(), importedFileName), ownership.MaxWrittenListSize, &file)
	imports := map[manifest.Digest]bool{}
	for _, digest := range file.Digests {
		imports[digest] = true
	}
	return imports, err
}

// listOwnedDownloads returns the owned files that are no imports, since a list of downloads lacks the latest ones and
// those without a digest. It gives its final path to each import that was in its partial path during a rename.
func listOwnedDownloads(l layout.Location) (entries []ownership.WrittenFile, err error) {
	_, moveErr := l.Lstat(l.GetMoveFilePath())
	isBound := l.IsStateInOutput() || l.ReadMarker().OutputDirectory == layout.ReadOutputDirectory(l.FS, l.StateDirectory)
	if isMoving := moveErr == nil; isMoving || !isBound {
		return nil, nil // The records may describe another directory.
	}
	layouts, err := l.ListLayouts()
	for _, stored := range slices.DeleteFunc(layouts, (*layout.Layout).IsRetired) {
		imports, importsErr := readImports(stored.Location)
		record, _, recordErr := pieces.DecodeRecordFile(stored.Version)
		err = errors.Join(err, importsErr, fileio.IgnoreNotExist(recordErr))
		returning := lineage.FindReturningFiles(stored)
		for index, file := range stored.Table.Files {
			isImport := imports[file.Digest] || imports[file.PublicDigest()] || file.Digest == 0 && len(imports) > 0
			if record.Owned.Has(index) && !isImport {
				entries = append(entries, ownership.NewWrittenFile(stored, index))
			} else if isImport && returning.Has(index) && stored.MakeDirectories(layout.AddAncestors([]string{path.Dir(file.Path)})) == nil {
				if stored.RenameExclusive(stored.GetPartialPath(index), stored.GetFinalPath(index)) == nil {
					err = errors.Join(err, stored.SyncFinalPath(index))
				}
			}
		}
	}
	return entries, err
}

// convertLeftovers records the directory of each leftover, and adds the file to the written list there. If that
// directory is absent or read-only, the file becomes the member's own.
func convertLeftovers(l layout.Location) error {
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
	_, err := fileio.LoadJSON(l.FS, filepath.Join(l.StateDirectory, leftoversFileName), ownership.MaxWrittenListSize, &file)
	packs, listErr := l.ListPacks()
	imports := map[manifest.Digest]bool{} // A move has tried to delete those too.
	for _, pack := range packs {
		digests, readErr := readImports(pack)
		maps.Copy(imports, digests)
		err = errors.Join(err, readErr)
	}
	if err := errors.Join(err, listErr); err != nil {
		return err
	}
	for len(file.Leftovers) > 0 { // Those of one move are adjacent.
		first := file.Leftovers[0]
		previous := former.Output{Directory: first.Directory, Time: first.Time, MarkerPath: first.MarkerPath}
		var entries []ownership.WrittenFile
		for ; len(file.Leftovers) > 0 && file.Leftovers[0].Directory == first.Directory; file.Leftovers = file.Leftovers[1:] {
			leftover := file.Leftovers[0]
			if imports[leftover.Digests[0]] {
				continue
			}
			relativePath, _ := filepath.Rel(leftover.Directory, leftover.Path) // Both are absolute.
			previous.LeftoverDigests = append(previous.LeftoverDigests, leftover.Digests[:]...)
			entries = append(entries, ownership.WrittenFile{Path: filepath.ToSlash(relativePath), Size: leftover.Size, Digest: leftover.Digests[0], PublicDigest: leftover.Digests[1]})
		}
		_ = ownership.AddWrittenFiles(l.SelectOutput(previous.Directory), entries...)
		err = errors.Join(err, former.SaveOutput(l, previous))
	}
	return err
}
