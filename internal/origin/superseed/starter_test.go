package superseed

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"
)

func TestLateFastMemberGetsStarterPiecesWithinTheLimits(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, originCount int
		uploadRate               int64
		remainingEgress          int64
		expectedCount            int
	}{
		"half a second of the uplink": {memberCount: 20, uploadRate: 40 << 16, expectedCount: 20},
		"at most 32":                  {memberCount: 12, uploadRate: 400 << 16, expectedCount: maxStarterCount},
		"half a copy for the roster":  {memberCount: 100, uploadRate: 40 << 16, expectedCount: 5},
		"part of the unmatched tenth": {memberCount: 20, originCount: 10, uploadRate: 40 << 16, expectedCount: 10},
		"large audience":              {memberCount: 120_000, uploadRate: 40 << 16},
		"tight total":                 {memberCount: 20, uploadRate: 40 << 16, remainingEgress: fixturePieceCount << 16},
		"long job":                    {memberCount: 20, uploadRate: 10 << 16},
	} {
		f := newSeederFixture(skipSeeding, func(config *Config) {
			config.MemberCount, config.OriginCount, config.Deadline = test.memberCount, test.originCount, config.StartTime.Add(time.Hour)
		})
		f.SetRemainingEgress(cmp.Or(test.remainingEgress, math.MaxInt64))
		f.addMembers(10, Demand{UploadRate: test.uploadRate})
		f.addMembers(1, Demand{IsEmpty: true, UploadRate: test.uploadRate})
		if actual := countDistinctPieces(f.deliverAll()) - 1; actual != test.expectedCount {
			t.Errorf("%s: actual %d starter pieces, expected %d", name, actual, test.expectedCount)
		}
	}
}

func TestStarterPiecesAreTheRarestAndFollowOtherFirstPieces(t *testing.T) {
	const firstHeld, uploadRate = 100, 40 << 16
	f := newSeederFixture(skipSeeding)
	f.addMembers(14, Demand{UploadRate: uploadRate})
	for piece := firstHeld; piece < fixturePieceCount; piece++ {
		f.held[1].Set(piece)
	}
	f.now = f.now.Add(ReconnectPeriod)
	f.StartSample(f.now)
	f.AddSampleReply(1, f.held[1])
	f.FinishSample(f.now)
	f.addMembers(2, Demand{IsEmpty: true, UploadRate: uploadRate})
	grants := f.deliverAll()
	isWrong := func(grant Grant) bool {
		return grant.Piece >= firstHeld || grant.Piece < f.config.TablePieceCount || !grant.IsUnmatched()
	}
	if len(grants) != 42 || countDistinctPieces(grants[2:]) != 40 || slices.ContainsFunc(grants[2:], isWrong) {
		t.Errorf("actual grants %v, expected two first pieces and then 40 distinct ones below %d", grants, firstHeld)
	}
}
