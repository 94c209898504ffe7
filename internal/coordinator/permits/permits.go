// Package permits decides which members of one coordinator may start a new build, and when failures halt its rollout.
//
// For each platform, failureLimit members try the build first, and each success admits growthFactor more at a time.
// So at most failureLimit members run a build that never starts, plus those whose permits have timed out.
// Every outcome is a member's unverified claim, and each member counts once.
//
// The package does no I/O and stores nothing, because members repeat their outcomes in every report. A Table is not safe for concurrent use.
package permits

import (
	"maps"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/wire"
)

const (
	// failureLimit failures halt a platform, if they are also over 1/failureShareDivisor of its outcomes.
	failureLimit        = 3
	failureShareDivisor = 10
	growthFactor        = 3
	// permitTimeout frees the slot of a member that has gone, or defers its restart.
	permitTimeout = 2 * time.Minute
)

type outcome uint8

const (
	outcomePending outcome = iota // The member has a permit.
	outcomeStarted
	outcomeFailed
)

type memberRecord struct {
	platform *platformTrial
	outcome  outcome
}

type platformTrial struct {
	counts [outcomeFailed + 1]int
	// openPermits has the expiry of each permit that takes a slot. nextSweep is when the expired ones are next removed.
	openPermits map[identity.MemberID]time.Time
	nextSweep   time.Time
}

// Table has the outcomes of one version. Its zero value has no rollout.
type Table struct {
	rollout   *release.Rollout
	platforms map[string]*platformTrial
	members   map[identity.MemberID]memberRecord
}

// SetRollout keeps the outcomes unless the version has changed or the member is revoked. rollout may be nil.
func (t *Table) SetRollout(rollout *release.Rollout, isRevoked func(identity.MemberID) bool) {
	if rollout == nil || t.rollout == nil || rollout.Version() != t.rollout.Version() {
		t.platforms, t.members = map[string]*platformTrial{}, map[identity.MemberID]memberRecord{}
	}
	t.rollout = rollout
	for _, offer := range rollout.ListOffers() {
		if t.platforms[offer.Build.Platform] == nil {
			t.platforms[offer.Build.Platform] = &platformTrial{openPermits: map[identity.MemberID]time.Time{}}
		}
	}
	for member := range t.members {
		if isRevoked(member) {
			t.removeMember(member)
		}
	}
}

func (t *Table) removeMember(member identity.MemberID) {
	if record, exists := t.members[member]; exists {
		record.platform.counts[record.outcome]--
		delete(record.platform.openPermits, member)
		delete(t.members, member)
	}
}

func (t *Table) putMember(member identity.MemberID, record memberRecord) {
	t.removeMember(member)
	t.members[member] = record
	record.platform.counts[record.outcome]++
}

// RecordState takes what member says about itself. Only a member in the operator's share can have failed.
func (t *Table) RecordState(member identity.MemberID, clientVersion string, state wire.UpdateState) {
	switch platform := t.platforms[state.Platform]; {
	case platform == nil:
	case clientVersion == string(t.rollout.Version()):
		t.putMember(member, memberRecord{platform, outcomeStarted})
	case state.FailedVersion == string(t.rollout.Version()) && t.rollout.IncludesMember(member):
		t.putMember(member, memberRecord{platform, outcomeFailed})
	}
}

// AnswerQuery records the state in query, and returns the decisions of a wire.UpdateAnswer.
func (t *Table) AnswerQuery(now time.Time, member identity.MemberID, query *wire.UpdateQuery) (isHalted, hasPermit bool) {
	t.RecordState(member, query.ClientVersion, query.State)
	platform := t.platforms[query.State.Platform]
	if platform == nil {
		return false, false
	}
	startedCount := platform.counts[outcomeStarted]
	failedCount := max(platform.counts[outcomeFailed]-int(min(t.rollout.IgnoredFailureCount, 1<<30)), 0)
	if failedCount >= failureLimit && failedCount*failureShareDivisor > failedCount+startedCount {
		return true, false
	}
	if query.State.Phase != wire.UpdateAwaitingPermit || query.RolloutTime != t.rollout.Time || !t.rollout.IncludesMember(member) {
		return false, false
	}
	// A member takes a slot only once, so none can delay the others for more than one timeout.
	if _, isKnown := t.members[member]; isKnown {
		return false, true
	}
	if platform.countOpenPermits(now) >= failureLimit-failedCount+growthFactor*startedCount {
		return false, false
	}
	t.putMember(member, memberRecord{platform, outcomePending})
	platform.openPermits[member] = now.Add(permitTimeout)
	return false, true
}

func (p *platformTrial) countOpenPermits(now time.Time) int {
	if !now.Before(p.nextSweep) {
		maps.DeleteFunc(p.openPermits, func(_ identity.MemberID, expiry time.Time) bool { return !now.Before(expiry) })
		p.nextSweep = now.Add(time.Second)
	}
	return len(p.openPermits)
}
