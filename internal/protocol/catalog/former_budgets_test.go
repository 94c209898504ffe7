package catalog

import (
	"math/rand/v2"
	"testing"
)

// Two branches change their budgets at random, once in 10 s, and are then joined.
func TestHighestBudgetCoversEveryBudgetOfBothBranches(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		branches := [2]Catalog{{EgressLimit: 1, Budget: 100, BudgetRaiseTime: 1}}
		branches[1] = branches[0]
		var highestBudgets []int64
		now := int64(10)
		for ; now < 300; now += 10 {
			changed := &branches[random.IntN(2)]
			former := *changed
			changed.Budget = 1 << random.IntN(20)
			changed.RecordBudgetChange(&former, now)
			highestBudgets = append(highestBudgets, max(branches[0].Budget, branches[1].Budget))
		}
		joined := branches[0]
		if random.IntN(2) == 0 {
			joined.CopyEgressAccount(&branches[1])
		}
		joined.IncludeBudgets(&branches[1], now)
		joined.Budget = min(branches[0].Budget, branches[1].Budget)
		joined.RecordBudgetChange(&branches[0], now)
		for index, expected := range highestBudgets {
			if start := int64(10*index + 12); joined.FindHighestBudget(start, start+5) < expected || len(joined.FormerBudgets) > maxFormerBudgetCount {
				t.Fatalf("seed %d: at %d the budget was %d, but the catalog has %+v", seed, start, expected, joined.FormerBudgets)
			}
		}
	}
}

func TestCorrectionsDoNotSpreadABudgetOverOtherTimes(t *testing.T) {
	current := Catalog{EgressLimit: 1, Budget: 100, BudgetRaiseTime: 1}
	for now := int64(100); now < 200; now++ {
		former := current
		current.Budget = 20e6 + now
		current.RecordBudgetChange(&former, now)
	}
	if actual := current.FindHighestBudget(50, 60); actual != 100 {
		t.Errorf("actual %d B/s before the first raise, expected 100", actual)
	}
}
