package match

import (
	"testing"
	"time"
)

func TestFirstReportIntervalGrowsWithTheMembersForEachByteOfBudget(t *testing.T) {
	for memberCount, expected := range map[int]time.Duration{200: 2 * time.Second, 125_000: 20 * time.Second, 1_200_000: MaximumControlInterval} {
		if actual := ComputeReportInterval(0, ComputeMinReportInterval(memberCount, 20e6)); actual != expected {
			t.Errorf("%d members: the first interval is %v, expected %v", memberCount, actual, expected)
		}
	}
}
