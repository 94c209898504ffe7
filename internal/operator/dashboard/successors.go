package dashboard

import (
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// recordLocationLocked links member to another that last reported the same wire.Report.LocationID.
// previousID is that of member's previous report.
func (d *Dashboard) recordLocationLocked(member identity.MemberID, previousID uint64) {
	locationID := d.state.Members[member].Report.LocationID
	if locationID == previousID {
		return
	}
	delete(d.state.Successors, member)
	if d.locationMembers[previousID] == member {
		delete(d.locationMembers, previousID)
	}
	if locationID == 0 {
		return
	}
	if earlier, exists := d.locationMembers[locationID]; exists {
		if d.state.Members[earlier].ReportedMilli > d.state.Members[member].ReportedMilli {
			earlier, member = member, earlier
		}
		d.state.Successors[earlier] = member
	}
	d.locationMembers[locationID] = member
}

// findDeletedTakedownsLocked is findConfirmedTakedowns for member and, if it is revoked, those that have continued in its directories.
func (d *Dashboard) findDeletedTakedownsLocked(current *catalog.Catalog, member identity.MemberID) bitmap.Mask {
	mask := d.state.Members[member].findConfirmedTakedowns(current)
	for range len(d.state.Successors) {
		successor, exists := d.state.Successors[member]
		if !exists || !current.IsRevoked(member) {
			break
		}
		member, mask = successor, mask.Union(d.state.Members[successor].findConfirmedTakedowns(current))
	}
	return mask
}
