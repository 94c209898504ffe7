package match

import (
	"testing"

	"pollen/internal/protocol/identity"
)

func TestProbesOfALargeAudienceAreASample(t *testing.T) {
	for memberCount, expected := range map[int]int{1000: 1000, 120_000: 120_000, 1_200_000: 133_333} {
		actual := 0
		for index := range memberCount {
			if IsProbed(identity.MemberID(index+1), MaxProbeBytes, 20e6, memberCount) {
				actual++
			}
		}
		if actual != expected {
			t.Errorf("%d members: actual %d probes, expected %d", memberCount, actual, expected)
		}
	}
}
