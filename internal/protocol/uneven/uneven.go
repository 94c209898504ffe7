// Package uneven decides which members have uneven swaps, in which a donor gives three pieces for one.
//
// Each member derives its wire.UnevenTerms from its own progress. A coordinator's Scheduler pairs
// them once in each interval, and both sides of a pair compute the same time to connect. A donor gives
// only to the members that its coordinator names, which limits every claim by package evidence first.
//
// The package performs no I/O and reads no clock, so the product, the simulator and the forecast run
// the same code. No type is safe for concurrent use. A lost Scheduler costs repeated introductions,
// which the donors' ledgers refuse. journal/uneven-policy.md has the measurements behind the constants.
package uneven

import (
	"math/rand/v2"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
)

const (
	// ExtraPieceCount is what a recipient gains from one uneven swap, and so from one donor.
	ExtraPieceCount = 2
	// ReservedEntryCount free router entries are left for dialing partners: below that, no uneven swap is attempted.
	ReservedEntryCount = 32

	intervalsPerJob    = 1024
	intervalsPerReport = 4
	swarmUpdatesPerDay = 8
	minInterval        = time.Second
	maxInterval        = 2 * time.Minute
)

// ComputeDonationCap returns the most bytes that one member gives under the operator's donorPercent.
func ComputeDonationCap(header *manifest.Header, donorPercent int) int64 {
	return header.TotalSize * int64(donorPercent) / 100
}

// NeedsDonorContact reports whether a recipient at route must dial or punch towards its donors.
func NeedsDonorContact(route wire.Route) bool { return route.Reachability != wire.Public }

// ComputeInterval returns the time between two rounds of introductions.
func ComputeInterval(header *manifest.Header) time.Duration {
	return min(max(header.Deadline.Sub(header.Published)/intervalsPerJob, minInterval), maxInterval)
}

// ComputeDeliveryInterval returns the time between two wire.DeliveryReport messages of a member.
func ComputeDeliveryInterval(header *manifest.Header) time.Duration {
	return intervalsPerReport * ComputeInterval(header)
}

// ComputeConnectDelay returns how long after its introduction a pair connects.
func ComputeConnectDelay(header *manifest.Header, donor, recipient identity.MemberID) time.Duration {
	return time.Duration(rand.NewPCG(uint64(donor), uint64(recipient)).Uint64() % uint64(ComputeInterval(header)))
}

// ComputeSwarmInterval returns the time between two wire.SwarmHours messages to a member.
func ComputeSwarmInterval(day presence.Day) time.Duration { return day.Length() / swarmUpdatesPerDay }
