package picker

import (
	"math"
	"math/bits"
	"slices"

	"pollen/internal/protocol/bitmap"
)

// journal/first-films.md has the measurements behind these values.
const (
	// A member is late if minHolderCount partners each hold minHolderShare of one group before all its
	// own pieces are maxLateShare of its first group. It chooses anew until they are maxChoosingShare.
	minHolderCount   = 2
	minHolderShare   = 0.75
	maxLateShare     = 0.25
	maxChoosingShare = 0.5
	// A group's holders need pieces of other groups, and each takes such a piece once. One of them
	// costs resaleCost swaps, because some holders already have it.
	resaleCost = 2
)

// PieceRange is the pieces First <= index < End.
type PieceRange struct{ First, End int }

// IsEmpty reports whether the range has no piece.
func (r PieceRange) IsEmpty() bool { return r.First >= r.End }

// Has reports whether piece is in the range.
func (r PieceRange) Has(piece int) bool { return r.First <= piece && piece < r.End }

// FindUrgentRange returns the next pieces that somebody waits for, of which at least one is missing, or an
// empty range. They are files that the member has moved to the front, or else those of ChooseFirstGroup,
// which yield to the pieces of leaving partners while the origin is lost.
func (p *Picker) FindUrgentRange() PieceRange {
	if p.order == nil {
		return PieceRange{}
	}
	for _, group := range p.order.listRemainingGroups(p.heldOrSkipped) {
		if group.rank >= 0 && (group != p.order.lateGroup || p.isOriginLost) {
			break
		}
		if p.excluded.CountRange(group.first, group.end) < group.end-group.first {
			return PieceRange{group.first, group.end}
		}
	}
	return PieceRange{}
}

// ChooseFirstGroup makes one group urgent for a member that has just begun among partners that are far
// ahead. Of those with the rank and at least half the size of its first group, it takes the one that
// needs the fewest swaps. It costs a pass over those partners' bitmaps until the choice is final.
func (p *Picker) ChooseFirstGroup() {
	order := p.order
	if order == nil || len(order.groups) == 0 || order.groups[0].rank < 0 {
		return
	}
	heldShare := float64(p.held.Count()-p.tablePieceCount) / float64(order.firstGroupSize)
	if heldShare > maxChoosingShare || heldShare > maxLateShare && order.lateGroup == (fileGroup{}) {
		return
	}
	bestIndex, bestCost := -1, math.Inf(1)
	for index, group := range order.groups {
		if group.rank != order.groups[0].rank || 2*(group.end-group.first) < order.firstGroupSize {
			continue
		}
		if cost := p.estimateGroupCost(group); cost < bestCost {
			bestIndex, bestCost = index, cost
		}
	}
	if bestIndex >= 0 {
		order.lateGroup = order.groups[bestIndex]
		order.groups = slices.Insert(slices.Delete(order.groups, bestIndex, bestIndex+1), 0, order.lateGroup)
		order.Rewind()
	}
}

// estimateGroupCost returns the swaps that complete group, as a share of its size. It is infinite
// if the group has too few holders or needs no piece.
func (p *Picker) estimateGroupCost(group fileGroup) float64 {
	size, holderCount := float64(group.end-group.first), 0.0
	for _, partner := range p.partners {
		if float64(partner.Count()) >= size && float64(partner.pieces.CountRange(group.first, group.end)) >= minHolderShare*size {
			holderCount++
		}
	}
	missingShare := 1 - float64(p.heldOrSkipped.CountRange(group.first, group.end))/size
	if holderCount < minHolderCount || missingShare == 0 {
		return math.Inf(1)
	}
	return missingShare * (1 + resaleCost/holderCount)
}

// CountPickable returns the number of missing pieces in pieces that partner holds.
func (p *Picker) CountPickable(partner *Holdings, pieces PieceRange) (pieceCount int) {
	for wordIndex := pieces.First / bitmap.WordBits; wordIndex*bitmap.WordBits < pieces.End; wordIndex++ {
		pieceCount += bits.OnesCount64(p.getPickableWord(partner, wordIndex) & bitmap.MaskRange(wordIndex, pieces.First, pieces.End))
	}
	return pieceCount
}

// HasUnoffered reports whether one of pieces is missing, and no partner holds it.
func (p *Picker) HasUnoffered(pieces PieceRange) bool {
	for wordIndex := pieces.First / bitmap.WordBits; wordIndex*bitmap.WordBits < pieces.End; wordIndex++ {
		unoffered := bitmap.MaskRange(wordIndex, pieces.First, pieces.End) &^ p.excluded.Words()[wordIndex]
		for _, holder := range p.holders {
			unoffered &^= holder[wordIndex]
		}
		if unoffered != 0 {
			return true
		}
	}
	return false
}

// PickInRange is Pick for the file table and pieces only, deferred ones included.
func (p *Picker) PickInRange(partner *Holdings, pieces PieceRange) (piece int, ok bool) {
	p.sampleTable(partner)
	if p.sample.CandidateCount() == 0 && !pieces.IsEmpty() {
		p.sample.addGroup(fileGroup{first: pieces.First, end: pieces.End}, 1, p.buildChoice(partner.pieces, p.excluded))
	}
	return p.reserveRarest(p.holders)
}

// PickForResale is Pick for the piece that the fewest of buyers hold, in any file.
func (p *Picker) PickForResale(partner *Holdings, buyers []*Holdings) (piece int, ok bool) {
	if partner.pickableCount == 0 {
		return 0, false
	}
	holders := make([][]uint64, len(buyers))
	for index, buyer := range buyers {
		holders[index] = buyer.pieces.Words()
	}
	if p.samplePack(partner, p.excludedOrDeferred); p.sample.CandidateCount() == 0 {
		p.samplePack(partner, p.excluded)
	}
	return p.reserveRarest(holders)
}
