package partners

import (
	"math"
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

func TestQuotaLimitsOtherPartners(t *testing.T) {
	const packSize, otherRate = 1e9, 5e6
	for name, test := range map[string]struct {
		share          float64
		restrictedRate int64
		timeLeft       time.Duration
		expectedShare  float64
	}{
		"reserved":                 {0.8, 1e6, time.Hour, 0.78},
		"nothing reserved":         {0, 1e6, time.Hour, 1.0 / 6},
		"deadline at risk":         {0.8, 1e6, time.Second, 1.0 / 6},
		"partner does not deliver": {0.8, 0, time.Hour, 0},
	} {
		now := time.Unix(0, 0)
		set := NewSet(now, Parameters{PackSize: packSize, PieceSize: 1 << 16, UploadRate: 1e7, BudgetRate: 1e7})
		restricted, other := set.Add(now), set.Add(now)
		restricted.SetReachability(wire.Restricted)
		var restrictedBytes, otherBytes int64
		for ; restrictedBytes+otherBytes < packSize; now = now.Add(time.Second) {
			if now.Unix() > 1000 {
				t.Fatalf("%s: incomplete after %d s", name, now.Unix())
			}
			restrictedBytes += test.restrictedRate
			if set.MayTrade(other) {
				otherBytes += otherRate
			}
			set.Observe(now, restricted, true, restrictedBytes)
			set.Observe(now, other, true, otherBytes)
			set.UpdateQuota(now, QuotaTerms{
				Share: test.share, PackSize: packSize, MissingBytes: packSize - restrictedBytes - otherBytes,
				DownloadRate: 1e6, TimeLeft: test.timeLeft,
			})
		}
		if actual := float64(restrictedBytes) / packSize; math.Abs(actual-test.expectedShare) > 0.01 {
			t.Errorf("%s: the restricted partner got %.3f of the pack, expected %.3f", name, actual, test.expectedShare)
		}
	}
}

func TestQuotaServesOnlyAdvancedPartnersWhileTheyDeliver(t *testing.T) {
	now, terms := time.Unix(0, 0), QuotaTerms{Share: 0.9, MinProgress: 300, PackSize: 1e9}
	set := NewSet(now, Parameters{PackSize: terms.PackSize, PieceSize: 1 << 16, UploadRate: 1e7, BudgetRate: 1e7})
	advanced, behind := set.Add(now), set.Add(now)
	for partner, progress := range map[*Partner]int{advanced: 300, behind: 299} {
		partner.SetReachability(wire.Restricted)
		partner.SetProgress(progress)
	}
	set.Observe(now, advanced, true, 1e6)
	if set.UpdateQuota(now, terms); !set.MayTrade(advanced) || set.MayTrade(behind) {
		t.Errorf("MayTrade is %v for the advanced partner and %v for the other, expected true and false", set.MayTrade(advanced), set.MayTrade(behind))
	}
	if set.UpdateQuota(now.Add(set.Timers().Rotation), terms); !set.MayTrade(behind) {
		t.Error("MayTrade is false although no served partner delivers, expected true")
	}
}
