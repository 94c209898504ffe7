package match

import (
	"net/netip"
	"slices"
)

// routerIndex lists the members behind each NAT by its public address. They
// can connect over their local network whatever the type of the NAT.
type routerIndex map[netip.Addr][]*matchEntry

func (r routerIndex) addEntry(entry *matchEntry) {
	route := entry.contact.Route
	if router := route.Public.Addr(); route.Local.IsValid() && len(r[router]) < routerGroupLimit {
		r[router] = append(r[router], entry)
	}
}

func (r routerIndex) removeEntry(entry *matchEntry) {
	router := entry.contact.Route.Public.Addr()
	switch index := slices.Index(r[router], entry); {
	case index < 0:
	case len(r[router]) == 1:
		delete(r, router)
	default:
		r[router] = slices.Delete(r[router], index, index+1)
	}
}
