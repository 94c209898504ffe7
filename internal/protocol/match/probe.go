package match

import "time"

const (
	// MaxProbeBytes is the most padding with which a member has its upload rate measured.
	MaxProbeBytes = 1 << 20
	minProbeBytes = 64 << 10
	// A probe uses at most 1/probePackDivisor of the member's upload for the pack.
	probePackDivisor = 32
	// Ingress is free but its acknowledgements, about 1/40 of it, are not. All
	// probes together may be this many times what the budget emits by the deadline.
	probeBudgetFactor = 2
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
