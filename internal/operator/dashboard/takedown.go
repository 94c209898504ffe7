package dashboard

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// TakedownSummary counts the confirmations of a takedown that is due.
type TakedownSummary struct {
	// Number is the takedown's position in the catalog, from 1.
	Number int `json:"number"`
	// MemberCount has every member that may hold the files, revoked ones too.
	ConfirmedCount int `json:"confirmed_count"`
	MemberCount    int `json:"member_count"`
	// HasUnseenMembers reports that reports were lost, so that MemberCount includes members of which there is none.
	HasUnseenMembers bool `json:"has_unseen_members"`
	// MayLackFiles means that its digests may omit files at its paths. ConfirmedCount is then zero.
	MayLackFiles bool `json:"may_lack_files"`
}

// findConfirmableTakedownsLocked returns a bit for each takedown of current whose digests stand for the files at its paths.
func (d *Dashboard) findConfirmableTakedownsLocked(current *catalog.Catalog) (mask uint64) {
	for index, takedown := range current.Takedowns {
		if takedown.CountFiles() > 0 && !d.observations.mayLackFiles(takedown) {
			mask |= 1 << index
		}
	}
	return mask
}

// findConfirmedTakedowns returns a bit for each takedown of current. After a recovery, the bits
// of an earlier report may refer to other takedowns. r may be nil.
func (r *memberRecord) findConfirmedTakedowns(current *catalog.Catalog) uint64 {
	if r == nil || r.Report.TakedownList != current.ComputeTakedownChecksum(r.Report.Takedowns) {
		return 0
	}
	return r.Report.Takedowns
}

// listPossibleHoldersLocked returns the members that have joined, in ascending order. If the record of
// who has is damaged or from a backup, those are all that were ever invited.
func (d *Dashboard) listPossibleHoldersLocked(current *catalog.Catalog) []identity.MemberID {
	members := slices.Collect(maps.Keys(d.members))
	if d.hasLostReports || len(current.LaterRanges) > 0 {
		members = slices.AppendSeq(members, current.Members())
	}
	slices.Sort(members)
	return slices.Compact(members)
}

func (d *Dashboard) listUnconfirmedLocked(current *catalog.Catalog, number int) []identity.MemberID {
	confirmable := d.findConfirmableTakedownsLocked(current)
	return slices.DeleteFunc(d.listPossibleHoldersLocked(current), func(member identity.MemberID) bool {
		return number > 0 && (d.findDeletedTakedownsLocked(current, member)&confirmable)>>(number-1)&1 == 1
	})
}

func (d *Dashboard) summarizeTakedownsLocked(current *catalog.Catalog, now time.Time) (summaries []TakedownSummary) {
	for index, takedown := range current.Takedowns {
		if takedown.IsDue(now) && (takedown.CountFiles() > 0 || d.observations.mayLackFiles(takedown)) {
			summaries = append(summaries, TakedownSummary{Number: index + 1, MayLackFiles: d.observations.mayLackFiles(takedown)})
		}
	}
	if len(summaries) == 0 {
		return nil
	}
	confirmable := d.findConfirmableTakedownsLocked(current)
	for _, member := range d.listPossibleHoldersLocked(current) {
		record := d.members[member]
		confirmed := d.findDeletedTakedownsLocked(current, member) & confirmable
		for index := range summaries {
			summary := &summaries[index]
			summary.MemberCount++
			summary.ConfirmedCount += int(confirmed >> (summary.Number - 1) & 1)
			summary.HasUnseenMembers = summary.HasUnseenMembers || record == nil
		}
	}
	return summaries
}

// addTakedownWarnings names each pending takedown that lacks files, while a publication can still add them.
func (j *Job) addTakedownWarnings(now time.Time) {
	for index, takedown := range j.Catalog.Takedowns {
		if takedown.OmitsLaterFiles && !takedown.IsDue(now) {
			j.addWarning(fmt.Sprintf("takedown %d %s", index+1, operator.OmittedFilesNotice))
		}
	}
}
