package store

import (
	"errors"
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
		for _, entry := range from.readKeptFiles() {
			if from.hasSizeOf(entry) {
				err = errors.Join(err, t.addListedFile(from, entry))
			}
		}
		for _, entry := range from.readDownloadedFiles() {
			if !ownsLists || t.sourcePaths[from.getOutputPath(entry.Path)] {
				continue
			}
			if isUnchanged, readErr := from.hasContentsOf(entry); isUnchanged || readErr != nil {
				err = errors.Join(err, t.addListedFile(from, entry))
			}
		}
	}
	return err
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
			err = errors.Join(err, pack.disownForeignList(t.readFileList(source.selectPack(pack.packName).getDownloadedListPath()).Member))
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
		var added []manifest.Digest
		for _, file := range t.files {
			if file.packName != pack.packName || !file.state.isFinalized() || file.size == 0 || file.digests[0] == downloaded[file.targetPath] {
				continue
			}
			if _, statErr := t.Lstat(file.targetPath); statErr == nil {
				added = append(added, file.digests[0])
			}
		}
		err = errors.Join(err, pack.updateImportedDigests(added, nil))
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
			downloaded := from.readFileList(from.getDownloadedListPath())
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
