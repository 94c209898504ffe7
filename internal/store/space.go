package store

import (
	"errors"
	"fmt"
	"slices"

	"pollen/internal/config"
	"pollen/internal/disk"
)

// ErrNoSpace reports that the missing pieces do not fit on the disk.
var ErrNoSpace = errors.New("not enough disk space")

const noSpaceRemedy = "free some space and the download continues"

// ExplainNoSpace wraps the error of a write to a full disk in ErrNoSpace, with the
// remedy. It returns any other error unchanged.
func ExplainNoSpace(err error) error {
	if !disk.IsFull(err) {
		return err
	}
	return fmt.Errorf("%w: %w; %s", ErrNoSpace, err, noSpaceRemedy)
}

// checkOutput reports in advance what would keep the download from finishing.
func (s *Store) checkOutput() error {
	if s.pack != nil {
		if err := s.pack.inspectOutput(); err != nil {
			return err
		}
	}
	occupied, err := s.measureOccupiedSpace()
	if err != nil {
		return err
	}
	s.requiredSpace = s.config.Header.TotalSize - max(occupied, s.config.Header.PieceOffset(s.held.Count()))
	return s.checkSpace()
}

// measureOccupiedSpace can exceed the size of the held pieces: a volume without
// sparse files allocates ahead, and files may await their import.
func (s *Store) measureOccupiedSpace() (total int64, err error) {
	if s.pack == nil {
		return s.estimateReusableSpace()
	}
	for index := range s.pack.files {
		size, err := s.pack.AllocatedSize(s.pack.getCurrentPath(index))
		if ignoreNotExist(err) != nil {
			return 0, err
		}
		if s.pack.files[index].importable {
			size = s.pack.table.Files[index].Size
		}
		total += size
	}
	return total, nil
}

// estimateReusableSpace stands in until the file table is whole. A correction reuses
// or frees an older version, and existing files may be the whole pack.
func (s *Store) estimateReusableSpace() (int64, error) {
	versions, err := s.version.listVersions()
	if err != nil {
		return 0, err
	}
	if len(versions) > 1 {
		return versions[0].header.TotalSize, nil
	}
	names, err := s.version.ListDirectory(s.version.outputDirectory)
	if slices.ContainsFunc(names, func(name string) bool { return name != DefaultStateName }) {
		return s.config.Header.TotalSize, nil
	}
	return 0, err
}

func (s *Store) checkSpace() error { return s.version.checkFreeSpace(s.requiredSpace) }

func (l location) checkFreeSpace(requiredBytes int64) error {
	available, err := l.FreeSpace(l.outputDirectory)
	if err == nil && available < requiredBytes {
		err = fmt.Errorf("%w: the pack needs another %s in %s, which has %s free; %s", ErrNoSpace,
			config.Size(requiredBytes), l.outputDirectory, config.Size(available), noSpaceRemedy)
	}
	return err
}
