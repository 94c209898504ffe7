// Package evidence checks a member's claims of need against what its partners report about it.
//
// A member gets a piece only by delivering one, so the reported deliveries are a lower bound on
// its progress and its rate that it cannot reduce without trading less. A claim counts only as far
// as package demand would make it for an honest member with that progress and rate. Lost reports
// make a member look slower. False ones can add at most about one pack for each reporter.
//
// The package performs no I/O and reads no clock, so the product and the simulator run the same
// code. No type is safe for concurrent use. journal/false-need.md has the measurements.
package evidence

import (
	"slices"
	"time"

	"pollen/internal/peer/demand"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

const (
	// A ticket allows for an error of 1/toleranceDivisor of the pack in the member's own estimate.
	toleranceDivisor = 100
	// A shortfall above maxTicketFactor times the most assist is not worth a ticket.
	maxTicketFactor = 3
)

// Table is the evidence about one version of a pack.
type Table struct {
	header  *manifest.Header
	records map[identity.MemberID]*record
}

type record struct {
	meter demand.SwapMeter
	// gainedBytes is what others' reports show the member to have gained, and reportedBytes what its own show of others.
	gainedBytes, reportedBytes int64
}

// NewTable returns a Table without reports. It keeps header, whose deadline the caller may change between calls.
func NewTable(header *manifest.Header) *Table {
	return &Table{header: header, records: map[identity.MemberID]*record{}}
}

func (t *Table) getRecord(member identity.MemberID) *record {
	r := t.records[member]
	if r == nil {
		r = new(record)
		t.records[member] = r
	}
	return r
}

func (t *Table) computeGain(delivery wire.Delivery) int64 {
	if delivery.IsUneven {
		return delivery.ByteCount + uneven.ExtraPieceCount*int64(t.header.PieceSize)
	}
	return delivery.ByteCount
}

// FilterReport removes, in place, the deliveries that reporter cannot have had: its own, and any beyond
// one pack and the largest donation.
func (t *Table) FilterReport(reporter identity.MemberID, deliveries []wire.Delivery) []wire.Delivery {
	r, limit := t.getRecord(reporter), t.header.TotalSize+uneven.ComputeDonationCap(t.header, catalog.MaxDonorPercent)
	return slices.DeleteFunc(deliveries, func(delivery wire.Delivery) bool {
		if delivery.Partner == reporter || delivery.ByteCount <= 0 || delivery.ByteCount > limit || r.reportedBytes+t.computeGain(delivery) > limit {
			return true
		}
		r.reportedBytes += t.computeGain(delivery)
		return false
	})
}

// AddDelivery counts a delivery that has passed FilterReport.
func (t *Table) AddDelivery(now time.Time, delivery wire.Delivery) {
	r := t.getRecord(delivery.Partner)
	r.meter.AddBytes(now, t.header, delivery.ByteCount)
	r.gainedBytes += t.computeGain(delivery)
}

// estimateProgress leaves ignoredCount of the member's pieces out.
func (t *Table) estimateProgress(now time.Time, member identity.MemberID, ignoredCount int) demand.Progress {
	r, pieceCount := t.getRecord(member), t.header.PieceCount()
	heldCount := min(int(r.gainedBytes/int64(t.header.PieceSize))-ignoredCount, pieceCount)
	return demand.Progress{HeldCount: heldCount, MissingCount: pieceCount - heldCount, SwapRate: r.meter.ReadRate(now, t.header)}
}

// LimitTerms lowers a recipient's terms to those that the evidence supports, or withdraws them.
func (t *Table) LimitTerms(now time.Time, member identity.MemberID, terms wire.UnevenTerms) wire.UnevenTerms {
	if terms.Shortfall == 0 {
		return terms
	}
	supported := new(demand.UnevenPlanner).BuildTerms(now, t.header, t.estimateProgress(now, member, 0), demand.Donor{})
	terms.Shortfall, terms.HourlyCount = min(terms.Shortfall, supported.Shortfall), min(terms.HourlyCount, supported.HourlyCount)
	return terms
}

// ComputeTicket returns the PieceCount of the member's wire.ShortfallTicket, or zero if it gets none.
func (t *Table) ComputeTicket(now time.Time, member identity.MemberID) int {
	pieceCount := t.header.PieceCount()
	shortfall := demand.EstimateShortfall(now, t.header, t.estimateProgress(now, member, pieceCount/toleranceDivisor))
	if shortfall > maxTicketFactor*grants.ComputeMaxAssist(pieceCount, false) {
		return 0
	}
	return shortfall
}
