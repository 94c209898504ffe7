package store

import "pollen/internal/peer/store/lineage"

// ListWithdrawnFiles returns the paths that the member had before the version that inventory.ListFiles lists, and that this lacks.
func (s *Store) ListWithdrawnFiles() []string {
	if layout := s.listedLayout.Load(); layout != nil {
		return lineage.ReadChanges(layout.Version).WithdrawnPaths
	}
	return nil
}

// hadLackedFiles reports whether each file that the member lacks by choice was in a complete version.
func (p *pack) hadLackedFiles() bool {
	for index := range p.files {
		if p.files[index].isLackedByChoice() && !p.changes.WasCompleted(index) {
			return false
		}
	}
	return true
}
