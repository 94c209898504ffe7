package permits

import (
	"crypto/ed25519"
	"testing"
	"time"

	"pollen/internal/platform/buildversion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/wire"
)

const platform, otherPlatform = "linux-amd64", "linux-arm"

type fixture struct {
	Table
	t   *testing.T
	now time.Time
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, now: time.Unix(1e9, 0)}
	f.offerVersion("2.0.0", func(*release.Rollout) {})
	return f
}

func (f *fixture) offerVersion(version buildversion.Version, change func(*release.Rollout)) {
	rollout := &release.Rollout{Time: f.rollout.GetTime() + 1, Percent: 100}
	for _, name := range []string{platform, otherPlatform} {
		build, err := release.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), version, name, []byte("program"))
		if err != nil {
			f.t.Fatal(err)
		}
		rollout.Offers = append(rollout.Offers, release.Offer{Build: build})
	}
	change(rollout)
	f.SetRollout(rollout, func(identity.MemberID) bool { return false })
}

func (f *fixture) requestPermit(member identity.MemberID, platform string) (isHalted, hasPermit bool) {
	state := wire.UpdateState{Platform: platform, Phase: wire.UpdateAwaitingPermit}
	return f.AnswerQuery(f.now, member, &wire.UpdateQuery{ClientVersion: "1.0.0", State: state, RolloutTime: f.rollout.Time})
}

// checkPermits lets 100 members from first on ask.
func (f *fixture) checkPermits(first identity.MemberID, expectedCount int, expectsHalt bool) {
	f.t.Helper()
	count, isHalted := 0, false
	for member := first; member < first+100; member++ {
		var hasPermit bool
		if isHalted, hasPermit = f.requestPermit(member, platform); hasPermit {
			count++
		}
	}
	if count != expectedCount || isHalted != expectsHalt {
		f.t.Errorf("from member %d on: %d permits, halted %v; expected %d, %v", first, count, isHalted, expectedCount, expectsHalt)
	}
}

func (f *fixture) recordOutcomes(first identity.MemberID, count int, clientVersion, failedVersion string) {
	for index := range identity.MemberID(count) {
		f.RecordState(first+index, clientVersion, wire.UpdateState{Platform: platform, FailedVersion: failedVersion})
	}
}

func TestPermitsGrowWithSuccesses(t *testing.T) {
	f := newFixture(t)
	f.checkPermits(100, 3, false)
	f.recordOutcomes(100, 3, "2.0.0", "")
	f.checkPermits(200, 12, false)
	f.recordOutcomes(200, 12, "2.0.0", "")
	f.checkPermits(300, 48, false)
}

func TestThreeFailuresHaltOnePlatformOfOneVersion(t *testing.T) {
	f := newFixture(t)
	f.checkPermits(100, 3, false)
	f.recordOutcomes(100, 2, "1.0.0", "2.0.0")
	f.checkPermits(200, 0, false)
	f.recordOutcomes(102, 1, "1.0.0", "2.0.0")
	f.checkPermits(200, 0, true)
	if isHalted, hasPermit := f.requestPermit(1, otherPlatform); isHalted || !hasPermit {
		t.Errorf("another platform: halted %v, permit %v; expected only a permit", isHalted, hasPermit)
	}
	f.offerVersion("2.0.0", func(*release.Rollout) {})
	f.checkPermits(200, 0, true)
	f.offerVersion("2.0.1", func(*release.Rollout) {})
	f.recordOutcomes(100, 3, "1.0.0", "2.0.0")
	f.checkPermits(200, 3, false)
}

func TestFailuresHaltOnlyAboveATenth(t *testing.T) {
	f := newFixture(t)
	f.recordOutcomes(1000, 90, "2.0.0", "")
	f.recordOutcomes(2000, 10, "1.0.0", "2.0.0")
	f.checkPermits(100, 100, false)
	f.recordOutcomes(2010, 1, "1.0.0", "2.0.0")
	f.checkPermits(100, 0, true)
}

func TestOneMemberCountsOnce(t *testing.T) {
	f := newFixture(t)
	for range 10 {
		f.recordOutcomes(1, 1, "1.0.0", "2.0.0")
		f.recordOutcomes(2, 1, "2.0.0", "")
	}
	f.checkPermits(100, 3-1+3, false)
}

func TestSilentMembersDelayTheOthersOnce(t *testing.T) {
	f := newFixture(t)
	f.checkPermits(100, 3, false)
	f.now = f.now.Add(permitTimeout)
	for member := range identity.MemberID(3) {
		f.requestPermit(100+member, platform)
	}
	f.checkPermits(200, 3, false)
}

func TestOperatorOverridesFalseFailures(t *testing.T) {
	f := newFixture(t)
	f.recordOutcomes(1, 4, "1.0.0", "2.0.0")
	f.offerVersion("2.0.0", func(rollout *release.Rollout) { rollout.IgnoredFailureCount = 2 })
	f.checkPermits(100, 1, false)
	f.SetRollout(f.rollout, func(member identity.MemberID) bool { return member <= 4 })
	f.checkPermits(200, 2, false)
}

func TestOnlyTheCurrentShareCounts(t *testing.T) {
	f := newFixture(t)
	query := &wire.UpdateQuery{State: wire.UpdateState{Platform: platform, Phase: wire.UpdateAwaitingPermit}, RolloutTime: f.rollout.Time}
	f.offerVersion("2.0.0", func(rollout *release.Rollout) { rollout.Percent = 0 })
	f.recordOutcomes(1, 10, "1.0.0", "2.0.0")
	f.checkPermits(100, 0, false)
	f.offerVersion("2.0.0", func(*release.Rollout) {})
	if _, hasPermit := f.AnswerQuery(f.now, 50, query); hasPermit {
		t.Error("a query about an earlier rollout got a permit")
	}
	f.checkPermits(100, 3, false)
}
