package partners

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

// Loss and round-trip time limit the rate of each pair, so a member whose uplink is not
// full adds partners until it is (journal/steady-partners.md).
const (
	// maxTarget and maxPartnerCount bound the connections and router entries of the pack.
	maxTarget       = 64
	maxPartnerCount = 80
	// minPairRate, in bytes per second, bounds the target of a slow uplink.
	minPairRate = 2 * wire.BlockSize
	// For startupTime, in which the upload rate settles, the target assumes pairs with 0.3% loss at 100 ms.
	startupTime     = 3 * time.Second
	assumedPairRate = 300e3
	// Until a distant member has saturated its uplink, its rate is that of TCP slow start. In a short job it assumes
	// distantUploadRate, and new pairs that deliver newPairBlockCount blocks in each round trip.
	distantUploadRate = 5e6
	newPairBlockCount = 3
	maxDistantTarget  = 24
	// That may be wrong, and a surplus pair costs a slow uplink some blocks. So there is at most one for each minDistantPairBytes of the pack.
	minDistantPairBytes = 2e6
	// Finding a replacement takes a noticeable part of a job under maxShortJobSeconds, which therefore has spare partners.
	maxShortJobSeconds    = 180
	spareShortJobPartners = 4
	// The target grows by at most maxTargetGrowth times in each adaptationInterval.
	adaptationInterval = 500 * time.Millisecond
	maxTargetGrowth    = 2
	// The utilization is averaged over 1/windowsPerAge of the time since it was first known.
	windowsPerAge = 8
	// The target grows below filledUtilization, and a large one if minMissingPartners more would
	// fill the uplink and the last raise has helped.
	filledUtilization  = 0.95
	minMissingPartners = 0.75
	// From saturatedUtilization on, the target falls by 1/targetDecayDivisor in each window.
	saturatedUtilization = 0.98
	targetDecayDivisor   = 4
	// A large target takes long to regain. It falls only from largeSaturatedUtilization on, and is held
	// for some rotations after a raise, or more once lowering it has cost partners. A small one that was
	// held would only ever grow, by one with each dip of the utilization.
	largeTarget               = 24
	largeSaturatedUtilization = 0.995
	firstHoldRotations        = 2
	laterHoldRotations        = 16
	// A partner counts once it has delivered minMeasuredBytes. That takes long on a slow
	// uplink, whose utilization is therefore known before its target can grow.
	minMeasuredBytes = 128 << 10
)

// adaptation is the state of AdaptTarget.
type adaptation struct {
	started, lastSample time.Time
	// busyTime is the integral of the utilization since windowStart.
	windowStart time.Time
	busyTime    time.Duration

	meanAtLastRaise float64
	heldUntil       time.Time
	hasDropped      bool
}

// addSample returns the mean utilization at the end of each window. Windows grow with the time since
// the first sample up to maxWindow, so that a start is fast and a later fluctuation changes nothing.
func (a *adaptation) addSample(now time.Time, utilization float64, maxWindow time.Duration) (mean float64, isWindowEnd bool) {
	if a.started.IsZero() {
		a.started, a.windowStart, a.lastSample = now, now, now
		return utilization, true
	}
	a.busyTime += time.Duration(utilization * float64(now.Sub(a.lastSample)))
	a.lastSample = now
	window := now.Sub(a.windowStart)
	if window < max(min(now.Sub(a.started)/windowsPerAge, maxWindow), adaptationInterval) {
		return 0, false
	}
	mean = float64(a.busyTime) / float64(window)
	a.windowStart, a.busyTime = now, 0
	return mean, true
}

// AdaptTarget raises the partner target to the count that would fill the uplink at the current rate
// per partner, or lowers it if the uplink is saturated. In between it changes nothing.
// utilization is the share of the uplink in use, or zero if unknown.
func (s *Set) AdaptTarget(now time.Time, utilization float64) {
	if utilization == 0 {
		return
	}
	switch mean, isWindowEnd := s.adaptation.addSample(now, utilization, s.timers.Rotation); {
	case !isWindowEnd:
	case mean < filledUtilization || mean < 1-minMissingPartners/float64(s.target) && mean > s.adaptation.meanAtLastRaise:
		s.adaptation.meanAtLastRaise = mean
		s.raiseTarget(now, mean)
	case s.target < largeTarget && mean >= saturatedUtilization,
		mean >= largeSaturatedUtilization && !now.Before(s.adaptation.heldUntil):
		s.lowerTarget(now)
	}
}

func (s *Set) raiseTarget(now time.Time, utilization float64) {
	measuredCount := 0
	for _, partner := range s.partners {
		if partner.tradable && partner.receivedBytes >= minMeasuredBytes {
			measuredCount++
		}
	}
	// Partners beyond the target chose this member. Counting them would make room for ever more.
	neededCount := float64(min(measuredCount, s.target)) * min(1/utilization, maxTargetGrowth)
	if neededCount <= float64(s.target) {
		return
	}
	s.setTarget(int(math.Ceil(neededCount)))
	holdTime := firstHoldRotations * s.timers.Rotation
	if s.adaptation.hasDropped {
		holdTime = laterHoldRotations * s.timers.Rotation
	}
	s.adaptation.heldUntil = now.Add(holdTime)
}

// listDroppable returns the partners, slowest first, except irreplaceable ones and new ones, whose rate is still rising.
func (s *Set) listDroppable(now time.Time) []*Partner {
	droppable := slices.DeleteFunc(slices.Clone(s.partners), func(partner *Partner) bool {
		return partner.isIrreplaceable() || now.Sub(partner.added) < s.timers.Starvation
	})
	slices.SortStableFunc(droppable, func(a, b *Partner) int { return cmp.Compare(a.computeMeanRate(now), b.computeMeanRate(now)) })
	return droppable
}

// lowerTarget marks the slowest partners beyond the new limit as surplus.
func (s *Set) lowerTarget(now time.Time) {
	s.setTarget(s.target - max(s.target/targetDecayDivisor, 1))
	if s.countRoom() >= 0 {
		return
	}
	droppable := s.listDroppable(now)
	for _, partner := range droppable[:min(-s.countRoom(), len(droppable))] {
		partner.isSurplus, s.adaptation.hasDropped = true, true
	}
}

// computeMeanRate covers the whole session. It is negative for a surplus partner, which is still draining.
func (p *Partner) computeMeanRate(now time.Time) float64 {
	if p.isSurplus {
		return -1
	}
	return float64(p.receivedBytes) / max(now.Sub(p.added), 1).Seconds()
}

// computeJobSeconds is infinite for an unknown uploadRate.
func (s *Set) computeJobSeconds(uploadRate float64) float64 {
	return float64(s.parameters.PackSize) / uploadRate
}

func (s *Set) setTarget(target int) {
	if s.adaptation.lastSample.Sub(s.adaptation.started) < startupTime {
		target = max(target, int(s.parameters.UploadRate/assumedPairRate))
	}
	if s.computeJobSeconds(s.parameters.UploadRate) < maxShortJobSeconds && s.countScarcePaths() == 0 { // Spare partners would take upload from those paths.
		target = max(target, s.parameters.PartnerTarget()+spareShortJobPartners)
	}
	s.target = max(min(target, int(s.parameters.UploadRate/minPairRate), maxTarget), s.parameters.PartnerTarget())
	s.target = max(s.target, s.computeDistantTarget())
}

// computeDistantTarget returns the least target while the upload rate is only a lower bound, or zero.
func (s *Set) computeDistantTarget() int {
	roundTripSeconds := s.parameters.RoundTrip.Seconds()
	isWithinInitialWindow := s.parameters.UploadRate*roundTripSeconds < wire.BlockSize // Slow start cannot have limited it.
	if !s.parameters.IsRateLowerBound || isWithinInitialWindow || s.computeJobSeconds(distantUploadRate) >= maxShortJobSeconds {
		return 0
	}
	return min(int(distantUploadRate*roundTripSeconds/(newPairBlockCount*wire.BlockSize)), int(s.parameters.PackSize/minDistantPairBytes), maxDistantTarget)
}

// BacklogLimits returns Parameters.BacklogLimit, extended for a raised target, and the higher
// limit for a swap that the partner has proposed. Members that filled all of one limit with
// their own requests would decline each other's.
func (s *Set) BacklogLimits() (requestLimit, answerLimit int) {
	requestLimit = s.parameters.BacklogLimit() + (swap.MaxBalance+1)*(s.target-s.parameters.PartnerTarget())
	return requestLimit, requestLimit * 3 / 2
}
