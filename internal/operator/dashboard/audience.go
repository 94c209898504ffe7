package dashboard

import (
	"cmp"
	"math"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// deadlineAudience has the members that a pack was for at its deadline. Later changes do not affect the verdict.
type deadlineAudience struct {
	Deadline int64  `cbor:"1,keyasint"`
	Group    string `cbor:"2,keyasint,omitempty"`
	// Members has only the fields that describe members.
	Members catalog.Catalog `cbor:"3,keyasint"`
	// SeenTime is a time at which Members existed. It is nil if only their signer has dated them.
	SeenTime *observationTime `cbor:"4,keyasint,omitempty"`
}

func newDeadlineAudience(deadline int64, signed catalog.DeadlineAudience, seenTime *observationTime) deadlineAudience {
	members := catalog.Catalog{MemberCount: signed.MemberCount, Revoked: signed.Revoked, LaterRanges: signed.LaterRanges, MemberChangeTime: signed.MemberChangeTime}
	if signed.Group != "" {
		members.Groups = map[string]catalog.MemberSet{signed.Group: signed.GroupMembers}
	}
	return deadlineAudience{deadline, signed.Group, members, seenTime}
}

// findChangeTime returns the Unix time since which a has its members, or 0 if that is unknown. The signer's clock may have been ahead.
func (a deadlineAudience) findChangeTime() int64 {
	if a.SeenTime == nil {
		return a.Members.MemberChangeTime
	}
	return min(cmp.Or(a.Members.MemberChangeTime, math.MaxInt64), a.SeenTime.Milli/1000)
}

func (a deadlineAudience) hasMembers() bool {
	memberCount, _ := a.applyTo(Job{}).countAudience()
	return memberCount > 0
}

// recordAudienceLocked keeps the last audience from before the deadline that it has seen or that job.Catalog records,
// or else the first that it sees after the deadline. catalogTime is a Unix time at which job.Catalog existed.
func (d *Dashboard) recordAudienceLocked(job *Job, catalogTime int64) {
	deadline, known, seenTime := job.Deadline.Unix(), d.audiences[job.Pack.Key], d.readObservationTime()
	seenTime.Milli, seenTime.OriginalMilli = catalogTime*1000, catalogTime*1000
	if signed, exists := job.Catalog.FindDeadlineAudience(job.Pack.Key, deadline); exists {
		recorded, knownTime := newDeadlineAudience(deadline, signed, nil), known.findChangeTime()
		// After a recovery, the catalog may lack a change that known has.
		if recorded.hasMembers() && (known.Deadline != deadline || knownTime > deadline || knownTime < signed.MemberChangeTime) {
			known = recorded
		}
	}
	current := newDeadlineAudience(deadline, job.Catalog.DescribeAudience(job.Pack.Group), &seenTime)
	if current.findChangeTime() <= deadline || known.Deadline != deadline || !known.hasMembers() {
		known = current
	}
	d.audiences[job.Pack.Key] = known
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
