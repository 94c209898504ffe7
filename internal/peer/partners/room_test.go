package partners

import (
	"testing"
	"time"
)

func TestFullSetDropsItsSlowestPartnerOnceInAnIdleInterval(t *testing.T) {
	start := time.Unix(1e9, 0)
	set := NewSet(start, Parameters{PackSize: 1e9, PieceSize: 1 << 18, UploadRate: 6e5, BudgetRate: 1e7})
	var added []*Partner
	for set.HasRoom() {
		added = append(added, set.Add(start))
	}
	if set.MakeRoom(start) {
		t.Error("room was made at the cost of a new partner")
	}
	now := start.Add(set.Timers().Starvation)
	for index, partner := range added {
		set.Observe(now, partner, true, int64(index+1)<<20)
	}
	if !set.MakeRoom(now) || set.MakeRoom(now.Add(set.Timers().Idle/2)) {
		t.Error("expected room exactly once")
	}
	for index, partner := range added {
		if actual := set.ShouldDrop(now, partner); actual != (index == 0) {
			t.Errorf("partner %d is dropped: %t, expected only the slowest, 0", index, actual)
		}
	}
}

func TestOnlyMostlyRefusedDialsAskForRoom(t *testing.T) {
	for answers, expected := range map[string]bool{"rr": false, "rrr": true, "rararararara": false, "aaaaarrr": true, "rrrrrrrrrrrraaaaaa": false} {
		var meter RefusalMeter
		for _, answer := range answers {
			meter.RecordAnswer(answer == 'r')
		}
		if actual := meter.IsOftenRefused(); actual != expected {
			t.Errorf("after %s (r: refused, a: admitted): actual %t, expected %t", answers, actual, expected)
		}
	}
}
