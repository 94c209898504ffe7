package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
)

// checkOutput finds in advance what would keep the download from finishing.
func (s *Store) checkOutput() error {
	if s.pack != nil {
		if err := s.reviewReplacedFiles(); err != nil {
			return err
		}
		if err := s.reconcileWrittenList(); err != nil {
			return err
		}
		if err := s.evictBlockingFiles(); err != nil {
			return err
		}
		if err := s.pack.deferConflict(s.pack.inspectOutput()); err != nil {
			return err
		}
		s.pack.findImportableFiles()
		if err := s.pack.planImport(s.superseded, s.patchContents); err != nil {
			return err
		}
		s.pack.planDeltas(s.superseded)
		space.CreateReserveFile(s.version.FS, s.version.StateDirectory, s.version.Header)
	}
	return s.checkRequiredSpace()
}

// checkRequiredSpace sets or clears shortage. A shortage stops transfers and imports, but
// leaves the storage loaded, so that files can be listed, skipped and removed.
func (s *Store) checkRequiredSpace() (err error) {
	if s.requiredSpace, err = s.measureRequiredSpace(); err != nil {
		return err
	}
	if err = s.checkSpace(s.requiredSpace); err != nil && !errors.Is(err, space.ErrNoSpace) {
		return err
	}
	if s.shortage = cmp.Or(s.pack.checkFileSizes(s.Selection()), err); s.shortage != nil && s.pack != nil {
		s.pack.importer = nil
		s.cancelDeltas()
	}
	return nil
}

func (s *Store) recheckShortage() error {
	if !errors.Is(s.shortage, space.ErrNoSpace) {
		return nil
	}
	if s.pack == nil {
		s.removeFilesWithoutPack()
	}
	if s.shortage = s.checkSpace(s.requiredSpace); errors.Is(s.shortage, space.ErrNoSpace) {
		return nil
	}
	return s.checkOutput()
}

// measureRequiredSpace counts only the file table, in the spool and in its file, until that is whole.
func (s *Store) measureRequiredSpace() (int64, error) {
	header := s.config.Header
	if s.pack == nil {
		return header.DataOffset() + header.TableSize, nil
	}
	getAllocatedSize := s.pack.newAllocationReader()
	occupied, err := s.measureOccupiedSpace(getAllocatedSize)
	removedCount := s.held.Count() - s.held.Difference(s.Selection().Removed).Count() // about to be deleted
	return header.TotalSize - max(occupied, header.PieceOffset(s.held.Count())) - header.PieceOffset(removedCount) + s.pack.measureClusterWaste(getAllocatedSize), err
}

// allocationReader is disk.FS.AllocatedSize for a file of the pack.
type allocationReader func(fileIndex int) (int64, error)

// newAllocationReader returns one that needs no system call for a file that is finished, or has yet to be created.
func (p *pack) newAllocationReader() allocationReader {
	names, listErr := p.ListDirectory(p.PartialDirectory)
	return func(fileIndex int) (int64, error) {
		if p.finished.Has(fileIndex) {
			return p.Table.Files[fileIndex].Size, nil
		}
		if _, isListed := slices.BinarySearch(names, strconv.Itoa(fileIndex)); listErr == nil && !isListed && !p.files[fileIndex].isFinalized() {
			return 0, fs.ErrNotExist
		}
		return p.AllocatedSize(p.getCurrentPath(fileIndex))
	}
}

// measureOccupiedSpace can exceed the size of the held pieces: a volume without
// sparse files allocates ahead, files may await their import, and skipped ones need no more space.
func (s *Store) measureOccupiedSpace(getAllocatedSize allocationReader) (total int64, err error) {
	total = s.config.Header.TotalSize // The table and the padding need no more space.
	for index := range s.pack.files {
		size, err := getAllocatedSize(index)
		if fileio.IgnoreNotExist(fileio.IgnoreInaccessible(err)) != nil {
			return 0, err
		}
		if disk.IsInaccessible(err) || s.pack.files[index].isImportable() || s.pack.files[index].isOmitted() {
			size = s.pack.Table.Files[index].Size
		}
		total -= max(0, s.pack.Table.Files[index].Size-size)
	}
	return total, nil
}

// measureClusterWaste returns the space beyond their sizes that the unfinished files have yet to
// take, because the volume allocates whole clusters.
func (p *pack) measureClusterWaste(getAllocatedSize allocationReader) (total int64) {
	unit := p.AllocationUnit(p.GetReservedPath(layout.MarkerFileName))
	for index, file := range p.Table.Files {
		state := &p.files[index]
		if needsNoSpace := state.isFinalized() || state.isImportable() || state.isOmitted(); needsNoSpace || file.Size%unit == 0 {
			continue
		}
		if allocated, _ := getAllocatedSize(index); allocated < file.Size { // zero for an absent file
			total += unit - file.Size%unit
		}
	}
	return total
}

// recoverSpace frees the space whose lack was cause, if reclaimable files have enough.
func (s *Store) recoverSpace(cause error) error {
	requiredBytes := s.requiredSpace
	if shortage, ok := errors.AsType[*space.ShortageError](cause); ok {
		requiredBytes = shortage.RequiredBytes
	}
	if err := s.checkSpace(requiredBytes); err != nil {
		return err
	}
	return reclaim.FreeSpace(s.version.Location, max(requiredBytes, space.MinFreeBytes))
}

// checkSpace counts the space of reclaimable files as free.
func (s *Store) checkSpace(requiredBytes int64) error {
	err := s.version.CheckFreeSpace(requiredBytes)
	shortage, ok := errors.AsType[*space.ShortageError](err)
	if !ok {
		return err
	}
	shortage.AvailableBytes += fileio.MeasureFiles(s.version.FS, reclaim.ListFiles(s.version.Location))
	if shortage.AvailableBytes >= requiredBytes {
		return nil
	}
	return shortage
}

// checkFileSizes fails if a file cannot be stored. That includes a skipped one whose last
// piece its neighbour needs. A nil pack has none.
func (p *pack) checkFileSizes(selected *selection.Selection) error {
	if p == nil {
		return nil
	}
	limit := p.MaxFileSize(p.OutputDirectory)
	for index, file := range p.Table.Files {
		if _, end := p.Header.PieceRange(file); file.Size > limit && !selected.Skipped.Has(end-1) && !p.files[index].isFinalized() {
			return &space.FileSizeError{Path: file.Path, Size: file.Size, Limit: limit}
		}
	}
	return nil
}

// keepSpaceReserve reclaims space as the disk fills, and not for the whole pack at once,
// so that a large version that is soon undone costs little retained data. Another pack may
// yet import from its files, so those are deleted only for missing pieces.
func (s *Store) keepSpaceReserve() error {
	reserve := s.version.GetSpaceReserve()
	if s.mayUseRetainedFiles() || s.pack.deltas != nil {
		reserve = space.MinFreeBytes
	}
	if len(s.superseded) > 0 {
		if err := reclaim.RemoveUntilFree(s.version.Location, reserve, func() []string { return reclaim.CollectRetainedFiles(s.superseded) }); err != nil {
			return err
		}
	}
	if s.status.State != Downloading {
		return nil
	}
	missingBytes := int64(s.held.Len()-s.Status().HeldCount) * int64(s.config.Header.PieceSize)
	return reclaim.FreeSpace(s.version.Location, min(reserve, missingBytes))
}
