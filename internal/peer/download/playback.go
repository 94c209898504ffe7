package download

import (
	"slices"
	"time"

	"pollen/internal/peer/picker"
	"pollen/internal/protocol/completion"
)

// The buffer is the held pieces after a player's position. The longer it is, the more freely the next ones are
// chosen, so that members which play the same film have different pieces to swap (journal/playing.md).
const (
	// Below lowBufferCount pieces, the member requests the next nearCount in order, one from each supplier at a time,
	// and serves first the pairs that owe one of the next expeditedCount.
	lowBufferCount = 54
	nearCount      = 8
	expeditedCount = 5
	// Above, it requests the rarest of as many pieces as its buffer has, and at most of maxWindowCount.
	maxWindowCount = 160
	// With a low buffer it searches until minHolderCount partners each hold half of its window, and need its pieces.
	minHolderCount = 6
	// Below overdueBufferCount pieces, the next one is also requested from another partner once it has taken as long
	// as overdueCount pieces at the uplink's rate, and at least minOverdueTime.
	overdueBufferCount = 16
	overdueCount       = 8
	minOverdueTime     = 3 * time.Second
)

// A film is expected at assumedPlayShare of the download rate. Once its own rate has been measured
// for playRateWindow, it is expected at measuredPlayShare of that.
const (
	assumedPlayShare  = 0.75
	measuredPlayShare = 0.9
	playRateWindow    = time.Minute
)

// Position is the pieces that a player will read in order.
type Position struct {
	picker.PieceRange
	// IsIdle means that nobody reads it now. It is fetched only once the positions before it are held.
	IsIdle bool
}

// playPlan is what a round knows about the position with the shortest buffer.
type playPlan struct {
	// rest is that position from the end of its buffer on. It is empty if every position is held.
	rest        picker.PieceRange
	bufferCount int
	// window has the next pieces to request.
	window picker.PieceRange
	// awaitedSince is when rest last changed, or its first piece was requested again.
	awaitedSince time.Time
}

func (p playPlan) isBufferLow() bool { return !p.rest.IsEmpty() && p.bufferCount < lowBufferCount }

func (p playPlan) getNearRange() picker.PieceRange {
	return picker.PieceRange{First: p.window.First, End: min(p.window.First+nearCount, p.window.End)}
}

// planPlayback updates s.play for one round.
func (s *swarm) planPlayback(now time.Time) {
	if s.config.ListPositions == nil {
		return
	}
	next, positions := playPlan{awaitedSince: now}, s.config.ListPositions()
	for _, position := range positions {
		rest := picker.PieceRange{First: s.picker.FindUnheld(position.PieceRange), End: position.End}
		bufferCount := rest.First - position.First
		if isPreferred := next.rest.IsEmpty() || !position.IsIdle && bufferCount < next.bufferCount; isPreferred && !rest.IsEmpty() {
			next.rest, next.bufferCount = rest, bufferCount
		}
	}
	if next.rest == s.play.rest {
		next.awaitedSince = s.play.awaitedSince
	}
	// Once all of rest is requested, as a film's index soon is, other swaps would fill the queues before the player's next read.
	for _, position := range slices.Concat([]Position{{PieceRange: next.rest}}, positions) {
		if first := s.picker.FindMissing(position.PieceRange); next.window.IsEmpty() {
			next.window = picker.PieceRange{First: first, End: min(first+min(max(next.bufferCount, lowBufferCount), maxWindowCount), position.End)}
		}
	}
	if s.play, s.isPlaying = next, !next.rest.IsEmpty(); !s.isPlaying {
		s.playRate = completion.RateMeter{}
	}
}

// lacksHolders reports whether a member with a low buffer should search, even if its uplink is full.
func (s *swarm) lacksHolders() bool {
	if !s.play.isBufferLow() {
		return false
	}
	holderCount, window := 0, s.play.window
	for _, p := range s.partners {
		if p.canBePaid() && 2*s.picker.CountPickable(p.holdings, window) > window.End-window.First {
			holderCount++
		}
	}
	return holderCount < minHolderCount
}

// canBePaid reports whether the partner needs a piece of this member beyond their open swaps.
func (p *partner) canBePaid() bool {
	return p.holdings != nil && p.holdings.NeededCount() > p.stats.OpenCount
}

// pickUrgentPiece reserves a piece of the urgent range, or of the file table before that is whole.
func (p *partner) pickUrgentPiece() (piece int, ok bool) {
	s := p.swarm
	if s.play.isBufferLow() && !s.play.window.IsEmpty() {
		return s.picker.PickFirst(p.holdings, s.play.getNearRange())
	}
	return s.picker.PickInRange(p.holdings, s.urgency.pieces)
}

// pickOverduePiece returns the piece that a player is about to wait for, if another source is slow with it or has
// failed. Both swaps are completed and paid for.
func (p *partner) pickOverduePiece(now time.Time) (piece int, ok bool) {
	s, piece := p.swarm, p.swarm.play.rest.First
	if !s.play.isBufferLow() || s.play.bufferCount >= overdueBufferCount || !s.picker.IsReserved(piece) {
		return 0, false
	}
	overdueSeconds := max(float64(overdueCount*s.config.Header.PieceSize)/s.buildParameters().UploadRate, minOverdueTime.Seconds())
	canDeliverSoon := p.holdings.Has(piece) && p.stats.OpenCount <= 1 && !slices.Contains(p.urgentPieces, piece)
	if !canDeliverSoon || now.Sub(s.play.awaitedSince).Seconds() < overdueSeconds {
		return 0, false
	}
	s.play.awaitedSince, p.urgentPieces = now, append(p.urgentPieces, piece)
	return piece, true
}

// isOvertaken reports whether a low buffer needs the uplink for other pairs first.
func (p *partner) isOvertaken() bool {
	play := p.swarm.play
	next := picker.PieceRange{First: play.rest.First, End: play.rest.First + expeditedCount}
	return play.isBufferLow() && !slices.ContainsFunc(p.urgentPieces, next.Has)
}

// recordPlayRate takes the pieces that have become held.
func (s *swarm) recordPlayRate(now time.Time, pieces []int) {
	s.recentRate.AddBytes(now, s.config.Header.PieceOffset(len(pieces)), playRateWindow)
	for _, piece := range pieces {
		if s.play.rest.Has(piece) {
			s.playRate.AddBytes(now, int64(s.config.Header.PieceSize), playRateWindow)
		}
	}
}

// EstimatePlayRate returns the rate at which a played film is expected, in bytes per second, or zero if it is unknown.
func (d *Download) EstimatePlayRate() float64 {
	snapshot, now := d.snapshot.Load(), time.Now()
	if snapshot.playRate.ComputeAge(now) >= playRateWindow {
		return measuredPlayShare * snapshot.playRate.ReadRate(now, playRateWindow)
	}
	return assumedPlayShare * snapshot.recentRate.ReadRate(now, playRateWindow)
}
