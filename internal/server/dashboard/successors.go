package dashboard

import (
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

// recordLocationLocked links member to another that last reported the same wire.Report.LocationID.
// previousID is that of member's previous report.
func (d *Dashboard) recordLocationLocked(member identity.MemberID, previousID uint64) {
	locationID := d.records.getValue(member).Report.LocationID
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
		if d.records.getValue(earlier).ReportedMilli > d.records.getValue(member).ReportedMilli {
			earlier, member = member, earlier
		}
		d.state.Successors[earlier] = member
	}
	d.locationMembers[locationID] = member
}

// findDeletedTakedowns is findConfirmedTakedowns for member and, if it is revoked, those that have continued in its directories.
func (v *view) findDeletedTakedowns(member identity.MemberID) bitmap.Mask {
	current := v.job.Catalog
	mask := v.records.getValue(member).findConfirmedTakedowns(current)
	for range len(v.successors) {
		successor, exists := v.successors[member]
		if !exists || !current.IsRevoked(member) {
			break
		}
		member, mask = successor, mask.Union(v.records.getValue(successor).findConfirmedTakedowns(current))
	}
	return mask
}
