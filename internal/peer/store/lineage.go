package store

import (
	"path"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// lineage says which file or directory of a previous version each one of a newer version
// continues: the one with its contents or, failing that, its path. Unlike
// manifest.Table.MatchFiles, it infers nothing from a size.
type lineage struct {
	current, previous *layout
	predecessors      []int             // file index in previous by that in current, or -1
	hasSuccessor      []bool            // by file index in previous
	directories       map[string]string // path in previous by that in current
}

func (l *layout) traceLineage(previous *layout) lineage {
	traced := lineage{l, previous, l.table.MatchFiles(previous.table), make([]bool, len(previous.table.Files)), map[string]string{".": "."}}
	for index, oldIndex := range traced.predecessors {
		if oldIndex >= 0 && l.getFile(index).sharesContents(previous.getFile(oldIndex)) {
			traced.hasSuccessor[oldIndex] = true
		} else {
			traced.predecessors[index] = -1
		}
	}
	traced.matchPaths()
	return traced
}

// matchPaths matches the directories, and then the remaining files by their names in those.
func (g *lineage) matchPaths() {
	paths, oldPaths, origins := g.current.indexFoldedPaths(), g.previous.indexFoldedPaths(), g.findDirectoryOrigins()
	findByName := func(name string) string {
		if parent := g.directories[path.Dir(name)]; parent != "" {
			name = path.Join(parent, path.Base(name))
		}
		return oldPaths[manifest.FoldPath(name)]
	}
	for _, directory := range g.current.listDirectories() {
		former := findByName(directory)
		if origin := origins[directory]; former == "" && paths[manifest.FoldPath(origin)] == "" {
			former = origin
		}
		g.directories[directory] = former
	}
	for index, file := range g.current.table.Files {
		if g.predecessors[index] >= 0 {
			continue
		}
		if oldIndex, exists := g.previous.findFile(findByName(file.Path)); exists && !g.hasSuccessor[oldIndex] {
			g.predecessors[index], g.hasSuccessor[oldIndex] = oldIndex, true
		}
	}
}

// findDirectoryOrigins returns the directory that had all the uniquely matched files of each
// directory, at the same depth, or "" if there is none.
func (g *lineage) findDirectoryOrigins() map[string]string {
	origins, copyCounts := map[string]string{}, map[manifest.Digest]int{}
	for _, file := range g.previous.table.Files {
		copyCounts[file.Digest]++
	}
	for index, oldIndex := range g.predecessors {
		if file := g.current.table.Files[index]; oldIndex < 0 || file.Size == 0 || file.Digest != 0 && copyCounts[file.Digest] > 1 {
			continue
		}
		directory, origin := path.Dir(g.current.table.Files[index].Path), path.Dir(g.previous.table.Files[oldIndex].Path)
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

// isUnchanged reports whether a file has a predecessor that is not known to differ.
func (g *lineage) isUnchanged(fileIndex int) bool {
	oldIndex := g.predecessors[fileIndex]
	return oldIndex >= 0 && g.current.getFile(fileIndex).mayEqual(g.previous.getFile(oldIndex))
}

// findUnchangedFiles returns the files of previous whose successors are not known to differ.
func (g *lineage) findUnchangedFiles() *bitmap.Bitmap {
	unchanged := bitmap.New(len(g.previous.table.Files))
	for index, oldIndex := range g.predecessors {
		if g.isUnchanged(index) {
			unchanged.Set(oldIndex)
		}
	}
	return unchanged
}
