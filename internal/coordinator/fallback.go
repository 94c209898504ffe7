package coordinator

import (
	"net/netip"
	"slices"

	"pollen/internal/catalog"
	"pollen/internal/identity"
	"pollen/internal/wire"
)

// pickFallbackContacts returns contacts that member can dial if the coordinators
// fail before its first introduction. They are public members that trade the pack
// or, while there are too few, the latest to register, at their observed
// addresses. It adds member to recentContacts.
func (d *directory) pickFallbackContacts(current *catalog.Catalog, member identity.MemberID, observed netip.AddrPort) []wire.Contact {
	if current == nil || current.Manifest == nil {
		return nil
	}
	key := swarmKey{content: wire.ContentID(current.Manifest.ContentID())}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var contacts []wire.Contact
	if matcher := d.swarms.matchers[key]; matcher != nil {
		requester := wire.Contact{Member: member, Route: wire.Route{Reachability: wire.Restricted}}
		contacts = matcher.PickCandidates(requester, wire.MaxFallbackCount, func(identity.MemberID) bool { return false })
	}
	d.recentContacts = slices.DeleteFunc(d.recentContacts, func(contact wire.Contact) bool { return contact.Member == member })
	d.recentContacts = d.recentContacts[:min(len(d.recentContacts), wire.MaxFallbackCount)]
	contacts = append(contacts, d.recentContacts...)
	d.recentContacts = slices.Insert(d.recentContacts, 0, wire.Contact{Member: member, Route: wire.Route{Public: observed}})
	return contacts[:min(len(contacts), wire.MaxFallbackCount)]
}
