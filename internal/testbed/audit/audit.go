// Package audit checks the records of a run against Pollen's promises and the
// trade rule.
//
// Its evidence is the nodes' traces and what the test bed observed from outside:
// files, reports, HLS responses and the kernel's egress counters. It
// replays each trace event by event, across restarts, and imports none of the
// code that it checks. Each machine of a run is audited alone, and the results
// are merged.
package audit

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Check audits the records of one machine, which WriteRun and the members'
// traces left in directory. Call CheckWholeRun on the result of the whole run.
func Check(directory string) (Result, error) {
	run, err := readRun(directory)
	if err != nil {
		return Result{}, err
	}
	histories, err := replayMembers(directory, run)
	if err != nil {
		return Result{}, err
	}
	result := Result{RequireCompletion: run.RequireCompletion}
	if result.Live, err = ReadPublications(directory); err != nil {
		return Result{}, err
	}
	if len(result.Live)+len(run.Stream.SegmentHashes) > 0 {
		result.CountEvidence(PublishedSegments, len(result.Live))
	}
	result.Merge(run.Observed)
	for _, member := range run.Members {
		if history := histories[member.ID]; history != nil {
			history.checkExcesses(histories)
			history.checkTransfers(histories)
			result.Merge(history.result)
		}
	}
	for _, origin := range run.Origins {
		result.Merge(checkBudget(origin))
	}
	if run.Servers.Name != "" {
		result.Merge(checkBudget(run.Servers))
	}
	rescue, err := checkRescue(directory, run)
	result.Merge(rescue)
	return result, err
}

// replayMembers replays the trace of each honest member, on all cores.
func replayMembers(directory string, run *Run) (historyMap, error) {
	histories := historyMap{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, member := range run.Members {
		if slices.Contains(run.Misbehaving, member.ID) {
			continue
		}
		history := newHistory(run, member)
		histories[member.ID] = history
		group.Go(func() error { return history.replayTrace(MemberDirectory(directory, member.ID)) })
	}
	return histories, group.Wait()
}
