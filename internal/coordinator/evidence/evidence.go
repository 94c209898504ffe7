// Package evidence checks a member's claims of need against what its partners report about it.
//
// A member gets a piece only by delivering one, so the reported deliveries are a lower bound on
// its progress and its rate that it cannot reduce without trading less. A claim counts only as far
// as package demand would make it for an honest member with that progress and rate. Lost reports
// make a member look slower. False ones can add at most one and a half packs for each reporter.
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
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

const (
	// A ticket allows for an error of this share of the pack in the member's own estimate.
	tolerance = 0.01
	// aboutCompleteShare allows for the error in the estimate of a member that has the whole pack.
	aboutCompleteShare = 0.95
	// minCoverage is the least share of all swaps that a ticket assumes to be reported.
	minCoverage = 0.75
	// An origin ranks all tickets alike from maxTicketFactor times the most assist on, so those need no update.
	maxTicketFactor = 2
	// A rate over fewer than minIntervalCount delivery intervals may lack most partners' reports.
	minIntervalCount = 2
)

// Table is the evidence about one version of a pack.
type Table struct {
	header  *manifest.Header
	census  *presence.Census
	records map[identity.MemberID]*record
	// sentBytes is the sum over the records, and matchedBytes the part for which the sender has reported as much.
	sentBytes, matchedBytes int64
}

type record struct {
	meter demand.SwapMeter
	// gainedBytes is what others' reports show the member to have gained, and reportedBytes what its own show of others.
	gainedBytes, reportedBytes int64
	// sentBytes and receivedBytes are their parts from one-for-one swaps, and equal if no report is missing.
	sentBytes, receivedBytes int64
	// admittedBytes is the most by which the member's own reports of progress have exceeded gainedBytes.
	admittedBytes int64
	// statedRate is the wire.Report.SwapRate of the last.
	statedRate int64
}

// NewTable returns a Table without reports. It keeps header, whose deadline the caller may change between calls, and
// records the members' hours in census.
func NewTable(header *manifest.Header, census *presence.Census) *Table {
	return &Table{header: header, census: census, records: map[identity.MemberID]*record{}}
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
		t.addSwappedBytes(r, &r.receivedBytes, delivery)
		return false
	})
}

// AddDelivery counts a delivery that has passed FilterReport.
func (t *Table) AddDelivery(now time.Time, delivery wire.Delivery) {
	r := t.getRecord(delivery.Partner)
	r.meter.AddBytes(now, t.header, delivery.ByteCount)
	r.gainedBytes += t.computeGain(delivery)
	if t.census.RecordTrade(now, delivery.Partner); t.isAboutComplete(r) {
		t.census.EndDownload(delivery.Partner)
	}
	t.addSwappedBytes(r, &r.sentBytes, delivery)
}

// AddOwnReport counts member's report about the pack. Progress that it has admitted once stays counted, so
// a member that understates its shortfall to be served first is served only that much.
func (t *Table) AddOwnReport(now time.Time, member identity.MemberID, report *wire.Report) {
	if !report.TradesPack {
		if report.State != wire.StatePaused && report.State != wire.StateStarting {
			t.census.EndDownload(member)
		}
		return
	}
	r, heldBytes := t.getRecord(member), t.header.TotalSize*int64(report.Progress)/wire.FullProgress
	// The partners have yet to report up to one interval, in which each piece may have brought extra ones.
	unreportedBytes := (1 + uneven.ExtraPieceCount) * r.meter.ReadRate(now, t.header).BytesPerSecond * uneven.ComputeDeliveryInterval(t.header).Seconds()
	r.admittedBytes, r.statedRate = max(r.admittedBytes, heldBytes-int64(unreportedBytes)-r.gainedBytes), report.SwapRate
	if t.census.RecordOnline(now, member, report.EstimateRemainingTime(t.header.TotalSize)); t.isAboutComplete(r) {
		t.census.EndDownload(member)
	}
}

// ResetRate starts a new measurement of member's rate, as its own process does at a start.
func (t *Table) ResetRate(member identity.MemberID) {
	if r := t.records[member]; r != nil {
		r.meter = demand.SwapMeter{}
	}
}

// addSwappedBytes adds a one-for-one delivery to counter, which is a field of r.
func (t *Table) addSwappedBytes(r *record, counter *int64, delivery wire.Delivery) {
	if !delivery.IsUneven {
		t.sentBytes, t.matchedBytes = t.sentBytes-r.sentBytes, t.matchedBytes-min(r.sentBytes, r.receivedBytes)
		*counter += delivery.ByteCount
		t.sentBytes, t.matchedBytes = t.sentBytes+r.sentBytes, t.matchedBytes+min(r.sentBytes, r.receivedBytes)
	}
}

// estimateProgress multiplies the reported progress and rate by factor.
func (t *Table) estimateProgress(now time.Time, member identity.MemberID, factor float64) demand.Progress {
	r, pieceCount := t.getRecord(member), t.header.PieceCount()
	heldCount := min(int(factor*float64(r.gainedBytes)/float64(t.header.PieceSize)), pieceCount)
	rate := r.meter.ReadRate(now, t.header)
	rate.BytesPerSecond *= factor
	return demand.Progress{HeldCount: heldCount, MissingCount: pieceCount - heldCount, SwapRate: rate}
}

// computeCoverage returns the share of all swaps that both sides have reported, but at least minCoverage.
func (t *Table) computeCoverage() float64 {
	return max(float64(t.matchedBytes)/float64(max(t.sentBytes, 1)), minCoverage)
}

// isAboutComplete reports whether the member may leave at any time with the whole pack, so that an absence shows nothing.
func (t *Table) isAboutComplete(r *record) bool {
	unreportedBytes := max(float64(r.admittedBytes), float64(r.sentBytes)*(1/t.computeCoverage()-1))
	return float64(r.gainedBytes)+unreportedBytes >= aboutCompleteShare*float64(t.header.TotalSize)
}

// LimitTerms lowers a recipient's terms to those that the evidence supports, or withdraws them.
func (t *Table) LimitTerms(now time.Time, member identity.MemberID, terms wire.UnevenTerms) wire.UnevenTerms {
	if terms.Shortfall == 0 {
		return terms
	}
	r := t.getRecord(member)
	rate, pieceSize := r.meter.ReadRate(now, t.header), float64(t.header.PieceSize)
	observed := uneven.Member{MissingCount: max(t.header.PieceCount()-int(float64(r.gainedBytes+r.admittedBytes)/pieceSize), 0), Hours: t.census.DescribeMember(now, member)}
	if rate.MeasuredTime >= minIntervalCount*uneven.ComputeDeliveryInterval(t.header) {
		// The member's own figure makes up for the partners that report nothing.
		observed.SwapRate = min(max(float64(r.statedRate), rate.BytesPerSecond), rate.BytesPerSecond/minCoverage) / pieceSize
		observed.MeasuredTime = rate.MeasuredTime
	}
	return observed.LimitRequest(now, t.header, terms)
}

// ComputeTicket returns the PieceCount of the member's wire.ShortfallTicket, or zero if it gets none.
// The shortfalls that assist covers are smaller than the unreported share of swaps, so it allows for that.
func (t *Table) ComputeTicket(now time.Time, member identity.MemberID) int {
	pieceCount, coverage := t.header.PieceCount(), t.computeCoverage()
	shortfall := demand.EstimateShortfall(now, t.header, t.estimateProgress(now, member, 1/coverage-tolerance))
	return min(shortfall, maxTicketFactor*grants.ComputeMaxAssist(pieceCount, false))
}
