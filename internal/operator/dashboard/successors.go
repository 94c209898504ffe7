package dashboard

import (
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// recordLocationLocked links member to another that last reported the same wire.Report.LocationID.
// previousID is that of member's previous report.
func (d *Dashboard) recordLocationLocked(member identity.MemberID, previousID uint64) {
	locationID := d.members[member].Report.LocationID
	if locationID == previousID {
		return
	}
	delete(d.successors, member)
	if d.locationMembers[previousID] == member {
		delete(d.locationMembers, previousID)
	}
	if locationID == 0 {
		return
	}
	if earlier, exists := d.locationMembers[locationID]; exists {
		if d.members[earlier].reportedMilli > d.members[member].reportedMilli {
			earlier, member = member, earlier
		}
		d.successors[earlier] = member
	}
	d.locationMembers[locationID] = member
}

// findDeletedTakedownsLocked is findConfirmedTakedowns for member and, if it is revoked, those that have continued in its directories.
func (d *Dashboard) findDeletedTakedownsLocked(current *catalog.Catalog, member identity.MemberID) uint64 {
	mask := d.members[member].findConfirmedTakedowns(current)
	for range len(d.successors) {
		successor, exists := d.successors[member]
		if !exists || !current.IsRevoked(member) {
			break
		}
		member, mask = successor, mask|d.members[successor].findConfirmedTakedowns(current)
	}
	return mask
}
