package discovery

import (
	"maps"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat/entries"
)

// Every new route in a signal costs router entries, which all senders share. These
// are the routes that one sender may name within the lifetime of an entry.
const (
	// maxSourceRouteCount is for a member that a coordinator has authenticated.
	maxSourceRouteCount = 8
	// maxRelayedRouteCount is for a partner, which can name any member as the source.
	maxRelayedRouteCount = 32
)

// signalSender is the last authenticated member on a signal's path.
type signalSender struct {
	member    identity.MemberID
	isPartner bool
}

type signalledRoute struct {
	sender signalSender
	source identity.MemberID
	route  wire.Route
}

// answerQuota has the time at which each route was last signalled. It is not safe for concurrent use.
type answerQuota map[signalledRoute]time.Time

// admitRoute reports whether a signal of sender that names source may be answered.
func (q answerQuota) admitRoute(now time.Time, sender signalSender, source wire.Contact) bool {
	key := signalledRoute{sender, source.Member, source.Route}
	maps.DeleteFunc(q, func(_ signalledRoute, signalled time.Time) bool { return now.Sub(signalled) > entries.Lifetime })
	freeCount := maxSourceRouteCount
	if sender.isPartner {
		freeCount = maxRelayedRouteCount
	}
	for other := range q {
		if other.sender == sender && other != key {
			freeCount--
		}
	}
	if freeCount > 0 {
		q[key] = now
	}
	return freeCount > 0
}
