package coordinator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"pollen/internal/platform/outbox"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

// directory is all that a coordinator knows about members. A member is listed
// for introductions by its own session or, if it has none, by the shard link
// that sampled it last.
type directory struct {
	mutex    sync.Mutex
	sessions map[identity.MemberID]*session
	foreign  map[identity.MemberID]*shardLink
	swarms   swarms
	// listedLocally holds the members with a session that accept partners, for sampling.
	listedLocally map[identity.MemberID]struct{}
	statusTable   statusTable
	// recentContacts holds the members that registered last, the latest first.
	recentContacts []wire.Contact
}

func newDirectory(match match.Config, random *rand.Rand) *directory {
	return &directory{
		sessions:      map[identity.MemberID]*session{},
		foreign:       map[identity.MemberID]*shardLink{},
		swarms:        newSwarms(match, random),
		listedLocally: map[identity.MemberID]struct{}{},
		statusTable:   statusTable{rows: map[identity.MemberID]statusEntry{}},
	}
}

// addSession returns the member's earlier session, which the new one replaces, or nil.
func (d *directory) addSession(added *session) *session {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.sessions[added.member]
	d.sessions[added.member] = added
	delete(d.foreign, added.member)
	d.publishSessionLocked(added, true)
	return previous
}

// updateSession applies a session's new report or route.
func (d *directory) updateSession(session *session) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sessions[session.member] == session {
		d.publishSessionLocked(session, false)
	}
}

func (d *directory) publishSessionLocked(session *session, isNew bool) {
	listing := wire.Listing{Contact: session.getContact(), Stream: session.report.Stream, Build: session.report.GetUpdate().Content}
	if session.report.TradesPack && session.mayTrade(session.report.Content) {
		listing.Pack = session.report.Content
	}
	if session.hasRoute && session.report.IsTrading() {
		d.swarms.putListing(listing)
		if matcher := d.swarms.matchers[swarmKey{content: listing.Pack}]; matcher != nil {
			matcher.SetProgress(session.member, int(session.report.Progress))
		}
		d.listedLocally[session.member] = struct{}{}
	} else {
		d.swarms.removeListing(session.member)
		delete(d.listedLocally, session.member)
	}
	d.statusTable.putRow(session.buildStatusRow(), session.reportTime, isNew)
}

func (d *directory) removeSession(session *session, hasExited bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sessions[session.member] != session {
		return
	}
	delete(d.sessions, session.member)
	d.swarms.removeListing(session.member)
	delete(d.listedLocally, session.member)
	d.statusTable.markOffline(session, hasExited)
}

// findSession returns nil unless member is connected to this coordinator.
func (d *directory) findSession(member identity.MemberID) *session {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sessions[member]
}

func (d *directory) listSessions() []*session {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Values(d.sessions))
}

func (d *directory) pickCandidates(requester *session, request *wire.CandidateRequest) *wire.Candidates {
	slices.Sort(request.Excluded)
	isExcluded := func(member identity.MemberID) bool {
		_, found := slices.BinarySearch(request.Excluded, member)
		return found
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	matcher := d.swarms.matchers[swarmKey{content: request.Content, isLive: request.Content == requester.report.Stream}]
	answer := &wire.Candidates{Content: request.Content}
	if matcher != nil && requester.mayTrade(request.Content) {
		answer.Contacts = matcher.PickCandidates(requester.getContact(), min(int(request.Count), wire.MaxCandidateCount), isExcluded)
	}
	return answer
}

// findOutbox returns the next hop towards member, or nil: its session or, with
// includeForeign, the link to its coordinator.
func (d *directory) findOutbox(member identity.MemberID, includeForeign bool) *outbox.Queue[wire.Message] {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if session := d.sessions[member]; session != nil {
		return session.outbox
	}
	if link := d.foreign[member]; link != nil && includeForeign {
		return link.outbox
	}
	return nil
}
