package dashboard

import (
	"pollen/internal/protocol/catalog"
)

// deadlineAudience has the members that a pack was for at its deadline. Later changes do not affect the verdict.
type deadlineAudience struct {
	Deadline int64  `cbor:"1,keyasint"`
	Group    string `cbor:"2,keyasint,omitempty"`
	// Members has only the fields that describe members.
	Members catalog.Catalog `cbor:"3,keyasint"`
}

// recordAudienceLocked keeps the first audience that it sees after the deadline, if it has none from before.
// catalogTime is a Unix time at which job.Catalog existed.
func (d *Dashboard) recordAudienceLocked(job *Job, catalogTime int64) {
	deadline, current := job.Deadline.Unix(), job.Catalog
	if known := d.audiences[job.Pack.Key]; catalogTime > deadline && known.Deadline == deadline {
		if memberCount, _ := known.applyTo(*job).countAudience(); memberCount > 0 {
			return
		}
	}
	members := catalog.Catalog{MemberCount: current.MemberCount, Revoked: current.Revoked, LaterRanges: current.LaterRanges}
	if group := job.Pack.Group; group != "" {
		members.Groups = map[string]catalog.MemberSet{group: current.Groups[group]}
	}
	d.audiences[job.Pack.Key] = deadlineAudience{deadline, job.Pack.Group, members}
}

func (a deadlineAudience) applyTo(job Job) *Job {
	job.Catalog, job.Pack.Group = &a.Members, a.Group
	return &job
}

// countDeadlineAudienceLocked counts the audience of a passed deadline, and those of it that had the pack then.
func (d *Dashboard) countDeadlineAudienceLocked(current *Job) (memberCount int, onTimeCount int64, isCorrected bool) {
	job := d.audiences[current.Pack.Key].applyTo(*current)
	memberCount, _ = job.countAudience()
	if onTimeCount, isCorrected = d.outcomes.countOnTime(job); isCorrected && d.observations.findPostdatedContent(job) == 0 {
		return memberCount, onTimeCount, true
	}
	onTimeCount = 0
	for member, record := range d.members {
		onTimeCount += int64(countIf(job.isCounted(member) && record.hadContentAt(job.Pack.Key, job.Content, job.Deadline.Unix())))
	}
	return memberCount, onTimeCount, false
}
