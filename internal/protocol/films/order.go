package films

import (
	"cmp"
	"slices"

	"pollen/internal/protocol/manifest"
)

// Artwork delays the first film, and each file adds a group to every member's order. journal/library.md has the measurements.
const (
	maxArtworkDivisor = 100 // of the pack's size
	maxArtworkCount   = 400
)

// RankFiles is manifest.RankFiles, with a rank before all others for the smallest posters and .nfo files.
// The paths of files are relative to the pack's root. No rank exceeds len(patterns) + 1.
func RankFiles(files []manifest.File, patterns []string) []int {
	ranks, artwork := manifest.RankFiles(files, patterns), selectArtwork(files)
	if len(artwork) == 0 {
		return ranks
	}
	for index := range ranks {
		ranks[index]++
	}
	for _, index := range artwork {
		ranks[index] = 0
	}
	return ranks
}

func selectArtwork(files []manifest.File) (indexes []int) {
	paths, totalSize := make([]string, len(files)), int64(0)
	for index, file := range files {
		paths[index], totalSize = file.Path, totalSize+file.Size
	}
	for _, film := range FindFilms(paths) {
		indexes = append(indexes, film.NFO, film.Poster)
	}
	indexes = slices.DeleteFunc(indexes, func(index int) bool { return index == NoFile })
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(cmp.Compare(files[a].Size, files[b].Size), a-b) })
	indexes = slices.Compact(indexes)
	remainingSize := totalSize / maxArtworkDivisor
	for count, index := range indexes {
		if remainingSize -= files[index].Size; remainingSize < 0 || count == maxArtworkCount {
			return indexes[:count]
		}
	}
	return indexes
}
