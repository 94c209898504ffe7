package store

import (
	"encoding/json"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/embargo"
)

const (
	changesFileName    = "changes.json"
	changesFormat      = 1
	maxChangesFileSize = 64 << 20
)

// Change says how a file differs from the version that the member had before. It is empty
// for an unchanged file.
type Change string

// The changes.
const (
	ChangeAdded    Change = "added"
	ChangeReplaced Change = "replaced"
	ChangeRenamed  Change = "renamed"
	// ChangeAmbiguous is added or replaced: an embargo hid the path that tells which.
	ChangeAmbiguous Change = "changed"
)

// Correction counts the files that differ from the version that the member had before.
type Correction struct {
	AddedCount     int `json:"added"`
	ReplacedCount  int `json:"replaced"`
	RenamedCount   int `json:"renamed"`
	WithdrawnCount int `json:"withdrawn"`
}

// changeList is what a migration found out about a version's files.
type changeList struct {
	Format int `json:"format"`
	Correction
	Files map[int]Change `json:"files"` // by file index
	// WithdrawnPaths omits the files whose paths an embargo hid.
	WithdrawnPaths []string `json:"withdrawn_paths,omitempty"`
	// Completed has the ascending indexes of the files whose contents were in a complete version.
	Completed []int `json:"completed"`
	// Delivered has the indexes of the files whose contents had a final path, and are still stored.
	Delivered []int `json:"delivered"`
}

func (c changeList) wasCompleted(fileIndex int) bool {
	_, isFound := slices.BinarySearch(c.Completed, fileIndex)
	return isFound
}

// readChanges returns an empty list if the file is absent or unreadable.
func (v *version) readChanges() (changes changeList) {
	data, _ := disk.ReadFile(v, v.getStatePath(changesFileName), maxChangesFileSize)
	if json.Unmarshal(data, &changes) != nil || changes.Format != changesFormat {
		return changeList{}
	}
	return changes
}

func (m *migration) writeChanges() error {
	changes := changeList{Format: changesFormat}
	for position, from := range m.sources {
		traced, earlier, wasComplete := m.traceLineage(from.layout), from.readChanges(), from.hasMarker(completedMarkerName)
		if position == 0 {
			changes.Files, changes.Correction = traced.listChanges()
			changes.WithdrawnPaths = traced.listWithdrawnPaths()
		}
		delivered := from.findDeliveredFiles(m.occupants)
		for index, oldIndex := range traced.predecessors {
			if delivered.Has(oldIndex) && traced.isUnchanged(index) {
				changes.Delivered = append(changes.Delivered, index)
			}
			if (wasComplete || earlier.wasCompleted(oldIndex)) && traced.isUnchanged(index) {
				changes.Completed = append(changes.Completed, index)
			}
		}
	}
	changes.Completed, changes.Delivered = sortUnique(changes.Completed), sortUnique(changes.Delivered)
	data, err := json.Marshal(changes)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(m, m.getStatePath(changesFileName), data, 0o600)
}

// findReturningFiles returns those of changeList.Delivered that this version has neither finished nor removed.
func (l *layout) findReturningFiles() *bitmap.Bitmap {
	returning, metadata := bitmap.New(len(l.table.Files)), l.readMetadata()
	for _, index := range l.readChanges().Delivered {
		if index >= 0 && index < returning.Len() && metadata[index] == (verifiedMetadata{}) {
			returning.Set(index)
		}
	}
	return returning
}

func (s *source) findDeliveredFiles(occupants occupantList) *bitmap.Bitmap {
	delivered := s.findReturningFiles()
	for index, metadata := range s.readMetadata() {
		first, end := s.header.PieceRange(s.table.Files[index])
		isStored := s.states[index] == stateRetained || occupants.isLocked(s.table.Files[index].Path)
		if s.states[index].isFinalized() || isStored && metadata.wasFinished() && s.record.held.CountRange(first, end) >= end-first-edgePieceCount {
			delivered.Set(index)
		}
	}
	return delivered
}

func (g *lineage) listChanges() (files map[int]Change, counts Correction) {
	files = map[int]Change{}
	for index, oldIndex := range g.predecessors {
		switch {
		case oldIndex < 0:
			files[index] = ChangeAdded
			counts.AddedCount++
		case !g.isUnchanged(index):
			files[index] = ChangeReplaced
			counts.ReplacedCount++
		case g.current.table.Files[index].Path != g.previous.table.Files[oldIndex].Path:
			files[index] = ChangeRenamed
			counts.RenamedCount++
		}
	}
	replacedCount := g.markEmbargoedReplacements(files)
	counts.AddedCount, counts.ReplacedCount = counts.AddedCount-replacedCount, counts.ReplacedCount+replacedCount
	counts.WithdrawnCount = len(g.previous.table.Files) - len(g.current.table.Files) + counts.AddedCount
	return files, counts
}

func (g *lineage) listWithdrawnPaths() (paths []string) {
	for oldIndex, file := range g.previous.table.Files {
		if !g.hasSuccessor[oldIndex] && !file.IsEmbargoed() {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

// ListWithdrawnFiles returns the paths that the member had before the version that ListFiles lists, and that this lacks.
func (s *Store) ListWithdrawnFiles() []string {
	if layout := s.listedLayout.Load(); layout != nil {
		return layout.readChanges().WithdrawnPaths
	}
	return nil
}

// markEmbargoedReplacements updates files, and returns how many new files of an embargo take the
// place of one that has left it. Their paths are hidden, so they have no predecessors.
func (g *lineage) markEmbargoedReplacements(files map[int]Change) (replacedCount int) {
	withdrawnCounts, addedFiles := map[embargo.ID]int{}, map[embargo.ID][]int{}
	for oldIndex, file := range g.previous.table.Files {
		if file.IsEmbargoed() && !g.hasSuccessor[oldIndex] {
			withdrawnCounts[file.Encryption.Embargo]++
		}
	}
	for index, file := range g.current.table.Files {
		if g.predecessors[index] < 0 && file.Encryption != nil && withdrawnCounts[file.Encryption.Embargo] > 0 {
			addedFiles[file.Encryption.Embargo] = append(addedFiles[file.Encryption.Embargo], index)
		}
	}
	for id, indexes := range addedFiles {
		change := ChangeReplaced
		if len(indexes) > withdrawnCounts[id] {
			change = ChangeAmbiguous
		}
		for _, index := range indexes {
			files[index] = change
		}
		replacedCount += min(len(indexes), withdrawnCounts[id])
	}
	return replacedCount
}

// hadLackedFiles reports whether each file that the member lacks by choice was in a complete version.
func (p *pack) hadLackedFiles() bool {
	for index := range p.files {
		if p.files[index].isLackedByChoice() && !p.changes.wasCompleted(index) {
			return false
		}
	}
	return true
}
