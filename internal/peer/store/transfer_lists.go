package store

import (
	"errors"
	"maps"
	"path"
	"path/filepath"
	"slices"

	"pollen/internal/protocol/manifest"
)

// A move preserves which files are downloaded, imported or kept.

// addListedFiles adds the kept and, if ownsLists, the downloaded files that no version has added, so that a takedown still finds them.
func (t *transfer) addListedFiles(source location, ownsLists bool) error {
	packs, err := source.listPacks()
	for _, from := range packs {
		entries := from.readKeptFiles()
		if ownsLists {
			entries = append(entries, from.readDownloadedFiles()...)
		}
		t.addListedDirectories(from, entries)
		for _, entry := range entries {
			if t.sourcePaths[from.getOutputPath(entry.Path)] {
				continue
			}
			if isUnchanged, readErr := from.hasContentsOf(entry); isUnchanged || readErr != nil {
				err = errors.Join(err, t.addListedFile(from, entry))
			}
		}
	}
	return err
}

// addListedDirectories also adds the directories of absent files, which a killed process may have moved without syncing.
func (t *transfer) addListedDirectories(from location, entries []fileEntry) {
	var parents []string
	for _, entry := range entries {
		parents = append(parents, path.Dir(entry.Path))
	}
	for _, directory := range sortUnique(parents) {
		for _, side := range []location{from, t.location} {
			if side.checkDirectory(directory) == nil {
				t.directories = append(t.directories, side.getOutputPath(directory))
			}
		}
	}
}

func (t *transfer) addListedFile(from location, entry fileEntry) error {
	file := transferFile{
		sourcePath: from.getOutputPath(entry.Path), targetPath: t.getOutputPath(entry.Path),
		digests: [2]manifest.Digest{entry.Digest, entry.PublicDigest}, permissions: 0o666, state: stateUnchecked,
	}
	t.listedParents = append(t.listedParents, path.Dir(entry.Path))
	t.directories = append(t.directories, filepath.Dir(file.sourcePath), filepath.Dir(file.targetPath))
	return t.addFile(from, file)
}

// recordImports durably records the files that a new target already has, unless they are leftovers
// or its own list has them. It must follow checkConflicts and precede copyFileLists.
func (t *transfer) recordImports(sources []location) error {
	packs, err := t.listPacks()
	for _, pack := range packs {
		for _, source := range sources {
			err = errors.Join(err, pack.disownForeignList(source.selectPack(pack.packName).readFileList(downloadedListPrefix).Member))
		}
		downloaded := map[string]manifest.Digest{} // by absolute path
		for _, entry := range pack.readDownloadedFiles() {
			downloaded[t.getOutputPath(entry.Path)] = entry.Digest
		}
		for _, file := range t.readLeftovers() {
			if t.IsSameFile(file.Directory, t.outputDirectory) {
				downloaded[t.relocateLeftover(file)] = file.Digests[0]
			}
		}
		var digests []manifest.Digest
		var paths []string
		for _, file := range t.files {
			digest, isListed := downloaded[file.targetPath]
			if file.packName != pack.packName || !file.state.isFinalized() || file.size == 0 || isListed && digest == file.digests[0] {
				continue
			}
			if _, statErr := t.Lstat(file.targetPath); statErr == nil {
				entry, readErr := t.identifyFile(manifest.File{Size: file.size, Digest: file.digests[0]}, file.targetPath)
				digests, paths, err = append(digests, entry.Digest), append(paths, file.targetPath), errors.Join(err, readErr)
			}
		}
		if len(paths) > 0 && err == nil {
			err = pack.updateImportedFiles(func(imported *importedFiles) { imported.addTargetFiles(t.outputDirectory, digests, paths) })
		}
	}
	return err
}

// addTargetFiles adds the digests and the paths of the member's own files in targetDirectory.
func (f *importedFiles) addTargetFiles(targetDirectory string, digests []manifest.Digest, paths []string) {
	earlier := subtractDigests(f.Digests, slices.Concat(slices.Collect(maps.Values(f.TargetDigests))...))
	if f.TargetDigests == nil {
		f.TargetDigests = map[string][]manifest.Digest{}
	}
	f.TargetDigests[targetDirectory] = sortUnique(append(f.TargetDigests[targetDirectory], subtractDigests(digests, earlier)...))
	f.TargetPaths = sortUnique(append(f.TargetPaths, paths...))
	f.addOwn(digests)
}

// readImportedPaths returns the importedFiles.TargetPaths of all packs.
func (l location) readImportedPaths() map[string]bool {
	isImported := map[string]bool{}
	packs, _ := l.listPacks() // only the default pack after an error
	for _, pack := range packs {
		for _, targetPath := range pack.readImportedFiles().TargetPaths {
			isImported[targetPath] = true
		}
	}
	return isImported
}

// settleTargetImports durably removes the importedFiles.TargetDigests of each directory for which isAdopted is false, and makes the others permanent.
func (l location) settleTargetImports(isAdopted func(targetDirectory string) bool) error {
	packs, err := l.listPacks()
	for _, pack := range packs {
		imported := pack.readImportedFiles()
		if len(imported.TargetDigests) == 0 {
			continue
		}
		var adopted, abandoned []manifest.Digest
		for directory, digests := range imported.TargetDigests {
			if isAdopted(directory) {
				adopted = append(adopted, digests...)
			} else {
				abandoned = append(abandoned, digests...)
			}
		}
		imported.removeDigests(subtractDigests(abandoned, adopted))
		imported.TargetDigests = nil
		err = errors.Join(err, pack.writeJSON(pack.getImportedPath(), imported))
	}
	return err
}

// clearTargetImports requires that no move is unfinished. After an error the next MoveOutput repeats it.
func (l location) clearTargetImports() error {
	err := l.settleTargetImports(func(directory string) bool {
		return directory == l.outputDirectory || l.IsSameFile(directory, l.outputDirectory)
	})
	packs, _ := l.listPacks() // The call above returns its error.
	for _, pack := range packs {
		if len(pack.readImportedFiles().TargetPaths) > 0 {
			err = errors.Join(err, pack.updateImportedFiles(func(imported *importedFiles) { imported.TargetPaths = nil }))
		}
	}
	return err
}

// copyFileLists durably lists in the target the files that are about to move there.
func (t *transfer) copyFileLists(sources []location) error {
	packs, err := t.listPacks()
	for _, pack := range packs {
		imported := pack.readImportedFiles().Digests
		for _, source := range sources {
			from := source.selectPack(pack.packName)
			isStaying := func(entry fileEntry) bool { return !t.sourcePaths[from.getOutputPath(entry.Path)] }
			downloaded := from.readFileList(downloadedListPrefix)
			downloaded.Files = slices.DeleteFunc(downloaded.Files, func(entry fileEntry) bool {
				_, isImported := slices.BinarySearch(imported, entry.Digest)
				return isImported || isStaying(entry)
			})
			kept := fileList{Files: slices.DeleteFunc(from.readKeptFiles(), isStaying)}
			err = errors.Join(err, pack.extendFileList(downloadedListPrefix, downloaded), pack.extendFileList(keptListPrefix, kept))
		}
	}
	return err
}
