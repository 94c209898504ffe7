package operator

import (
	"testing"
	"time"
)

func TestCatalogHasTheTimeOfARaiseOfTheBudgetUnderATotal(t *testing.T) {
	directory := editConfig(t, initDirectory(t), "\nbudget", "\negress_limit = '1GB'\nbudget = '1MB/s'\n#")
	requireNoError(t, directory.Apply())
	if actual := directory.Catalog().BudgetRaiseTime; actual != 0 {
		t.Errorf("actual %d before any raise under the total, expected 0", actual)
	}
	start := time.Now().Unix()
	directory = editConfig(t, directory, "'1MB/s'", "'2MB/s'")
	requireNoError(t, directory.Apply())
	if actual := directory.Catalog().BudgetRaiseTime; actual < start || actual > time.Now().Unix() {
		t.Errorf("actual %d, expected the time of Apply, from %d", actual, start)
	}
}
