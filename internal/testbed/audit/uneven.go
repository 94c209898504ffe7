package audit

import (
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

// An uneven swap has consecutive numbers: one in which both sides take a piece, and at most
// maxExtraPieceCount in which the donor takes noPiece. Neither is shared with the swap code.
const (
	noPiece            = math.MaxUint64
	maxExtraPieceCount = 2
)

type swapKey struct {
	content, sequence uint64
	partner           identity.MemberID
}

// donorState is what a member has given in uneven swaps.
type donorState struct {
	// lastMutualSwaps has each partner's latest agreement in which both sides take a piece.
	lastMutualSwaps map[identity.MemberID]swapKey
	// mutualSequences maps the number of each extra piece to that of the piece which the donor gets for it.
	mutualSequences map[swapKey]uint64
	extraPieces     []extraPiece
	pieceSizes      map[uint64]int64 // by content, the highest offset transferred
}

// extraPiece is one that a donor has begun to send.
type extraPiece struct {
	time    time.Time
	content uint64
}

func newDonorState() donorState {
	return donorState{lastMutualSwaps: map[identity.MemberID]swapKey{}, mutualSequences: map[swapKey]uint64{}, pieceSizes: map[uint64]int64{}}
}

// applyUnevenEvent checks that the member gets a piece in each swap in which it gives any.
func (h *history) applyUnevenEvent(event trace.Event) {
	key := swapKey{event.Content, event.Sequence, event.Partner}
	switch {
	case event.Kind == trace.BlockSent, event.Kind == trace.BlockReceived:
		h.donor.pieceSizes[key.content] = max(h.donor.pieceSizes[key.content], int64(event.Offset+event.Length))
	case event.Kind != trace.SwapAgreed:
	case event.OtherPiece != noPiece:
		delete(h.donor.mutualSequences, key) // A pair that has lost records may reuse the number.
		if event.Piece != noPiece {
			h.donor.lastMutualSwaps[key.partner] = key
		}
	case h.donor.mutualSequences[key] == 0:
		mutual := h.donor.lastMutualSwaps[key.partner]
		if mutual.content != key.content || mutual.sequence >= key.sequence || mutual.sequence+maxExtraPieceCount < key.sequence {
			h.addViolation(TradeRule, "agreed to give member %d piece %d in swap %d for nothing", key.partner, event.Piece, key.sequence)
		}
		h.donor.mutualSequences[key] = mutual.sequence
	}
}

// countExtraPiece records transfer if it is an extra piece. Until a donor can detect
// a rollback, it need not count the pieces that the rollback has discarded.
func (h *history) countExtraPiece(transfer transferKey) {
	if h.donor.mutualSequences[swapKey{transfer.content, transfer.sequence, transfer.partner}] == 0 {
		return
	}
	for _, fault := range h.member.DiskFaults[:h.faultCount] {
		if fault.Kind == DiskRolledBack && !h.detectionDeadline.IsZero() && !h.now.After(fault.DetectionDeadline) {
			h.checkDonorCap()
			h.donor.extraPieces = slices.DeleteFunc(h.donor.extraPieces, func(given extraPiece) bool {
				return given.time.After(fault.SnapshotTime) && given.time.Before(fault.Time)
			})
		}
	}
	h.donor.extraPieces = append(h.donor.extraPieces, extraPiece{h.now, transfer.content})
	h.result.addExtraPieces(transfer.partner, 1)
}

// checkDonorCap compares the extra pieces with Run.UnevenSwapsPercent of the largest version of each pack.
func (h *history) checkDonorCap() {
	bytesByPack := map[*packState]int64{}
	for _, given := range h.donor.extraPieces {
		bytesByPack[h.getPackState(given.content)] += h.donor.pieceSizes[given.content]
	}
	for pack, extraBytes := range bytesByPack {
		var packBytes int64
		for _, content := range pack.contents {
			packBytes = max(packBytes, int64(h.packs[content])*h.donor.pieceSizes[content])
		}
		h.result.MaxDonorShare = max(h.result.MaxDonorShare, float64(extraBytes)/float64(max(packBytes, 1)))
		if 100*extraBytes > int64(h.run.UnevenSwapsPercent)*packBytes {
			h.addViolation(DonorCap, "gave %d extra bytes, expected at most %d%% of %d", extraBytes, h.run.UnevenSwapsPercent, packBytes)
		}
	}
}

func (r *Result) addExtraPieces(recipient identity.MemberID, pieceCount int) {
	if r.ExtraPieceCounts == nil {
		r.ExtraPieceCounts = map[identity.MemberID]int{}
	}
	r.ExtraPieceCounts[recipient] += pieceCount
}
