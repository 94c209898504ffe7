package download

import (
	"slices"
	"time"

	"pollen/internal/peer/originclient"
	"pollen/internal/peer/store"
	"pollen/internal/protocol/bitmap"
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

// RarestMissing implements originclient.Consumer.
func (d *Download) RarestMissing(pieceCount int) (pieces []int) {
	d.applyEvent(func() { pieces = d.swarm.selectOriginCandidates(pieceCount) })
	return pieces
}

// Reserve implements originclient.Consumer.
func (d *Download) Reserve(piece int) (wasMissing bool) {
	d.applyEvent(func() { wasMissing = d.swarm.picker.Reserve(piece) })
	return wasMissing
}

// Release implements originclient.Consumer.
func (d *Download) Release(piece int) {
	d.applyEvent(func() { d.swarm.picker.Release(piece) })
	d.config.Engine.Wake()
}

// WritePiece implements originclient.Consumer.
func (d *Download) WritePiece(piece int, proof, data []byte) error {
	return d.store.WritePiece(piece, proof, data)
}

func (s *swarm) computeDemand() originclient.Demand {
	now := time.Now()
	demand := originclient.Demand{
		HeldCount:    s.picker.Held().Count(),
		MissingCount: s.picker.MissingCount(),
		IsStarved:    s.isStarved,
		PartnerCount: s.partnerSet.Len(),
		UploadRate:   int64(s.config.Uplink.Rate()),
		// During an import, the origin could send pieces that are already on disk.
		IsPaused: s.isUserPaused.Load() || s.storeStatus.State == store.Paused || s.storeStatus.IsImporting,
	}
	if remaining := s.estimateRemainingTime(now); remaining > 0 {
		demand.ProjectedFinish = now.Add(remaining)
	}
	return demand
}

func (s *swarm) selectOriginCandidates(pieceCount int) []int {
	// Until its file table is whole, a correction or an import does not know which
	// pieces it already has.
	var tablePieces []int
	for piece := range s.picker.Held().Missing() {
		if piece >= s.config.Header.TablePieceCount() {
			break
		}
		tablePieces = append(tablePieces, piece)
	}
	if len(tablePieces) == 0 || s.config.Header.Version == 1 && !s.store.MayReuseFiles() {
		return s.picker.RarestMissing(pieceCount)
	}
	tablePieces = slices.DeleteFunc(tablePieces, s.picker.IsReserved)
	return tablePieces[:min(len(tablePieces), pieceCount)]
}
