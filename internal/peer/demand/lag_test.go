package demand

import (
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

func TestLagFindsOnlyMembersThatBarterDoesNotServe(t *testing.T) {
	const pieceCount, pieceSize, budgetRate = 3600, 1 << 16, 100 << 16
	start := time.Unix(1e9, 0)
	header := &manifest.Header{TotalSize: pieceCount * pieceSize, PieceSize: pieceSize, Published: start, Deadline: start.Add(10 * time.Hour)}
	for name, test := range map[string]struct {
		linkRate, swapRate float64 // pieces per second
		memberCount        int
		offlineTime        time.Duration
		mayUploadFaster    bool
		isViewer           bool
		isDisabled         bool
		// The origin supplies each lag at once. A zero expectedFinish means that it is asked for nothing.
		expectedFinish time.Duration
	}{
		"served":                       {linkRate: 1, swapRate: 0.9},
		"served, with no time to lose": {linkRate: 0.11, swapRate: 0.1},
		"served, after a night":        {linkRate: 1, swapRate: 0.9, offlineTime: 8*time.Hour + 45*time.Minute},
		"link too slow":                {linkRate: 0.08},
		"rate only probed":             {linkRate: 0.08, mayUploadFaster: true, expectedFinish: 599 * time.Minute},
		"viewer":                       {linkRate: 1, swapRate: 0.3, isViewer: true},
		"disabled":                     {linkRate: 1, isDisabled: true},
		"no partners":                  {linkRate: 1, expectedFinish: 93 * time.Minute},
		"slow partners":                {linkRate: 1, swapRate: 0.1, expectedFinish: 93 * time.Minute},
		"large audience":               {linkRate: 1, memberCount: 1e6, expectedFinish: 465 * time.Minute},
	} {
		var meter LagMeter
		progress := Progress{UploadRate: int64(test.linkRate * pieceSize), MatchedShare: 0.5, MemberCount: test.memberCount, GrantedCount: 1, IsViewer: test.isViewer, MayUploadFaster: test.mayUploadFaster}
		if test.isDisabled {
			progress.MatchedShare = 0
		}
		now := start
		for second := 0; progress.HeldCount < pieceCount && now.Before(header.Deadline); second++ {
			progress.HeldCount = min(progress.GrantedCount+int(test.swapRate*float64(second)), pieceCount)
			progress.MissingCount = pieceCount - progress.HeldCount
			progress.GrantedCount += meter.MeasureLag(now, header, progress, budgetRate).PieceCount
			if now = now.Add(time.Second); second == 60 {
				now = now.Add(test.offlineTime)
			}
		}
		hasAsked := progress.GrantedCount > 1
		if hasAsked != (test.expectedFinish > 0) || hasAsked && (now.Sub(start)-test.expectedFinish).Abs() > 2*time.Minute {
			t.Errorf("%s: actual %d pieces from the origin and a finish after %v, expected %v", name, progress.GrantedCount-1, now.Sub(start), test.expectedFinish)
		}
	}
}

func TestLaggingMemberAsksForItsLastPiecesThatSlowPartnersOwe(t *testing.T) {
	const pieceCount, pieceSize, reservedCount = 1000, 1 << 16, 60
	now := time.Unix(1e9, 0)
	header := &manifest.Header{TotalSize: pieceCount * pieceSize, PieceSize: pieceSize, Published: now, Deadline: now.Add(time.Hour)}
	progress := Progress{HeldCount: pieceCount - reservedCount, UploadRate: 100 * pieceSize, MatchedShare: 0.5}
	var meter LagMeter
	for second := range 40 {
		now = now.Add(time.Second)
		progress.Lag = meter.MeasureLag(now, header, progress, 100*pieceSize)
		if second == 20 && AreSwapsOverdue(now, header, progress) {
			t.Error("the swaps are overdue before the member lags")
		}
	}
	if actual := Build(now, header, progress, AreSwapsOverdue(now, header, progress), true); actual.Lag != reservedCount {
		t.Errorf("actual demand %+v, expected a lag of %d", actual, reservedCount)
	}
}

func TestEditionLagsOnlyWithoutPartners(t *testing.T) {
	header := &manifest.Header{TotalSize: 1000 << 20, PieceSize: 1 << 20, Published: time.Unix(0, 0), Deadline: time.Unix(10_000, 0)}
	for partnerCount, isExpected := range []bool{true, false} {
		progress := Progress{IsEdition: true, PartnerCount: partnerCount, HeldCount: 1, MissingCount: 999, UploadRate: 1 << 20, MatchedShare: 0.5, MemberCount: 10}
		var meter LagMeter
		var lag Lag
		for seconds := range int64(5000) {
			lag = meter.MeasureLag(time.Unix(seconds, 0), header, progress, 20e6)
		}
		if (lag.DeadlineCount > 0) != isExpected || lag.PieceCount != lag.DeadlineCount {
			t.Errorf("%d partners: actual %+v, expected a lag for the deadline: %v, and no other", partnerCount, lag, isExpected)
		}
	}
}
