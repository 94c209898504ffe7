package discovery

import (
	"net/netip"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func newPublicContact(member identity.MemberID, port uint16) wire.Contact {
	address := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port)
	return wire.Contact{Member: member, Route: wire.Route{Reachability: wire.Public, Public: address}}
}

func TestOnePartnerCannotReplaceTheAddressBook(t *testing.T) {
	m := newOfflineService(identitytest.NewMember(t, identitytest.NewAuthority(t), 1))
	known, gossiped := newPublicContact(4, 7400), newPublicContact(5, 7400)
	m.book.addContact(known, packContent, time.Now().Add(-time.Second))
	m.addLink(2, packContent, func(wire.Message) {}).handlePartners(&wire.Candidates{Content: packContent, Contacts: []wire.Contact{gossiped}})
	link := m.addLink(3, packContent, func(wire.Message) {})
	for index := range identity.MemberID(2 * addressBookCapacity) {
		link.handlePartners(&wire.Candidates{Content: packContent, Contacts: []wire.Contact{newPublicContact(6+index, 1), newPublicContact(4, 1)}})
	}
	for _, expected := range []wire.Contact{known, gossiped} {
		if entry := m.book.entries[expected.Member]; entry == nil || entry.contact != expected {
			t.Errorf("the entry of member %d is %+v, expected %+v", expected.Member, entry, expected)
		}
	}
}

func TestPartnerCorrectsARouteThatHasFailed(t *testing.T) {
	m := newOfflineService(identitytest.NewMember(t, identitytest.NewAuthority(t), 1))
	m.book.addContact(newPublicContact(3, 7400), packContent, time.Now())
	m.book.recordAttempt(3, false, time.Now())
	moved := newPublicContact(3, 7401)
	m.addLink(2, packContent, func(wire.Message) {}).handlePartners(&wire.Candidates{Content: packContent, Contacts: []wire.Contact{moved}})
	if entry := m.book.entries[3]; entry.contact != moved || !entry.retryAt.IsZero() {
		t.Errorf("the entry is %+v, expected %+v without a retry delay", entry, moved)
	}
}

func TestOnePartnerCannotChangeWhatAnotherHasNamed(t *testing.T) {
	m := newOfflineService(identitytest.NewMember(t, identitytest.NewAuthority(t), 1))
	honest, liar := m.addLink(2, packContent, func(wire.Message) {}), m.addLink(3, packContent, func(wire.Message) {})
	nameContact := func(link *Link, content wire.ContentID, contact wire.Contact) {
		link.handlePartners(&wire.Candidates{Content: content, Contacts: []wire.Contact{contact}})
	}
	expectContact := func(step string, expected wire.Contact) {
		t.Helper()
		for index := range wire.ContentID(3) {
			forged := newPublicContact(5, 1)
			forged.UploadRate = 1
			nameContact(liar, packContent+index, forged)
		}
		if entry := m.book.entries[5]; entry.contact != expected || !entry.tradesContent(packContent) {
			t.Errorf("%s: actual entry %+v, expected %+v for the pack", step, entry, expected)
		}
	}
	for _, port := range []uint16{7400, 7401} {
		nameContact(honest, packContent, newPublicContact(5, port))
		expectContact("named by the other partner", newPublicContact(5, port))
	}
	m.book.recordAttempt(5, false, time.Now())
	nameContact(liar, packContent, newPublicContact(5, 1))
	m.book.recordAttempt(5, false, time.Now())
	nameContact(honest, packContent, newPublicContact(5, 7402))
	expectContact("corrected after a false route had failed", newPublicContact(5, 7402))
}
