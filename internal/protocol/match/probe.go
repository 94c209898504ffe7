package match

import (
	"time"

	"pollen/internal/protocol/identity"
)

const (
	// MaxProbeBytes is the most padding with which a member has its upload rate measured.
	MaxProbeBytes = 1 << 20
	minProbeBytes = 64 << 10
	// MaxProbeDuration is the upper limit of ComputeProbeDuration.
	MaxProbeDuration = 600 * time.Millisecond
	// A probe uses at most 1/probePackDivisor of the member's upload for the pack.
	probePackDivisor = 32
	// Ingress is free but its acknowledgements, about 1/40 of it, are not. All
	// probes together may be this many times what the budget emits by the deadline.
	probeBudgetFactor = 2
	// The acknowledgements of all probes delay the first copy by at most maxProbeEgressTime.
	maxProbeEgressTime = 3 * time.Minute
	// AcknowledgementDivisor is the size of a probe divided by that of its acknowledgements.
	AcknowledgementDivisor = 40
	// probeMinMemberCount is the size below which every member meets every other anyway.
	probeMinMemberCount = 16
)

// ComputeProbeBytes returns the padding that each of memberCount members may send to
// a coordinator, or zero. duration is the time from publication to the deadline.
func ComputeProbeBytes(packSize int64, budgetRate float64, memberCount int, duration time.Duration) int {
	if memberCount < probeMinMemberCount {
		return 0
	}
	affordableBytes := probeBudgetFactor * budgetRate * duration.Seconds()
	byteCount := int(min(float64(packSize/probePackDivisor), affordableBytes/float64(memberCount), MaxProbeBytes))
	if byteCount < minProbeBytes {
		return 0
	}
	return byteCount
}

// ComputeProbeDuration returns the time after which a coordinator ends a probe. It allows for TCP slow start.
func ComputeProbeDuration(roundTrip time.Duration) time.Duration {
	const baseDuration, roundTripCount = 80 * time.Millisecond, 7
	return min(baseDuration+roundTripCount*roundTrip, MaxProbeDuration)
}

// IsProbed reports whether member is in the sample that sends probeBytes. A shorter probe for all would end within
// slow start. The sample has enough fast members for the first copy, and the others measure their rate by trading.
func IsProbed(member identity.MemberID, probeBytes int, budgetRate float64, memberCount int) bool {
	egressSeconds := float64(memberCount) * float64(probeBytes) / AcknowledgementDivisor / budgetRate
	return probeBytes > 0 && int(member)%(1+int(egressSeconds/maxProbeEgressTime.Seconds())) == 0
}
