package audit

import "fmt"

// Rule names a promise or the trade rule.
type Rule string

// The rules that a run can violate.
const (
	Integrity  Rule = "integrity"
	PairBound  Rule = "pair_bound"
	Budget     Rule = "budget"
	LiveOrder  Rule = "live_order"
	Completion Rule = "completion"
	TradeRule  Rule = "trade_rule"
)

const (
	maxExamplesPerRule    = 3
	promisedCompleteShare = 0.9
)

// Violations counts the violations of one rule and describes the first few.
type Violations struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Result is the outcome of an audit. Its size does not depend on the number
// of members. The counts of what was checked tell an empty audit from a clean one.
type Result struct {
	Violations map[Rule]Violations `json:"violations,omitempty"`

	MemberCount int `json:"members"`
	EventCount  int `json:"events"`
	// GivenCount is the number of pieces sent from peer to peer, and
	// CrossCheckedCount how many of them were also found in the taker's trace.
	GivenCount        int `json:"pieces_given"`
	CrossCheckedCount int `json:"pieces_cross_checked"`
	SampleCount       int `json:"counter_samples"`
	// CompleteCount is the number of true reports of completion by the deadline.
	CompleteCount     int  `json:"complete_members"`
	RequireCompletion bool `json:"require_completion"`

	MaxPairImbalance int `json:"max_pair_imbalance"`
	// MaxBudgetShare is the highest egress in any window divided by its budget.
	MaxBudgetShare float64 `json:"max_budget_share"`

	// Live is consumed by CheckWholeRun.
	Live LiveEvidence `json:"live,omitempty"`
}

// Merge adds the result of another machine of the same run.
func (r *Result) Merge(other Result) {
	for rule, violations := range other.Violations {
		r.addViolations(rule, violations)
	}
	r.Live.mergeSegments(other.Live)
	r.MemberCount += other.MemberCount
	r.EventCount += other.EventCount
	r.GivenCount += other.GivenCount
	r.CrossCheckedCount += other.CrossCheckedCount
	r.SampleCount += other.SampleCount
	r.CompleteCount += other.CompleteCount
	r.RequireCompletion = r.RequireCompletion || other.RequireCompletion
	r.MaxPairImbalance = max(r.MaxPairImbalance, other.MaxPairImbalance)
	r.MaxBudgetShare = max(r.MaxBudgetShare, other.MaxBudgetShare)
}

// CheckWholeRun checks the share of complete members and the live deadlines, which
// no single machine knows. Call it once, after merging all results.
func (r *Result) CheckWholeRun() {
	r.Live.checkSegments(r)
	r.Live = nil
	if r.RequireCompletion && float64(r.CompleteCount) < promisedCompleteShare*float64(r.MemberCount) {
		r.addViolation(Completion, "%d of %d members were complete by the deadline, expected at least %.0f%%",
			r.CompleteCount, r.MemberCount, 100*promisedCompleteShare)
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

func (r *Result) addViolation(rule Rule, format string, arguments ...any) {
	r.addViolations(rule, Violations{Count: 1, Examples: []string{fmt.Sprintf(format, arguments...)}})
}

func (r *Result) addViolations(rule Rule, added Violations) {
	if r.Violations == nil {
		r.Violations = map[Rule]Violations{}
	}
	total := r.Violations[rule]
	total.Count += added.Count
	total.Examples = append(total.Examples, added.Examples...)
	total.Examples = total.Examples[:min(len(total.Examples), maxExamplesPerRule)]
	r.Violations[rule] = total
}
