package playback

import (
	"fmt"
	"maps"
	"slices"

	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/manifest"
)

// fileIndex finds those files of a selection that are not embargoed. It is immutable.
type fileIndex struct {
	selection *selection.Selection
	versions  []string // by file index
	// byPath has each path as it is and as manifest.FoldPath returns it.
	byPath, byVersion map[string]int
}

// indexFiles returns nil while pack has no file table. It discards the indexes of versions outside published.
func (l *Library) indexFiles(pack Pack, published []Pack) *fileIndex {
	if pack.Store == nil || pack.Store.Selection() == nil {
		return nil
	}
	selected := pack.Store.Selection()
	l.mutex.Lock()
	index := l.indexes[pack.Header.ContentID()]
	l.mutex.Unlock()
	if index != nil && index.selection == selected {
		return index
	}
	index = newFileIndex(pack.Header, selected)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.indexes == nil {
		l.indexes = map[uint64]*fileIndex{}
	}
	maps.DeleteFunc(l.indexes, func(content uint64, _ *fileIndex) bool {
		return !slices.ContainsFunc(published, func(other Pack) bool { return other.Header.ContentID() == content })
	})
	l.indexes[pack.Header.ContentID()] = index
	return index
}

func newFileIndex(header manifest.Header, selected *selection.Selection) *fileIndex {
	index := &fileIndex{selected, make([]string, len(selected.Files)), map[string]int{}, map[string]int{}}
	for fileIndex, file := range selected.Files {
		if file.IsEmbargoed() {
			continue
		}
		version := fmt.Sprintf("%016x", uint64(file.Digest))
		if file.Digest == 0 { // A table of format 1 identifies contents only within its own version.
			version = fmt.Sprintf("%016x-%d", header.ContentID(), fileIndex)
		}
		index.versions[fileIndex], index.byVersion[version] = version, fileIndex
		index.byPath[file.Path], index.byPath[manifest.FoldPath(file.Path)] = fileIndex, fileIndex
	}
	return index
}

func (i *fileIndex) findPath(pack Pack, path string) (found location, exists bool) {
	fileIndex, exists := i.byPath[path]
	if !exists {
		fileIndex, exists = i.byPath[manifest.FoldPath(path)]
	}
	return i.newLocation(pack, fileIndex, exists), exists
}

func (i *fileIndex) findVersion(pack Pack, version string) (found location, exists bool) {
	fileIndex, exists := i.byVersion[version]
	return i.newLocation(pack, fileIndex, exists), exists
}

func (i *fileIndex) newLocation(pack Pack, fileIndex int, exists bool) location {
	if !exists {
		return location{}
	}
	entry := i.selection.Files[fileIndex]
	return location{File{Path: entry.Path, Version: i.versions[fileIndex], Size: entry.Size}, pack, i.selection, fileIndex}
}
