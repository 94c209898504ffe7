package store

import (
	"errors"
	"fmt"
	"slices"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/protocol/manifest"
)

// FindPatchBase returns the header of the version to which ApplyPatch applies. There is none
// once the file table is whole, or before the first one. It must precede Run.
func (s *Store) FindPatchBase() (base manifest.Header, exists bool) {
	if previous := s.listedLayout.Load(); s.pack == nil && previous != nil {
		return previous.Header, true
	}
	return base, false
}

// HasUnmappedPieces reports whether the store has no file table of any version, but pieces of an earlier one. ApplyPatch
// then takes a patch from an empty table. It must precede Run.
func (s *Store) HasUnmappedPieces() bool {
	return s.listedLayout.Load() == nil && slices.ContainsFunc(s.superseded, func(older *layout.Version) bool {
		info, _ := older.Lstat(older.GetStatePath(layout.SpoolFileName))
		return info.Size > 0
	})
}

// ApplyPatch stores the file table from a manifest.Source.BuildPatch for FindPatchBase, if it
// verifies. It must precede Run, which imports the patch's files and reports any fault of the disk.
func (s *Store) ApplyPatch(patch []byte) error {
	base, previous := &manifest.Table{}, s.listedLayout.Load()
	if previous != nil {
		base = previous.Table
	}
	table, contents, err := base.ApplyPatch(s.config.Header, patch)
	var written *layout.Layout
	if err == nil {
		written, err = s.version.WriteLayout(table)
	}
	if err != nil {
		return fmt.Errorf("apply the patch for version %d: %w", s.config.Header.Version, err)
	}
	if spool, isSpool := s.storage.(*pieces.Spool); isSpool && previous == nil {
		for _, older := range s.superseded {
			err = errors.Join(err, pieces.UseSpool(older, func(source *pieces.Spool) error { return spool.CopyEqualPieces(source, written) }))
		}
	}
	s.patchContents = contents
	err = errors.Join(err, s.reloadStorage())
	s.patchContents, s.failure = nil, err
	s.publishStatus(err)
	return nil
}
