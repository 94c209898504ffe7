package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/wire"
)

// Members can state any version, so a Summary has only the maxListedVersionCount most frequent, and the offered one.
const (
	maxListedVersionCount = 16
	maxListedFailureCount = 5
)

// VersionSummary counts the unrevoked members that run one version of Pollen, and those that have failed to start it.
type VersionSummary struct {
	Version      string `json:"version"`
	MemberCount  int    `json:"member_count"`
	FailureCount int    `json:"failure_count"`
	// Failures has those of the lowest member numbers.
	Failures []StartFailure `json:"failures,omitempty"`
}

// StartFailure is one member's unverified account of a failed first start.
type StartFailure struct {
	Member   identity.MemberID `json:"member"`
	Platform string            `json:"platform"`
	Cause    string            `json:"cause"`
}

// RolloutSummary describes the release that the operator offers.
type RolloutSummary struct {
	Version string `json:"version"`
	Percent uint8  `json:"percent"`
	// PhaseCounts has the members that know of Version, by the name of their last wire.UpdatePhase.
	PhaseCounts map[string]int `json:"phase_counts"`
}

// versionTally is the part of a tally that concerns programs.
type versionTally struct {
	running  counter[string]
	phases   counter[string]
	failures map[string][]StartFailure // by version
}

func (t *versionTally) addMember(member identity.MemberID, record *memberRecord, rollout *release.Rollout) {
	t.running.addKey(record.getClientVersion())
	state := record.Report.Update
	if state == nil {
		return
	}
	if rollout != nil && state.Version == string(rollout.Version()) {
		t.phases.addKey(state.Phase.String())
	}
	if state.FailedVersion != "" && clientVersionPattern.MatchString(state.FailedVersion) {
		if t.failures == nil {
			t.failures = map[string][]StartFailure{}
		}
		t.failures[state.FailedVersion] = append(t.failures[state.FailedVersion], StartFailure{member, state.Platform, state.FailureCause})
	}
}

// addVersions sets Versions and Rollout.
func (s *Summary) addVersions(tallies []*tally) {
	running, phases, failures, offeredVersion := map[string]int{}, map[string]int{}, map[string][]StartFailure{}, ""
	if rollout := s.Catalog.GetRollout(); rollout != nil {
		offeredVersion = string(rollout.Version())
		s.Rollout, running[offeredVersion] = &RolloutSummary{offeredVersion, rollout.Percent, phases}, 0
	}
	for _, counted := range tallies {
		counted.versions.running.addTo(running)
		counted.versions.phases.addTo(phases)
		for version, listed := range counted.versions.failures {
			failures[version] = append(failures[version], listed...)
			running[version] += 0
		}
	}
	versions := slices.SortedFunc(maps.Keys(running), func(left, right string) int {
		return cmp.Or(countIf(right == offeredVersion)-countIf(left == offeredVersion),
			running[right]+len(failures[right])-running[left]-len(failures[left]), cmp.Compare(left, right))
	})
	s.Versions = []VersionSummary{}
	for _, version := range versions[:min(len(versions), maxListedVersionCount)] {
		listed := failures[version]
		slices.SortFunc(listed, func(left, right StartFailure) int { return cmp.Compare(left.Member, right.Member) })
		s.Versions = append(s.Versions, VersionSummary{version, running[version], len(listed), listed[:min(len(listed), maxListedFailureCount)]})
	}
}

// describeRolloutFault returns "" unless a running rollout has failures or refusals. The text has no count, so that a webhook sends it once.
func (s *Summary) describeRolloutFault() string {
	switch rollout := s.Rollout; {
	case rollout == nil || rollout.Percent == 0:
		return ""
	case s.Versions[0].FailureCount > 0 && rollout.PhaseCounts[wire.UpdateHalted.String()] > 0:
		return fmt.Sprintf(`failed first starts have halted the rollout of version %s; publish a higher version, or see "pollen update share --help"`, rollout.Version)
	case s.Versions[0].FailureCount > s.Versions[0].MemberCount/10:
		return fmt.Sprintf("version %s has failed its first start on some members; the dashboard lists the causes", rollout.Version)
	case rollout.PhaseCounts[wire.UpdateRefused.String()] > s.Versions[0].MemberCount:
		return fmt.Sprintf("members refuse version %s, because their programs have another release key or none", rollout.Version)
	}
	return ""
}

// applyUpdateRowLocked takes the program and its update from a member of another wire version, unless a later report is known.
func (d *Dashboard) applyUpdateRowLocked(row wire.UpdateRow, now time.Time) {
	known := d.records.getValue(row.Member)
	if row.Query.Validate() != nil || known != nil && known.ReportedMilli > now.Add(-row.Age).UnixMilli() {
		return
	}
	record := d.replaceRecordLocked(row.Member, known)
	record.Report.ClientVersion, record.Report.Update = row.Query.ClientVersion, &row.Query.State
	record.deriveFields(now.Unix())
}

func (t *metricsText) addVersions(summary *Summary) {
	failureCounts := map[string]int{}
	for _, version := range summary.Versions {
		failureCounts[version.Version] = version.FailureCount
	}
	t.addFamily("update_failures", "Members that have failed to start a version.", "version", failureCounts)
	t.addFamily("members_by_update", "Members by the phase of their update.", "phase", cmp.Or(summary.Rollout, &RolloutSummary{}).PhaseCounts)
}
