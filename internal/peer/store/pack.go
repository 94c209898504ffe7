package store

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"pollen/internal/peer/blocktag"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// minVolumeSyncFileCount is the size of a commit from which one sync of the whole volume replaces one for each
// file. That also waits for other programs' writes, so it is kept for what would take longer (journal/many-files.md).
const minVolumeSyncFileCount = 256

// pack stores pieces in the files of a layout. writePiece and readPiece are safe
// for concurrent use while renameLock is held shared; all else belongs to Run.
type pack struct {
	*layout
	renameLock  sync.Locker
	workerCount int
	handles     handleCache
	tags        *blocktag.Cache
	spool       *spool
	spooled     extentSet
	// extensionMutex is held shared to write a partial file, and exclusively to extend one.
	extensionMutex sync.RWMutex

	record        record
	volume        disk.File // see minVolumeSyncFileCount; nil unless a download can use it
	recordFile    disk.File
	encodedRecord []byte // as it is durable, or nil

	files []packFile
	fileSets
	syncedNames    *bitmap.Bitmap // the files whose partial path is known to be durable
	changes        changeList
	encryptedFiles []int
	nextDecryption *decryptionBatch // nil unless it has been read ahead
	importer       *importer        // nil without work
	imported       []int            // pieces that await their commit
	deltas         *deltaPlan       // nil unless a file that lacks pieces has a base
	occupants      occupantList
	replaced       map[string]replacedFile // the occupants that may keep their paths
	occupiedPaths  map[string]bool         // by manifest.FoldPath: true for an occupant, false for its ancestors
	detector       *editDetector           // loaded on demand
	hashBuffers    [][]byte
	recentFiles    []string // shared with Status, so replaced and never modified
	needsExtension bool     // see maxGapPieceCount
	isSynced       bool     // covers the names of the finished files
	complete       bool

	refusedPaths       map[string]bool // of the files and directories whose names the volume has refused
	blockedDirectories []string        // the table's empty ones that cannot be created
	unreadableFiles    map[int]string  // the path by file index
	unreadablePieces   *bitmap.Bitmap  // a cache of getUnreadablePieces
	deferredConflict   error
	readFailureTimes   map[string]time.Time // of the first errMediumFailure of each occupant

	shortenedFiles map[string]string    // see shortenedFile
	editedInfos    map[string]disk.Info // of those that were last found to differ from the pack's

	isWrittenListStale bool // until reconcileWrittenList
	hasOtherEntries    bool // That has found entries of the pack for other than its finalized files.
}

// openPack locates the files and moves the pieces of the spool into them.
func openPack(layout *layout, renameLock sync.Locker, workerCount int) (*pack, error) {
	record, err := layout.loadRecord()
	if err != nil {
		return nil, err
	}
	p := &pack{
		layout:         layout,
		renameLock:     new(sync.Mutex), // no piece I/O can reach the pack yet
		workerCount:    workerCount,
		spooled:        extentSet{byFile: map[int][]manifest.Extent{}},
		tags:           blocktag.NewCache(layout.FS, layout.getStatePath(tagsFileName), layout.header.PieceSize),
		record:         record,
		files:          make([]packFile, len(layout.table.Files)),
		fileSets:       newFileSets(len(layout.table.Files)),
		syncedNames:    bitmap.New(len(layout.table.Files)),
		encryptedFiles: layout.listEncryptedFiles(),
		hashBuffers:    make([][]byte, workerCount),
	}
	p.readFailureTimes, p.unreadableFiles, p.refusedPaths = map[string]time.Time{}, map[int]string{}, map[string]bool{}
	p.shortenedFiles, p.editedInfos = p.readShortenedFiles(), map[string]disk.Info{}
	if p.recordFile, err = p.OpenFile(p.getStatePath(recordFileName), os.O_WRONLY, 0); err != nil {
		return nil, err
	}
	if p.spool, err = openSpool(layout.version); err != nil {
		return nil, errors.Join(err, p.recordFile.Close())
	}
	if err := errors.Join(p.setOccupants(p.readOccupants()), p.locateFiles()); err != nil {
		return nil, errors.Join(err, p.close())
	}
	p.replaced = p.readReplacedFiles(p.occupants)
	if len(p.files) >= minVolumeSyncFileCount {
		p.volume = disk.OpenVolume(p.FS, p.partialDirectory)
	}
	if err := errors.Join(p.syncPendingDirectories(), p.recoverDecryption()); err != nil {
		return nil, errors.Join(err, p.close())
	}
	p.needsExtension = p.needsGradualExtension()
	if err := p.loadSpool(); err != nil {
		return nil, errors.Join(err, p.close())
	}
	p.findUnreadableFiles()
	p.renameLock = renameLock
	return p, nil
}

// syncPendingDirectories makes the directories of the files that await their final paths durable. A killed process may
// have created one without syncing its name, and a power loss would then lose each file that is renamed into it.
func (p *pack) syncPendingDirectories() error {
	var directories []string
	for index, file := range p.table.Files {
		if directory := path.Dir(file.Path); directory != "." && !p.files[index].isFinalized() {
			directories = append(directories, directory)
		}
	}
	return p.syncDeletions(sortUnique(directories)...) // It syncs the ancestors that exist.
}

// locateFiles finds each file at its partial or final path, without reading
// it, and withdraws the pieces of the files that are gone.
func (p *pack) locateFiles() error {
	if err := p.preparePartialDirectory(); err != nil {
		return err
	}
	// A killed process may have left a copy, or names that are not durable.
	if err := p.removeFiles(p.partialDirectory, []string{p.getCopyPath(), filepath.Join(p.partialDirectory, stagingFileName)}); err != nil {
		return err
	}
	partialNames, err := p.ListDirectory(p.partialDirectory)
	if err != nil {
		return err
	}
	var lost []int
	for index, metadata := range p.readMetadata() {
		p.files[index].metadata = metadata
		_, isPartial := slices.BinarySearch(partialNames, strconv.Itoa(index))
		if err := p.locateFile(index, isPartial); err != nil {
			return err
		}
		if !isPartial && !p.files[index].isFinalized() {
			lost = p.appendPiecesIf(lost, index, true)
		}
	}
	if err := p.findOutput(); err != nil { // The files of an unplugged drive are missing, but not lost.
		return err
	}
	_, err = p.withdrawPieces(slices.DeleteFunc(lost, p.spool.held.Has))
	return err
}

func (p *pack) locateFile(fileIndex int, isPartial bool) (err error) {
	file, isFinalized := &p.files[fileIndex], false
	file.missingCount = int32(len(p.appendPiecesIf(nil, fileIndex, false)))
	if isPartial && p.isIntactBesidePartialFile(fileIndex) {
		isPartial, err = false, p.removeFiles(p.partialDirectory, []string{p.getPartialPath(fileIndex)})
	}
	if !isPartial && err == nil {
		isFinalized, err = p.findFinalizedFile(fileIndex)
	}
	if !isFinalized && err == nil && p.record.owned.Has(fileIndex) {
		err = ignoreInaccessible(errors.Join(p.removeStagedCopy(fileIndex), p.finishDisplacement(fileIndex)))
	}
	if !isFinalized {
		// A whole file stays owned while its final path is free: a power loss may have undone its rename.
		if file.missingCount > 0 || !isPartial && p.table.Files[fileIndex].Size > 0 || !p.isFinalPathFree(fileIndex) {
			p.record.owned.Clear(fileIndex)
		}
		p.checkWhole(fileIndex)
		return err
	}
	p.applyEvent(fileIndex, eventFound)
	file.info, err = p.Lstat(p.getFinalPath(fileIndex))
	if err = ignoreInaccessible(err); !p.record.owned.Has(fileIndex) || file.metadata != (verifiedMetadata{}) && !file.metadata.matchesInfo(file.info) {
		p.applyEvent(fileIndex, eventModified)
	}
	return err
}

// isIntactBesidePartialFile reports whether a file's partial file is stale, as one from a restored
// backup is. If a repair had begun instead, the next hashing repeats it.
func (p *pack) isIntactBesidePartialFile(fileIndex int) bool {
	metadata := p.files[fileIndex].metadata
	return p.record.owned.Has(fileIndex) && !p.isOccupied(fileIndex) && !p.hasMarker(trimmingMarkerName) &&
		(p.isUnmodified(fileIndex, metadata) || p.hasVerifiedEdges(fileIndex, metadata))
}

// appendPiecesIf appends those of a file's pieces whose bit in the record is held.
func (p *pack) appendPiecesIf(pieces []int, fileIndex int, held bool) []int {
	for piece, end := p.header.PieceRange(p.table.Files[fileIndex]); piece < end; piece++ {
		if p.record.held.Has(piece) == held {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// findFinalizedFile also accepts an unowned final path if all of the file's pieces are held and
// its size is right. record.owned is set for it after every piece verifies.
func (p *pack) findFinalizedFile(fileIndex int) (bool, error) {
	if !p.record.owned.Has(fileIndex) && (p.files[fileIndex].missingCount > 0 || !p.hasExpectedSize(fileIndex) || p.isOccupied(fileIndex)) {
		return false, nil
	}
	return p.mayBeAtFinalPath(fileIndex)
}

// removeStagedCopy deletes what a crash has left of a renameOrCopy to a final path.
func (p *pack) removeStagedCopy(fileIndex int) error {
	stagingPath := path.Join(path.Dir(p.table.Files[fileIndex].Path), stagingFileName)
	if exists, _ := p.isFileAt(stagingPath); !exists {
		return nil
	}
	return p.removeFile(p.getOutputPath(stagingPath))
}

func (p *pack) isFinalPathFree(fileIndex int) bool {
	_, err := p.Lstat(p.getFinalPath(fileIndex))
	return errors.Is(err, fs.ErrNotExist)
}

func (l *layout) hasExpectedSize(fileIndex int) bool {
	_, err := l.inspectFinalPath(fileIndex)
	return err == nil
}

func (p *pack) getCurrentPath(fileIndex int) string {
	if p.files[fileIndex].isFinalized() {
		return p.getFinalPath(fileIndex)
	}
	return p.getPartialPath(fileIndex)
}

// useFile calls use with an open file; createFlag is os.O_CREATE or zero. A
// finalized file is read-only.
func (p *pack) useFile(fileIndex, createFlag int, use func(disk.File) error) error {
	return p.handles.useFile(fileIndex, func() (disk.File, error) {
		flag := os.O_RDWR | createFlag
		if p.files[fileIndex].isFinalized() {
			flag = os.O_RDONLY
		}
		return p.OpenFile(p.getCurrentPath(fileIndex), flag, p.getPermissions(fileIndex))
	}, use)
}

// writePiece stores no proof, because readPiece derives it from the table's piece hashes.
func (p *pack) writePiece(pieceIndex int, _, data []byte) error {
	for extent := range p.table.Extents(p.header, pieceIndex) {
		err := p.writeExtent(extent, data[extent.PieceOffset:][:extent.Length])
		if p.needsSpooling(extent, err) {
			err = p.spoolExtent(extent, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *pack) writeExtent(extent manifest.Extent, data []byte) error {
	if p.files[extent.FileIndex].isFinalized() {
		return p.compareExtent(extent, data)
	}
	if p.measureGap(extent) > p.getMaxGap() {
		return errNeedsExtension
	}
	p.extensionMutex.RLock()
	defer p.extensionMutex.RUnlock()
	return p.useFile(extent.FileIndex, os.O_CREATE, func(file disk.File) error {
		_, err := file.WriteAt(p.decryptExtent(extent, data), extent.FileOffset)
		return err
	})
}

func (p *pack) readPiece(pieceIndex int, data []byte) ([]byte, error) {
	return p.assemblePiece(pieceIndex, data, p.readExtent)
}

func (p *pack) readExtent(extent manifest.Extent, data []byte) error {
	if p.spooled.contains(extent) {
		return p.spool.readExtent(p.findPiece(extent), extent, data)
	}
	return p.readFileExtent(extent, data)
}

func (p *pack) readFileExtent(extent manifest.Extent, data []byte) error {
	err := p.useFile(extent.FileIndex, 0, readInto(data, extent.FileOffset))
	p.restoreCiphertext(extent, data, !p.mayHaveCiphertext(extent.FileIndex))
	return err
}

// commitPieces syncs the pieces' files and then the record. The same record
// write sets record.owned for the verified files.
func (p *pack) commitPieces(pieces []int) error {
	if len(pieces)+p.verified.Count() == 0 {
		return nil
	}
	if err := p.syncPieces(pieces); err != nil {
		return err
	}
	if err := p.acquireFinalPaths(slices.Collect(p.verified.All())); err != nil {
		return err
	}
	for _, piece := range pieces {
		if !p.record.held.Set(piece) {
			continue // It was suspended.
		}
		for extent := range p.table.Extents(p.header, piece) {
			p.files[extent.FileIndex].missingCount--
			p.checkWhole(extent.FileIndex)
		}
	}
	return p.saveRecord()
}

// syncFiles makes partial files and their names durable. Where each file needs its own
// sync, the calls are concurrent, so that the kernel merges their flushes of the drive.
func (p *pack) syncFiles(files []int) error {
	files = slices.DeleteFunc(files, func(index int) bool { return p.files[index].isFinalized() })
	if p.volume != nil && len(files) >= minVolumeSyncFileCount {
		for _, index := range files {
			p.syncedNames.Set(index)
		}
		return p.volume.Sync()
	}
	unsynced, err := p.writeBackFiles(files)
	if err != nil {
		return err
	}
	taskCount := len(unsynced)
	for _, index := range files {
		if p.syncedNames.Set(index) {
			taskCount = len(unsynced) + 1
		}
	}
	return parallel.Run(disk.LimitOpenFiles(p.workerCount), taskCount, func(_, task int) error {
		if task == len(unsynced) {
			return p.SyncDirectory(p.partialDirectory)
		}
		return p.useFile(unsynced[task], 0, disk.File.Sync)
	})
}

// writeBackFiles returns those of files whose Sync makes all of them durable.
func (p *pack) writeBackFiles(files []int) (unsynced []int, err error) {
	for position, index := range files {
		err := p.useFile(index, 0, func(file disk.File) error {
			isOnDrive, err := file.WriteBack()
			if !isOnDrive || position == len(files)-1 {
				unsynced = append(unsynced, index)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Reverse(unsynced) // The last ones are still open.
	return unsynced, nil
}

// saveRecord writes only the pages that have changed since its last call.
func (p *pack) saveRecord() (err error) {
	var ranges [][2]int
	if p.encodedRecord == nil {
		p.encodedRecord = p.record.appendEncoding(nil)
		ranges = [][2]int{{0, len(p.encodedRecord)}}
	} else {
		ranges = p.record.updateEncoding(p.encodedRecord)
	}
	for _, changed := range ranges {
		if _, err = p.recordFile.WriteAt(p.encodedRecord[changed[0]:changed[1]], int64(changed[0])); err != nil {
			break
		}
	}
	if err == nil && len(ranges) > 0 {
		err = p.recordFile.Sync()
	}
	if err != nil {
		p.encodedRecord = nil
	}
	return err
}

// closeVolume lets the drive be ejected. It ignores the error, since nothing was written through that handle.
func (p *pack) closeVolume() {
	if p.volume != nil {
		_ = p.volume.Close()
		p.volume = nil
	}
}

func (p *pack) close() error {
	p.closeVolume()
	p.tags.RemoveFile()
	return errors.Join(p.handles.closeAll(), p.recordFile.Close(), p.spool.close())
}
