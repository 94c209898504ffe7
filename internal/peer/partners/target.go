package partners

import (
	"math"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

// Loss and round-trip time limit the rate of each pair, so a member whose uplink is not
// full adds partners until it is (journal/loss-and-distance.md).
const (
	// maxTarget and maxPartnerCount bound the connections and router entries of the pack.
	maxTarget       = 64
	maxPartnerCount = 80
	// minPairRate, in bytes per second, bounds the target of a slow uplink.
	minPairRate = 2 * wire.BlockSize
	// The target grows by at most maxTargetGrowth times in each adaptationInterval.
	adaptationInterval = 500 * time.Millisecond
	maxTargetGrowth    = 2
	// A partner counts once it has delivered minMeasuredBytes. That takes long on a slow
	// uplink, whose utilization is therefore known before its target can grow.
	minMeasuredBytes = 128 << 10
)

// AdaptTarget raises the partner target to the count that would fill the uplink at the
// current rate per partner, or lowers it by one if the uplink is full. utilization is
// the share of the uplink in use, or zero if unknown.
func (s *Set) AdaptTarget(now time.Time, utilization float64) {
	if utilization == 0 || now.Sub(s.lastAdaptation) < adaptationInterval {
		return
	}
	s.lastAdaptation = now
	if utilization >= busyUtilization {
		s.setTarget(s.target - 1)
		return
	}
	measuredCount := 0
	for _, partner := range s.partners {
		if partner.tradable && partner.receivedBytes >= minMeasuredBytes {
			measuredCount++
		}
	}
	// Partners beyond the target chose this member. Counting them would make room for ever more.
	neededCount := float64(min(measuredCount, s.target)) * min(1/utilization, maxTargetGrowth)
	s.setTarget(max(s.target, int(math.Ceil(neededCount))))
}

func (s *Set) setTarget(target int) {
	s.target = max(min(target, int(s.parameters.UploadRate/minPairRate), maxTarget), s.parameters.PartnerTarget())
}

// BacklogLimits returns Parameters.BacklogLimit, extended for a raised target, and the higher
// limit for a swap that the partner has proposed. Members that filled all of one limit with
// their own requests would decline each other's.
func (s *Set) BacklogLimits() (requestLimit, answerLimit int) {
	requestLimit = s.parameters.BacklogLimit() + (swap.MaxBalance+1)*(s.target-s.parameters.PartnerTarget())
	return requestLimit, requestLimit * 3 / 2
}
