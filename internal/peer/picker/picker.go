package picker

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
)

// RescueHolderCount is how many current and former partners RarestMissing considers, at least.
const RescueHolderCount = 16

// Picker chooses which piece one peer requests from which partner. A piece is missing, reserved
// (requested from one source and not yet durable) or held. A skipped piece is never picked and does
// not count as missing, but it can be reserved and held, as when an origin grants it.
//
// Every per-piece operation is O(partners), and memory is one bitmap per partner. Piece indexes may
// come from the network: an index outside the pack is ignored.
type Picker struct {
	held               *bitmap.Bitmap
	heldOrReserved     *bitmap.Bitmap
	skipped            *bitmap.Bitmap
	heldOrSkipped      *bitmap.Bitmap
	excluded           *bitmap.Bitmap // from picking: held, reserved or skipped
	excludedOrDeferred *bitmap.Bitmap
	deferralEnds       map[int]time.Time // by piece
	order              *FileOrder
	tablePieceCount    int
	isOriginLost       bool
	random             *rand.Rand

	partners      []*Holdings
	holders       [][]uint64 // holders[i] is partners[i].pieces.Words()
	formerHolders [][]uint64 // of removed partners, most recent first

	sample    PieceSample
	selection []PieceWord
}

// Holdings is a Picker's view of one partner. Only the Picker modifies it.
type Holdings struct {
	pieces *bitmap.Bitmap
	// retained is the last argument of SetRetainedPieces, or nil.
	retained *bitmap.Bitmap
	// pickableWords indexes the words that contain a pickable piece, so Pick skips 4,096 pieces at a time.
	pickableWords *bitmap.Bitmap
	pickableCount int
	offeredCount  int
	neededCount   int
}

// Has reports whether the partner holds piece.
func (h *Holdings) Has(piece int) bool { return h.pieces.Has(piece) }

// Count returns the number of pieces that the partner holds.
func (h *Holdings) Count() int { return h.pieces.Count() }

// OfferedCount returns the number of pieces that the partner holds and this peer does not.
func (h *Holdings) OfferedCount() int { return h.offeredCount }

// PickableCount returns the number of offered pieces that are not reserved.
func (h *Holdings) PickableCount() int { return h.pickableCount }

// NeededCount returns the number of pieces that this peer holds and the partner does not.
func (h *Holdings) NeededCount() int { return h.neededCount }

// New returns a Picker that starts from a copy of held and requests the first tablePieceCount
// pieces, the file table, before any other.
func New(held *bitmap.Bitmap, tablePieceCount int, random *rand.Rand) *Picker {
	return &Picker{
		held: held.Clone(), heldOrReserved: held.Clone(), skipped: bitmap.New(held.Len()),
		heldOrSkipped: held.Clone(), excluded: held.Clone(), tablePieceCount: tablePieceCount, random: random,
		excludedOrDeferred: held.Clone(), deferralEnds: map[int]time.Time{},
	}
}

// SetOrder takes ownership of order, which Pick follows from then on.
func (p *Picker) SetOrder(order *FileOrder) { p.order = order }

// SetSkipped replaces the set of skipped pieces. Nobody may modify skipped afterwards.
func (p *Picker) SetSkipped(skipped *bitmap.Bitmap) {
	affected := p.skipped.Union(skipped)
	p.skipped = skipped
	for piece := range affected.All() {
		p.updateExclusion(piece)
	}
}

// Skipped returns the immutable set of skipped pieces.
func (p *Picker) Skipped() *bitmap.Bitmap { return p.skipped }

// HeldOrSkipped returns the pieces that the download does not wait for. The caller must not modify the result.
func (p *Picker) HeldOrSkipped() *bitmap.Bitmap { return p.heldOrSkipped }

// Held returns the held pieces. The caller must not modify the result.
func (p *Picker) Held() *bitmap.Bitmap { return p.held }

// MissingCount returns the number of pieces that are not held, reserved or skipped.
func (p *Picker) MissingCount() int { return p.excluded.Len() - p.excluded.Count() }

// IsReserved reports whether piece is reserved.
func (p *Picker) IsReserved(piece int) bool { return p.heldOrReserved.Has(piece) && !p.held.Has(piece) }

// HasReserved reports whether one of pieces is reserved.
func (p *Picker) HasReserved(pieces PieceRange) bool {
	return p.heldOrReserved.CountRange(pieces.First, pieces.End) > p.held.CountRange(pieces.First, pieces.End)
}

// AddPartner takes ownership of pieces, which must have the pack's length.
func (p *Picker) AddPartner(pieces *bitmap.Bitmap) *Holdings {
	partner := new(Holdings)
	p.countHoldings(partner, pieces)
	p.partners, p.holders = append(p.partners, partner), append(p.holders, pieces.Words())
	return partner
}

// ReplacePartnerPieces takes ownership of pieces, which partner announced in place of all earlier ones.
func (p *Picker) ReplacePartnerPieces(partner *Holdings, pieces *bitmap.Bitmap) {
	p.countHoldings(partner, pieces)
	p.holders[slices.Index(p.partners, partner)] = pieces.Words()
}

// ApplyBatch calls change, in which an operation on this peer's own pieces takes constant time, and
// then counts every partner's holdings anew. change must not pick, or add or remove a partner.
func (p *Picker) ApplyBatch(change func()) {
	partners := p.partners
	p.partners = nil
	change()
	p.partners = partners
	for _, partner := range partners {
		p.countHoldings(partner, partner.pieces)
	}
}

// countHoldings resets partner to pieces, 64 of them per operation.
func (p *Picker) countHoldings(partner *Holdings, pieces *bitmap.Bitmap) {
	*partner = Holdings{pieces: pieces, retained: partner.retained, pickableWords: bitmap.New(len(pieces.Words()))}
	held, excluded := p.held.Words(), p.excluded.Words()
	for wordIndex, word := range pieces.Words() {
		partner.offeredCount += bits.OnesCount64(word &^ held[wordIndex])
		partner.neededCount += bits.OnesCount64(held[wordIndex] &^ word)
		if pickable := word &^ excluded[wordIndex]; pickable != 0 {
			partner.pickableCount += bits.OnesCount64(pickable)
			partner.pickableWords.Set(wordIndex)
		}
	}
}

// RemovePartner stops tracking partner, which must not be passed to the Picker again.
func (p *Picker) RemovePartner(partner *Holdings) {
	index := slices.Index(p.partners, partner)
	if index < 0 {
		return
	}
	keptCount := min(len(p.formerHolders), RescueHolderCount-1)
	p.formerHolders = slices.Insert(p.formerHolders[:keptCount], 0, p.holders[index])
	p.partners, p.holders = slices.Delete(p.partners, index, index+1), slices.Delete(p.holders, index, index+1)
}

// AddPartnerPiece records that partner announced piece.
func (p *Picker) AddPartnerPiece(partner *Holdings, piece int) {
	if p.isValid(piece) && partner.pieces.Set(piece) {
		p.countPartnerChange(partner, piece, +1)
	}
}

// RemovePartnerPiece records that partner withdrew piece.
func (p *Picker) RemovePartnerPiece(partner *Holdings, piece int) {
	if partner.pieces.Clear(piece) {
		p.countPartnerChange(partner, piece, -1)
	}
}

// Pick reserves and returns the piece to request from partner: a file table piece if possible, or
// else usually one of the earliest file in the order that partner can supply. Among those it is the
// rarest among the current partners, ties at random. ok is false if partner.PickableCount() is 0.
// A deferred piece comes after all others, unless the member waits for a preferred range.
func (p *Picker) Pick(partner *Holdings) (piece int, ok bool) {
	p.sampleTable(partner)
	if first, end := p.FindPreferredRange(); first == end {
		p.sampleLeavingPieces(partner, false)
		p.fillEmptySample(partner, p.excludedOrDeferred)
	}
	p.fillEmptySample(partner, p.excluded)
	return p.reserveRarest(p.holders)
}

// reserveRarest reserves the piece of the sample that the fewest of holders contain, and empties the sample.
func (p *Picker) reserveRarest(holders [][]uint64) (piece int, ok bool) {
	p.selection = p.sample.SelectRarest(p.selection[:0], 1, holders, p.random)
	for piece := range IteratePieces(p.selection) {
		return piece, p.Reserve(piece)
	}
	return 0, false
}

// RarestMissing returns up to pieceCount missing pieces that the fewest current and recent partners
// hold, without reserving them. It can read the whole bitmap, so it is for origin requests only.
// Without a partner, it considers only FindPreferredRange while that has a missing piece.
func (p *Picker) RarestMissing(pieceCount int) []int {
	if first, end := p.FindPreferredRange(); len(p.partners) == 0 && p.excluded.CountRange(first, end) < end-first {
		p.sample.AddEarliestFiles(pieceCount, p.order, p.buildChoice(bitmap.NewFull(p.held.Len()), p.excluded))
		return slices.Collect(IteratePieces(p.sample.SelectRarest(nil, pieceCount, p.formerHolders, p.random)))
	}
	formerCount := min(len(p.formerHolders), max(0, RescueHolderCount-len(p.holders)))
	holders := slices.Concat(p.holders, p.formerHolders[:formerCount])
	return p.sample.SelectRarestMissing(p.excluded, pieceCount, holders, p.random)
}

// FindPreferredRange returns the pieces first <= index < end of the next files that the member has
// moved to the front, or an empty range.
func (p *Picker) FindPreferredRange() (first, end int) {
	if p.order == nil {
		return 0, 0
	}
	groups := p.order.listRemainingGroups(p.heldOrSkipped)
	if len(groups) == 0 || groups[0].rank >= 0 {
		return 0, 0
	}
	return groups[0].first, groups[0].end
}

// Reserve reserves piece and reports whether it was missing.
func (p *Picker) Reserve(piece int) bool {
	if !p.isValid(piece) || !p.heldOrReserved.Set(piece) {
		return false
	}
	p.updateExclusion(piece)
	return true
}

// Release makes a reserved piece missing again. It does nothing to a held or missing piece.
func (p *Picker) Release(piece int) {
	if !p.held.Has(piece) && p.heldOrReserved.Clear(piece) {
		p.updateExclusion(piece)
	}
}

// DeferPiece makes Pick prefer other pieces until ExpireDeferrals reaches end. No count changes.
func (p *Picker) DeferPiece(piece int, end time.Time) {
	if p.isValid(piece) && !p.held.Has(piece) {
		p.deferralEnds[piece] = end
		p.updateExclusion(piece)
	}
}

// ExpireDeferrals removes the deferrals that end by now.
func (p *Picker) ExpireDeferrals(now time.Time) {
	for piece, end := range p.deferralEnds {
		if !end.After(now) {
			delete(p.deferralEnds, piece)
			p.updateExclusion(piece)
		}
	}
}

// MarkHeld records that piece, reserved or not, is verified and durable.
func (p *Picker) MarkHeld(piece int) {
	if p.isValid(piece) && p.held.Set(piece) {
		p.heldOrReserved.Set(piece)
		p.updateExclusion(piece)
		p.countHeldChange(piece, +1)
	}
}

// Withdraw makes a held piece missing again. It does nothing to a reserved or missing piece.
func (p *Picker) Withdraw(piece int) {
	if p.held.Clear(piece) {
		p.countHeldChange(piece, -1)
		p.Release(piece)
	}
}

// updateExclusion brings the derived sets and counts up to date after a change to piece.
func (p *Picker) updateExclusion(piece int) {
	isSkipped := p.skipped.Has(piece)
	if isSkipped || p.held.Has(piece) {
		p.heldOrSkipped.Set(piece)
	} else if p.heldOrSkipped.Clear(piece) {
		p.order.Rewind()
	}
	isExcluded := isSkipped || p.heldOrReserved.Has(piece)
	if _, isDeferred := p.deferralEnds[piece]; isExcluded || isDeferred {
		p.excludedOrDeferred.Set(piece)
	} else {
		p.excludedOrDeferred.Clear(piece)
	}
	if isExcluded && p.excluded.Set(piece) {
		p.countMissingChange(piece, -1)
	} else if !isExcluded && p.excluded.Clear(piece) {
		p.countMissingChange(piece, +1)
	}
}

func (p *Picker) buildChoice(offered, excluded *bitmap.Bitmap) Choice {
	return Choice{Held: p.heldOrSkipped, Excluded: excluded, Offered: offered, Random: p.random}
}

func (p *Picker) isValid(piece int) bool { return piece >= 0 && piece < p.held.Len() }

func (p *Picker) getPickableWord(partner *Holdings, wordIndex int) uint64 {
	return partner.pieces.Words()[wordIndex] &^ p.excluded.Words()[wordIndex]
}

func (p *Picker) sampleTable(partner *Holdings) {
	for firstPiece := 0; firstPiece < p.tablePieceCount; firstPiece += bitmap.WordBits {
		wordIndex, tableMask := firstPiece/bitmap.WordBits, uint64(1)<<(p.tablePieceCount-firstPiece)-1
		if candidates := p.getPickableWord(partner, wordIndex) & tableMask; candidates != 0 {
			p.sample.Add(wordIndex, candidates)
		}
	}
}

// fillEmptySample adds candidates outside excluded, which must contain p.excluded.
func (p *Picker) fillEmptySample(partner *Holdings, excluded *bitmap.Bitmap) {
	if p.sample.CandidateCount() > 0 || partner.pickableCount == 0 {
		return
	}
	if !p.isShortOfPayment(partner) && p.order.CountOrderedPicks(1, partner.pickableCount, partner.neededCount, p.random) > 0 {
		p.sample.AddEarliestFiles(1, p.order, p.buildChoice(partner.pieces, excluded))
	}
	if p.sample.CandidateCount() == 0 {
		p.samplePack(partner, excluded)
	}
}

func (p *Picker) samplePack(partner *Holdings, excluded *bitmap.Bitmap) {
	wordIndex := p.random.IntN(partner.pickableWords.Len())
	for range partner.pickableWords.Count() {
		wordIndex = partner.pickableWords.FindNext(wordIndex)
		if candidates := partner.pieces.Words()[wordIndex] &^ excluded.Words()[wordIndex]; candidates != 0 {
			p.sample.Add(wordIndex, candidates)
		}
		if p.sample.IsSufficient(1) {
			return
		}
	}
}

// countPartnerChange updates the counts after partner gained (delta +1) or lost (delta -1) piece.
func (p *Picker) countPartnerChange(partner *Holdings, piece, delta int) {
	if p.held.Has(piece) {
		partner.neededCount -= delta
		return
	}
	partner.offeredCount += delta
	if !p.excluded.Has(piece) {
		p.countPickable(partner, piece, delta)
	}
}

// countHeldChange updates the counts after this peer gained (delta +1) or lost (delta -1) piece.
func (p *Picker) countHeldChange(piece, delta int) {
	for _, partner := range p.partners {
		if partner.Has(piece) {
			partner.offeredCount -= delta
		} else {
			partner.neededCount += delta
		}
	}
}

// countMissingChange updates the counts after piece became missing (delta +1) or reserved (delta -1).
func (p *Picker) countMissingChange(piece, delta int) {
	for _, partner := range p.partners {
		if partner.Has(piece) {
			p.countPickable(partner, piece, delta)
		}
	}
}

func (p *Picker) countPickable(partner *Holdings, piece, delta int) {
	partner.pickableCount += delta
	if wordIndex := piece / bitmap.WordBits; p.getPickableWord(partner, wordIndex) != 0 {
		partner.pickableWords.Set(wordIndex)
	} else {
		partner.pickableWords.Clear(wordIndex)
	}
}
