package partners

import "time"

const (
	// maxObservationGap is exceeded only by a peer that was paused or suspended.
	maxObservationGap = 10 * time.Second
	// maxPieceTime keeps one long wait from postponing the detection of the next.
	maxPieceTime = 2 * time.Second
	// The endgame is the last endgamePieceCount pieces, and at most 1/endgameDivisor of the pack.
	endgamePieceCount = 16
	endgameDivisor    = 100
)

// IsInEndgame reports whether so few pieces are left that one slow partner
// delays completion by the whole of its delay.
func IsInEndgame(heldCount, pieceCount int) bool {
	return pieceCount-heldCount <= min(endgamePieceCount, pieceCount/endgameDivisor)
}

// TradeState is one observation of a member for a StallDetector.
type TradeState struct {
	PieceCount, HeldCount, PartnerCount int
	// GrantedCount must include a grant before HeldCount does, so that it never looks like a swap.
	GrantedCount int
	// HasOpenSwaps reports that a swap reserves a piece. Its session may be draining, and so not count as a partner.
	HasOpenSwaps bool
	IsStarved    bool
	Timers       Timers
}

// StallDetector tracks when a member last gained a piece by a swap. Partners that
// agree swaps and never deliver can take turns at keeping its last pieces reserved,
// and it then never appears starved. A stalled member therefore also asks the origin
// for, and accepts, pieces that are reserved for a swap. The zero value is ready.
type StallDetector struct {
	heldCount, tradedCount        int
	lastProgress, lastObservation time.Time
	// timedCount pieces were gained in timedDuration.
	timedCount    int
	timedDuration time.Duration
}

// DetectStall records state and reports whether no swap has completed for too long.
// Calls more than maxObservationGap apart never report a stall.
func (d *StallDetector) DetectStall(now time.Time, state TradeState) bool {
	d.recordProgress(now, state.HeldCount, state.HeldCount-state.GrantedCount)
	// The timers assume a fast link while the upload rate is unknown.
	pieceTime := min(d.timedDuration/time.Duration(max(d.timedCount, 1)), maxPieceTime)
	swapTime := pieceTime * time.Duration(state.PartnerCount)
	timeout := max(state.Timers.Starvation, swapTime)
	if !IsInEndgame(state.HeldCount, state.PieceCount) {
		timeout += max(state.Timers.Stall, swapTime)
	}
	// Each short session postpones starvation, even if no observation sees it.
	mayAwaitPartner := state.PartnerCount > 0 || state.HasOpenSwaps || !state.IsStarved
	return mayAwaitPartner && now.Sub(d.lastProgress) > timeout
}

// LastProgress returns when a swap last completed, or the member was last unable to trade.
func (d *StallDetector) LastProgress() time.Time { return d.lastProgress }

func (d *StallDetector) recordProgress(now time.Time, heldCount, tradedCount int) {
	wasUnable := d.heldCount == 0 || heldCount < d.heldCount || now.Sub(d.lastObservation) > maxObservationGap
	if tradedCount > d.tradedCount || wasUnable {
		if !wasUnable {
			d.timedCount += tradedCount - d.tradedCount
			d.timedDuration += now.Sub(d.lastProgress)
		}
		d.tradedCount, d.lastProgress = tradedCount, now
	}
	d.heldCount, d.lastObservation = heldCount, now
}
