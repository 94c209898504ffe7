package dashboard

import (
	"cmp"
	"slices"

	"pollen/internal/operator/packhistory"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// verdictTerms gives the outcome of each person that a pack may have been for, by their newest invitation.
type verdictTerms struct {
	judge
	// before is the audience before the deadline, and those who may have joined it and left again between Before and After.
	before catalog.MemberSet
	// linked has the members that have replaced another or were replaced, and linkedOutcomes the persons among them.
	linked         catalog.MemberSet
	linkedOutcomes map[identity.MemberID]Outcome
	// lacksReplacements means that any person may have been on time under an earlier invitation.
	lacksReplacements bool
}

// takeJudgeLocked returns false until the deadline of job has passed. The result shares nothing that may change.
func (d *Dashboard) takeJudgeLocked(job *Job, now int64) (_ judge, isPassed bool) {
	record := d.state.Deadlines[job.Pack.Key]
	if now <= job.Deadline.Unix() || record == nil || record.Deadline != job.Deadline.Unix() {
		return judge{}, false
	}
	j := judge{deadlineRecord: new(*record), key: job.Pack.Key, isKnown: record.isKnown(), isOpen: record.After == nil, mayLackCatalog: job.MayLackCatalog}
	if j.After = cmp.Or(j.After, j.latest); !j.isKnown {
		return j, true
	}
	covered, startTime := &d.state.Coverage, d.state.FirstStartTime
	j.gaps, j.outages = covered.listGaps(), slices.Concat(covered.Outages, covered.Isolations)
	if startTime > record.Deadline || covered.FirstReceiptTime != 0 && covered.FirstReceiptTime < startTime { // An unknown server has had members.
		j.gaps.addRange(0, startTime)
	}
	return j, true
}

// addRequirements completes the result of takeJudgeLocked with what follows from the files of its terms.
func (d *Dashboard) addRequirements(j judge, job *Job, takedowns *takedownRecords) judge {
	if !j.isKnown {
		return j
	}
	j.hasSameTakedowns, j.findCover = j.Before.hasSameTakedowns(j.After), takedowns.compareTakedowns(j.After.listTakenDown())
	everyFile := &packhistory.Requirement{FileCount: 1, Bytes: job.PackBytes}
	if j.before, j.after = (requirement{j.Before, everyFile}), (requirement{j.After, everyFile}); j.IsConfirmed {
		j.before, j.after = d.findRequirement(j.Before), d.findRequirement(j.After)
		j.hasUnseenTerms = j.After.Sequence > j.Before.Sequence+1 && (j.Before.Content != j.After.Content || !j.hasSameTakedowns)
	}
	if j.before.FirstPossibleVersion == 0 && j.after.FirstPossibleVersion == 0 {
		j.startTime = j.VersionTime
	}
	return j
}

// newVerdictTerms takes the successor of each replaced member.
func newVerdictTerms(j judge, records recordTable, replacements map[identity.MemberID]identity.MemberID) *verdictTerms {
	before := cmp.Or(j.Before, j.After)
	t := &verdictTerms{judge: j, before: before.Audience, linkedOutcomes: map[identity.MemberID]Outcome{}}
	if j.IsConfirmed && j.After.Sequence > before.Sequence+1 && j.After.GroupRevision != before.GroupRevision {
		t.before = catalog.UniteMembers(t.before, j.After.FormerAudience)
	}
	findPerson := func(member identity.MemberID) identity.MemberID {
		for stepCount := 0; replacements[member] != 0 && stepCount < len(replacements); stepCount++ {
			member = replacements[member]
		}
		return member
	}
	predecessors := map[identity.MemberID][]identity.MemberID{}
	for member, successor := range replacements {
		predecessors[successor], t.linked = append(predecessors[successor], member), append(t.linked, member, successor)
	}
	slices.Sort(t.linked)
	t.linked = slices.Compact(t.linked)
	wasInAudience := map[identity.MemberID]bool{}
	for _, member := range t.linked {
		if t.before.Contains(member) {
			t.linkedOutcomes[findPerson(member)], wasInAudience[findPerson(member)] = OutcomeUnknown, true
		}
	}
	for _, member := range slices.DeleteFunc(slices.Clone(t.linked), func(member identity.MemberID) bool { return !j.After.Audience.Contains(member) }) {
		person := findPerson(member)
		if t.linkedOutcomes[person] = OutcomeUnknown; j.isKnown && wasInAudience[person] {
			invitations := []identity.MemberID{member}
			for index := 0; index < len(invitations) && index <= len(replacements); index++ {
				invitations = append(invitations, predecessors[invitations[index]]...)
			}
			t.linkedOutcomes[person] = j.judgePerson(records, invitations)
		}
	}
	return t
}

// judgePerson returns the best outcome of invitations, of which the first has replaced the others. An invitation
// that has taken over the directory of another continues that one's history, as its next process would have.
func (j judge) judgePerson(records recordTable, invitations []identity.MemberID) Outcome {
	outcome, continuations := OutcomeLate, map[identity.MemberID]periodList{}
	for index, member := range invitations {
		record, continuation := records.getValue(member), continuations[member]
		periods := cmp.Or(record, &memberRecord{}).Periods.findList(j.key)
		for _, period := range periods {
			continuations[period.FormerMember] = append(continuations[period.FormerMember], period)
		}
		if j.findLastPunctualPeriod(continuation) >= 0 { // The directory was no longer its own at the deadline.
			continue
		}
		if last := len(periods) - 1; last >= 0 && len(continuation) > 0 && j.isContinuedBy(record, periods[last].Period, continuation[0].Period) {
			periods, record = slices.Concat(periods, continuation), new(*record)
			periods[last].IsContinued, record.Periods = true, record.Periods.replaceList(j.key, periods)
		}
		switch j.judgeInvitation(record, index > 0) {
		case OutcomeOnTime:
			return OutcomeOnTime
		case OutcomeUnknown:
			outcome = OutcomeUnknown
		}
	}
	return outcome
}

// isContinuedBy reports whether next, of another invitation, counts as the successor of last, the last period of record. A completion stands until a loss is reported.
func (j judge) isContinuedBy(record *memberRecord, last, next wire.Period) bool {
	if last.Content != 0 {
		return next.Content == 0
	}
	return !j.mayHaveFinishedUnheard(record, true, last.LastTime)
}

// judgeBlock sets the outcomes of the persons in the block at index, which has records.
func (t *verdictTerms) judgeBlock(index blockIndex, records *[blockSize]*memberRecord, outcomes *[blockSize]Outcome) {
	isBefore, isAfter, isLinked := convertToFlags(t.before, index), convertToFlags(t.After.Audience, index), convertToFlags(t.linked, index)
	for offset, record := range records {
		switch {
		case isLinked[offset]:
			outcomes[offset] = t.linkedOutcomes[index.getFirstMember()+identity.MemberID(offset)]
		case isBefore[offset] && isAfter[offset] && t.isKnown:
			outcomes[offset] = t.judgeInvitation(record, false)
		case isBefore[offset] || isAfter[offset]:
			outcomes[offset] = OutcomeUnknown
		}
		if t.lacksReplacements && outcomes[offset] == OutcomeLate {
			outcomes[offset] = OutcomeUnknown
		}
	}
}
