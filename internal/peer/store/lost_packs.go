package store

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// A member that has lost its state and left a pack's group never gets that pack's file table again.

// searchBatchSize is the number of hashed bytes after which searchLostPacks returns.
const searchBatchSize = 256 << 20

var errSearchUnfinished = errors.New("some files of a pack without a file table are not yet hashed")

// AddLostPacks stores as inactive each pack that has no state and is not in activeNames, but has hidden
// files in outputDirectory, or is in publishedNames and has a directory there. Its first call must
// precede Open, and none may overlap MoveOutput.
func AddLostPacks(fileSystem disk.FS, stateDirectory, outputDirectory string, publishedNames, activeNames []string) error {
	root, err := newLocation(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(slices.Clone(publishedNames), func(name string) bool {
		info, err := root.Lstat(root.getOutputPath(name))
		return err != nil || !info.Type.IsDir()
	})
	names = slices.DeleteFunc(append(names, root.listHiddenPackNames()...), func(name string) bool {
		isSameName := func(active string) bool { return manifest.IsSameName(active, name) }
		return name == "" || manifest.CheckPackName(name) != nil || slices.ContainsFunc(activeNames, isSameName) || root.selectPack(name).isInactive()
	})
	markerInfo, statErr := root.Lstat(root.getReservedPath(markerFileName))
	_, _, isRecorded := root.readEarlierOutput()
	isEarlierOutput := isRecorded || statErr == nil && markerInfo.Size == 0 // searchLostPacks then needs prepareLocation.
	if len(names) == 0 && !isEarlierOutput || root.findOtherState() != "" {
		return nil
	}
	if _, err = readLocation(fileSystem, root.stateDirectory); errors.Is(err, fs.ErrNotExist) {
		_, err = prepareLocation(fileSystem, stateDirectory, outputDirectory)
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		pack := root.selectPack(name)
		err = errors.Join(err, disk.MakeDirectories(root, pack.getPackDirectory(), 0o700), pack.createEmptyFile(pack.getInactiveMarkerPath()))
	}
	return err
}

// listHiddenPackNames returns the pack name of each partial directory and list of files.
func (l location) listHiddenPackNames() (names []string) {
	for _, directory := range l.listPartialDirectories() {
		_, name, _ := strings.Cut(strings.TrimPrefix(filepath.Base(directory), partialPrefix), "-")
		names = append(names, name)
	}
	for _, listPath := range l.listFileLists() {
		if stem, isList := strings.CutSuffix(filepath.Base(listPath), ".json"); isList {
			_, name, _ := strings.Cut(stem, "-")
			names = append(names, name)
		}
	}
	return names
}

// searchLostPacks returns the paths of the taken-down files of the inactive packs that
// have no file table, and of those of newEarlierFileTest.
// It fails with errSearchUnfinished until repeated calls have hashed every file.
// It skips a file that this user may not read, unless a list has it: the purge then fails.
func (f *CopyFinder) searchLostPacks(root location, takedowns Takedowns, keys []embargo.Key) (paths []string, err error) {
	packs, err := root.listPacks()
	var pending []string
	for _, pack := range packs {
		versions, _ := pack.listVersions() // none after an error
		if pack.isInactive() && !slices.ContainsFunc(versions, func(stored *version) bool { return stored.hasMarker(tableFileName) }) {
			pending = append(pending, pack.packName)
		}
	}
	lostNames := slices.Clone(pending)
	isEarlierFile, isEarlierOutput := root.newEarlierFileTest()
	if isEarlierOutput {
		names, listErr := root.ListDirectory(root.outputDirectory)
		names = slices.DeleteFunc(names, func(name string) bool { return name == DefaultStateName })
		pending, err = sortUnique(append(pending, names...)), errors.Join(err, listErr)
	}
	for remainingBytes := int64(searchBatchSize); len(pending) > 0; pending = pending[1:] {
		outputPath := root.getOutputPath(pending[0])
		info, readErr := root.Lstat(outputPath)
		var names []string
		var digest manifest.Digest
		topName, _, _ := strings.Cut(pending[0], "/")
		isLost := slices.Contains(lostNames, topName) || slices.Contains(lostNames, "")
		switch {
		case info.Type.IsDir():
			names, readErr = root.ListDirectory(outputPath)
		case info.Type.IsRegular() && info.Size > 0 && (isLost || isEarlierFile(pending[0], info)):
			if digest, readErr = f.resumeDigest(root, outputPath, info, &remainingBytes); errors.Is(readErr, errSearchUnfinished) {
				return paths, readErr
			}
		}
		for _, name := range names {
			pending = append(pending, path.Join(pending[0], name))
		}
		if !errors.Is(readErr, fs.ErrPermission) {
			err = errors.Join(err, ignoreNotExist(readErr))
		}
		isListedUnder := func(key embargo.Key) bool { return takedowns.Covers([]manifest.Digest{digest.Conceal(key)}) }
		if digest != 0 && (takedowns.Covers([]manifest.Digest{digest}) || slices.ContainsFunc(keys, isListedUnder)) {
			paths = append(paths, pending[0])
		} else if digest != 0 {
			f.hasUnidentifiedFile = true
		}
	}
	return paths, err
}

// newEarlierFileTest returns a function that reports whether an earlier release, whose state is lost, may have
// written a file that no stored table has. It reports false for every file unless isEarlierOutput.
func (l location) newEarlierFileTest() (isEarlierFile func(tablePath string, info disk.Info) bool, isEarlierOutput bool) {
	earlier, recordTime, exists := l.readEarlierOutput()
	var layouts []*layout
	if exists {
		layouts, _ = l.listLayouts() // After an error more files are hashed.
	}
	return func(tablePath string, info disk.Info) bool {
		return exists && earlier.MarkerTime <= info.Modified && info.Modified <= recordTime && !slices.ContainsFunc(layouts, func(stored *layout) bool {
			index, isListed := stored.findFile(tablePath)
			return isListed && stored.table.Files[index].Size == info.Size
		})
	}, exists
}

// pendingDigest is a file that resumeDigest has hashed in part.
type pendingDigest struct {
	path   string
	info   disk.Info
	hasher manifest.DigestHasher
}

// resumeDigest is readDigest, but subtracts what it reads from remainingBytes, and fails with errSearchUnfinished once that is used up.
func (f *CopyFinder) resumeDigest(l location, path string, info disk.Info, remainingBytes *int64) (manifest.Digest, error) {
	if cached := f.digests[path]; cached.info == info {
		return cached.digest, nil
	}
	err := l.useFileAt(path, os.O_RDONLY, 0, func(file disk.File) error {
		if f.pending.path != path || f.pending.info != info {
			f.pending = pendingDigest{path: path, info: info}
		}
		hasher := &f.pending.hasher
		for hasher.Offset < info.Size {
			if *remainingBytes <= 0 {
				return errSearchUnfinished
			}
			startOffset := hasher.Offset
			if err := hasher.HashChunk(file, info.Size); err != nil {
				return err
			}
			*remainingBytes -= hasher.Offset - startOffset
		}
		f.cacheDigest(path, fileDigest{info, hasher.Sum()})
		return nil
	})
	if err != nil {
		return 0, err
	}
	return f.digests[path].digest, nil
}
