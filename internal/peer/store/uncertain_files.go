package store

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// A file is uncertain if a download and the member's own copy would leave the same disk. It counts as
// an import, so once it is withdrawn a takedown names it, withholds the confirmation and does not delete it.

// fatTimeResolution is the unit to which FAT rounds a modification time.
const fatTimeResolution = 2 * time.Second

func (l location) addUncertainDigests(digests []manifest.Digest) error {
	if len(digests) == 0 {
		return nil
	}
	return l.updateImportedFiles(func(imported *importedFiles) { imported.addOwn(digests) })
}

// recordReplacedFiles durably records each finished file that has another modification time and is not in the
// output directory's list. The member has moved the download by a copy, or replaced a lost drive by its own copies.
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
		err = errors.Join(err, stored.addUncertainDigests(added))
	}
	return err
}

// recordEarlierImports durably records the files that an earlier release may have imported. It
// must precede the write of the marker, which those releases left empty or did not create.
func (l location) recordEarlierImports() error {
	markerInfo, statErr := l.Lstat(l.getReservedPath(markerFileName))
	if markerInfo.Size > 0 {
		return nil
	}
	layouts, err := l.listLayouts()
	for _, stored := range slices.DeleteFunc(layouts, (*layout).isRetired) {
		if statErr == nil || !stored.hasMarker(metadataFileName) {
			digests, listErr := stored.listCopiedDigests()
			err = errors.Join(err, listErr, stored.addUncertainDigests(subtractDigests(digests, stored.readImportedFiles().Digests)))
		}
	}
	return err
}

// listCopiedDigests returns the digests of the unlisted files whose timestamps, when they were last verified,
// were not a download's: that is written after the state directory was created, and renamed afterwards.
func (l *layout) listCopiedDigests() (digests []manifest.Digest, err error) {
	stored, _, _ := l.decodeRecordFile() // owns nothing after an error
	stateTime, isListed := l.readStateCreationTime(), l.readDownloadedSet()
	mayBeFAT := sync.OnceValue(func() bool { return !l.supportsHolesAt(l.getReservedPath(incomingFileName)) })
	for index, metadata := range l.readMetadata() {
		file := l.table.Files[index]
		info, statErr := l.inspectFinalPath(index)
		if metadata.wasFinished() {
			info.Modified, info.Changed = metadata.Modified, metadata.Changed
		} else if !stored.owned.Has(index) {
			continue
		}
		if statErr != nil || file.Size == 0 || isListed[newFileEntry(file)] {
			continue
		}
		hasTimesOfDownload := info.Modified >= stateTime-int64(fatTimeResolution) && (info.Modified >= stateTime && !info.HasTimesOfCopy() || mayBeFAT())
		if hasTimesOfDownload && !l.isCopiedWithAttributes(l.getFinalPath(index), info.Modified) {
			continue
		}
		entry, readErr := l.identifyFile(file, l.getFinalPath(index))
		if readErr == nil {
			digests = append(digests, entry.Digest)
		} else if !isDamage(readErr) && !disk.IsInaccessible(readErr) {
			err = errors.Join(err, readErr)
		}
	}
	return digests, err
}

// isCopiedWithAttributes reports whether the file at path was created after its modification time, modified,
// beside an original marker. A move to another volume creates the files before the marker, or copies that too.
func (l location) isCopiedWithAttributes(path string, modified int64) bool {
	birthTime, markerPath := disk.ReadBirthTime(l.FS, path), l.getReservedPath(markerFileName)
	if birthTime <= modified {
		return false
	}
	markerInfo, err := l.Lstat(markerPath)
	return err == nil && disk.ReadBirthTime(l.FS, markerPath) <= min(markerInfo.Modified, birthTime)
}

// readStateCreationTime returns the earliest disk.Info.Modified in the state directory.
func (l location) readStateCreationTime() int64 {
	earliest := int64(math.MaxInt64)
	for _, path := range l.listEntryPaths(l.stateDirectory) {
		if info, err := l.Lstat(path); err == nil {
			earliest = min(earliest, info.Modified)
		}
	}
	return earliest
}
