package store

import (
	"errors"
	"fmt"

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
		if err := s.pack.inspectOutput(); err != nil {
			return err
		}
		s.pack.findImportableFiles()
		if err := s.pack.planImport(s.superseded); err != nil {
			return err
		}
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
	if s.shortage = err; s.shortage != nil && s.pack != nil {
		s.pack.importer = nil
	}
	return nil
}

func (s *Store) recheckShortage() error {
	if s.shortage == nil {
		return nil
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
	occupied, err := s.measureOccupiedSpace()
	removedCount := s.held.Count() - s.held.Difference(s.Selection().Removed).Count() // about to be deleted
	return header.TotalSize - max(occupied, header.PieceOffset(s.held.Count())) - header.PieceOffset(removedCount), err
}

// measureOccupiedSpace can exceed the size of the held pieces: a volume without
// sparse files allocates ahead, files may await their import, and skipped ones need no more space.
func (s *Store) measureOccupiedSpace() (total int64, err error) {
	total = s.config.Header.TotalSize // The table and the padding need no more space.
	for index := range s.pack.files {
		size, err := s.pack.AllocatedSize(s.pack.getCurrentPath(index))
		if ignoreNotExist(err) != nil {
			return 0, err
		}
		if s.pack.files[index].isImportable() || s.pack.files[index].isOmitted() {
			size = s.pack.table.Files[index].Size
		}
		total -= max(0, s.pack.table.Files[index].Size-size)
	}
	return total, nil
}

// recoverSpace frees the space whose lack was cause, if retained files have enough.
func (s *Store) recoverSpace(cause error) error {
	requiredBytes := s.requiredSpace
	if shortage, ok := errors.AsType[*spaceError](cause); ok {
		requiredBytes = shortage.requiredBytes
	}
	if err := s.checkSpace(requiredBytes); err != nil {
		return err
	}
	return s.version.reclaimSpace(max(requiredBytes, minSpaceReserve))
}

// checkSpace counts the space of retained files as free.
func (s *Store) checkSpace(requiredBytes int64) error {
	err := s.version.checkFreeSpace(requiredBytes)
	shortage, ok := errors.AsType[*spaceError](err)
	if !ok {
		return err
	}
	for _, version := range s.superseded {
		shortage.availableBytes += version.measureRetainedSpace()
	}
	if shortage.availableBytes >= requiredBytes {
		return nil
	}
	return shortage
}

func (l location) checkFreeSpace(requiredBytes int64) error {
	availableBytes, err := l.FreeSpace(l.outputDirectory)
	if err == nil && availableBytes < requiredBytes {
		return &spaceError{l.outputDirectory, requiredBytes, availableBytes}
	}
	return err
}

// spaceError is an ErrNoSpace that was found before any write failed.
type spaceError struct {
	directory                     string
	requiredBytes, availableBytes int64
}

func (e *spaceError) Error() string {
	return fmt.Sprintf("%v: the pack needs another %s in %s, which has %s free; %s", ErrNoSpace,
		units.FormatSize(e.requiredBytes), e.directory, units.FormatSize(e.availableBytes), NoSpaceRemedy)
}

func (*spaceError) Unwrap() error { return ErrNoSpace }
