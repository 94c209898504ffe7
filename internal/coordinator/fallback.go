package coordinator

import (
	"net/netip"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// pickFallbackContacts returns contacts that member can dial if the coordinators
// fail before its first introduction. They are public members that trade its first pack
// or, while there are too few, the latest to register that are not known to be behind
// NAT. It adds member to recentContacts.
func (d *directory) pickFallbackContacts(current *catalog.Catalog, member identity.MemberID, observed netip.Addr, listenPort uint16) []wire.Contact {
	packs := current.ListPacksOf(member)
	if len(packs) == 0 {
		return nil
	}
	key := swarmKey{content: wire.ContentID(packs[0].Manifest.ContentID())}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var contacts []wire.Contact
	if matcher := d.swarms.matchers[key]; matcher != nil {
		requester := wire.Contact{Member: member, Route: wire.Route{Reachability: wire.Restricted}}
		contacts = matcher.PickCandidates(requester, wire.MaxFallbackCount, func(identity.MemberID) bool { return false })
	}
	d.recentContacts = slices.DeleteFunc(d.recentContacts, func(contact wire.Contact) bool {
		return contact.Member == member || d.statusTable.rows[contact.Member].row.Reachability != wire.Public
	})
	d.recentContacts = d.recentContacts[:min(len(d.recentContacts), wire.MaxFallbackCount)]
	contacts = append(contacts, d.recentContacts...)
	assumedRoute := wire.Route{Reachability: wire.Public, Public: netip.AddrPortFrom(observed, listenPort)}
	d.recentContacts = slices.Insert(d.recentContacts, 0, wire.Contact{Member: member, Route: assumedRoute})
	return contacts[:min(len(contacts), wire.MaxFallbackCount)]
}
