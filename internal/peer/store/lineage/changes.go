package lineage

import (
	"encoding/json"
	"slices"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/embargo"
)

const (
	ChangesFileName    = "changes.json"
	ChangesFormat      = 1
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

// Changes is what a handover found out about a version's files.
type Changes struct {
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

// WasCompleted reports whether Completed has fileIndex.
func (c Changes) WasCompleted(fileIndex int) bool {
	_, isFound := slices.BinarySearch(c.Completed, fileIndex)
	return isFound
}

// ReadChanges returns an empty list if the file is absent or unreadable.
func ReadChanges(v *layout.Version) (changes Changes) {
	data, _ := disk.ReadFile(v, v.GetStatePath(ChangesFileName), maxChangesFileSize)
	if json.Unmarshal(data, &changes) != nil || changes.Format != ChangesFormat {
		return Changes{}
	}
	return changes
}

// FindReturningFiles returns those of Changes.Delivered that this version has neither finished nor removed.
func FindReturningFiles(l *layout.Layout) *bitmap.Bitmap {
	returning, stamps := bitmap.New(len(l.Table.Files)), edits.ReadStamps(l.Version)
	for _, index := range ReadChanges(l.Version).Delivered {
		if index >= 0 && index < returning.Len() && stamps[index] == (edits.Stamp{}) {
			returning.Set(index)
		}
	}
	return returning
}

// ListChanges returns the change of each file of Current that has one, by file index, and their counts.
func (g *Lineage) ListChanges() (files map[int]Change, counts Correction) {
	files = map[int]Change{}
	for index, oldIndex := range g.Predecessors {
		switch {
		case oldIndex < 0:
			files[index] = ChangeAdded
			counts.AddedCount++
		case !g.IsUnchanged(index):
			files[index] = ChangeReplaced
			counts.ReplacedCount++
		case g.Current.Table.Files[index].Path != g.Previous.Table.Files[oldIndex].Path:
			files[index] = ChangeRenamed
			counts.RenamedCount++
		}
	}
	replacedCount := g.markEmbargoedReplacements(files)
	counts.AddedCount, counts.ReplacedCount = counts.AddedCount-replacedCount, counts.ReplacedCount+replacedCount
	counts.WithdrawnCount = len(g.Previous.Table.Files) - len(g.Current.Table.Files) + counts.AddedCount
	return files, counts
}

// ListWithdrawnPaths returns the paths of the files of Previous without a successor, except embargoed ones.
func (g *Lineage) ListWithdrawnPaths() (paths []string) {
	for oldIndex, file := range g.Previous.Table.Files {
		if !g.HasSuccessor[oldIndex] && !file.IsEmbargoed() {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

// markEmbargoedReplacements updates files, and returns how many new files of an embargo take the
// place of one that has left it. Their paths are hidden, so they have no predecessors.
func (g *Lineage) markEmbargoedReplacements(files map[int]Change) (replacedCount int) {
	withdrawnCounts, addedFiles := map[embargo.ID]int{}, map[embargo.ID][]int{}
	for oldIndex, file := range g.Previous.Table.Files {
		if file.IsEmbargoed() && !g.HasSuccessor[oldIndex] {
			withdrawnCounts[file.Encryption.Embargo]++
		}
	}
	for index, file := range g.Current.Table.Files {
		if g.Predecessors[index] < 0 && file.Encryption != nil && withdrawnCounts[file.Encryption.Embargo] > 0 {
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
