package discovery

import (
	"slices"
	"sync"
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
	// A repeated route costs an entry too if the answer needs another local port.
	maxSourceAnswerCount, maxRelayedAnswerCount = 32, 64
	// maxSenderSlotCount is how many answers to one sender may be in progress.
	maxSenderSlotCount = signalQueueCapacity / 4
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

// answerQuota has the times at which each route was signalled. It is not safe for concurrent use.
type answerQuota map[signalledRoute][]time.Time

// admitRoute reports whether a signal of sender that names source may be answered.
func (q answerQuota) admitRoute(now time.Time, sender signalSender, source wire.Contact) bool {
	key := signalledRoute{sender, source.Member, source.Route}
	freeRouteCount, freeAnswerCount := maxSourceRouteCount, maxSourceAnswerCount
	if sender.isPartner {
		freeRouteCount, freeAnswerCount = maxRelayedRouteCount, maxRelayedAnswerCount
	}
	for other, times := range q {
		times = slices.DeleteFunc(times, func(signalled time.Time) bool { return now.Sub(signalled) > entries.Lifetime })
		if q[other] = times; len(times) == 0 {
			delete(q, other)
		} else if other.sender == sender {
			if freeAnswerCount -= len(times); other != key {
				freeRouteCount--
			}
		}
	}
	isAdmitted := min(freeRouteCount, freeAnswerCount) > 0
	if isAdmitted {
		q[key] = append(q[key], now)
	}
	return isAdmitted
}

// answerSlots counts the answers in progress for each sender. It is safe for concurrent use.
type answerSlots struct {
	mutex      sync.Mutex
	counts     map[signalSender]int
	totalCount int
}

// acquireSlot returns nil if all slots, or the sender's part of them, are in use.
func (s *answerSlots) acquireSlot(sender signalSender) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.totalCount == signalQueueCapacity || s.counts[sender] == maxSenderSlotCount {
		return nil
	}
	s.totalCount++
	s.counts[sender]++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.totalCount--
		if s.counts[sender]--; s.counts[sender] == 0 {
			delete(s.counts, sender)
		}
	}
}
