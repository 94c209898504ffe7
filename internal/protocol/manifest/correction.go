package manifest

import (
	"cmp"
	"path"
	"slices"
)

// minAlignedRunPieces is the shortest run of unchanged files that is worth up
// to one piece of padding. It bounds that padding to an eighth of a pack's size.
const minAlignedRunPieces = 8

// MatchFiles returns, for each file of t, the index of the file in previous
// that probably holds the same bytes, or -1: a file with the same digest, or else
// the same path, or else the same size. Equal paths, names and directories are preferred.
// No index occurs twice. A match is only a hint; piece hashes decide what is kept.
func (t *Table) MatchFiles(previous *Table) []int {
	matches, isMatched := slices.Repeat([]int{-1}, len(t.Files)), make([]bool, len(previous.Files))
	for _, getKey := range []func(File) File{
		func(file File) File { return file.getContentKey(file.Path) },
		func(file File) File { return file.getContentKey(path.Base(file.Path)) },
		func(file File) File { return file.getContentKey(path.Dir(file.Path)) },
		func(file File) File { return file.getContentKey("") },
		func(file File) File { return File{Path: file.Path} },
		func(file File) File { return File{Path: path.Base(file.Path), Size: file.Size} },
		func(file File) File { return File{Path: ".", Size: file.Size} },
	} {
		candidates := make(map[File][]int)
		for index, file := range previous.Files {
			if key := getKey(file); !isMatched[index] && key != (File{}) {
				candidates[key] = append(candidates[key], index)
			}
		}
		for index, file := range t.Files {
			if key := getKey(file); matches[index] < 0 && len(candidates[key]) > 0 {
				matches[index], candidates[key] = candidates[key][0], candidates[key][1:]
				isMatched[matches[index]] = true
			}
		}
	}
	return matches
}

// getContentKey returns the zero value, which matches nothing, if the digest is unknown.
func (f File) getContentKey(name string) File {
	if f.Digest == 0 {
		return File{}
	}
	return File{Path: name, Size: f.Size, Digest: f.Digest}
}

// rankedVersion is a published version in relation to a new table.
type rankedVersion struct {
	*Source
	// sharedSize is the size of the files that have the same path and size in both.
	sharedSize int64
}

// versionRanking lists published versions, the most similar to a new table first.
// Members retain superseded versions, so the layout of any of them can save transfers.
type versionRanking []rankedVersion

// rankVersions returns only one version if it has exactly the paths and sizes of
// table, so that its layout is reproduced.
func rankVersions(table *Table, previous *Source, earlier []*Source) (ranking versionRanking) {
	if previous != nil {
		earlier = slices.Concat([]*Source{previous}, earlier)
	}
	for _, source := range earlier {
		version, hasSameFiles := rankedVersion{Source: source}, len(source.table.Files) == len(table.Files)
		for _, file := range table.Files {
			if source.table.findFile(file) >= 0 {
				version.sharedSize += file.Size
			} else {
				hasSameFiles = false
			}
		}
		if hasSameFiles {
			return versionRanking{version}
		}
		ranking = append(ranking, version)
	}
	slices.SortStableFunc(ranking, func(a, b rankedVersion) int { return cmp.Compare(b.sharedSize, a.sharedSize) })
	return ranking
}

// choosePieceSize returns the piece size of the version that the new table restores,
// or 0 if previous has at least half as much of it as any other version.
func (r versionRanking) choosePieceSize(previous *Source) int {
	isCorrection := slices.ContainsFunc(r, func(version rankedVersion) bool {
		return version.Source == previous && 2*version.sharedSize >= r[0].sharedSize
	})
	if len(r) == 0 || isCorrection {
		return 0
	}
	return r[0].header.PieceSize
}

func (r versionRanking) listTables(pieceSize int) (tables []*Table) {
	for _, version := range r {
		if version.header.PieceSize == pieceSize {
			tables = append(tables, version.table)
		}
	}
	return tables
}

// predecessor is the entry of a file in a published table, or zero for a new file.
type predecessor struct {
	table *Table
	index int
}

func (p predecessor) getFile() File {
	if p.table == nil {
		return File{}
	}
	return p.table.Files[p.index]
}

// findPredecessors returns each file's entry in the first of tables that has its
// path and size, or else in the first that has a match for it.
func (t *Table) findPredecessors(tables []*Table) []predecessor {
	predecessors, isExact := make([]predecessor, len(t.Files)), make([]bool, len(t.Files))
	for _, table := range tables {
		for index, match := range t.MatchFiles(table) {
			if match < 0 || isExact[index] {
				continue
			}
			isExact[index] = table.findFile(t.Files[index]) >= 0
			if isExact[index] || predecessors[index].table == nil {
				predecessors[index] = predecessor{table, match}
			}
		}
	}
	return predecessors
}

// assignOffsets lays out the files from offset 0 and returns their total size with padding. A file above
// maxSharedSize and the next one each start a piece, unless they have been published otherwise: a long run of
// files that one of tables also has keeps its offset modulo pieceSize. Otherwise each new piece would span two
// old ones, and a member holding a random share p of the pieces would keep only p squared.
func (t *Table) assignOffsets(tables []*Table, pieceSize int, maxSharedSize int64) int64 {
	predecessors, mask, longSize := t.findPredecessors(tables), int64(pieceSize-1), minAlignedRunPieces*int64(pieceSize)
	var offset int64
	for start := 0; start < len(t.Files); {
		end, runSize := t.findRun(predecessors, start, longSize)
		for index := start; index < end; index++ {
			former, hasFormer := predecessors[index].getFile(), predecessors[index].table != nil
			hasNewNeighbour := index == start && index > 0 && former.Size < longSize
			switch {
			case hasNewNeighbour && max(t.Files[index-1].Size, t.Files[index].Size) > maxSharedSize:
				offset += -offset & mask
			case hasFormer && (runSize >= longSize || index > start && former.Offset&mask == 0):
				offset += (former.Offset - offset) & mask
			}
			t.Files[index].Offset = offset
			offset += t.Files[index].Size
		}
		start = end
	}
	return offset
}

// findRun returns the end index and byte size of the longest run of files from
// start whose distances from each other are the same as in one published table.
// A file below longSize whose size has changed starts a run, since it may be a placeholder for a film.
func (t *Table) findRun(predecessors []predecessor, start int, longSize int64) (end int, size int64) {
	size = t.Files[start].Size
	for end = start + 1; end < len(t.Files); end++ {
		last := predecessors[end-1]
		if predecessors[end] != (predecessor{last.table, last.index + 1}) || last.getFile().Size != t.Files[end-1].Size {
			break
		}
		if formerSize := predecessors[end].getFile().Size; formerSize != t.Files[end].Size && formerSize < longSize {
			break
		}
		size += t.Files[end].Size
	}
	return end, size
}
