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
		patches := &versionPatches{sentCounts: map[identity.MemberID]int{}, isScheduled: map[identity.MemberID]bool{}}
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
