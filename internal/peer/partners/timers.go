package partners

import (
	"cmp"
	"math"
	"time"

	"pollen/internal/protocol/wire"
)

// Parameters holds the facts from which one member's timers and partner count follow.
// Sizes are in bytes and rates in bytes per second.
type Parameters struct {
	PackSize  int64
	PieceSize int
	// UploadRate is zero until the member has measured it.
	UploadRate float64
	// IsRateLowerBound is set until the uplink has been saturated.
	IsRateLowerBound bool
	BudgetRate       float64
	// RoundTrip is that to the coordinator, or zero if unknown.
	RoundTrip time.Duration
	// IsSymmetric is set behind a symmetric NAT.
	IsSymmetric bool
}

// minRoundCount is the number of rounds in a job that runs at its link's rate.
// Fewer rounds cost less CPU but delay every piece on its way through the swarm.
const minRoundCount = 350

// Timers are the intervals of one member's pack trading.
type Timers struct {
	// Round is the time over which requests, announcements and syncs are batched.
	Round time.Duration
	// Rotation is the time over which partners' rates are compared.
	Rotation time.Duration
	// Idle is how long a partner is kept while no swap with it is possible.
	Idle time.Duration
	// Starvation is how long no swap is possible before the origin is asked.
	Starvation time.Duration
	// Stall is how long a partner may owe a block or an answer.
	Stall time.Duration
}

// Timers derives the intervals from the job's size, so that a job of seconds
// and one of days need no settings.
func (p Parameters) Timers() Timers {
	linkRate := cmp.Or(p.UploadRate, wire.AssumedUploadRate)
	jobSeconds := float64(p.PackSize) / min(linkRate, p.BudgetRate)
	pieceSeconds := float64(p.PieceSize) / linkRate
	swapSeconds := pieceSeconds * float64(p.PartnerTarget())

	// Trying a partner has a fixed cost, and keeping a slow one costs in
	// proportion to the interval. The sum is least near the job's square root.
	rotationSeconds := max(math.Sqrt(jobSeconds)/2, 4*swapSeconds, 0.5)
	return Timers{
		Round:      clampSeconds(min(float64(p.PackSize)/linkRate/minRoundCount, 4*pieceSeconds), time.Millisecond, time.Second),
		Rotation:   clampSeconds(rotationSeconds, 0, 5*time.Minute),
		Idle:       clampSeconds(rotationSeconds/2, 0, 30*time.Second),
		Starvation: clampSeconds(rotationSeconds/4, 0, time.Minute),
		Stall:      clampSeconds(rotationSeconds, 3*time.Second, 30*time.Second),
	}
}

// PartnerTarget returns the least number of productive partners to keep. A pair has
// at most two pieces in flight, so a faster link needs more pairs.
func (p Parameters) PartnerTarget() int {
	const minimum, maximum, ratePerExtraPartner = 4, 20, 1e6
	target := min(minimum+int(p.UploadRate/ratePerExtraPartner), maximum)
	if p.IsSymmetric {
		// Others exceed their target through inbound connections, and divide their upload among them all.
		return target * 3 / 2
	}
	return target
}

// BacklogLimit returns the number of unsent pieces above which a member agrees no
// more swaps. A slow member that promised two pieces to every partner would make
// each wait so long that they drop it as stalled.
func (p Parameters) BacklogLimit() int {
	const minPieceCount, minSeconds, jobShare = 4, 1.5, 1.0 / 50
	backlogBytes := max(cmp.Or(p.UploadRate, wire.AssumedUploadRate)*minSeconds, float64(p.PackSize)*jobShare)
	return max(int(backlogBytes/float64(p.PieceSize)), minPieceCount)
}

// CountFinalPieces returns the number of missing pieces below which a member that is far ahead of a partner picks the rarest
// ones, in any file. Otherwise the last ones have few holders, and those are slow.
// It is at most half of the pack, and a smaller part of a longer job.
func (p Parameters) CountFinalPieces() int {
	const rotationCount = 4
	byteCount := rotationCount * p.Timers().Rotation.Seconds() * min(cmp.Or(p.UploadRate, wire.AssumedUploadRate), p.BudgetRate)
	return int(min(byteCount, float64(p.PackSize/2))) / p.PieceSize
}

func clampSeconds(seconds float64, lower, upper time.Duration) time.Duration {
	return max(lower, time.Duration(min(seconds, upper.Seconds())*float64(time.Second)))
}
