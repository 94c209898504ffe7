package catalog

import (
	"cmp"
	"slices"

	"pollen/internal/protocol/identity"
)

// ServerEntry is an origin or a coordinator in a catalog. A server process is identified by Name, and members dial Address.
type ServerEntry struct{ Name, Address string }

// String returns the name, and the address if that differs.
func (e ServerEntry) String() string {
	if e.Name == e.Address {
		return e.Name
	}
	return e.Name + " (" + e.Address + ")"
}

// ListServerEntries returns the origins or the coordinators, in their order.
func (c *Catalog) ListServerEntries(role identity.Role) (entries []ServerEntry) {
	addresses := c.Coordinators
	if role == identity.RoleOrigin {
		addresses = nil
		for _, origin := range c.Origins {
			addresses = append(addresses, origin.Address)
		}
	}
	for _, address := range addresses {
		entries = append(entries, ServerEntry{cmp.Or(c.ServerNames[address], address), address})
	}
	return entries
}

// FindServerEntry returns the entry of role that is called name. A server that was known by its address still finds its entry once that has a name.
func (c *Catalog) FindServerEntry(role identity.Role, name string) (entry ServerEntry, isListed bool) {
	entries := c.ListServerEntries(role)
	index := slices.IndexFunc(entries, func(entry ServerEntry) bool { return entry.Name == name })
	if index < 0 {
		index = slices.IndexFunc(entries, func(entry ServerEntry) bool { return entry.Address == name })
	}
	if index < 0 {
		return ServerEntry{Name: name}, false
	}
	return entries[index], true
}
