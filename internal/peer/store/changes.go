package store

import (
	"encoding/json"
	"slices"

	"pollen/internal/platform/disk"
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
	// Completed has the ascending indexes of the files whose contents were in a complete version.
	Completed []int `json:"completed"`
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
		}
		for index, oldIndex := range traced.predecessors {
			if (wasComplete || earlier.wasCompleted(oldIndex)) && traced.isUnchanged(index) {
				changes.Completed = append(changes.Completed, index)
			}
		}
	}
	changes.Completed = sortUnique(changes.Completed)
	data, err := json.Marshal(changes)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(m, m.getStatePath(changesFileName), data, 0o600)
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
	counts.WithdrawnCount = len(g.previous.table.Files) - len(g.current.table.Files) + counts.AddedCount
	return files, counts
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
