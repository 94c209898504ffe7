package dashboard

import (
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// deadlineAudience has the members that a pack was for at its deadline. Later changes do not affect the verdict.
type deadlineAudience struct {
	Deadline int64  `cbor:"1,keyasint"`
	Group    string `cbor:"2,keyasint,omitempty"`
	// Members has only the fields that describe members.
	Members catalog.Catalog `cbor:"3,keyasint"`
}

// recordAudienceLocked keeps the first audience that it sees after the deadline, if it has none from before.
// A catalog whose members last changed before the deadline replaces either. catalogTime is a Unix time at which job.Catalog existed.
func (d *Dashboard) recordAudienceLocked(job *Job, catalogTime int64) {
	deadline, current := job.Deadline.Unix(), job.Catalog
	if current.MemberChangeTime != 0 {
		catalogTime = min(catalogTime, current.MemberChangeTime)
	}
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

// loadReplacements returns nil if no replacement can affect the verdict on job at the Unix time now.
func (d *Dashboard) loadReplacements(job *Job, now int64) map[identity.MemberID]identity.MemberID {
	if d.config.LoadReplacements == nil || now <= job.Deadline.Unix() || len(job.Catalog.Revoked) == 0 {
		return nil
	}
	replacements, err := d.config.LoadReplacements()
	if err != nil {
		job.addWarning("the verdict omits completions that only a replacement has reported: " + err.Error())
	}
	return replacements
}

// countDeadlineAudienceLocked counts the audience of a passed deadline, and those of it that had the pack then.
// A later replacement that continues in a member's directories may be the first to report that.
func (d *Dashboard) countDeadlineAudienceLocked(current *Job, replacements map[identity.MemberID]identity.MemberID) (memberCount int, onTimeCount int64, isCorrected bool) {
	job := d.audiences[current.Pack.Key].applyTo(*current)
	memberCount, _ = job.countAudience()
	outcome := d.outcomes[job.Pack.Key]
	onTimeCount, isCorrected = d.outcomes.countOnTime(job)
	isOnTime := func(member identity.MemberID) bool { return outcome.OnTime[member] }
	if isCorrected = isCorrected && d.observations.findPostdatedContent(job) == 0; !isCorrected {
		isOnTime = func(member identity.MemberID) bool {
			record := d.members[member]
			return record != nil && record.hadContentAt(job.Pack.Key, job.Content, job.Deadline.Unix())
		}
		onTimeCount = 0
		for member := range d.members {
			onTimeCount += int64(countIf(job.isCounted(member) && isOnTime(member)))
		}
	}
	for member, successor := range replacements {
		if record := d.members[member]; !job.isCounted(member) || isOnTime(member) || record != nil && record.conclusiveTime > job.Deadline.Unix() {
			continue
		}
		for stepCount := 0; successor != 0 && !isOnTime(successor) && stepCount < len(replacements); stepCount++ {
			successor = replacements[successor]
		}
		onTimeCount += int64(countIf(isOnTime(successor) && !job.isCounted(successor)))
	}
	return memberCount, onTimeCount, isCorrected
}
