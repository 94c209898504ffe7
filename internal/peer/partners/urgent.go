package partners

import (
	"math"
	"time"
)

// A member downloads no faster than it uploads, so every swap for another piece delays the urgent ones.
// It makes only as many of those spare swaps as keep its uplink full, and while it needs any, it
// replaces partners that have no urgent piece (journal/first-films.md).
const (
	// The limit on open spare swaps rises below spareUtilization, by the idle part of the uplink in pieces,
	// and at least by minSpareGrowth a second. Above, it falls by a factor of e in each spareDecayTime.
	spareUtilization = 0.9
	minSpareGrowth   = 2
	spareDecayTime   = 500 * time.Millisecond
	// searchSlotCount partners beyond the limit are connected to learn what they hold.
	searchSlotCount = 2
	// A member admits up to maxGuestCount searching members beyond its limit.
	maxGuestCount = 4
)

// UrgencyTerms is what a member's spare swaps and its search for suppliers depend on.
type UrgencyTerms struct {
	// IsMissing reports that an urgent piece is neither held nor reserved.
	IsMissing bool
	// IsUnoffered reports that no partner holds one of those.
	IsUnoffered bool
	// SpareCount is the number of open swaps for other pieces.
	SpareCount int
	// Utilization is the share of the uplink in use, or zero if unknown.
	Utilization float64
}

// urgency is the state of UpdateUrgency.
type urgency struct {
	spareLimit    float64
	isLimiting    bool
	isSearching   bool
	supplierCount int
	updated       time.Time
	// lastUnneeded is when the member last waited for no piece, or had a supplier.
	lastUnneeded time.Time
}

// Supply is what a partner can contribute to the urgent pieces.
type Supply uint8

// A supplier holds a missing urgent piece or has agreed to send one.
const (
	SupplyUnknown Supply = iota
	NonSupplier
	Supplier
)

// SetSupply records supply for the next UpdateUrgency, and whether the partner claims to wait for this member's pieces.
func (p *Partner) SetSupply(supply Supply, isWaiting bool) { p.supply, p.isWaiting = supply, isWaiting }

// isIrreplaceable reports whether the partner is kept although it is slow.
func (p *Partner) isIrreplaceable() bool { return p.hasScarcePath() || p.supply == Supplier }

// IsSearching reports whether the member looks for more suppliers.
func (s *Set) IsSearching() bool { return s.urgency.isSearching }

// HasGuestRoom reports whether a searching member may be added although HasRoom is false.
func (s *Set) HasGuestRoom() bool {
	guestCount := 0
	for _, partner := range s.partners {
		if partner.isGuest {
			guestCount++
		}
	}
	return guestCount < maxGuestCount && len(s.partners) < maxPartnerCount
}

// MarkGuest records that the partner was added because of HasGuestRoom.
func (p *Partner) MarkGuest() { p.isGuest = true }

// hasOverstayed reports whether partner is a guest that neither side waits for, and that is still beyond the limit.
func (s *Set) hasOverstayed(now time.Time, partner *Partner) bool {
	isNeeded := partner.isWaiting || partner.supply == Supplier
	return partner.isGuest && !isNeeded && now.Sub(partner.added) > s.timers.Starvation && s.countRoom() < 0
}

// UpdateUrgency adapts the limit on spare swaps, and marks the partners that the search has made surplus.
func (s *Set) UpdateUrgency(now time.Time, terms UrgencyTerms) {
	u := &s.urgency
	elapsed, wasLimiting := now.Sub(u.updated), u.isLimiting
	u.updated, u.supplierCount = now, 0
	for _, partner := range s.partners {
		if partner.supply == Supplier {
			u.supplierCount++
		}
	}
	if !terms.IsMissing || u.supplierCount > 0 {
		u.lastUnneeded = now
	}
	// Swaps with a future supplier would queue behind the spare ones, so the limit also applies for the first while without any.
	expectsSupplier := terms.IsMissing && now.Sub(u.lastUnneeded) < s.timers.Rotation
	u.isLimiting = terms.Utilization > 0 && (u.supplierCount > 0 || expectsSupplier)
	switch {
	case !u.isLimiting || !wasLimiting:
		u.spareLimit = 0
	case terms.Utilization < spareUtilization:
		idlePieceRate := (1 - terms.Utilization) * s.parameters.UploadRate / float64(s.parameters.PieceSize)
		// A limit that is not in use would take long to fall.
		u.spareLimit = min(u.spareLimit+max(idlePieceRate, minSpareGrowth)*elapsed.Seconds(), float64(2*terms.SpareCount+2))
	default:
		u.spareLimit *= math.Exp(-float64(elapsed) / float64(spareDecayTime))
	}
	if terms.IsMissing && u.isSearching {
		s.dropNonSuppliers()
	}
	u.isSearching = terms.IsMissing && (terms.IsUnoffered || !u.isLimiting || u.spareLimit >= 1)
}

// MaySwapSpare reports whether a member with spareCount open swaps for pieces that are not urgent may agree another.
func (s *Set) MaySwapSpare(spareCount int) bool {
	return !s.urgency.isLimiting || float64(spareCount+1) <= s.urgency.spareLimit
}

// countSearchSlots returns the number of partners that the search adds to the limit.
func (s *Set) countSearchSlots() int {
	if s.urgency.isSearching {
		return searchSlotCount + min(s.urgency.supplierCount, s.parameters.PartnerTarget())
	}
	return 0
}

// dropNonSuppliers frees the search's slots. It drops the newest partners, so that the established ones stay.
func (s *Set) dropNonSuppliers() {
	excessCount := s.countSearchSlots() - s.countRoom()
	for _, partner := range s.partners {
		if partner.isSurplus {
			excessCount--
		}
	}
	for index := len(s.partners) - 1; index >= 0 && excessCount > 0; index-- {
		if partner := s.partners[index]; partner.supply == NonSupplier && !partner.isSurplus && !partner.isWaiting && !partner.hasScarcePath() {
			partner.isSurplus = true
			excessCount--
		}
	}
}
