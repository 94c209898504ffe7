package coordinator

import (
	"maps"
	"slices"
	"sync"

	"pollen/internal/protocol/wire"
)

// sentinelCount members of each coordinator test it as often as those of a small audience do. The others' requests are paced for all
// that are invited, so with few of them online, minutes would pass until anybody noticed a silent failure and brought news from elsewhere.
const sentinelCount = 4

// sentinels is the set of their sessions. The zero value is empty.
type sentinels struct {
	mutex sync.Mutex
	// contacts has the last argument of replaceContacts for each sentinel.
	contacts map[*session][]wire.Contact
}

// offerVacancy reports whether candidate is a sentinel, after it has replaced one whose session has ended.
func (s *sentinels) offerVacancy(candidate *session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.contacts, func(other *session, _ []wire.Contact) bool { return other.conn.IsClosed() })
	contacts, isSentinel := s.contacts[candidate]
	if !isSentinel && len(s.contacts) == sentinelCount {
		return false
	}
	if s.contacts == nil {
		s.contacts = map[*session][]wire.Contact{}
	}
	s.contacts[candidate] = contacts
	return true
}

// replaceContacts reports whether contacts differ from the last ones for sentinel.
func (s *sentinels) replaceContacts(sentinel *session, contacts []wire.Contact) (isChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	former, isSentinel := s.contacts[sentinel]
	if isSentinel {
		s.contacts[sentinel] = contacts
	}
	return isSentinel && !slices.Equal(former, contacts)
}
