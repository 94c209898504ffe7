package download

import (
	"slices"
	"time"

	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
)

// Consumer returns the Download as the origin client uses it.
func (d *Download) Consumer() originclient.Consumer { return consumer{d} }

type consumer struct{ *Download }

func (c consumer) Demand() originclient.Demand {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	demand := originclient.Demand{
		HeldCount:    c.picker.Held().Count(),
		MissingCount: c.picker.MissingCount(),
		IsStarved:    c.starved,
		PartnerCount: c.partnerSet.Len(),
		UploadRate:   int64(c.config.Uplink.Rate()),
		IsPaused:     c.isPaused() || c.storeStatus.IsImporting, // the origin must not send what is on disk
	}
	if remaining := c.estimateRemainingTime(now); remaining > 0 {
		demand.ProjectedFinish = now.Add(remaining)
	}
	return demand
}

func (c consumer) DemandChanged() <-chan struct{} { return c.demandChanged }

func (c consumer) CloneHeld() *bitmap.Bitmap {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.picker.Held().Clone()
}

func (c consumer) RarestMissing(pieceCount int) []int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Until its file table is whole, a correction or an import does not know which
	// pieces it already has.
	var tablePieces []int
	for piece := range c.picker.Held().Missing() {
		if piece >= c.config.Header.TablePieceCount() {
			break
		}
		tablePieces = append(tablePieces, piece)
	}
	if len(tablePieces) == 0 || c.config.Header.Version == 1 && !c.store.MayReuseFiles() {
		return c.picker.RarestMissing(pieceCount)
	}
	tablePieces = slices.DeleteFunc(tablePieces, c.picker.IsReserved)
	return tablePieces[:min(len(tablePieces), pieceCount)]
}

func (c consumer) Reserve(piece int) bool { return c.Download.Reserve(wire.PieceID(piece)) }

func (c consumer) Release(piece int) { c.Download.Release(wire.PieceID(piece)) }

func (c consumer) WritePiece(piece int, proof, data []byte) error {
	return c.store.WritePiece(piece, proof, data)
}
