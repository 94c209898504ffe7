// Package lab runs a scenario with real processes, sockets and disks, on one
// Linux machine or on many.
//
// Every machine derives the plan, the keys and the pack from the scenario's
// seed, so machines exchange nothing but the swarm's own traffic. Each one
// measures its nodes from outside (kernel counters, files, "pollen status", the
// coordinators' status rows, HLS responses), audits their traces and produces a
// Result. Merge combines the results.
package lab

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/lab/network"
	"pollen/internal/testbed/report"
)

const resultFormat = 1

// RunIdentity is the same on every machine of one run.
type RunIdentity struct {
	Format         int    `json:"format"`
	ScenarioDigest string `json:"scenario_digest"`
	// StartTime is in nanoseconds since the Unix epoch.
	StartTime    int64 `json:"start_time"`
	MachineCount int   `json:"machine_count"`
}

// Result is one machine's part of a run: about 400 bytes of JSON per member.
type Result struct {
	RunIdentity
	Machine      int                 `json:"machine"`
	Measurements report.Measurements `json:"measurements"`
	Audit        audit.Result        `json:"audit"`
	// MaxClockOffset is the largest measured difference from the clock of the feed's machine,
	// and MaxClockError the most by which a measurement can be wrong.
	MaxClockOffset time.Duration `json:"max_clock_offset,omitempty"`
	MaxClockError  time.Duration `json:"max_clock_error,omitempty"`
}

// Merge combines one result per machine and concludes the audit. lossTimes
// gives the time from which the members of a lost machine count as offline.
// Only such a machine may lack a result, which makes all its members incomplete.
func Merge(plan *scenario.Plan, results []*Result, lossTimes map[int]time.Duration) (*report.Measurements, error) {
	if err := checkResults(plan, results, lossTimes); err != nil {
		return nil, err
	}
	measurements := &report.Measurements{Mode: report.ModeReal}
	var verdict audit.Result
	for _, result := range results {
		measurements.Merge(&result.Measurements)
		verdict.Merge(result.Audit)
	}
	addMachineDetails(measurements, plan, results)
	measurements.Outcomes = measurements.IndexOutcomes(len(plan.Members))
	_, memberMachines := network.SplitMachines(plan.Scenario, results[0].MachineCount)
	applyMachineLosses(measurements.Outcomes, memberMachines, lossTimes)
	// The machines' audits know neither the loss times nor the members without a result.
	honestCount, completeCount := report.CountCompletions(plan, measurements.Outcomes)
	verdict.MemberCount, verdict.CompleteCount = honestCount, min(verdict.CompleteCount, completeCount)
	if plan.Scenario.HasLive() && !hasServerResult(plan, results, countServers(plan.Scenario)) {
		verdict.AddViolation(audit.MissingEvidence, "the feed's machine has no result, so no deadline is known")
		verdict.Live = nil
	}
	countLateChunks(measurements.Outcomes, verdict.Live)
	verdict.CheckWholeRun()
	checkShares(plan, report.Summarize(plan, measurements), &verdict)
	addReleaseDetails(measurements, plan, &verdict)
	addViewingDetails(measurements)
	addVerdict(measurements, &verdict)
	addUnevenDetails(measurements, plan, &verdict)
	return measurements, nil
}

// countServers returns the number of origins and coordinators. The feed's index follows theirs.
func countServers(s *scenario.Scenario) int { return s.Origin.Count + s.Coordinators }

// hasServerResult reports whether results include the machine of the server at serverIndex.
func hasServerResult(plan *scenario.Plan, results []*Result, serverIndex int) bool {
	machines, _ := network.SplitMachines(plan.Scenario, results[0].MachineCount)
	return slices.ContainsFunc(results, func(result *Result) bool { return result.Machine == machines.FindMachine(serverIndex) })
}

// addMachineDetails states what the figures lack, and how exactly the clocks are known.
func addMachineDetails(measurements *report.Measurements, plan *scenario.Plan, results []*Result) {
	if missingCount := results[0].MachineCount - len(results); missingCount > 0 {
		measurements.AddDetail("machines_without_result", float64(missingCount))
	}
	for index := range countServers(plan.Scenario) {
		if !hasServerResult(plan, results, index) {
			measurements.AddDetail("servers_without_result", 1)
		}
	}
	var maxOffset, maxError time.Duration
	for _, result := range results {
		maxOffset, maxError = max(maxOffset, result.MaxClockOffset), max(maxError, result.MaxClockError)
	}
	if maxError > 0 {
		measurements.AddDetail("max_clock_offset_ms", 1000*maxOffset.Seconds())
		measurements.AddDetail("max_clock_error_ms", 1000*maxError.Seconds())
	}
}

// checkShares fails a run that kept its promises only by delivering too little.
// A share of no members is NaN, which is below no limit.
func checkShares(plan *scenario.Plan, summary *report.Summary, verdict *audit.Result) {
	if pack := summary.PackFigures; pack != nil && !verdict.RequireCompletion && pack.FeasibleCompleteShare < audit.PromisedCompleteShare {
		verdict.AddViolation(audit.Completion, "%.1f%% of the %d feasible members were complete by the deadline, expected at least %.0f%%",
			100*pack.FeasibleCompleteShare, pack.FeasibleMembers, 100*audit.PromisedCompleteShare)
	}
	if live, limit := summary.LiveFigures, plan.Scenario.Live.MinOnTimeShare; live != nil && float64(live.OnTimeShare) < limit {
		verdict.AddViolation(audit.LiveOrder, "on_time_share is %.3f, below live.min_on_time_share of %v", live.OnTimeShare, limit)
	}
}

// checkResults requires every machine of one run of plan to appear exactly once.
func checkResults(plan *scenario.Plan, results []*Result, lossTimes map[int]time.Duration) error {
	if len(results) == 0 {
		return errors.New("there are no results to merge")
	}
	expected := results[0].RunIdentity
	expected.Format, expected.ScenarioDigest = resultFormat, plan.Scenario.Digest()
	hasResult := make(map[int]bool)
	for _, result := range results {
		isUnknown := func(outcome report.Outcome) bool { return outcome.Member < 0 || outcome.Member >= len(plan.Members) }
		if result.RunIdentity != expected || slices.ContainsFunc(result.Measurements.Outcomes, isUnknown) {
			return fmt.Errorf("the result of machine %d is from another run, scenario, seed or override: %+v, expected %+v",
				result.Machine, result.RunIdentity, expected)
		}
		if hasResult[result.Machine] {
			return fmt.Errorf("machine %d has two results", result.Machine)
		}
		hasResult[result.Machine] = true
	}
	var missing []error
	for machine := range expected.MachineCount {
		if _, isLost := lossTimes[machine]; !hasResult[machine] && !isLost {
			missing = append(missing, fmt.Errorf("machine %d of %d has no result and is not declared lost", machine, expected.MachineCount))
		}
	}
	for machine := range lossTimes {
		if machine < 0 || machine >= expected.MachineCount {
			return fmt.Errorf("lost machine %d is not from 0 to %d", machine, expected.MachineCount-1)
		}
	}
	return errors.Join(missing...)
}

// applyMachineLosses makes each member of a lost machine offline from the time
// of the loss. outcomes is indexed like Plan.Members.
func applyMachineLosses(outcomes []report.Outcome, machines network.MachineRange, lossTimes map[int]time.Duration) {
	for index := range outcomes {
		if lossTime, isLost := lossTimes[machines.FindMachine(index)]; isLost {
			outcome := &outcomes[index]
			outcome.Interruptions = append(outcome.Interruptions, scenario.Interval{Start: lossTime, End: scenario.Never})
			outcome.Complete = outcome.Complete && outcome.Completion <= lossTime
		}
	}
}

// countLateChunks corrects the machines' counts, in which every played chunk is
// on time. The evidence names only the last viewer of each chunk.
func countLateChunks(outcomes []report.Outcome, evidence audit.LiveEvidence) {
	lateCounts := make(map[int]int)
	for _, segment := range evidence {
		if segment.LastPlayed > segment.Deadline {
			lateCounts[int(segment.LastViewer)-1]++
		}
	}
	for index := range outcomes {
		playback := &outcomes[index].Playback
		playback.LatePlayed = lateCounts[index]
		withdrawnCount := min(playback.LatePlayed, playback.OnTime)
		playback.OnTime -= withdrawnCount
		playback.Missed += withdrawnCount
	}
}

func addVerdict(measurements *report.Measurements, verdict *audit.Result) {
	added := report.Measurements{
		MaxPairImbalance: verdict.MaxPairImbalance,
		ViolationCount:   verdict.ViolationCount(),
		Details: map[string]float64{
			"audited_events":    float64(verdict.EventCount),
			"audited_transfers": float64(verdict.GivenCount),
			"max_budget_share":  verdict.MaxBudgetShare,
			"residual_excesses": float64(verdict.ResidualExcessCount),
		},
	}
	for kind, count := range verdict.EvidenceCounts {
		added.AddDetail(string(kind), float64(count))
	}
	for _, rule := range slices.Sorted(maps.Keys(verdict.Violations)) {
		for _, example := range verdict.Violations[rule].Examples {
			added.Violations = append(added.Violations, fmt.Sprintf("%s: %s", rule, example))
		}
	}
	measurements.Merge(&added)
}
