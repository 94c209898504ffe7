package partners

import (
	"cmp"
	"slices"
	"time"
)

const (
	// busyUtilization is the share of the uplink above which no partner is
	// replaced for being slow.
	busyUtilization = 0.9
	// slowShare marks a partner as slow if its rate is below this share of the
	// mean rate of the partners.
	slowShare = 0.5
	// A partner is faster if its upload rate is above fasterRatio times this member's.
	fasterRatio = 1.5
	// maxFirstSwapDelay bounds how long a member that has just started, or just got
	// its first piece, tries to trade before it may count as starved. Until its first
	// swap is agreed it looks starved, and the origin would pay for that in every member.
	maxFirstSwapDelay = 10 * time.Second

	// A handshake costs about as much CPU as 50 kB of payload. A member may add
	// connectionBurst partners at once, and earns another with every Timers.Idle
	// interval and every bytesPerConnection received. Without this limit an
	// overloaded or starved swarm spends its time reconnecting.
	connectionBurst    = 48
	bytesPerConnection = 1 << 20
	// With fewPieceCount pieces a member has something to offer nearly every partner.
	fewPieceCount = 8
)

// Set decides which partners one member keeps for the pack, how many it
// looks for, and when it is starved.
type Set struct {
	parameters Parameters
	target     int
	timers     Timers
	partners   []*Partner

	// usedConnectionTokens is the part of connectionBurst in use at tokenTime.
	usedConnectionTokens float64
	tokenTime            time.Time

	firstHeld    time.Time // when the member was first seen with a piece to trade
	lastStarved  time.Time
	quota        quota
	reserve      reserve
	urgency      urgency
	lastRotation time.Time
	lastRoomMade time.Time
	adaptation   adaptation
	lastTradable time.Time
}

// Partner is a Set's record of one partner.
type Partner struct {
	path
	tradable     bool
	lastTradable time.Time
	retired      bool
	isRestricted bool
	isSurplus    bool
	supply       Supply
	isWaiting    bool // see SetSupply
	isGuest      bool
	progress     int // see SetProgress

	// The arguments of SetNeed.
	missingCount int
	canSwap      bool
	isOutlasting bool // the argument of SetOutlasting

	added         time.Time
	lastDelivery  time.Time // or when it was added
	receivedBytes int64
	// The window over which the partner's rate is compared with the others'.
	windowStart      time.Time
	windowStartBytes int64
}

// NewSet returns an empty set.
func NewSet(now time.Time, parameters Parameters) *Set {
	set := &Set{lastRotation: now, lastTradable: now}
	set.SetParameters(parameters)
	return set
}

// SetParameters adapts the set to a changed upload or budget rate.
func (s *Set) SetParameters(parameters Parameters) {
	s.parameters, s.timers = parameters, parameters.Timers()
	s.setTarget(s.target)
}

// Timers returns the timers of the current parameters.
func (s *Set) Timers() Timers { return s.timers }

// CountFinalPieces is that of the current parameters.
func (s *Set) CountFinalPieces() int { return s.parameters.CountFinalPieces() }

// Len returns the number of partners.
func (s *Set) Len() int { return len(s.partners) }

// HasRoom reports whether another partner may be added. The limit exceeds the target by
// Parameters.PartnerTarget, so a member that is looking for partners finds some that accept it.
func (s *Set) HasRoom() bool { return s.countRoom() > 0 }

// HasRoomFor is HasRoom with Parameters.PartnerTarget extra slots for each of two kinds of
// partner: one with a scarce path, and one whose uploadRate takes many slower partners to fill.
func (s *Set) HasRoomFor(hasScarcePath bool, uploadRate float64) bool {
	slotCount := s.parameters.PartnerTarget()
	isFaster := uploadRate > fasterRatio*s.parameters.UploadRate
	hasExtraSlot := hasScarcePath && s.countScarcePaths() < slotCount || isFaster && s.countRoom()+slotCount > 0
	return s.HasRoom() || hasExtraSlot && len(s.partners) < maxPartnerCount
}

func (s *Set) countRoom() int {
	return min(s.extendTarget()+s.parameters.PartnerTarget()+s.countSearchSlots(), maxPartnerCount) - len(s.partners)
}

// CountFreeSlots returns the number of partners to look for. An idle
// partner leaves a free slot at once, though it stays in case it gains a piece.
func (s *Set) CountFreeSlots() int {
	return max(0, min(max(s.extendTarget()-s.countProductive(), min(s.countSearchSlots(), 2*searchSlotCount)), s.countRoom()))
}

func (s *Set) countProductive() (partnerCount int) {
	for _, partner := range s.partners {
		if partner.tradable && !partner.retired {
			partnerCount++
		}
	}
	return partnerCount
}

// CountDials returns the number of connections that a member with heldCount
// pieces should attempt now. Other members fill about half of its free slots by
// connecting to it. One without a piece can trade with nobody and may wait long
// for the origin, so it only keeps the minimum. One with a few pieces attempts
// every free slot, because many partners will already hold them all.
func (s *Set) CountDials(now time.Time, heldCount int) int {
	s.refillTokens(float64(now.Sub(s.tokenTime)) / float64(s.timers.Idle))
	s.tokenTime = now
	allowance := max(s.target-(s.parameters.PartnerTarget()+1)/2-len(s.partners), 0)
	if heldCount > 0 {
		allowance = max(allowance, int(connectionBurst-s.usedConnectionTokens))
	}
	if heldCount > 0 && heldCount < fewPieceCount || len(s.partners) < s.computeDistantTarget() {
		return min(s.CountFreeSlots(), allowance)
	}
	return min((s.CountFreeSlots()+1)/2, allowance)
}

func (s *Set) refillTokens(tokenCount float64) {
	s.usedConnectionTokens = max(s.usedConnectionTokens-tokenCount, 0)
}

// Add starts tracking a partner, which counts as tradable until observed.
func (s *Set) Add(now time.Time) *Partner {
	partner := &Partner{tradable: true, lastTradable: now, added: now, lastDelivery: now, windowStart: now}
	s.partners = append(s.partners, partner)
	s.usedConnectionTokens = min(s.usedConnectionTokens+1, connectionBurst)
	return partner
}

// Remove stops tracking partner.
func (s *Set) Remove(partner *Partner) {
	s.partners = slices.DeleteFunc(s.partners, func(other *Partner) bool { return other == partner })
}

// Observe records whether a swap with partner is open or possible, and the
// total payload received from it.
func (s *Set) Observe(now time.Time, partner *Partner, tradable bool, receivedBytes int64) {
	s.quota.recordDelivery(now, partner, receivedBytes-partner.receivedBytes)
	if tradable || receivedBytes > partner.receivedBytes {
		partner.lastTradable, s.lastTradable = now, now
	}
	if receivedBytes > partner.receivedBytes {
		partner.lastDelivery = now
	}
	s.refillTokens(float64(receivedBytes-partner.receivedBytes) / bytesPerConnection)
	partner.tradable, partner.receivedBytes = tradable, receivedBytes
}

// ShouldDrop reports whether to stop agreeing swaps with partner. A slow partner
// is kept until its replacement has connected. A lowered target drops the slowest partners beyond the limit.
func (s *Set) ShouldDrop(now time.Time, partner *Partner) bool {
	if s.hasOverstayed(now, partner) {
		return true
	}
	if now.Sub(partner.lastTradable) >= s.getIdleTimeout(partner) {
		// In a small swarm there is no replacement, and it may gain a piece.
		return len(s.partners) > s.target
	}
	return partner.retired && s.CountFreeSlots() == 0 || partner.isSurplus
}

// IsStarved reports whether no swap has been possible for so long that a member with
// heldCount pieces should ask the origin. One that was starved within the last
// rotation has already looked for partners, so it waits only for a swap to be agreed.
func (s *Set) IsStarved(now time.Time, heldCount int) bool {
	if heldCount == 0 {
		return false
	}
	s.firstHeld = cmp.Or(s.firstHeld, now)
	if now.Sub(s.firstHeld) < min(s.timers.Rotation, maxFirstSwapDelay) {
		return false
	}
	timeout := s.timers.Starvation
	if now.Sub(s.lastStarved) < s.timers.Rotation {
		timeout = min(timeout, 4*s.timers.Round)
	}
	if now.Sub(s.lastTradable) < timeout {
		return false
	}
	s.lastStarved = now
	return true
}

// Rotate marks slow partners for replacement, at most once per rotation
// interval. utilization is the share of the uplink in use, or zero if unknown.
func (s *Set) Rotate(now time.Time, utilization float64) {
	if now.Sub(s.lastRotation) < s.timers.Rotation {
		return
	}
	s.lastRotation = now
	measured := slices.DeleteFunc(slices.Clone(s.partners), func(partner *Partner) bool {
		return now.Sub(partner.windowStart) < s.timers.Rotation/2
	})
	slices.SortStableFunc(measured, func(a, b *Partner) int { return cmp.Compare(a.computeRate(now), b.computeRate(now)) })
	var meanRate float64
	for _, partner := range measured {
		meanRate += partner.computeRate(now) / float64(len(measured))
	}
	for rank, partner := range measured {
		slow := rank == 0 || rank < len(measured)/3 && partner.computeRate(now) < slowShare*meanRate
		partner.retired = slow && !partner.isIrreplaceable() && utilization < busyUtilization
		partner.windowStart, partner.windowStartBytes = now, partner.receivedBytes
	}
}

func (p *Partner) computeRate(now time.Time) float64 {
	return float64(p.receivedBytes-p.windowStartBytes) / now.Sub(p.windowStart).Seconds()
}
