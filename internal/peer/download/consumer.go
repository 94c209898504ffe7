package download

import (
	"slices"
	"time"

	"pollen/internal/peer/originclient"
	"pollen/internal/peer/picker"
	"pollen/internal/peer/store"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// Demand implements originclient.Consumer.
func (d *Download) Demand() (demand originclient.Demand) {
	d.applyEvent(func() { demand = d.swarm.computeDemand() })
	return demand
}

// DemandChanged implements originclient.Consumer.
func (d *Download) DemandChanged() <-chan struct{} { return d.demandChanged }

// CloneHeld implements originclient.Consumer.
func (d *Download) CloneHeld() *bitmap.Bitmap { return d.store.Held() }

// CloneReceived implements originclient.Consumer. The origin has a receipt for the granted pieces, and would take their absence for a loss.
func (d *Download) CloneReceived() *bitmap.Bitmap { return d.store.CloneAccepted() }

// RarestMissing implements originclient.Consumer.
func (d *Download) RarestMissing(pieceCount int) (pieces []int) {
	d.applyEvent(func() { pieces = d.swarm.selectOriginCandidates(pieceCount) })
	return pieces
}

// SetOriginLost implements originclient.Consumer.
func (d *Download) SetOriginLost(isLost bool) {
	d.applyEvent(func() {
		d.swarm.isOriginLost = isLost
		d.swarm.picker.SetOriginLost(isLost)
		d.swarm.publishProgress()
	})
}

// SuspendSwaps is the function for originclient.Config.OnFullAssist. The member has no partners for one stall timeout.
func (d *Download) SuspendSwaps() {
	d.applyEvent(func() { d.swarm.swapsResumeTime = time.Now().Add(d.swarm.partnerSet.Timers().Stall) })
}

func (s *swarm) areSwapsSuspended() bool { return time.Now().Before(s.swapsResumeTime) }

// Reserve implements originclient.Consumer.
func (d *Download) Reserve(piece int) (wasMissing bool) {
	d.applyEvent(func() {
		wasMissing = d.swarm.picker.Reserve(piece)
		if wasMissing {
			d.swarm.grantedPieces[piece] = true
		}
	})
	return wasMissing
}

// SupersedeSwap implements originclient.Consumer. Counted as a swap, the piece would make a member that swaps nothing look fast enough for the deadline.
func (d *Download) SupersedeSwap(piece int) (isReserved bool) {
	d.applyEvent(func() {
		if isReserved = d.swarm.picker.IsReserved(piece); isReserved {
			d.swarm.grantedPieces[piece] = true
		}
	})
	return isReserved
}

// Release implements originclient.Consumer.
func (d *Download) Release(piece int) {
	d.applyEvent(func() { d.swarm.Release(wire.PieceID(piece)) })
}

// WritePiece implements originclient.Consumer.
func (d *Download) WritePiece(piece int, proof, data []byte) error {
	d.store.WaitForBacklog()
	return d.store.WritePiece(piece, proof, data)
}

func (s *swarm) computeDemand() originclient.Demand {
	now := time.Now()
	demand := originclient.Demand{
		HeldCount:    s.picker.HeldOrSkipped().Count(),
		Skipped:      s.picker.Skipped(),
		MissingCount: s.picker.MissingCount(),
		SwapRate:     s.swapMeter.ReadRate(now, s.GetHeader()),
		TradingStart: s.tradingStart,
		IsStarved:    s.isStarved,
		IsOwing:      len(s.listUnobtainablePieces()) > 0,
		PartnerCount: s.partnerSet.Len(),
		UploadRate:   int64(s.config.Uplink.Rate()),
		HasDeltaBase: s.store.HasAnyDeltaBase(),
		// During an import, the origin could send pieces that are already on disk.
		IsPaused: s.isUserPaused.Load() || s.storeStatus.State == store.Paused || s.storeStatus.IsImporting,
	}
	demand.MayBarter = s.mayBarter(now)
	demand.HasOpenSwaps = s.picker.Held().Len()-demand.HeldCount-demand.MissingCount > len(s.grantedPieces)
	demand.PreferredFirst, demand.PreferredEnd = s.picker.FindPreferredRange()
	if window := s.play.window; !window.IsEmpty() {
		demand.PreferredFirst, demand.PreferredEnd = window.First, window.End
	}
	if remaining := s.estimateRemainingTime(now); remaining > 0 {
		demand.ProjectedFinish = now.Add(remaining)
	}
	return demand
}

// maxPiecesBeforeTable is enough to trade for the file table. Pieces without it form no file, and a correction cannot keep them.
const maxPiecesBeforeTable = 8

// needsTableFirst reports whether the member lacks the file table, and further pieces would be of no use without it.
func (s *swarm) needsTableFirst() bool {
	held, tablePieceCount := s.picker.Held(), s.config.Header.TablePieceCount()
	isNew := s.config.Header.Version == 1 && !s.store.MayReuseFiles()
	return held.CountRange(0, tablePieceCount) < tablePieceCount && (!isNew || held.Count() > tablePieceCount+maxPiecesBeforeTable)
}

// isTableOverdue reports whether needsTableFirst has held for a stall timeout, in which no swap for a piece of the table was open.
// Partners that lack it too can go on swapping with the member, which then never appears starved.
func (s *swarm) isTableOverdue(now time.Time) bool {
	table := picker.PieceRange{End: s.config.Header.TablePieceCount()}
	if s.tableWaitStart.IsZero() || s.picker.Held().Count() == 0 || !s.needsTableFirst() || s.picker.HasReserved(table) {
		s.tableWaitStart = now
	}
	return now.Sub(s.tableWaitStart) > s.partnerSet.Timers().Stall
}

func (s *swarm) selectOriginCandidates(pieceCount int) []int {
	if owed := s.listUnobtainablePieces(); len(owed) > 0 {
		return owed[:min(len(owed), pieceCount)]
	}
	if window := s.play.window; len(s.partners) == 0 && !window.IsEmpty() {
		return s.picker.ListFirstMissing(window, pieceCount)
	}
	if !s.needsTableFirst() {
		return s.picker.RarestMissing(pieceCount)
	}
	tablePieceCount := s.config.Header.TablePieceCount()
	pieces := slices.DeleteFunc(manifest.ListMissingPieces(s.picker.Held(), tablePieceCount, tablePieceCount), s.picker.IsReserved)
	return pieces[:min(len(pieces), pieceCount)]
}
