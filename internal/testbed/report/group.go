package report

import (
	"math"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
)

const (
	// feasibleMargin is the multiple of its bound that must fit in a member's
	// online time for the member to count as feasible.
	feasibleMargin = 1.25
	// capableMargin is the multiple of the bitrate that a viewer's link must
	// carry for the viewer to count in on_time_share.
	capableMargin = 1.5
	// promisedFeasibleShare is the share of feasible members from which the
	// promise of 90% completion applies to a scenario.
	promisedFeasibleShare = 0.92
)

// PackFigures summarizes the pack for a group of members.
type PackFigures struct {
	CompleteShare         statistics.Figure `json:"complete_share"`
	FeasibleMembers       int               `json:"feasible_members"`
	FeasibleCompleteShare statistics.Figure `json:"feasible_complete_share"`
	// Stretch covers feasible members and is infinite for an unfinished one.
	StretchP50 statistics.Figure `json:"stretch_p50"`
	StretchP90 statistics.Figure `json:"stretch_p90"`
	StretchP99 statistics.Figure `json:"stretch_p99"`
	// Completion is measured from the start of the run and covers all members.
	CompletionSecondsP50 statistics.Figure `json:"completion_seconds_p50"`
	CompletionSecondsP90 statistics.Figure `json:"completion_seconds_p90"`
	CompletionSecondsP99 statistics.Figure `json:"completion_seconds_p99"`
	// StrandedProgressP50 covers the feasible members that did not finish.
	StrandedProgressP50 statistics.Figure `json:"stranded_progress_p50"`
	// The median share of held bytes that is in whole files, on first holding 50% and 80% of the pack.
	WholeFileShareAt50 statistics.Figure `json:"whole_file_share_at_50"`
	WholeFileShareAt80 statistics.Figure `json:"whole_file_share_at_80"`
	// The payload that a member received from each source, in packs.
	FromPeersMean  statistics.Figure `json:"from_peers_mean"`
	FromPeersMax   statistics.Figure `json:"from_peers_max"`
	FromOriginMean statistics.Figure `json:"from_origin_mean"`
	*EditionFigures
	// OrderedFilesShare holds every file of the operator's order at the deadline. It is nil without an order.
	OrderedFilesShare *statistics.Figure `json:"ordered_files_share,omitempty"`
}

// Group summarizes a set of members. A pointer is nil if the scenario has no
// such content.
type Group struct {
	Name    string `json:"name,omitempty"`
	Members int    `json:"members"`
	*PackFigures
	*LiveFigures
}

// summarizeGroup covers the members that include accepts. outcomes is indexed
// like plan.Members.
func summarizeGroup(name string, plan *scenario.Plan, outcomes []Outcome, include func(*scenario.Member) bool) Group {
	var selected []*Outcome
	for index := range plan.Members {
		if include(&plan.Members[index]) {
			selected = append(selected, &outcomes[index])
		}
	}
	group := Group{Name: name, Members: len(selected)}
	if plan.Scenario.HasPack() {
		group.PackFigures = summarizePack(plan, selected)
	}
	if plan.Scenario.HasLive() {
		group.LiveFigures = summarizeLive(plan, selected)
	}
	return group
}

func isFeasible(plan *scenario.Plan, member *scenario.Member, interruptions []scenario.Interval) bool {
	return plan.Bound(member).Seconds()*feasibleMargin <= member.OnlineTime(plan.Deadline(), interruptions...).Seconds()
}

// IsCompletionPromised reports whether the completion promise applies to plan:
// its scenario requires it, or enough honest members are feasible.
func IsCompletionPromised(plan *scenario.Plan) bool {
	var honestCount, feasibleCount int
	for index := range plan.Members {
		if member := &plan.Members[index]; isHonest(member) {
			honestCount++
			if isFeasible(plan, member, nil) {
				feasibleCount++
			}
		}
	}
	return plan.Scenario.HasPack() && (plan.Scenario.RequireCompletion || computeRatio(feasibleCount, honestCount) >= promisedFeasibleShare)
}

// CountCompletions returns the number of honest members among outcomes, and how
// many of them were complete by the deadline.
func CountCompletions(plan *scenario.Plan, outcomes []Outcome) (honestCount, completeCount int) {
	for index := range outcomes {
		if outcome := &outcomes[index]; isHonest(&plan.Members[outcome.Member]) {
			honestCount++
			if outcome.isCompleteBy(plan.Deadline()) {
				completeCount++
			}
		}
	}
	return honestCount, completeCount
}

func (o *Outcome) isCompleteBy(deadline time.Duration) bool {
	return o.Complete && o.Completion <= deadline
}

func summarizePack(plan *scenario.Plan, outcomes []*Outcome) *PackFigures {
	var completions, stretches, strandedProgress []float64
	var completeCount int
	var peerBytes, maxPeerBytes, originBytes int64
	for _, outcome := range outcomes {
		member := &plan.Members[outcome.Member]
		bound := plan.Bound(member).Seconds()
		isComplete := outcome.isCompleteBy(plan.Deadline())
		completion, stretch := math.Inf(1), math.Inf(1)
		if isComplete {
			completeCount++
			completion = outcome.Completion.Seconds()
			stretch = member.OnlineTime(outcome.Completion, outcome.Interruptions...).Seconds() / bound
		}
		completions = append(completions, completion)
		if isFeasible(plan, member, outcome.Interruptions) {
			stretches = append(stretches, stretch)
			if !isComplete {
				strandedProgress = append(strandedProgress, outcome.Progress)
			}
		}
		peerBytes += outcome.PeerBytes
		maxPeerBytes = max(maxPeerBytes, outcome.PeerBytes)
		originBytes += outcome.OriginBytes
	}
	packSize := float64(plan.Scenario.Pack.Size)
	return &PackFigures{
		EditionFigures:        summarizeEdition(plan, outcomes),
		OrderedFilesShare:     computeOrderedFilesShare(plan, outcomes),
		CompleteShare:         computeRatio(completeCount, len(outcomes)),
		FeasibleMembers:       len(stretches),
		FeasibleCompleteShare: computeRatio(len(stretches)-len(strandedProgress), len(stretches)),
		StretchP50:            statistics.Percentile(stretches, 50),
		StretchP90:            statistics.Percentile(stretches, 90),
		StretchP99:            statistics.Percentile(stretches, 99),
		CompletionSecondsP50:  statistics.Percentile(completions, 50),
		CompletionSecondsP90:  statistics.Percentile(completions, 90),
		CompletionSecondsP99:  statistics.Percentile(completions, 99),
		WholeFileShareAt50:    computeWholeFileShare(outcomes, 0),
		WholeFileShareAt80:    computeWholeFileShare(outcomes, 1),
		StrandedProgressP50:   statistics.Percentile(strandedProgress, 50),
		FromPeersMean:         computeRatio(float64(peerBytes), packSize*float64(len(outcomes))),
		FromPeersMax:          computeRatio(float64(maxPeerBytes), packSize),
		FromOriginMean:        computeRatio(float64(originBytes), packSize*float64(len(outcomes))),
	}
}
