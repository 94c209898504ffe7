package origin

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestMembersAreToldWhenTheirPatchIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount, bytesPerSecond = 120_000, 20_000_000
		server, data, request := &PatchServer{}, make([]byte, 90_000), &wire.PatchRequest{AcceptsDelay: true}
		patches := &versionPatches{sentCounts: map[identity.MemberID]int{}, turnCounts: map[identity.MemberID]int{}}
		var connectedCount int
		var lastDelay time.Duration
		for member := range identity.MemberID(memberCount) {
			answer := server.schedulePatch(patches, member, request, data, bytesPerSecond)
			if lastDelay = answer.RetryAfter; len(answer.Data) > 0 {
				connectedCount++
			}
		}
		if copyTime := time.Duration(memberCount*len(data)/bytesPerSecond) * time.Second; connectedCount > 1000 || lastDelay < copyTime || lastDelay > copyTime*6/5 {
			t.Errorf("%d members wait on a connection and the last returns after %v, expected at most 1000 and 100%% to 120%% of %v", connectedCount, lastDelay, copyTime)
		}
		for name, answer := range map[string]*wire.Patch{
			"a member that returns":        server.schedulePatch(patches, memberCount-1, request, data, bytesPerSecond),
			"a member of an older release": server.schedulePatch(patches, memberCount, &wire.PatchRequest{}, data, bytesPerSecond),
			"a small patch":                server.schedulePatch(patches, memberCount+1, request, data[:1000], bytesPerSecond),
		} {
			if len(answer.Data) == 0 {
				t.Errorf("%s: actual delay of %v, expected the patch", name, answer.RetryAfter)
			}
		}
	})
}

func TestMemberGetsALaterTurnWhilePatchesAreBehindTheirSchedule(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		server, data := &PatchServer{}, make([]byte, 88_000)
		patches := &versionPatches{sentCounts: map[identity.MemberID]int{}, turnCounts: map[identity.MemberID]int{}}
		expectAnswer := func(situation string, waitingCount int64, acceptsDelay, expectsDelay bool) {
			server.waitingCount.Store(waitingCount)
			answer := server.schedulePatch(patches, 1, &wire.PatchRequest{AcceptsDelay: acceptsDelay}, data, 2e6)
			if isDelayed := answer.RetryAfter > 0; isDelayed != expectsDelay || isDelayed == (len(answer.Data) > 0) {
				t.Errorf("%s: RetryAfter is %v with %d bytes, expected a delay: %v", situation, answer.RetryAfter, len(answer.Data), expectsDelay)
			}
			time.Sleep(answer.RetryAfter)
		}
		expectAnswer("first turn", 0, true, false)
		expectAnswer("on schedule", maxWaitingPatchCount-1, true, false)
		expectAnswer("a member of an earlier release", maxWaitingPatchCount, false, false)
		for range maxTurnCount - 1 {
			expectAnswer("behind the schedule", maxWaitingPatchCount, true, true)
		}
		expectAnswer("after the last turn", maxWaitingPatchCount, true, false)
	})
}
