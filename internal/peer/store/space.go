package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/units"
)

// ErrNoSpace reports that the missing pieces do not fit on the disk.
var ErrNoSpace = errors.New("not enough disk space")

// NoSpaceRemedy ends each message about ErrNoSpace.
const NoSpaceRemedy = "free some space and the download continues"

// ExplainNoSpace wraps the error of a write to a full disk in ErrNoSpace, with the
// remedy. It returns any other error unchanged.
func ExplainNoSpace(err error) error {
	if !disk.IsFull(err) {
		return err
	}
	return fmt.Errorf("%w: %w; %s", ErrNoSpace, err, NoSpaceRemedy)
}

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
		s.version.createReserveFile()
	}
	return s.checkRequiredSpace()
}

// checkRequiredSpace sets or clears shortage. A shortage stops transfers and imports, but
// leaves the storage loaded, so that files can be listed, skipped and removed.
func (s *Store) checkRequiredSpace() (err error) {
	if s.requiredSpace, err = s.measureRequiredSpace(); err != nil {
		return err
	}
	if err = s.checkSpace(s.requiredSpace); err != nil && !errors.Is(err, ErrNoSpace) {
		return err
	}
	if s.shortage = cmp.Or(s.pack.checkFileSizes(s.Selection()), err); s.shortage != nil && s.pack != nil {
		s.pack.importer = nil
		s.cancelDeltas()
	}
	return nil
}

func (s *Store) recheckShortage() error {
	if !errors.Is(s.shortage, ErrNoSpace) {
		return nil
	}
	if s.pack == nil {
		s.removeFilesWithoutPack()
	}
	if s.shortage = s.checkSpace(s.requiredSpace); errors.Is(s.shortage, ErrNoSpace) {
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

// newAllocationReader returns one that needs no system call for a file that has yet to be created.
func (p *pack) newAllocationReader() allocationReader {
	names, listErr := p.ListDirectory(p.partialDirectory)
	return func(fileIndex int) (int64, error) {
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
		if ignoreNotExist(ignoreInaccessible(err)) != nil {
			return 0, err
		}
		if disk.IsInaccessible(err) || s.pack.files[index].isImportable() || s.pack.files[index].isOmitted() {
			size = s.pack.table.Files[index].Size
		}
		total -= max(0, s.pack.table.Files[index].Size-size)
	}
	return total, nil
}

// measureClusterWaste returns the space beyond their sizes that the unfinished files have yet to
// take, because the volume allocates whole clusters.
func (p *pack) measureClusterWaste(getAllocatedSize allocationReader) (total int64) {
	unit := p.AllocationUnit(p.getReservedPath(markerFileName))
	for index, file := range p.table.Files {
		if state := &p.files[index]; file.Size%unit == 0 || state.isFinalized() || state.isImportable() || state.isOmitted() {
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
	if shortage, ok := errors.AsType[*SpaceError](cause); ok {
		requiredBytes = shortage.RequiredBytes
	}
	if err := s.checkSpace(requiredBytes); err != nil {
		return err
	}
	return s.version.reclaimSpace(max(requiredBytes, minSpaceReserve))
}

// checkSpace counts the space of reclaimable files as free.
func (s *Store) checkSpace(requiredBytes int64) error {
	err := s.version.checkFreeSpace(requiredBytes)
	shortage, ok := errors.AsType[*SpaceError](err)
	if !ok {
		return err
	}
	shortage.AvailableBytes += s.version.measureFiles(s.version.listReclaimableFiles())
	if shortage.AvailableBytes >= requiredBytes {
		return nil
	}
	return shortage
}

func (l location) checkFreeSpace(requiredBytes int64) error {
	availableBytes, err := l.FreeSpace(l.outputDirectory)
	if err == nil && availableBytes < requiredBytes {
		return &SpaceError{l.outputDirectory, requiredBytes, availableBytes}
	}
	return err
}

// SpaceError is an ErrNoSpace that was found before any write failed.
type SpaceError struct {
	Directory                     string
	RequiredBytes, AvailableBytes int64
}

func (e *SpaceError) Error() string {
	return fmt.Sprintf("%v: the pack needs another %s in %s, which has %s free; %s", ErrNoSpace,
		units.FormatSize(e.RequiredBytes), e.Directory, units.FormatSize(e.AvailableBytes), NoSpaceRemedy)
}

func (*SpaceError) Unwrap() error { return ErrNoSpace }

// FileSizeError reports a file that is larger than its volume allows.
type FileSizeError struct {
	Path        string // in the table
	Size, Limit int64
}

func (e *FileSizeError) Error() string {
	return fmt.Sprintf("%q has %s, but the file system allows at most %s in one file; choose a drive that is not FAT32",
		e.Path, units.FormatSize(e.Size), units.FormatSize(e.Limit))
}

// checkFileSizes fails if a file cannot be stored. That includes a skipped one whose last
// piece its neighbour needs. A nil pack has none.
func (p *pack) checkFileSizes(selection *Selection) error {
	if p == nil {
		return nil
	}
	limit := p.MaxFileSize(p.outputDirectory)
	for index, file := range p.table.Files {
		if _, end := p.header.PieceRange(file); file.Size > limit && !selection.Skipped.Has(end-1) && !p.files[index].isFinalized() {
			return &FileSizeError{file.Path, file.Size, limit}
		}
	}
	return nil
}
