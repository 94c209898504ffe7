package match

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func skipNoMember(identity.MemberID) bool { return false }

// buildStandardMatcher fills a Matcher with the standard upload classes.
func buildStandardMatcher(config Config, memberCount int) *Matcher {
	matcher := NewMatcher(config, rand.New(rand.NewPCG(1, 2)))
	classes := []struct{ megabits, percent int }{{5, 15}, {10, 25}, {20, 35}, {50, 17}, {200, 8}}
	for _, class := range classes {
		for range memberCount * class.percent / 100 {
			matcher.Put(wire.Contact{Member: identity.MemberID(matcher.Len() + 1), UploadRate: int64(class.megabits) * 125_000})
		}
	}
	return matcher
}

func measureCandidateShare(matcher *Matcher, requester wire.Contact, matches func(wire.Contact) bool) float64 {
	const sampleCount = 4000
	matchCount := 0
	for range sampleCount {
		if candidate, found := matcher.PickCandidate(requester, skipNoMember); found && matches(candidate) {
			matchCount++
		}
	}
	return float64(matchCount) / sampleCount
}

func TestMatcherPrefersOwnRateAndStillCrossesGroups(t *testing.T) {
	requester := wire.Contact{UploadRate: 50 * 125_000}
	for _, test := range []struct {
		policy           Policy
		memberCount      int
		minimum, maximum float64
	}{{MatchByRate, 200, 0.55, 0.75}, {MatchByRate, 120_000, 0.75, 0.94}, {MatchRandomly, 200, 0.14, 0.20}} {
		matcher := buildStandardMatcher(Config{Policy: test.policy}, test.memberCount)
		actual := measureCandidateShare(matcher, requester, func(c wire.Contact) bool { return c.UploadRate == requester.UploadRate })
		if actual < test.minimum || actual > test.maximum {
			t.Errorf("%+v: share of candidates with the requester's rate = %.3f", test, actual)
		}
	}
}

func TestMatcherMixesTheClassesThatTheRequesterCanReach(t *testing.T) {
	order := rand.New(rand.NewPCG(3, 4)).Perm(600)
	t.Run("permuted", func(t *testing.T) { checkClassShares(t, order) })
	t.Run("periodic", func(t *testing.T) { checkClassShares(t, slices.Sorted(slices.Values(order))) })
}

func checkClassShares(t *testing.T, insertionOrder []int) {
	ipv6 := netip.MustParseAddrPort("[2001:db8::1]:1")
	routes := []wire.Route{
		{Reachability: wire.Public},
		{Reachability: wire.Permissive},
		{Reachability: wire.Punchable},
		{Reachability: wire.Symmetric},
		{Reachability: wire.Symmetric, IPv6: ipv6},
		{Reachability: wire.Restricted, IPv6: ipv6},
	}
	matcher := NewMatcher(Config{}, rand.New(rand.NewPCG(1, 2)))
	for _, index := range insertionOrder {
		if route := routes[index%len(routes)]; !route.IsDependent() { // Dependent members would start the steering.
			matcher.Put(wire.Contact{Member: identity.MemberID(index + 1), Route: route})
		}
	}
	for requester, expected := range []string{"111011", "111010", "111000", "110000", "110010", "100000"} {
		for candidate, route := range routes {
			actual := measureCandidateShare(matcher, wire.Contact{Route: routes[requester]}, func(c wire.Contact) bool { return c.Route == route })
			equalShare := 1 / float64(strings.Count(expected, "1"))
			if isExpected := expected[candidate] == '1'; (isExpected && math.Abs(actual-equalShare) > 0.05) || (!isExpected && actual > 0) {
				t.Errorf("requester %+v: share of %+v = %.3f", routes[requester], route, actual)
			}
		}
	}
}

// After any sequence of updates, a request for every candidate returns exactly
// the current members that the requester can connect to and did not skip.
func TestMatcherReturnsExactlyTheEligibleMembers(t *testing.T) {
	contacts := rapid.Custom(func(t *rapid.T) wire.Contact {
		// The members fill several leaves, and at most routerGroupLimit of them share a router.
		index := rapid.ByteMax(4*routerGroupLimit-1).Draw(t, "member")
		router := 4*(index/routerGroupLimit) + rapid.ByteMax(3).Draw(t, "router")
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, router}), 1)
		return wire.Contact{
			Member:     identity.MemberID(index + 1),
			UploadRate: rapid.Int64().Draw(t, "rate"),
			Route:      wire.Route{Reachability: wire.Reachability(rapid.ByteMax(wire.ReachabilityCount-1).Draw(t, "class")), Public: address, Local: address},
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		matcher := NewMatcher(Config{}, rand.New(rand.NewPCG(1, 2)))
		expected := map[identity.MemberID]wire.Contact{}
		minUpdateCount := rapid.IntRange(0, 100).Draw(t, "minimum update count")
		for _, contact := range rapid.SliceOfN(contacts, minUpdateCount, -1).Draw(t, "updates") {
			matcher.Put(contact)
			expected[contact.Member] = contact
			if rapid.IntRange(0, 3).Draw(t, "remove") == 0 {
				matcher.Remove(contact.Member)
				delete(expected, contact.Member)
			}
		}
		requester := contacts.Draw(t, "requester")
		skip := func(member identity.MemberID) bool { return member%5 == 0 }
		for member, contact := range expected {
			if member == requester.Member || skip(member) || !requester.Route.CanConnect(contact.Route) {
				delete(expected, member)
			}
		}
		for _, candidate := range matcher.PickCandidates(requester, 100, skip) {
			if expected[candidate.Member] != candidate {
				t.Fatalf("candidate %+v is stale, repeated or not eligible", candidate)
			}
			delete(expected, candidate.Member)
		}
		if len(expected) > 0 {
			t.Fatalf("eligible members not returned: %+v", expected)
		}
	})
}

func BenchmarkPickEightCandidates(b *testing.B) {
	matcher := buildStandardMatcher(Config{}, 120_000)
	for b.Loop() {
		matcher.PickCandidates(wire.Contact{UploadRate: 2_500_000}, 8, skipNoMember)
	}
}
