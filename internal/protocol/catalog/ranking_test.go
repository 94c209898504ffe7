package catalog

import (
	"math"
	"slices"
	"testing"

	"pollen/internal/protocol/identity"
)

func TestRendezvousHashingIsBalancedAndStable(t *testing.T) {
	addresses := []string{"a:1", "b:1", "c:1"}
	counts := map[string]int{}
	for member := range identity.MemberID(3000) {
		ranked := RankCoordinators(member, addresses)
		counts[ranked[0]]++
		expected := slices.DeleteFunc(ranked, func(address string) bool { return address == addresses[0] })
		if actual := RankCoordinators(member, addresses[1:]); !slices.Equal(actual, expected) {
			t.Fatalf("member %d: ranking without %s = %v, expected %v", member, addresses[0], actual, expected)
		}
	}
	for _, address := range addresses {
		if counts[address] < 900 {
			t.Errorf("%s is the first choice of %d members, expected about 1,000", address, counts[address])
		}
	}
}

func TestOriginsArePreferredInProportionToTheirShares(t *testing.T) {
	const memberCount = 10_000
	origins := []Origin{{Address: "a:1", Share: 0.6}, {Address: "b:1", Share: 0.3}, {Address: "c:1", Share: 0.1}}
	shares := map[Origin]float64{}
	for member := range identity.MemberID(memberCount) {
		shares[RankOrigins(member, origins)[0]] += 1.0 / memberCount
	}
	for _, origin := range origins {
		if math.Abs(shares[origin]-origin.Share) > 0.02 {
			t.Errorf("%s is the first choice of a share of %.3f, expected %.1f", origin.Address, shares[origin], origin.Share)
		}
	}
}
