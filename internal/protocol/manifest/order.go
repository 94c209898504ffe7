package manifest

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// Limits of a published order, which every member receives with each catalog.
const (
	MaxOrderLength = 100     // patterns
	MaxOrderSize   = 4 << 10 // bytes of all patterns
)

// CheckOrder returns an error unless patterns is a valid order for RankFiles.
func CheckOrder(patterns []string) error {
	if size := len(strings.Join(patterns, "")); len(patterns) > MaxOrderLength || size > MaxOrderSize {
		return fmt.Errorf("the order has %d patterns of %d bytes, more than the limit of %d or %d bytes; name directories or use wildcards",
			len(patterns), size, MaxOrderLength, MaxOrderSize)
	}
	return checkPatterns(patterns)
}

// RankFiles returns, for each file, the index of the first of patterns that names the file or a
// directory above it, or len(patterns) if none does.
func RankFiles(files []File, patterns []string) []int {
	compiled, pathRanks := compilePatterns(patterns), map[string]int{".": len(patterns)}
	var rankPath func(relativePath string) int
	rankPath = func(relativePath string) int {
		rank, isKnown := pathRanks[relativePath]
		if isKnown {
			return rank
		}
		rank = rankPath(path.Dir(relativePath))
		if index := compiled[:rank].findMatch(relativePath); index >= 0 {
			rank = index
		}
		pathRanks[relativePath] = rank
		return rank
	}
	ranks := make([]int, len(files))
	for index, file := range files {
		ranks[index] = rankPath(file.Path)
	}
	return ranks
}

// RankPieces returns, for each piece, the lowest of fileRanks among its files. The pieces of the
// file table have rank 0.
func (h Header) RankPieces(files []File, fileRanks []int) []uint8 {
	ranks := slices.Repeat([]uint8{MaxOrderLength}, h.PieceCount())
	clear(ranks[:h.TablePieceCount()])
	for index, file := range files {
		for piece, end := h.PieceRange(file); piece < end; piece++ {
			ranks[piece] = min(ranks[piece], uint8(fileRanks[index]))
		}
	}
	return ranks
}
