package coordinator

import (
	"slices"
	"sync"
)

// sentinelCount members of each coordinator test it as often as those of a small audience do. The others' requests are paced for all
// that are invited, so with few of them online, minutes would pass until anybody noticed a silent failure and brought news from elsewhere.
const sentinelCount = 4

// sentinels is the set of their sessions. The zero value is empty.
type sentinels struct {
	mutex    sync.Mutex
	sessions []*session
}

// offerVacancy reports whether candidate is a sentinel, after it has replaced one whose session has ended.
func (s *sentinels) offerVacancy(candidate *session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions = slices.DeleteFunc(s.sessions, func(other *session) bool { return other == candidate || other.conn.IsClosed() })
	if len(s.sessions) == sentinelCount {
		return false
	}
	s.sessions = append(s.sessions, candidate)
	return true
}
