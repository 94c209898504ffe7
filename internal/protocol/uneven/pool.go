package uneven

import (
	"slices"

	"pollen/internal/protocol/wire"
)

// MaxPoolSize is the most coordinators whose donors one recipient meets. It bounds the traffic between them.
const MaxPoolSize = 4

// ListPool returns own and the coordinators with which it shares its recipients: the next in coordinators
// that are linked. So each coordinator serves the recipients of equally many.
func ListPool[Coordinator comparable](coordinators []Coordinator, own Coordinator, isLinked func(Coordinator) bool) []Coordinator {
	pool, ownIndex := []Coordinator{own}, slices.Index(coordinators, own)
	for offset := range coordinators {
		if other := coordinators[(ownIndex+1+offset)%len(coordinators)]; other != own && len(pool) < MaxPoolSize && isLinked(other) {
			pool = append(pool, other)
		}
	}
	return pool
}

// DivideRequest returns the part of a recipient's terms that each of poolSize coordinators serves.
func DivideRequest(terms wire.UnevenTerms, poolSize int) wire.UnevenTerms {
	divide := func(count uint32) uint32 { return uint32((uint64(count) + uint64(poolSize) - 1) / uint64(poolSize)) }
	terms.Shortfall, terms.HourlyCount = divide(terms.Shortfall), divide(terms.HourlyCount)
	return terms
}
