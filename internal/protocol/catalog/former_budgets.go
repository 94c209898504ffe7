package catalog

import (
	"cmp"
	"slices"
)

// maxFormerBudgetCount limits Catalog.FormerBudgets, which every member downloads.
const maxFormerBudgetCount = 8

// FormerBudget states that the budget under a total was at most Rate, in bytes per second, from Start until End, in Unix seconds.
type FormerBudget struct {
	Rate  int64 `cbor:"1,keyasint"`
	Start int64 `cbor:"2,keyasint,omitempty"`
	End   int64 `cbor:"3,keyasint"`
}

// RecordBudgetChange updates BudgetRaiseTime and FormerBudgets for the difference from former, which c replaces at now. former may be nil.
func (c *Catalog) RecordBudgetChange(former *Catalog, now int64) {
	if former == nil || former.EgressLimit == 0 || c.Budget == former.Budget && c.EgressLimit > 0 && c.BudgetRaiseTime <= former.BudgetRaiseTime {
		return
	}
	if c.Budget > former.Budget {
		c.BudgetRaiseTime = now
	}
	c.IncludeBudgets(former, now)
}

// IncludeBudgets adds to FormerBudgets those of other, and its current one as ending at now. c must be a shallow copy that has yet to be signed.
func (c *Catalog) IncludeBudgets(other *Catalog, now int64) {
	added := slices.Clone(other.FormerBudgets)
	isContinued := c.EgressLimit > 0 && c.Budget >= other.Budget && c.BudgetRaiseTime <= other.BudgetRaiseTime
	if other.EgressLimit > 0 && other.Budget > 0 && !isContinued {
		added = append(added, FormerBudget{other.Budget, other.BudgetRaiseTime, now})
	}
	budgets := slices.Clone(c.FormerBudgets)
	for _, budget := range added {
		if !slices.ContainsFunc(budgets, budget.isCoveredBy) {
			budgets = append(budgets, budget)
		}
	}
	slices.SortStableFunc(budgets, func(left, right FormerBudget) int { return cmp.Compare(left.End, right.End) })
	for len(budgets) > maxFormerBudgetCount {
		budgets = mergeClosestBudgets(budgets)
	}
	c.FormerBudgets = budgets
}

func (b FormerBudget) isCoveredBy(other FormerBudget) bool {
	return other.Rate >= b.Rate && other.Start <= b.Start && other.End >= b.End
}

// mergeClosestBudgets replaces the two neighbours whose rates have the smallest ratio with one that covers both.
// A budget in copies changes slightly with each correction, so those changes are merged first.
func mergeClosestBudgets(budgets []FormerBudget) []FormerBudget {
	computeRatio := func(index int) float64 {
		left, right := budgets[index].Rate, budgets[index+1].Rate
		return float64(max(left, right)) / float64(max(min(left, right), 1))
	}
	closest := 0
	for index := range len(budgets) - 1 {
		if computeRatio(index) < computeRatio(closest) {
			closest = index
		}
	}
	left, right := budgets[closest], budgets[closest+1]
	return slices.Replace(budgets, closest, closest+2, FormerBudget{max(left.Rate, right.Rate), min(left.Start, right.Start), right.End})
}

// FindHighestBudget returns the highest budget that c shows under a total between the Unix times start and end, or zero.
func (c *Catalog) FindHighestBudget(start, end int64) (bytesPerSecond int64) {
	if c.EgressLimit > 0 && c.BudgetRaiseTime != 0 && c.BudgetRaiseTime < end {
		bytesPerSecond = c.Budget
	}
	for _, former := range c.FormerBudgets {
		if former.Start < end && former.End > start {
			bytesPerSecond = max(bytesPerSecond, former.Rate)
		}
	}
	return bytesPerSecond
}
