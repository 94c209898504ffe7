package coordinator

import (
	"math/rand/v2"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

type swarmKey struct {
	content wire.ContentID
	isLive  bool
}

// swarms keeps one matcher for each content that has listed members.
type swarms struct {
	packPolicy match.Config
	random     *rand.Rand
	listings   map[identity.MemberID]wire.Listing
	matchers   map[swarmKey]*match.Matcher
}

func newSwarms(packPolicy match.Config, random *rand.Rand) swarms {
	return swarms{packPolicy, random, map[identity.MemberID]wire.Listing{}, map[swarmKey]*match.Matcher{}}
}

func listSwarmKeys(listing wire.Listing) [3]swarmKey {
	return [3]swarmKey{{content: listing.Pack}, {content: listing.Stream, isLive: true}, {content: listing.Build}}
}

func (s swarms) putListing(listing wire.Listing) {
	member := listing.Contact.Member
	if s.listings[member] == listing {
		return
	}
	s.removeListing(member)
	s.listings[member] = listing
	for _, key := range listSwarmKeys(listing) {
		if key.content == 0 {
			continue
		}
		if s.matchers[key] == nil {
			policy := s.packPolicy
			if key.isLive {
				policy = match.Config{Policy: match.MatchRandomly}
			}
			s.matchers[key] = match.NewMatcher(policy, s.random)
		}
		s.matchers[key].Put(listing.Contact)
	}
}

func (s swarms) removeListing(member identity.MemberID) {
	for _, key := range listSwarmKeys(s.listings[member]) {
		if matcher := s.matchers[key]; matcher != nil {
			matcher.Remove(member)
			if matcher.Len() == 0 {
				delete(s.matchers, key)
			}
		}
	}
	delete(s.listings, member)
}
