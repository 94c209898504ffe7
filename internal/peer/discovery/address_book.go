package discovery

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

const (
	addressBookCapacity = wire.MaxExcludedCount
	// maxGossipedCount is how many entries may rest on the word of one partner.
	maxGossipedCount  = 2 * wire.MaxCandidateCount
	firstRetryDelay   = time.Second
	maximumRetryDelay = 5 * time.Minute
	// redialDelay stops Connect from returning a member again before its caller
	// has recorded the first connection, and spaces attempts at one that refuses.
	redialDelay = time.Second
)

// bookEntry is the stored contact and retry state of one member.
type bookEntry struct {
	contact wire.Contact
	// contents are the last two that the member was seen trading: a pack and a stream.
	contents     [2]wire.ContentID
	lastSeen     time.Time
	retryAt      time.Time
	failureCount int
	// source is the partner that stated the route, or zero once a coordinator or the member itself has stated it.
	source identity.MemberID

	lastStreamAttempt   time.Time
	standInFailureCount int
}

func (e *bookEntry) tradesContent(content wire.ContentID) bool {
	return e.contents[0] == content || e.contents[1] == content
}

// addressBook holds the members seen most recently. It selects among them
// with the coordinator's matcher, so the policy is the same during an outage.
type addressBook struct {
	entries map[identity.MemberID]*bookEntry
	matcher *match.Matcher
	// pollContacts are the last that a coordinator has sent this member as a sentinel.
	pollContacts []wire.Contact
}

func newAddressBook(random *rand.Rand) *addressBook {
	return &addressBook{entries: map[identity.MemberID]*bookEntry{}, matcher: match.NewMatcher(match.Config{}, random)}
}

func (b *addressBook) addContact(contact wire.Contact, content wire.ContentID, now time.Time) *bookEntry {
	entry := b.entries[contact.Member]
	if entry == nil {
		if len(b.entries) >= addressBookCapacity {
			b.evictOldest(slices.Collect(maps.Values(b.entries)))
		}
		entry = &bookEntry{}
		b.entries[contact.Member] = entry
	}
	if entry.contact.Route != contact.Route {
		entry.failureCount, entry.retryAt = 0, time.Time{}
	}
	if content != 0 && !entry.tradesContent(content) {
		entry.contents = [2]wire.ContentID{content, entry.contents[0]}
	}
	entry.contact, entry.lastSeen, entry.source = contact, now, 0
	b.matcher.Put(contact)
	return entry
}

// limitClaim returns a contact that a partner has stated, without its local address unless the book has
// it already, behind the same router. A partner's word does not show that it is behind the router that it names.
func (b *addressBook) limitClaim(contact wire.Contact) wire.Contact {
	claimed := contact.Route
	contact.Route = claimed.HideLocalAddress()
	if entry := b.entries[contact.Member]; entry != nil && claimed.Local.Port() == entry.contact.Route.Local.Port() && claimed.Public.Addr() == entry.contact.Route.Public.Addr() {
		contact.Route.Local = entry.contact.Route.Local
	}
	return contact
}

// addGossipedContact adds a contact that partner has named. One partner can neither evict the
// other entries, nor change a contact that another source has stated and that may work from localRoute.
func (b *addressBook) addGossipedContact(partner identity.MemberID, localRoute wire.Route, contact wire.Contact, content wire.ContentID, now time.Time) {
	entry, contact := b.entries[contact.Member], b.limitClaim(contact)
	source := partner
	switch {
	case entry != nil && entry.source == partner:
	case entry != nil && (entry.contact.Route == contact.Route || entry.failureCount == 0 && localRoute.CanConnect(entry.contact.Route)):
		contact, source = entry.contact, entry.source
	default:
		gossiped := slices.DeleteFunc(slices.Collect(maps.Values(b.entries)), func(other *bookEntry) bool { return other.source != partner })
		if len(gossiped) >= maxGossipedCount {
			b.evictOldest(gossiped)
		}
	}
	b.addContact(contact, content, now).source = source
}

func (b *addressBook) evictOldest(entries []*bookEntry) {
	oldest := slices.MinFunc(entries, func(left, right *bookEntry) int { return left.lastSeen.Compare(right.lastSeen) })
	delete(b.entries, oldest.contact.Member)
	b.matcher.Remove(oldest.contact.Member)
}

// recordAttempt sets when member may be tried again. The delay grows fourfold
// with each consecutive failure, so pairs that cannot connect are rarely retried.
func (b *addressBook) recordAttempt(member identity.MemberID, succeeded bool, now time.Time) {
	switch entry := b.entries[member]; {
	case entry == nil:
	case succeeded:
		entry.failureCount, entry.retryAt = 0, now.Add(redialDelay)
	default:
		entry.failureCount++
		entry.retryAt = now.Add(wait.Backoff{Initial: firstRetryDelay, Maximum: maximumRetryDelay}.ComputeDelay(2 * entry.failureCount))
	}
}

// resetBackoffs clears the retry delays after failures that the local network may have caused.
func (b *addressBook) resetBackoffs() {
	for _, entry := range b.entries {
		if entry.failureCount > 0 {
			entry.failureCount, entry.retryAt = 0, time.Time{}
		}
	}
}
