package audit

import (
	"fmt"
	"slices"

	"pollen/internal/protocol/identity"
)

// Rule names a promise, or another condition that every run must meet.
type Rule string

// The rules that a run can violate.
const (
	Integrity  Rule = "integrity"
	PairBound  Rule = "pair_bound"
	Budget     Rule = "budget"
	LiveOrder  Rule = "live_order"
	Completion Rule = "completion"
	TradeRule  Rule = "trade_rule"
	Exposure   Rule = "exposure"
	DonorCap   Rule = "donor_cap"
	Rescue     Rule = "rescue"
	Audience   Rule = "audience"
	// MissingEvidence means that a check had nothing to examine.
	MissingEvidence Rule = "missing_evidence"
)

// PromisedCompleteShare is the share of members in the completion promise.
const PromisedCompleteShare = 0.9

// maxExamplesPerRule is high enough that one check of a rule rarely hides the others in a small swarm.
const maxExamplesPerRule = 16

// Violations counts the violations of one rule and describes the first few.
type Violations struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Result is the outcome of an audit. The counts of what was checked tell an empty
// audit from a clean one.
type Result struct {
	Violations map[Rule]Violations `json:"violations,omitempty"`

	MemberCount int `json:"members"`
	EventCount  int `json:"events"`
	// GivenCount is the number of pieces sent from peer to peer, and
	// CrossCheckedCount how many of them were also found in the taker's trace.
	GivenCount        int `json:"pieces_given"`
	CrossCheckedCount int `json:"pieces_cross_checked"`
	SampleCount       int `json:"counter_samples"`
	// AssembledCount is the number of pieces that arrived in the fragments of entry swaps.
	AssembledCount int              `json:"pieces_assembled,omitempty"`
	EvidenceCounts map[Evidence]int `json:"evidence,omitempty"`
	// CompleteCount is the number of true reports of completion by the deadline.
	CompleteCount     int  `json:"complete_members"`
	RequireCompletion bool `json:"require_completion"`

	// MatchedBytes is the payload that members got from matched rescue.
	MatchedBytes int64 `json:"matched_rescue_bytes,omitempty"`

	// MaxPairImbalance is the highest balance by member, without any exemption.
	MaxPairImbalance int `json:"max_pair_imbalance"`
	// ResidualExcessCount is the number of transfers above the pair bound that the promise excludes.
	ResidualExcessCount int `json:"residual_excesses"`
	// ExtraPieceCounts has the extra pieces that honest donors gave, by recipient.
	ExtraPieceCounts map[identity.MemberID]int `json:"extra_pieces,omitempty"`
	// MaxDonorShare is the most that one donor gave as extra pieces, divided by the size of the pack.
	MaxDonorShare float64 `json:"max_donor_share"`
	// MaxBudgetShare is the highest egress in any window divided by its budget.
	MaxBudgetShare float64 `json:"max_budget_share"`

	// These are consumed by CheckWholeRun.
	Live LiveEvidence `json:"live,omitempty"`
	// ReportedCompletions says when a coordinator first listed a member as complete.
	// TracedCompletions says when it first was, or math.MaxInt64.
	ReportedCompletions CompletionTimes `json:"reported_completions,omitempty"`
	TracedCompletions   CompletionTimes `json:"traced_completions,omitempty"`
}

// Merge adds the result of another machine of the same run.
func (r *Result) Merge(other Result) {
	for rule, violations := range other.Violations {
		r.addViolations(rule, violations)
	}
	for kind, count := range other.EvidenceCounts {
		r.CountEvidence(kind, count)
	}
	for recipient, pieceCount := range other.ExtraPieceCounts {
		r.addExtraPieces(recipient, pieceCount)
	}
	r.Live.mergeSegments(other.Live)
	r.ReportedCompletions.Merge(other.ReportedCompletions)
	r.TracedCompletions.Merge(other.TracedCompletions)
	r.ResidualExcessCount += other.ResidualExcessCount
	r.MemberCount += other.MemberCount
	r.EventCount += other.EventCount
	r.MatchedBytes += other.MatchedBytes
	r.GivenCount += other.GivenCount
	r.AssembledCount += other.AssembledCount
	r.CrossCheckedCount += other.CrossCheckedCount
	r.SampleCount += other.SampleCount
	r.CompleteCount += other.CompleteCount
	r.RequireCompletion = r.RequireCompletion || other.RequireCompletion
	r.MaxPairImbalance = max(r.MaxPairImbalance, other.MaxPairImbalance)
	r.MaxDonorShare = max(r.MaxDonorShare, other.MaxDonorShare)
	r.MaxBudgetShare = max(r.MaxBudgetShare, other.MaxBudgetShare)
}

// CheckWholeRun makes the checks whose evidence no single machine has. Call it
// once, after merging all results.
func (r *Result) CheckWholeRun() {
	r.checkEvidence()
	r.Live.checkSegments(r)
	r.checkReportedCompletions()
	r.Live, r.ReportedCompletions, r.TracedCompletions = nil, nil, nil
	if r.RequireCompletion && float64(r.CompleteCount) < PromisedCompleteShare*float64(r.MemberCount) {
		r.AddViolation(Completion, "%d of %d members were complete by the deadline, expected at least %.0f%%",
			r.CompleteCount, r.MemberCount, 100*PromisedCompleteShare)
	}
}

// ViolationCount returns the number of violations of all rules.
func (r *Result) ViolationCount() int {
	count := 0
	for _, violations := range r.Violations {
		count += violations.Count
	}
	return count
}

// AddViolation records one violation of rule.
func (r *Result) AddViolation(rule Rule, format string, arguments ...any) {
	r.addViolations(rule, Violations{Count: 1, Examples: []string{fmt.Sprintf(format, arguments...)}})
}

func (r *Result) addViolations(rule Rule, added Violations) {
	if r.Violations == nil {
		r.Violations = map[Rule]Violations{}
	}
	total := r.Violations[rule]
	total.Count += added.Count
	for _, example := range added.Examples {
		if len(total.Examples) < maxExamplesPerRule && !slices.Contains(total.Examples, example) {
			total.Examples = append(total.Examples, example)
		}
	}
	r.Violations[rule] = total
}
