package picker

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// journal/whole-files.md has the measurements behind these values.
const (
	// Adjacent files are fetched together up to 1/groupsPerPack of the pack, which bounds the
	// cost of a pick and the number of pieces that straddle two groups.
	groupsPerPack = 128
	// rarestShare of the picks ignore the order, and spread the pieces that nobody requests yet.
	rarestShare = 0.05
	// A group's progress counts in steps of 1/progressSteps, which those picks alone do not reach.
	progressSteps = 16
	// Under a published order, a member keeps 1/minNeededDivisor of the pack to give to a fuller partner.
	minNeededDivisor = 500
)

// FileOrder is the order in which one member completes the files of a pack. A nil FileOrder
// leaves every choice to rarest-first.
type FileOrder struct {
	groups         []fileGroup
	minNeededCount int
	// heldGroupCount counts the leading groups that are known to be held.
	heldGroupCount int
	// lateGroup is the result of Picker.ChooseFirstGroup, or zero. firstGroupSize is that of the group that was first before.
	lateGroup      fileGroup
	firstGroupSize int
	// hasOrderedFilesFirst is set by PutOrderedFilesFirst.
	hasOrderedFilesFirst bool
}

// fileGroup is the pieces first <= index < end of adjacent files of one rank.
type fileGroup struct {
	first, end int
	rank       int
	progress   int
	randomKey  float64
}

// NewFileOrder returns an order that is random, so that partners request different pieces. Files that
// held has begun come early, so that a restart continues them, and large files tend to.
//
// ranks has one entry for each file, and overrides that. Negative ranks, the member's own, come first
// in ascending order. The others are the same for all members, so each is followed by as many
// pieces of the random order: members with equal orders would have nothing to swap.
func NewFileOrder(header manifest.Header, files []manifest.File, ranks []int, held *bitmap.Bitmap, random *rand.Rand) *FileOrder {
	groups := groupFiles(header, files, ranks)
	for index := range groups {
		group, pieceCount := &groups[index], groups[index].end-groups[index].first
		group.progress = progressSteps * held.CountRange(group.first, group.end) / pieceCount
		group.randomKey = random.Float64() / math.Sqrt(float64(pieceCount))
	}
	slices.SortFunc(groups, func(a, b fileGroup) int {
		return cmp.Or(min(a.rank, 0)-min(b.rank, 0), b.progress-a.progress, cmp.Compare(a.randomKey, b.randomKey))
	})
	order := &FileOrder{groups: interleaveRanks(groups)}
	if len(groups) > 0 {
		order.firstGroupSize = order.groups[0].end - order.groups[0].first
	}
	if slices.ContainsFunc(ranks, func(rank int) bool { return rank > 0 }) {
		order.minNeededCount = header.PieceCount() / minNeededDivisor
	}
	return order
}

func groupFiles(header manifest.Header, files []manifest.File, ranks []int) (groups []fileGroup) {
	maxGroupSize := header.PieceCount() / groupsPerPack
	for index, file := range files {
		first, end := header.PieceRange(file)
		switch last := len(groups) - 1; {
		case first == end:
		case last >= 0 && groups[last].rank == ranks[index] && end <= max(groups[last].end, groups[last].first+maxGroupSize):
			groups[last].end = end
		default:
			groups = append(groups, fileGroup{first: first, end: end, rank: ranks[index]})
		}
	}
	return groups
}

// interleaveRanks alternates between all groups of the next rank and as many pieces from the front of groups.
func interleaveRanks(groups []fileGroup) (ordered []fileGroup) {
	ranked := slices.SortedStableFunc(slices.Values(groups), func(a, b fileGroup) int { return a.rank - b.rank })
	isOrdered := make(map[fileGroup]bool, len(groups))
	appendGroup := func(group fileGroup) (pieceCount int) {
		if isOrdered[group] {
			return 0
		}
		ordered, isOrdered[group] = append(ordered, group), true
		return group.end - group.first
	}
	commonSurplus := 0 // pieces
	for index, group := range ranked {
		for ; commonSurplus > 0 && len(groups) > 0 && group.rank != ranked[index-1].rank; groups = groups[1:] {
			commonSurplus -= appendGroup(groups[0])
		}
		pieceCount := appendGroup(group)
		if group.rank >= 0 {
			commonSurplus += pieceCount
		}
	}
	return ordered
}

// CountOrderedPicks returns how many of the next pickCount picks follow the order, given the
// numbers of pieces that the partner offers and needs. None does for a late member that is running
// out of pieces to give, since all others have the first files of a published order.
func (o *FileOrder) CountOrderedPicks(pickCount, offeredCount, neededCount int, random *rand.Rand) int {
	if o == nil || neededCount < min(offeredCount/2, o.minNeededCount) {
		return 0
	}
	return int(float64(pickCount)*(1-rarestShare) + random.Float64())
}

// Rewind must be called when a piece is no longer held.
func (o *FileOrder) Rewind() {
	if o != nil {
		o.heldGroupCount = 0
	}
}

func (o *FileOrder) listRemainingGroups(held *bitmap.Bitmap) []fileGroup {
	for _, group := range o.groups[o.heldGroupCount:] {
		if held.CountRange(group.first, group.end) < group.end-group.first {
			break
		}
		o.heldGroupCount++
	}
	return o.groups[o.heldGroupCount:]
}

// Choice is the state from which a member selects the pieces to request from one partner.
type Choice struct {
	// Excluded contains Held and every other piece that must not be selected.
	Held, Excluded, Offered *bitmap.Bitmap
	Random                  *rand.Rand
}

// AddEarliestFiles adds to an empty sample the candidates, for a choice of pieceCount pieces, of the
// earliest files in order that have any. There may be fewer than pieceCount.
func (s *PieceSample) AddEarliestFiles(pieceCount int, order *FileOrder, choice Choice) {
	for _, group := range order.listRemainingGroups(choice.Held) {
		s.addGroup(group, pieceCount, choice)
		if s.candidateCount > 0 {
			return
		}
	}
}

// addGroup adds the candidates of group until the sample is sufficient for pieceCount pieces.
func (s *PieceSample) addGroup(group fileGroup, pieceCount int, choice Choice) {
	offered, excluded := choice.Offered.Words(), choice.Excluded.Words()
	firstWord, lastWord := group.first/bitmap.WordBits, (group.end-1)/bitmap.WordBits
	wordIndex, wordCount := firstWord, lastWord-firstWord+1
	if wordCount > minSampleWords {
		wordIndex += choice.Random.IntN(wordCount)
	}
	for range wordCount {
		if candidates := offered[wordIndex] &^ excluded[wordIndex] & bitmap.MaskRange(wordIndex, group.first, group.end); candidates != 0 {
			s.Add(wordIndex, candidates)
			if s.IsSufficient(pieceCount) {
				return
			}
		}
		wordIndex++
		if wordIndex > lastWord {
			wordIndex = firstWord
		}
	}
}
