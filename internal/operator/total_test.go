package operator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
)

func TestCatalogHasTheTimeOfARaiseOfTheBudgetUnderATotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := operatortest.InitDirectory(t)
		for _, edit := range []struct {
			before, after string
			isRaise       bool
		}{{"\nbudget", "\negress_limit = '1GB'\nbudget = '2MB/s'\n#", true}, {"'2MB/s'", "'1MB/s'", false}, {"'1MB/s'", "'3MB/s'", true}} {
			time.Sleep(time.Minute)
			directory = editConfig(t, directory, edit.before, edit.after)
			operatortest.RequireNoError(t, directory.Apply())
			if actual := directory.Catalog().BudgetRaiseTime; (actual == time.Now().Unix()) != edit.isRaise {
				t.Errorf("%+v at %d: actual time %d", edit, time.Now().Unix(), actual)
			}
		}
	})
}

func TestJoinedBranchKeepsItsFormerBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := applyEdit(t, operatortest.InitDirectory(t), "\nbudget", "\negress_limit = '1GB'\nbudget = '1MB/s'\n#")
		recovered := operatortest.RecoverCopy(t, original, 0)
		for _, edit := range [][2]string{{"'1MB/s'", "'9MB/s'"}, {"'9MB/s'", "'1MB/s'"}} {
			original = applyEdit(t, original, edit[0], edit[1])
			time.Sleep(time.Minute)
		}
		operatortest.RecoverWithLog(t, recovered, original)
		now := time.Now().Unix()
		for start, expected := range map[int64]int64{now - 100: 9e6, now - 30: 1e6} {
			if actual := recovered.Catalog().FindHighestBudget(start, start+10); actual != expected {
				t.Errorf("%d s ago: actual %d B/s, expected %d", now-start, actual, expected)
			}
		}
	})
}

func TestTotalThatIsSignedAgainNamesNoOtherAccount(t *testing.T) {
	const former = "AAAAAAAAAA"
	for running, expected := range map[string]string{former: former, "": former, "BBBBBBBBBB": operator.UnconfirmedAccount} {
		directory := operatortest.InitDirectory(t)
		applyEdit := func(before, after, account string) {
			directory = editConfig(t, directory, before, after)
			directory.FirstOriginAccount = account
			operatortest.RequireNoError(t, directory.Apply())
		}
		applyEdit("\nbudget", "\negress_limit = '1GB'\nbudget", former)
		applyEdit("\negress_limit = '1GB'", "", former)
		applyEdit("\nbudget", "\negress_limit = '1GB'\nbudget", running)
		if actual := directory.Catalog().EgressAccount; actual != expected {
			t.Errorf("running account %q: actual %q, expected %q", running, actual, expected)
		}
	}
}
