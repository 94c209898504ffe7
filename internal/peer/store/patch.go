package store

import (
	"fmt"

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

// ApplyPatch stores the file table from a manifest.Source.BuildPatch for FindPatchBase, if it
// verifies. It must precede Run, which imports the patch's files and reports any fault of the disk.
func (s *Store) ApplyPatch(patch []byte) error {
	table, contents, err := s.listedLayout.Load().Table.ApplyPatch(s.config.Header, patch)
	if err == nil {
		_, err = s.version.WriteLayout(table)
	}
	if err != nil {
		return fmt.Errorf("apply the patch for version %d: %w", s.config.Header.Version, err)
	}
	s.patchContents = contents
	err = s.reloadStorage()
	s.patchContents, s.failure = nil, err
	s.publishStatus(err)
	return nil
}
