package match

import (
	"math"
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestQuotaShareFollowsWhatIsStillMissing(t *testing.T) {
	matcher := NewMatcher(Config{}, nil)
	matcher.Put(wire.Contact{Member: 1})
	matcher.Put(wire.Contact{Member: 2, Route: wire.Route{Reachability: wire.Restricted}})
	for _, test := range []struct {
		publicProgress, restrictedProgress int
		expected                           float64
	}{{0, 700, 0}, {0, 300, 0.6}, {900, 700, MaxQuotaShare}} {
		matcher.SetProgress(1, test.publicProgress)
		matcher.SetProgress(2, test.restrictedProgress)
		if actual := matcher.ComputeQuotaShare(wire.Public); math.Abs(actual-test.expected) > 1e-9 {
			t.Errorf("%+v: share = %v", test, actual)
		}
	}
	matcher.Remove(2)
	if matcher.ComputeQuotaShare(wire.Public) != 0 {
		t.Error("a share is reserved after the restricted member has left")
	}
}

func TestMinProgressSelectsAsManyAsPublicMembersCanComplete(t *testing.T) {
	matcher := NewMatcher(Config{}, nil)
	for index, progress := range []int{100, 800, 200, 600} {
		matcher.Put(wire.Contact{Member: identity.MemberID(10 + index), Route: wire.Route{Reachability: wire.Restricted}})
		matcher.SetProgress(identity.MemberID(10+index), progress)
	}
	for publicCount, expected := range []int{800, 200, 100, 100, 0} {
		if actual := matcher.ComputeMinProgress(); actual != expected {
			t.Errorf("with %d empty public members: actual %d, expected %d", publicCount, actual, expected)
		}
		matcher.Put(wire.Contact{Member: identity.MemberID(publicCount + 1)})
		matcher.SetProgress(identity.MemberID(publicCount+1), 0)
	}
}
