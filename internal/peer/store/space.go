package store

import (
	"errors"
	"fmt"
	"slices"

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

// checkOutput reports in advance what would keep the download from finishing.
func (s *Store) checkOutput() error {
	if s.pack != nil {
		if err := s.pack.inspectOutput(); err != nil {
			return err
		}
		s.pack.findImportableFiles()
		if err := s.pack.planImport(s.superseded); err != nil {
			return err
		}
	}
	occupied, err := s.measureOccupiedSpace()
	if err != nil {
		return err
	}
	s.requiredSpace = s.config.Header.TotalSize - max(occupied, s.config.Header.PieceOffset(s.held.Count()))
	if s.pack != nil { // The held pieces of removed files are about to be deleted.
		s.requiredSpace -= s.config.Header.PieceOffset(s.held.Count() - s.held.Difference(s.Selection().Removed).Count())
	}
	return s.checkSpace(s.requiredSpace)
}

// measureOccupiedSpace can exceed the size of the held pieces: a volume without
// sparse files allocates ahead, files may await their import, and skipped ones need no more space.
func (s *Store) measureOccupiedSpace() (total int64, err error) {
	if s.pack == nil {
		return s.estimateReusableSpace()
	}
	for index := range s.pack.files {
		size, err := s.pack.AllocatedSize(s.pack.getCurrentPath(index))
		if ignoreNotExist(err) != nil {
			return 0, err
		}
		if s.pack.files[index].importable || s.pack.files[index].isOmitted() {
			size = s.pack.table.Files[index].Size
		}
		total += size
	}
	return total, nil
}

// estimateReusableSpace replaces measureOccupiedSpace until the file table is whole. A
// correction reuses or frees an older version, and existing files may be the whole pack.
func (s *Store) estimateReusableSpace() (int64, error) {
	if index := slices.IndexFunc(s.superseded, func(older *version) bool { return !older.isRetired() }); index >= 0 {
		return s.superseded[index].header.TotalSize, nil
	}
	names, err := s.version.ListDirectory(s.version.outputDirectory)
	if slices.ContainsFunc(names, func(name string) bool { return name != DefaultStateName }) {
		return s.config.Header.TotalSize, nil
	}
	return 0, err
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
