package lineage

import (
	"path"

	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// Lineage says which file or directory of a previous version each one of a newer version
// continues: the one with its contents or, failing that, its path. Unlike
// manifest.Table.MatchFiles, it infers nothing from a size.
type Lineage struct {
	Current, Previous *layout.Layout
	Predecessors      []int             // file index in previous by that in current, or -1
	HasSuccessor      []bool            // by file index in previous
	Directories       map[string]string // path in previous by that in current
}

// Trace matches the files and directories of l with those of previous.
func Trace(l *layout.Layout, previous *layout.Layout) Lineage {
	traced := Lineage{l, previous, l.Table.MatchFiles(previous.Table), make([]bool, len(previous.Table.Files)), map[string]string{".": "."}}
	for index, oldIndex := range traced.Predecessors {
		if oldIndex >= 0 && l.GetFile(index).SharesContents(previous.GetFile(oldIndex)) {
			traced.HasSuccessor[oldIndex] = true
		} else {
			traced.Predecessors[index] = -1
		}
	}
	traced.matchPaths()
	return traced
}

// matchPaths matches the directories, and then the remaining files by their names in those.
func (g *Lineage) matchPaths() {
	paths, oldPaths, origins := g.Current.IndexFoldedPaths(), g.Previous.IndexFoldedPaths(), g.findDirectoryOrigins()
	findByName := func(name string) string {
		if parent := g.Directories[path.Dir(name)]; parent != "" {
			name = path.Join(parent, path.Base(name))
		}
		return oldPaths[manifest.FoldPath(name)]
	}
	for _, directory := range g.Current.ListDirectories() {
		former := findByName(directory)
		if origin := origins[directory]; former == "" && paths[manifest.FoldPath(origin)] == "" {
			former = origin
		}
		g.Directories[directory] = former
	}
	for index, file := range g.Current.Table.Files {
		if g.Predecessors[index] >= 0 {
			continue
		}
		if oldIndex, exists := g.Previous.FindFile(findByName(file.Path)); exists && !g.HasSuccessor[oldIndex] {
			g.Predecessors[index], g.HasSuccessor[oldIndex] = oldIndex, true
		}
	}
}

// findDirectoryOrigins returns the directory that had all the uniquely matched files of each
// directory, at the same depth, or "" if there is none.
func (g *Lineage) findDirectoryOrigins() map[string]string {
	origins, copyCounts := map[string]string{}, map[manifest.Digest]int{}
	for _, file := range g.Previous.Table.Files {
		copyCounts[file.Digest]++
	}
	for index, oldIndex := range g.Predecessors {
		file := g.Current.Table.Files[index]
		if isAmbiguous := file.Size == 0 || file.Digest != 0 && copyCounts[file.Digest] > 1; oldIndex < 0 || isAmbiguous {
			continue
		}
		directory, origin := path.Dir(g.Current.Table.Files[index].Path), path.Dir(g.Previous.Table.Files[oldIndex].Path)
		for ; directory != "."; directory, origin = path.Dir(directory), path.Dir(origin) {
			if other, exists := origins[directory]; exists && other != origin {
				origins[directory] = ""
			} else {
				origins[directory] = origin
			}
		}
	}
	return origins
}

// IsUnchanged reports whether a file has a predecessor that is not known to differ.
func (g *Lineage) IsUnchanged(fileIndex int) bool {
	oldIndex := g.Predecessors[fileIndex]
	return oldIndex >= 0 && g.Current.GetFile(fileIndex).MayEqual(g.Previous.GetFile(oldIndex))
}

// FindUnchangedFiles returns the files of previous whose successors are not known to differ.
func (g *Lineage) FindUnchangedFiles() *bitmap.Bitmap {
	unchanged := bitmap.New(len(g.Previous.Table.Files))
	for index, oldIndex := range g.Predecessors {
		if g.IsUnchanged(index) {
			unchanged.Set(oldIndex)
		}
	}
	return unchanged
}
