package superseed

import (
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/merkle"
)

const (
	// Seeds take seedBudgetShare of the budget, less what arrivals take, and at least minSeedBudgetShare. The rest is for control
	// traffic and the first copy: members that are admitted while no new piece enters soon have nothing left to swap.
	seedBudgetShare, minSeedBudgetShare = 0.6, 0.05
	// seedBytes is the egress for one seed with its proof and handshake, and arrivalBytes that of all servers for a member's arrival.
	seedBytes    = merkle.FragmentSize + 1500 + ReconnectBytes
	arrivalBytes = 8000
	// arrivalWindow is the least time over which the rate of arrivals is measured.
	arrivalWindow = 10 * time.Second
)

// SeedSchedule tells newcomers when to start their entry swaps, so that they wait without a connection or a partner. The zero value is ready.
type SeedSchedule struct {
	times    map[identity.MemberID]time.Time
	lastTime time.Time

	windowStart time.Time
	windowCount int
	arrivalRate float64 // per second, in the previous window
}

// ReserveSeed returns how long member should wait. memberCount members are expected at an origin with budgetRate bytes per second.
func (s *SeedSchedule) ReserveSeed(now time.Time, member identity.MemberID, memberCount int, budgetRate float64) time.Duration {
	if reserved, exists := s.times[member]; exists {
		return max(reserved.Sub(now), 0)
	}
	if s.times == nil {
		s.times = map[identity.MemberID]time.Time{}
	}
	if s.lastTime.Before(now) {
		s.lastTime = now
	}
	// The arrivals are taken to go on at their present rate until everybody has come.
	seedRate, arrivalRate := seedBudgetShare*budgetRate, s.recordArrival(now)
	if arrivalRate*s.lastTime.Sub(now).Seconds() < float64(memberCount-len(s.times)) {
		seedRate = max(seedRate-arrivalRate*arrivalBytes, minSeedBudgetShare*budgetRate)
	}
	s.times[member], s.lastTime = s.lastTime, s.lastTime.Add(time.Duration(seedBytes/seedRate*float64(time.Second)))
	return s.times[member].Sub(now)
}

func (s *SeedSchedule) recordArrival(now time.Time) (arrivalRate float64) {
	if elapsed := now.Sub(s.windowStart); elapsed >= arrivalWindow {
		s.windowStart, s.windowCount, s.arrivalRate = now, 0, float64(s.windowCount)/elapsed.Seconds()
	}
	s.windowCount++
	return max(s.arrivalRate, float64(s.windowCount)/arrivalWindow.Seconds())
}
