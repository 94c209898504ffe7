package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"pollen/internal/protocol/identity"
)

// RankCoordinators returns addresses in the order in which member tries them.
func RankCoordinators(member identity.MemberID, addresses []string) []string {
	scores, ranking := make([]float64, 0, len(addresses)), make([]string, 0, len(addresses))
	for _, address := range addresses { // An insertion sort hashes each address once.
		score := computeRendezvousScore(member, address)
		index, _ := slices.BinarySearch(scores, score)
		scores, ranking = slices.Insert(scores, index, score), slices.Insert(ranking, index, address)
	}
	return ranking
}

// RankOrigins returns origins in the order in which member tries them. Each is
// the first choice of a number of members in proportion to its share of the budget.
func RankOrigins(member identity.MemberID, origins []Origin) []Origin {
	return slices.SortedFunc(slices.Values(origins), func(left, right Origin) int {
		return cmp.Compare(computeRendezvousScore(member, left.Address)/left.Share, computeRendezvousScore(member, right.Address)/right.Share)
	})
}

// computeRendezvousScore hashes its arguments to an exponentially distributed
// value. The lowest score wins, so removing a server moves only that server's members.
func computeRendezvousScore(member identity.MemberID, address string) float64 {
	hash := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(address), uint32(member)))
	return -math.Log1p(-float64(binary.BigEndian.Uint64(hash[:])) / (1 << 64))
}

// FindAssistingOrigin returns the address of the only origin that gives assist: the first of those with the largest share.
func (c *Catalog) FindAssistingOrigin() string {
	var largest Origin
	for _, listed := range c.Origins {
		if listed.Share > largest.Share {
			largest = listed
		}
	}
	return largest.Address
}
