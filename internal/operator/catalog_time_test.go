package operator

import (
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
)

func TestOnlyAChangeOfMembersSetsMemberChangeTime(t *testing.T) {
	directory := initWithTwoMembers(t)
	for index, change := range []func(){
		func() { expectMembers(t, 1)(directory.SetGroup("jury", Reference("#1"), true)) },
		func() { expectMembers(t, 3)(directory.AddDevices(Reference("#1"))) },
		func() { expectMembers(t, 2)(directory.RevokeMembers(Reference("#2"))) },
	} {
		requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error { next.MemberChangeTime = 1; return nil }))
		recovered := copyDirectory(t, directory)
		requireNoError(t, recovered.recoverAt(time.Now()))
		change()
		if unchanged, changed := recovered.Catalog().MemberChangeTime, directory.Catalog().MemberChangeTime; unchanged != 1 || changed <= 1 {
			t.Errorf("actual time %d after a recovery and %d after change %d, expected 1 and the current time", unchanged, changed, index)
		}
	}
}

func TestChangeOfMembersUnderASlowClockFollowsTheDeadline(t *testing.T) {
	directory := initWithTwoMembers(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "A"})
	header, deadline := *directory.Catalog().Manifest, time.Now().Add(time.Hour).Truncate(time.Second)
	header.Deadline = deadline
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error { next.Manifest = &header; return nil }))
	directory.ClockOffsets = ClockOffsets{time.Until(deadline) + time.Hour}
	expectMembers(t, 3)(directory.AddDevices(Reference("#1")))
	expectMembers(t, 2)(directory.RevokeMembers(Reference("#2")))
	if actual, _ := directory.Catalog().FindDeadlineAudience(0, deadline.Unix()); actual.MemberCount != 2 || len(actual.Revoked) > 0 {
		t.Errorf("actual audience %+v, expected the two members from before the deadline", actual)
	}
}
