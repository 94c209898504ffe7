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
		requireNoError(t, recovered.Recover(time.Now()))
		change()
		if unchanged, changed := recovered.Catalog().MemberChangeTime, directory.Catalog().MemberChangeTime; unchanged != 1 || changed <= 1 {
			t.Errorf("actual time %d after a recovery and %d after change %d, expected 1 and the current time", unchanged, changed, index)
		}
	}
}
