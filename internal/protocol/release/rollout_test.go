package release

import (
	"strings"
	"testing"
	"time"

	"pollen/internal/platform/buildversion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
)

func createOffer(t *testing.T, version buildversion.Version, platform string) Offer {
	t.Helper()
	_, key := createKey(1)
	build := signBuild(t, key, version, platform)
	return Offer{Description: build.Signed(), Manifest: manifest.Header{Version: 1, PieceSize: 1 << 10, TotalSize: 2000, TableSize: 100, FileCount: 1}, Build: build}
}

func TestRolloutIsCheckedWhenDecoded(t *testing.T) {
	t.Parallel()
	authority, offer := identitytest.NewAuthority(t), createOffer(t, "2.0.0", "linux-amd64")
	signed, err := SignRollout(authority, Rollout{Time: 1, Percent: 5, Offers: []Offer{offer}})
	if err != nil || signed.FindOffer("linux-amd64").Build.Version != "2.0.0" || signed.FindOffer("linux-arm") != nil {
		t.Fatalf("SignRollout = %+v, %v, expected one build", signed, err)
	}
	if _, err := DecodeRollout(identitytest.NewAuthority(t).PublicKey(), signed.Signed()); err == nil {
		t.Error("the rollout of another operator was accepted")
	}
	oversized := offer
	oversized.Manifest.TotalSize = 1 << 30
	for expected, rollout := range map[string]Rollout{
		"0 builds":       {},
		"for 101%":       {Percent: 101, Offers: []Offer{offer}},
		"two builds for": {Offers: []Offer{offer, offer}},
		"expected one":   {Offers: []Offer{offer, createOffer(t, "2.0.1", "linux-arm")}},
		"other contents": {Offers: []Offer{oversized}},
	} {
		if _, err := SignRollout(authority, rollout); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("actual %v, expected an error with %q", err, expected)
		}
	}
}

func TestSharesAreNestedAndDifferByVersion(t *testing.T) {
	t.Parallel()
	const memberCount = 10_000
	offers := []Offer{createOffer(t, "2.0.0", "linux-amd64")}
	small, large, next := Rollout{Percent: 10, Offers: offers}, Rollout{Percent: 11, Offers: offers}, Rollout{Percent: 10, Offers: []Offer{createOffer(t, "2.0.1", "linux-amd64")}}
	includedCount, repeatedCount := 0, 0
	for member := range identity.MemberID(memberCount) {
		if small.IncludesMember(member) {
			includedCount++
			if !large.IncludesMember(member) {
				t.Errorf("member %d is in 10%% and not in 11%%", member)
			}
			if next.IncludesMember(member) {
				repeatedCount++
			}
		}
	}
	if includedCount < 900 || includedCount > 1100 || repeatedCount > 150 {
		t.Errorf("10%% has %d members, and %d of them again for the next version; expected about 1000 and 100", includedCount, repeatedCount)
	}
}

func TestCohortDelay(t *testing.T) {
	t.Parallel()
	start := time.Unix(1e9, 0)
	for offset, expected := range map[time.Duration]time.Duration{
		0: 0, firstCohortWindow - 1: 0, firstCohortWindow: cohortInterval - firstCohortWindow, 7 * cohortInterval: 0,
		7*cohortInterval + time.Second: cohortInterval - time.Second, -5 * time.Second: 0, -cohortInterval - time.Minute: time.Minute,
	} {
		if actual := (&Rollout{Time: start.UnixMilli()}).ComputeCohortDelay(start.Add(offset), false); actual != expected {
			t.Errorf("%v after the rollout: actual %v, expected %v", offset, actual, expected)
		}
	}
	if actual := (&Rollout{Time: start.UnixMilli()}).ComputeCohortDelay(start.Add(time.Second), true); actual != cohortInterval-time.Second {
		t.Errorf("a member that polls waits %v, expected %v", actual, cohortInterval-time.Second)
	}
}
