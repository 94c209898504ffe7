package match

import (
	"math"
	"testing"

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
