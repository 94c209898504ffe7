package originclient

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/peer/demand"
	"pollen/internal/peer/partners"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// buildDemand returns the demand for state, without its candidates.
func (l *link) buildDemand(state Demand) *wire.PackDemand {
	state.MatchedShare, state.MemberCount, state.GrantedCount = float64(l.Catalog.GetMatchedRescuePercent())/100, l.memberCount, int(l.storedCount.Load())
	state.MayUploadFaster, state.IsFirstCopyOver = !l.hasMeasuredUpload.Load(), l.isFirstCopyOver
	state.Lag = l.lagMeter.MeasureLag(time.Now(), l.GetHeader(), state, l.budgetRate/l.origin.Share)
	l.observeProgress(state)
	l.hasPriority.Store(state.HasPriority)
	isPrimary := l.isPrimary()
	next := demand.Build(time.Now(), l.GetHeader(), state, l.isStalled.Load(), isPrimary)
	if l != l.assistLink {
		next.Shortfall, next.Ticket = 0, wire.ShortfallTicket{}
	} else if !isPrimary {
		whole := demand.Build(time.Now(), l.GetHeader(), state, l.isStalled.Load(), true)
		next.Shortfall, next.Ticket = whole.Shortfall, whole.Ticket
	}
	next.Content, next.IsDelta, next.CanOmitPadding = wire.ContentID(l.header.ContentID()), state.HasDeltaBase, true
	return &next
}

// observeProgress marks the peer as stalled while no swap completes.
func (l *link) observeProgress(state Demand) {
	l.lastDemand.Store(&state)
	parameters := partners.Parameters{
		PackSize: l.header.TotalSize, PieceSize: l.header.PieceSize,
		UploadRate: float64(state.UploadRate), BudgetRate: l.budgetRate / l.origin.Share,
	}
	l.isStalled.Store(l.stallDetector.DetectStall(time.Now(), partners.TradeState{
		PieceCount: l.header.PieceCount(), HeldCount: state.HeldCount, PartnerCount: state.PartnerCount,
		GrantedCount: int(l.storedCount.Load()), HasOpenSwaps: state.HasOpenSwaps, IsStarved: state.IsStarved, Timers: parameters.Timers(),
	}) || demand.AreSwapsOverdue(time.Now(), l.GetHeader(), state))
}

// chooseCandidates returns the pieces from which the origin may grant.
func (l *link) chooseCandidates() []int {
	candidateCount := grants.ChooseCandidateCount(l.grantedCount)
	if l.getLastDemand().MissingTableCount > 0 {
		return manifest.ListMissingPieces(l.Consumer.CloneHeld(), l.header.TablePieceCount(), candidateCount)
	}
	candidates := l.Consumer.RarestMissing(candidateCount)
	if !l.isStalled.Load() {
		return candidates
	}
	unneeded := l.Consumer.CloneReceived()
	if skipped := l.getLastDemand().Skipped; skipped != nil {
		unneeded = unneeded.Union(skipped)
	}
	for _, piece := range manifest.ListMissingPieces(unneeded, l.header.TablePieceCount(), candidateCount) {
		if len(candidates) < candidateCount && !slices.Contains(candidates, piece) {
			candidates = append(candidates, piece)
		}
	}
	return candidates
}

// buildReceipt also tells the origin, which assigns the first copy unasked, what the member prefers.
func (l *link) buildReceipt(piece int, isDuplicate bool) *wire.PackReceipt {
	state := l.getLastDemand()
	receipt := &wire.PackReceipt{Piece: piece, IsDuplicate: isDuplicate, PreferredFirst: state.PreferredFirst, PreferredEnd: state.PreferredEnd}
	for state.Skipped != nil && state.Skipped.Has(piece+receipt.SkippedCount) {
		receipt.SkippedCount++
	}
	return receipt
}

func (l *link) getLastDemand() *Demand { return cmp.Or(l.lastDemand.Load(), &Demand{}) }
