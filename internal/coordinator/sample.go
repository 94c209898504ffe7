package coordinator

import (
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// shardSample is the random subset of the local members that one other
// coordinator knows. It is the whole shard up to wire.MaxShardSampleSize members.
type shardSample struct {
	listings map[identity.MemberID]wire.Listing
	// populationSize is the size of the shard when the sample was last drawn anew.
	populationSize int
}

// refreshSample brings sample up to date and returns the change.
func (d *directory) refreshSample(sample *shardSample) *wire.ShardUpdate {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// Without redrawing, every other coordinator would know the same earliest members.
	redraw := len(d.listedLocally) > 2*max(sample.populationSize, wire.MaxShardSampleSize)
	if redraw {
		sample.populationSize = len(d.listedLocally)
	}
	update := &wire.ShardUpdate{}
	for member, known := range sample.listings {
		switch listing, isListed := d.swarms.listings[member]; {
		case redraw || !isListed || d.sessions[member] == nil:
			delete(sample.listings, member)
			update.Removed = append(update.Removed, member)
		case listing != known:
			sample.listings[member] = listing
			update.Listed = append(update.Listed, listing)
		}
	}
	for member := range d.listedLocally { // Map iteration starts at a random member.
		if len(sample.listings) == min(len(d.listedLocally), wire.MaxShardSampleSize) {
			break
		}
		if _, isSampled := sample.listings[member]; !isSampled {
			sample.listings[member] = d.swarms.listings[member]
			update.Listed = append(update.Listed, sample.listings[member])
		}
	}
	return update
}

// applyShardUpdate applies a change to the sample that arrived over link.
func (d *directory) applyShardUpdate(link *shardLink, update *wire.ShardUpdate) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, member := range update.Removed {
		d.removeForeignLocked(link, member)
	}
	for _, listing := range update.Listed {
		if member := listing.Contact.Member; d.sessions[member] == nil {
			d.foreign[member] = link
			d.swarms.putListing(listing)
		}
	}
}

// removeShardLink forgets the sample that arrived over link.
func (d *directory) removeShardLink(link *shardLink) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for member := range d.foreign {
		d.removeForeignLocked(link, member)
	}
}

func (d *directory) removeForeignLocked(link *shardLink, member identity.MemberID) {
	if d.foreign[member] == link {
		delete(d.foreign, member)
		d.swarms.removeListing(member)
	}
}
