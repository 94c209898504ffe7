package picker

import (
	"math/bits"
	"slices"

	"pollen/internal/protocol/bitmap"
)

// journal/first-films.md has the measurements behind these values.
const (
	// A member chooses its first group anew until it holds 1/firstGroupChoiceDivisor of that group.
	firstGroupChoiceDivisor = 8
	// It is late if minWholeHolderCount partners hold a whole group by then.
	minWholeHolderCount = 2
)

// PieceRange is the pieces First <= index < End.
type PieceRange struct{ First, End int }

// IsEmpty reports whether the range has no piece.
func (r PieceRange) IsEmpty() bool { return r.First >= r.End }

// Has reports whether piece is in the range.
func (r PieceRange) Has(piece int) bool { return r.First <= piece && piece < r.End }

// FindUrgentRange returns the next pieces that somebody waits for, of which at least one is missing, or an
// empty range. They are files that the member has moved to the front, or else those of ChooseFirstGroup.
func (p *Picker) FindUrgentRange() PieceRange {
	if p.order == nil {
		return PieceRange{}
	}
	for _, group := range p.order.listRemainingGroups(p.heldOrSkipped) {
		if group.rank >= 0 && group != p.order.lateGroup {
			break
		}
		if p.excluded.CountRange(group.first, group.end) < group.end-group.first {
			return PieceRange{group.first, group.end}
		}
	}
	return PieceRange{}
}

// ChooseFirstGroup makes one group urgent for a member that has just begun among partners with whole
// groups. Of those that have the rank and at least half the size of its first group, it takes the
// one that most partners hold whole. It costs a pass over each partner's bitmap until the choice is final.
func (p *Picker) ChooseFirstGroup() {
	if p.order == nil || len(p.order.groups) == 0 {
		return
	}
	groups := p.order.groups
	front := groups[0]
	if front.rank < 0 || p.held.Count()-p.tablePieceCount > (front.end-front.first)/firstGroupChoiceDivisor {
		return
	}
	bestIndex, bestCount := -1, minWholeHolderCount-1
	for index, group := range groups {
		size := group.end - group.first
		if group.rank != front.rank || 2*size < p.order.firstGroupSize || p.skipped.CountRange(group.first, group.end) == size {
			continue
		}
		holderCount := 0
		for _, partner := range p.partners {
			if partner.Count() >= size && partner.pieces.CountRange(group.first, group.end) == size {
				holderCount++
			}
		}
		if holderCount > bestCount {
			bestIndex, bestCount = index, holderCount
		}
	}
	if bestIndex >= 0 {
		best := groups[bestIndex]
		p.order.groups = slices.Insert(slices.Delete(groups, bestIndex, bestIndex+1), 0, best)
		p.order.lateGroup = best
		p.order.Rewind()
	}
}

// CountPickable returns the number of missing pieces in pieces that partner holds.
func (p *Picker) CountPickable(partner *Holdings, pieces PieceRange) (pieceCount int) {
	for wordIndex := pieces.First / bitmap.WordBits; wordIndex*bitmap.WordBits < pieces.End; wordIndex++ {
		pieceCount += bits.OnesCount64(p.getPickableWord(partner, wordIndex) & bitmap.MaskRange(wordIndex, pieces.First, pieces.End))
	}
	return pieceCount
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
	p.samplePack(partner, p.excluded)
	return p.reserveRarest(holders)
}
