package coordinator

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// maxRecentContactCount lets directory.recentContacts outlast the departure of most of them.
	maxRecentContactCount = 32
	// recentContactInterval separates the lists of recent contacts that a coordinator sends another.
	recentContactInterval = 15 * time.Second
)

// pickFallbackContacts returns contacts that member can dial if the coordinators
// fail before its first introduction. They are public members that trade its first pack
// or, while there are too few, those of listRecentContactsLocked. It adds member to recentContacts.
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
	d.recentContacts = slices.DeleteFunc(d.recentContacts, func(contact wire.Contact) bool { return contact.Member == member })
	contacts = append(contacts, d.listRecentContactsLocked()...)
	assumedRoute := wire.Route{Reachability: wire.Public, Public: netip.AddrPortFrom(observed, listenPort)}
	d.recentContacts = slices.Insert(d.recentContacts, 0, wire.Contact{Member: member, Route: assumedRoute})
	return contacts[:min(len(contacts), wire.MaxFallbackCount)]
}

// listRecentContactsLocked returns the connected members that registered last and are not known to be behind NAT.
// Each member thus knows some that came before it, so polls can carry a document between any two.
func (d *directory) listRecentContactsLocked() []wire.Contact {
	d.recentContacts = slices.DeleteFunc(d.recentContacts, func(contact wire.Contact) bool {
		return d.sessions[contact.Member] == nil || d.statusTable.rows[contact.Member].row.Reachability != wire.Public
	})
	d.recentContacts = d.recentContacts[:min(len(d.recentContacts), maxRecentContactCount)]
	return slices.Clone(d.recentContacts[:min(len(d.recentContacts), wire.MaxFallbackCount)])
}

func (d *directory) listRecentContacts() []wire.Contact {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.listRecentContactsLocked()
}

// sendRecentContacts sends each change of listRecentContacts to another coordinator, until conn fails or ctx is done.
func (c *Coordinator) sendRecentContacts(ctx context.Context, conn *transport.Conn) error {
	for sent := []wire.Contact(nil); wait.Sleep(ctx, recentContactInterval); {
		if contacts := c.directory.listRecentContacts(); !slices.Equal(contacts, sent) {
			if err := conn.Send(&wire.Candidates{Contacts: contacts}); err != nil {
				return err
			}
			sent = contacts
		}
	}
	return ctx.Err()
}

// sendPollContacts tells a sentinel of the recent contacts of this coordinator and of some others, so that their members know each other too.
func (c *Coordinator) sendPollContacts(sentinel *session) {
	byAddress := map[string][]wire.Contact{}
	c.shardLinks.Range(func(_, value any) bool {
		link, _ := value.(*shardLink)
		if contacts := link.recentContacts.Load(); contacts != nil && len(*contacts) > 0 {
			byAddress[link.address] = *contacts
		}
		return true
	})
	contacts := c.directory.listRecentContacts()
	for _, address := range catalog.RankCoordinators(sentinel.member, slices.Collect(maps.Keys(byAddress))) {
		contacts = append(contacts, byAddress[address]...)
	}
	contacts = slices.DeleteFunc(contacts, func(contact wire.Contact) bool { return contact.Member == sentinel.member })
	if contacts = contacts[:min(len(contacts), wire.MaxCandidateCount)]; c.sentinels.replaceContacts(sentinel, contacts) {
		sentinel.outbox.Enqueue(&wire.Candidates{Contacts: contacts})
	}
}
