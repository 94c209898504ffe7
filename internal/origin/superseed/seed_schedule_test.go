package superseed

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

func TestSeedsWaitOnlyWhileArrivalsTakeTheBudget(t *testing.T) {
	const memberCount, budgetRate = 12_000, 200e3
	for _, test := range []struct {
		arrivalTime, minLastSeed, maxLastSeed time.Duration
		maxEarlyCount                         int // of the seeds in the first half of arrivalTime
	}{
		{10 * time.Minute, 20 * time.Minute, 23 * time.Minute, memberCount / 20},
		{time.Hour, time.Hour - time.Second, time.Hour, memberCount},
	} {
		var schedule SeedSchedule
		var seedTime time.Duration
		earlyCount := 0
		for member := range identity.MemberID(memberCount) {
			arrival := test.arrivalTime / memberCount * time.Duration(member)
			now := time.Unix(1e9, 0).Add(arrival)
			if seedTime = arrival + schedule.ReserveSeed(now, member, memberCount, budgetRate); seedTime < test.arrivalTime/2 {
				earlyCount++
			}
			if repeated := schedule.ReserveSeed(now, member, memberCount, budgetRate); repeated != seedTime-arrival {
				t.Fatalf("member %d waits %v after a reconnection, expected %v", member, repeated, seedTime-arrival)
			}
		}
		if seedTime < test.minLastSeed || seedTime > test.maxLastSeed || earlyCount > test.maxEarlyCount {
			t.Errorf("%+v: the last seed is at %v, and %d are early", test, seedTime, earlyCount)
		}
	}
}
