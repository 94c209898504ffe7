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
	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// pack stores pieces in the files of a layout. WritePiece and ReadPiece are safe
// for concurrent use while renameLock is held shared; all else belongs to Run.
type pack struct {
	*layout.Layout
	renameLock    sync.Locker
	workerCount   int
	suspectPieces []int         // ascending; see addSuspectPieces
	growthTimeout time.Duration // see Config
	handles       *fileio.HandleCache
	tags          *blocktag.Cache
	spool         *pieces.Spool
	spooled       extentSet
	// extensionMutex is held shared to write a partial file, and exclusively to extend one.
	extensionMutex sync.RWMutex

	record        pieces.Record
	volume        disk.Volume // see minVolumeSyncFileCount; nil unless a download can use it
	syncCost      syncCost
	recordFile    disk.File
	encodedRecord []byte // as it is durable, or nil

	files []packFile
	fileSets
	syncedNames    *bitmap.Bitmap // the files whose partial path is known to be durable
	changes        lineage.Changes
	hashedFiles    map[string]hashedFile // that of the Store's Cache
	encryptedFiles []int
	nextDecryption *decryptionBatch // nil unless it has been read ahead
	importer       *importer        // nil without work
	imported       []int            // pieces that await their commit
	deltas         *deltaPlan       // nil unless a file that lacks pieces has a base
	occupants      ownership.OccupantList
	replaced       map[string]ownership.ReplacedFile // the occupants that may keep their paths
	occupiedPaths  map[string]bool                   // by manifest.FoldPath: true for an occupant, false for its ancestors
	detector       *edits.Detector                   // loaded on demand
	hashBuffers    [][]byte
	recentFiles    []string // shared with Status, so replaced and never modified
	needsExtension bool     // see pieces.MaxGapPieceCount
	isSynced       bool     // covers the names of the finished files
	complete       bool

	refusedPaths       map[string]bool // of the files and directories whose names the volume has refused
	blockedDirectories []string        // the table's empty ones that cannot be created
	unreadableFiles    map[int]string  // the path by file index
	unreadablePieces   *bitmap.Bitmap  // a cache of getUnreadablePieces
	deferredConflict   error
	readFailureTimes   map[string]time.Time // of the first fileio.ErrMediumFailure of each occupant

	shortenedFiles map[string]string    // see shortenedFile
	editedInfos    map[string]disk.Info // of those that were last found to differ from the pack's

	isWrittenListStale bool // until reconcileWrittenList
	hasOtherEntries    bool // Its last call found entries of this pack that belong to no finalized file.
}

// openPack locates the files and moves the pieces of the spool into them.
func openPack(packLayout *layout.Layout, renameLock sync.Locker, workerCount int, config *Config) (*pack, error) {
	record, err := pieces.LoadRecord(packLayout.Version)
	if err != nil {
		return nil, err
	}
	p := &pack{
		Layout:         packLayout,
		renameLock:     new(sync.Mutex), // no piece I/O can reach the pack yet
		workerCount:    workerCount,
		growthTimeout:  config.GrowthTimeout,
		handles:        fileio.NewHandleCache(config.Cache.Handles),
		spooled:        extentSet{byFile: map[int][]manifest.Extent{}},
		tags:           blocktag.NewCache(packLayout.FS, packLayout.GetStatePath(tagsFileName), packLayout.Header.PieceSize),
		record:         record,
		files:          make([]packFile, len(packLayout.Table.Files)),
		fileSets:       newFileSets(len(packLayout.Table.Files)),
		syncedNames:    bitmap.New(len(packLayout.Table.Files)),
		encryptedFiles: listEncryptedFiles(packLayout),
		hashBuffers:    make([][]byte, workerCount),
	}
	p.readFailureTimes, p.unreadableFiles, p.refusedPaths = map[string]time.Time{}, map[int]string{}, map[string]bool{}
	p.editedInfos = map[string]disk.Info{}
	if p.recordFile, err = p.OpenFile(p.GetStatePath(layout.RecordFileName), os.O_WRONLY, 0); err != nil {
		return nil, err
	}
	if p.spool, err = pieces.OpenSpool(packLayout.Version); err != nil {
		return nil, errors.Join(err, p.recordFile.Close())
	}
	if err := p.loadPathLists(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	if err := p.locateFiles(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	if len(p.files) >= minVolumeSyncFileCount {
		p.volume = disk.OpenVolume(p.FS, p.PartialDirectory)
	}
	if err := errors.Join(p.syncPendingDirectories(), p.recoverDecryption()); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	p.needsExtension = needsGradualExtension(p.Layout)
	if err := p.loadSpool(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	p.findUnreadableFiles()
	p.renameLock = renameLock
	return p, nil
}

// loadPathLists reads the occupants, the replaced files and the shortened files.
func (p *pack) loadPathLists() (err error) {
	occupants, err := ownership.ReadOccupants(p.Location)
	if err != nil {
		return err
	}
	if p.replaced, err = ownership.ReadReplacedFiles(p.Location, occupants); err != nil {
		return err
	}
	if p.shortenedFiles, err = readShortenedFiles(p.Location); err != nil {
		return err
	}
	return p.setOccupants(occupants)
}

// syncPendingDirectories makes the directories of the files that await their final paths durable. A killed process may
// have created one without syncing its name, and a power loss would then lose each file that is renamed into it.
func (p *pack) syncPendingDirectories() error {
	var directories []string
	for index, file := range p.Table.Files {
		if directory := path.Dir(file.Path); directory != "." && !p.files[index].isFinalized() {
			directories = append(directories, directory)
		}
	}
	return p.SyncDeletions(sorted.Unique(directories)...) // It syncs the ancestors that exist.
}

// locateFiles finds each file at its partial or final path, without reading
// it, and withdraws the pieces of the files that are gone.
func (p *pack) locateFiles() error {
	if err := p.PreparePartialDirectory(); err != nil {
		return err
	}
	// A killed process may have left a copy, or names that are not durable.
	if err := fileio.RemoveFiles(p.FS, p.PartialDirectory, []string{p.GetCopyPath(), filepath.Join(p.PartialDirectory, fileio.StagingFileName)}); err != nil {
		return err
	}
	partialNames, err := p.ListDirectory(p.PartialDirectory)
	if err != nil {
		return err
	}
	var lost []int
	for index, stamp := range edits.ReadStamps(p.Version) {
		p.files[index].stamp = stamp
		_, isPartial := slices.BinarySearch(partialNames, strconv.Itoa(index))
		if err := p.locateFile(index, isPartial); err != nil {
			return err
		}
		if !isPartial && !p.files[index].isFinalized() {
			lost = p.appendPiecesIf(lost, index, true)
		}
	}
	if err := p.FindOutput(); err != nil { // The files of an unplugged drive are missing, but not lost.
		return err
	}
	_, err = p.withdrawPieces(slices.DeleteFunc(lost, p.spool.Held.Has))
	return err
}

func (p *pack) locateFile(fileIndex int, isPartial bool) (err error) {
	file, isFinalized := &p.files[fileIndex], false
	file.missingCount = int32(len(p.appendPiecesIf(nil, fileIndex, false)))
	if isPartial && p.isIntactBesidePartialFile(fileIndex) {
		isPartial, err = false, fileio.RemoveFiles(p.FS, p.PartialDirectory, []string{p.GetPartialPath(fileIndex)})
	}
	if !isPartial && err == nil {
		isFinalized, err = p.findFinalizedFile(fileIndex)
	}
	if !isFinalized && err == nil && p.record.Owned.Has(fileIndex) {
		err = fileio.IgnoreInaccessible(errors.Join(p.removeStagedCopy(fileIndex), p.finishDisplacement(fileIndex)))
	}
	if !isFinalized {
		// A whole file stays owned while its final path is free: a power loss may have undone its rename.
		isGone := !isPartial && p.Table.Files[fileIndex].Size > 0
		if file.missingCount > 0 || isGone || !p.isFinalPathFree(fileIndex) {
			p.record.Owned.Clear(fileIndex)
		}
		p.checkWhole(fileIndex)
		return err
	}
	p.applyEvent(fileIndex, filestate.EventFound)
	file.info, err = p.Lstat(p.GetFinalPath(fileIndex))
	if err = fileio.IgnoreInaccessible(err); !p.record.Owned.Has(fileIndex) || file.stamp != (edits.Stamp{}) && !file.stamp.MatchesInfo(file.info) {
		p.applyEvent(fileIndex, filestate.EventModified)
	}
	return err
}

// isIntactBesidePartialFile reports whether a file's partial file is stale, as one from a restored
// backup is. If a repair had begun instead, the next hashing repeats it.
func (p *pack) isIntactBesidePartialFile(fileIndex int) bool {
	stamp := p.files[fileIndex].stamp
	hasFinalPath := p.record.Owned.Has(fileIndex) && !p.isOccupied(fileIndex) && !p.HasMarker(layout.TrimmingMarkerName)
	return hasFinalPath &&
		(edits.IsUnmodified(p.Layout, fileIndex, stamp) || edits.HasVerifiedEdges(p.Layout, fileIndex, stamp))
}

// appendPiecesIf appends those of a file's pieces whose bit in the record is held.
func (p *pack) appendPiecesIf(pieceIndexes []int, fileIndex int, held bool) []int {
	for piece, end := p.Header.PieceRange(p.Table.Files[fileIndex]); piece < end; piece++ {
		if p.record.Held.Has(piece) == held {
			pieceIndexes = append(pieceIndexes, piece)
		}
	}
	return pieceIndexes
}

// findFinalizedFile also accepts an unowned final path if all of the file's pieces are held and
// its size is right. Record.Owned is set for it after every piece verifies.
func (p *pack) findFinalizedFile(fileIndex int) (bool, error) {
	mayBeWhole := func() bool {
		return p.files[fileIndex].missingCount == 0 && p.HasExpectedSize(fileIndex) && !p.isOccupied(fileIndex)
	}
	if !p.record.Owned.Has(fileIndex) && !mayBeWhole() {
		return false, nil
	}
	return p.MayBeAtFinalPath(fileIndex)
}

// removeStagedCopy deletes what a crash has left of a fileio.RenameOrCopy to a final path.
func (p *pack) removeStagedCopy(fileIndex int) error {
	stagingPath := path.Join(path.Dir(p.Table.Files[fileIndex].Path), fileio.StagingFileName)
	if exists, _ := p.IsFileAt(stagingPath); !exists {
		return nil
	}
	return fileio.RemoveFile(p.FS, p.GetOutputPath(stagingPath))
}

func (p *pack) isFinalPathFree(fileIndex int) bool {
	_, err := p.Lstat(p.GetFinalPath(fileIndex))
	return errors.Is(err, fs.ErrNotExist)
}

func (p *pack) getCurrentPath(fileIndex int) string {
	if p.files[fileIndex].isFinalized() {
		return p.GetFinalPath(fileIndex)
	}
	return p.GetPartialPath(fileIndex)
}

// useFile calls use with an open file; createFlag is os.O_CREATE or zero. A
// finalized file is read-only.
func (p *pack) useFile(fileIndex, createFlag int, use func(disk.File) error) error {
	return p.handles.UseFile(fileIndex, func() (disk.File, error) {
		flag := os.O_RDWR | createFlag
		if p.files[fileIndex].isFinalized() {
			flag = os.O_RDONLY
		}
		return p.OpenFile(p.getCurrentPath(fileIndex), flag, p.GetPermissions(fileIndex))
	}, use)
}

// WritePiece stores no proof, because ReadPiece derives it from the table's piece hashes.
func (p *pack) WritePiece(pieceIndex int, _, data []byte) error {
	for extent := range p.Table.Extents(p.Header, pieceIndex) {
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
	if p.measureGap(extent) > pieces.GetMaxGap(p.Layout) {
		return errNeedsExtension
	}
	p.extensionMutex.RLock()
	defer p.extensionMutex.RUnlock()
	return p.useFile(extent.FileIndex, os.O_CREATE, func(file disk.File) error {
		_, err := file.WriteAt(pieces.DecryptExtent(p.Layout, extent, data), extent.FileOffset)
		return err
	})
}

func (p *pack) ReadPiece(pieceIndex int, data []byte) ([]byte, error) {
	return pieces.AssemblePiece(p.Layout, pieceIndex, data, p.readExtent)
}

func (p *pack) readExtent(extent manifest.Extent, data []byte) error {
	if p.spooled.contains(extent) {
		return p.spool.ReadExtent(p.FindPiece(extent), extent, data)
	}
	return p.readFileExtent(extent, data)
}

// readStoredBytes fills data from offset in a file. After an I/O error it calls layout.Location.RetryRead with a new
// handle, since the cached one may belong to a former mount of the drive.
func (p *pack) readStoredBytes(fileIndex int, data []byte, offset int64) error {
	if err := p.useFile(fileIndex, 0, fileio.ReadInto(data, offset)); !disk.IsMediumError(err) {
		return err
	}
	return p.RetryRead(func() error { return fileio.ReadAt(p.FS, p.getCurrentPath(fileIndex), data, offset) })
}

func (p *pack) readFileExtent(extent manifest.Extent, data []byte) error {
	err := p.readStoredBytes(extent.FileIndex, data, extent.FileOffset)
	pieces.RestoreCiphertext(p.Layout, extent, data, !p.mayHaveCiphertext(extent.FileIndex))
	return err
}

// CommitPieces syncs the pieces' files and then the record. The same record
// write sets Record.Owned for the verified files.
func (p *pack) CommitPieces(pieceIndexes []int) error {
	if len(pieceIndexes)+p.verified.Count() == 0 {
		return nil
	}
	if err := p.syncPieces(pieceIndexes); err != nil {
		return err
	}
	if err := p.acquireFinalPaths(slices.Collect(p.verified.All())); err != nil {
		return err
	}
	for _, piece := range pieceIndexes {
		if !p.record.Held.Set(piece) {
			continue // A suspended piece stayed in the record while it was fetched again.
		}
		for extent := range p.Table.Extents(p.Header, piece) {
			p.files[extent.FileIndex].missingCount--
			p.checkWhole(extent.FileIndex)
		}
	}
	return p.saveRecord()
}

// syncFiles makes partial files and their names durable.
func (p *pack) syncFiles(files []int) error {
	files = slices.DeleteFunc(files, func(index int) bool { return p.files[index].isFinalized() })
	if dirtyBytes := p.measureDirtyBytes(len(files)); !p.syncCost.prefersVolume(len(files), dirtyBytes) {
		if isSynced, err := p.syncEachFile(files, dirtyBytes); isSynced || err != nil {
			return err
		}
	}
	for _, index := range files {
		p.syncedNames.Set(index)
	}
	start := time.Now()
	err := p.volume.Sync()
	p.syncCost.volume = time.Since(start)
	return err
}

// syncEachFile stops early if a sync of the volume, with dirtyBytes to write, would end sooner.
// The calls are concurrent, so that the kernel merges their flushes of the drive.
func (p *pack) syncEachFile(files []int, dirtyBytes int64) (isSynced bool, err error) {
	start := time.Now()
	defer func() { p.syncCost.recordFileSyncs(len(files), time.Since(start)) }()
	unsynced, err := p.writeBackFiles(files)
	if err != nil {
		return false, err
	}
	taskCount := len(unsynced)
	for _, index := range files {
		if p.syncedNames.Set(index) {
			taskCount = len(unsynced) + 1
		}
	}
	progress := syncProgress{
		start: time.Now(), workerCount: disk.LimitOpenFiles(p.countSyncWorkers()), taskCount: taskCount,
		volumeSeconds: max(p.syncCost.volume.Seconds(), float64(dirtyBytes)/assumedWriteRate),
	}
	err = parallel.Run(progress.workerCount, taskCount, func(_, task int) error {
		return progress.runTask(func() error {
			if task == len(unsynced) {
				return p.SyncDirectory(p.PartialDirectory)
			}
			return p.useFile(unsynced[task], 0, disk.File.Sync)
		})
	})
	return !progress.isSlowerThanVolume(), err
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
		p.encodedRecord = p.record.AppendEncoding(nil)
		ranges = [][2]int{{0, len(p.encodedRecord)}}
	} else {
		ranges = p.record.UpdateEncoding(p.encodedRecord)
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

func (p *pack) Close() error {
	p.closeVolume()
	p.tags.RemoveFile()
	return errors.Join(p.handles.CloseAll(), p.recordFile.Close(), p.spool.Close())
}
