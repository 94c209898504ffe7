package superseed

import (
	"math"
	"math/bits"
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// A reported rate counts up to maxRateFactor times the power of two above the
	// median, so that a false one attracts a bounded share of the pieces.
	maxRateFactor = 2
	// A member whose uplink has this share of the budget's rate passes pieces on
	// about as fast as they are assigned. All such members get equal shares, since
	// each needs new pieces to trade with those that are up to date.
	sufficientRateShare = 1.0 / 3
	// Among up to smallSwarmSize members, rates near the median count as equal. The
	// member with the larger share completes first and leaves with the difference,
	// so noise in a measurement would cost origin bytes.
	smallSwarmSize = 4
	// demotionFactor divides the weight of a member whose piece did not spread.
	demotionFactor = 64
	// maxLagPieces bounds the pieces that a member can catch up on at once.
	maxLagPieces = 4
	// ReconnectPeriod is how long members take to return to a restarted origin.
	ReconnectPeriod = 10 * time.Second
	// arrivalGap without a new member ends a burst of arrivals.
	arrivalGap = 300 * time.Millisecond
)

// isSwarmGone reports whether everybody who took part in initial seeding has left, so
// that a new cohort must be seeded again.
func (s *Seeder) isSwarmGone(now time.Time) bool {
	return s.countActive() == 0 && s.isReconnectPeriodOver(now)
}

// isReconnectPeriodOver reports whether the members have had time to connect.
func (s *Seeder) isReconnectPeriodOver(now time.Time) bool {
	return now.Sub(s.config.StartTime) >= ReconnectPeriod
}

// fairQueue divides the pieces of initial seeding among members by weighted fair queueing.
// Virtual time is the bytes assigned to each member over its weight.
//
// During a burst of arrivals virtual time does not run ahead of real time, so
// the first member to connect does not get most of the copy.
type fairQueue struct {
	virtualTime    float64
	sufficientRate float64 // bytes per second

	burstStart        time.Time
	burstStartVirtual float64
	burstEnd          time.Time

	countsByLog2 [64]int // present members by the bit length of their known rate
	knownCount   int
	medianLog2   int
}

func (q *fairQueue) recordArrival(now time.Time, areMoreExpected bool) {
	if !now.Before(q.burstEnd) {
		q.burstStart, q.burstStartVirtual = now, q.virtualTime
	}
	q.burstEnd = now
	if areMoreExpected {
		q.burstEnd = now.Add(arrivalGap)
	}
}

// isDue reports whether r may be assigned another piece now.
func (q *fairQueue) isDue(now time.Time, r *recipient) bool {
	return !now.Before(q.burstEnd) || r.virtualStart-q.burstStartVirtual <= now.Sub(q.burstStart).Seconds()
}

// computeVirtualFinish returns the key of r in the queue of GrantSeeding.
func (q *fairQueue) computeVirtualFinish(r *recipient, pieceSize int) float64 {
	return r.virtualStart + float64(pieceSize)/q.computeWeight(r)
}

// recordAssignment records that r was assigned a piece.
func (q *fairQueue) recordAssignment(r *recipient, pieceSize int) {
	uploadSeconds := float64(pieceSize) / q.computeWeight(r)
	q.virtualTime = max(q.virtualTime, r.virtualStart)
	r.virtualStart = max(r.virtualStart, q.virtualTime-maxLagPieces*uploadSeconds) + uploadSeconds
}

// computeCreditedRate returns the upload rate that r is believed to have.
func (q *fairQueue) computeCreditedRate(r *recipient) float64 {
	if q.knownCount == 0 {
		return wire.AssumedUploadRate
	}
	claim, medianCeiling := float64(r.demand.UploadRate), float64(uint64(1)<<q.medianLog2)
	limit := medianCeiling * maxRateFactor
	if claim <= 0 || q.knownCount <= smallSwarmSize && claim > medianCeiling/4 && claim < limit {
		return medianCeiling / math.Sqrt2 // the geometric mean of the median's log2 bucket
	}
	return min(claim, limit)
}

// computeWeight returns the share of r, scaled to bytes per second. It is the
// square of the rate: a fast member passes a piece on sooner, and its partners
// are fast too. journal/origin-dealing.md compares the alternatives.
func (q *fairQueue) computeWeight(r *recipient) float64 {
	rate := min(q.computeCreditedRate(r), q.sufficientRate)
	weight := rate * rate / min(wire.AssumedUploadRate, q.sufficientRate)
	if r.isDemoted || r.outrunsSeeding {
		weight /= demotionFactor
	}
	return weight
}

func (q *fairQueue) setBudget(bytesPerSecond int64) {
	q.sufficientRate = max(float64(bytesPerSecond)*sufficientRateShare, 1)
}

// replaceRate updates the median after one member's reported rate changed. A rate that
// is not positive is unknown.
func (q *fairQueue) replaceRate(previous, current int64) {
	if previous == current {
		return
	}
	q.countRate(previous, -1)
	q.countRate(current, +1)
	q.medianLog2 = 0
	for count := 0; 2*count < q.knownCount; count += q.countsByLog2[q.medianLog2] {
		q.medianLog2++
	}
}

func (q *fairQueue) countRate(rate int64, delta int) {
	if rate > 0 {
		q.countsByLog2[bits.Len64(uint64(rate))] += delta
		q.knownCount += delta
	}
}
