package discovery

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func TestKnownIssueOnePartnerReplacesTheAddressBook(t *testing.T) {
	m := newOfflineService(identitytest.NewMember(t, identitytest.NewAuthority(t), 1))
	m.book.addContact(wire.Contact{Member: 3}, packContent, time.Now().Add(-time.Second))
	m.book.recordAttempt(3, true, time.Now())
	link := m.addLink(2, packContent, func(wire.Message) {})
	for index := range identity.MemberID(addressBookCapacity) {
		link.handlePartners(&wire.Candidates{Content: packContent, Contacts: []wire.Contact{{Member: 4 + index}}})
	}
	if m.book.entries[3] != nil {
		t.Error("the book has kept member 3, expected the known issue's eviction")
	}
}
