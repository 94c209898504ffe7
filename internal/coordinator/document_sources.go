package coordinator

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"pollen/internal/exchange/metadata"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// maxSourceCount limits documentSources. Each addition replaces the oldest, so that no member serves for long.
const maxSourceCount = 1024

type documentSource struct {
	contact wire.Contact
	conn    *transport.Conn
}

// documentSources has the public members that last showed that they have the documents, or all but a small update.
type documentSources struct {
	mutex   sync.Mutex
	random  *rand.Rand
	sources []documentSource
	// versions are those of the newest snapshot that was passed in.
	versions wire.Versions
}

// addSource adds a member that has versions, if it can serve snapshot.
func (d *documentSources) addSource(snapshot *metadata.Snapshot, versions wire.Versions, added documentSource) {
	if added.contact.Route.Reachability != wire.Public || !added.contact.Route.Public.IsValid() || snapshot.MeasureUpdate(versions) > wire.MaxPushBytes {
		return
	}
	added.contact = wire.Contact{Member: added.contact.Member, Route: added.contact.Route.HideLocalAddress()}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.followSnapshotLocked(snapshot)
	d.sources = append(d.sources[max(len(d.sources)+1-maxSourceCount, 0):], added)
}

// pickSources returns up to wire.MaxSourceCount connected members for the member of recipient.
func (d *documentSources) pickSources(snapshot *metadata.Snapshot, recipient *transport.Conn) (contacts []wire.Contact) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.followSnapshotLocked(snapshot)
	observed := wire.Route{Public: netip.AddrPortFrom(recipient.RemoteAddress().Addr().Unmap(), 0)}
	for offset, start := 0, d.random.IntN(max(len(d.sources), 1)); offset < len(d.sources) && len(contacts) < wire.MaxSourceCount; offset++ {
		source := d.sources[(start+offset)%len(d.sources)]
		_, isInScope := source.contact.Route.RemoveInnerAddresses(observed)
		isOther := source.contact.Member != recipient.Remote().Member && !slices.Contains(contacts, source.contact)
		if isInScope && isOther && !source.conn.IsClosed() {
			contacts = append(contacts, source.contact)
		}
	}
	return contacts
}

// followSnapshotLocked forgets the sources at a change that they are not sent at once.
func (d *documentSources) followSnapshotLocked(snapshot *metadata.Snapshot) {
	if snapshot.MeasureUpdate(d.versions) > wire.MaxPushBytes {
		d.sources = nil
	}
	d.versions = d.versions.Union(snapshot.Versions)
}
