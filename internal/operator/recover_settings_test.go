package operator_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
)

func applyEdit(t *testing.T, directory *operator.Directory, original, replacement string) *operator.Directory {
	t.Helper()
	directory = editConfig(t, directory, original, replacement)
	operatortest.RequireNoError(t, directory.Apply())
	return directory
}

func expectSameConfigFile(t *testing.T, directory, source *operator.Directory) {
	t.Helper()
	if actual, err := os.ReadFile(filepath.Join(directory.Path, operator.ConfigFileName)); err != nil || !bytes.Equal(actual, source.ConfigText()) {
		t.Errorf("actual pollen.toml %q, %v, expected %q", actual, err, source.ConfigText())
	}
}

func TestRecoveryTakesTheNewerSettingsOfTheLog(t *testing.T) {
	original := applyEdit(t, operatortest.InitDirectory(t), "# message", "egress_limit = '1TB'\nmessage")
	backup := operatortest.CopyDirectory(t, original)
	original = applyEdit(t, editConfig(t, original, "egress_limit = '1TB'\nmessage", "exclude = ['/Drafts']\n# message"), operator.DefaultBudget, "3copies/h")
	if notes := operatortest.RecoverWithLog(t, backup, original); len(notes) > 0 || backup.Catalog().Notice.Message != "" || backup.Catalog().EgressLimit != 0 {
		t.Errorf("actual notes %q and catalog %+v, expected neither a note, a message nor a total", notes, backup.Catalog())
	}
	expectSameConfigFile(t, backup, original)
	if bytes.Contains(original.Catalog().Signed(), []byte("Drafts")) {
		t.Error("the catalog has an exclude pattern")
	}
}

func TestForkKeepsALowerLimitInCopiesAndDropsAHigherOne(t *testing.T) {
	for _, isWinnerEdited := range []bool{false, true} {
		original := operatortest.InitDirectory(t)
		operatortest.PublishFiles(t, original, publish.PackOptions{}, operatortest.SourceFiles{"film": operatortest.GenerateContents(1, 100_000)})
		recovered := operatortest.RecoverCopy(t, original, 0)
		original = applyEdit(t, editConfig(t, editConfig(t, original, operator.DefaultBudget, "1copies/h"), `"1copy"`, `"2copies"`), "# exclude", "exclude")
		if isWinnerEdited {
			recovered = applyEdit(t, recovered, "# support", "support")
		}
		notes := strings.Join(operatortest.RecoverWithLog(t, recovered, original), "\n")
		reopened, err := operator.Open(recovered.Path)
		operatortest.RequireNoError(t, err)
		if actual := reopened.Config; actual.Budget != original.Config.Budget || actual.AssistLimit != (units.Volume{Copies: 1}) || (actual.Support != "") != isWinnerEdited {
			t.Errorf("actual settings %+v, expected the lower limits in copies", actual)
		}
		if hasPatterns := len(reopened.Config.Exclude) > 0; !strings.Contains(notes, "assist_limit stays") || hasPatterns == strings.Contains(notes, "/Drafts") {
			t.Errorf("actual notes %q, expected the dropped assist limit, and the exclude patterns unless pollen.toml has them", notes)
		}
		operatortest.RequireNoError(t, reopened.CheckApplied())
	}
}

func TestOrphanLowersTheBudgetAndLeavesALimitThatFollowsThePack(t *testing.T) {
	for _, missedSize := range []int{20_000, 500_000} {
		original := operatortest.InitDirectory(t)
		operatortest.PublishFiles(t, original, publish.PackOptions{}, operatortest.SourceFiles{"film": operatortest.GenerateContents(1, 100_000)})
		backup := operatortest.CopyDirectory(t, original)
		original = editConfig(t, original, operator.DefaultBudget, "5B/s")
		operatortest.PublishFiles(t, original, publish.PackOptions{}, operatortest.SourceFiles{"film": operatortest.GenerateContents(2, missedSize)})
		operatortest.RecoverFrom(t, backup, original)
		if actual := backup.Catalog(); actual.Budget != 5 || actual.AssistLimit != original.Catalog().AssistLimit || backup.Config.AssistLimit.Copies != 1 {
			t.Errorf("actual limits %d and %d, expected 5 and one copy of the missed version", actual.Budget, actual.AssistLimit)
		}
	}
}

func TestRecoveryKeepsTheServersOfAnOrphan(t *testing.T) {
	original := operatortest.InitDirectory(t)
	backup := operatortest.CopyDirectory(t, original)
	original = applyEdit(t, original, "127.0.0.1", "b.example.org")
	backup.Catalogs.Add(original.Catalog())
	operatortest.AssertErrorContains(t, operatortest.RecoverAt(backup, time.Now()), `coordinators = ["b.example.org:7400"]`)
	operatortest.RecoverFrom(t, editConfig(t, backup, "127.0.0.1", "b.example.org"), original)
}

func TestEditOfOutdatedSettingsIsRefused(t *testing.T) {
	original := operatortest.InitDirectory(t)
	second := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, second.ConfirmMove())
	original = applyEdit(t, original, operator.DefaultBudget, "1GB/h")
	second = editConfig(t, second, "# support", "support")
	operatortest.AddServerCopy(t, second, original)
	operatortest.AssertErrorContains(t, second.Apply(), "signed elsewhere")
	operatortest.RequireNoError(t, os.Remove(filepath.Join(second.Path, operator.ConfigFileName)))
	operatortest.RequireNoError(t, second.Apply())
	expectSameConfigFile(t, second, original)
}

func TestCommandThatOpenedEarlierKeepsNewerSettings(t *testing.T) {
	earlier := operatortest.InitDirectory(t)
	applyEdit(t, earlier, operator.DefaultBudget, "1kB/s")
	operatortest.ExpectMembers(t, 1)(roster.AddMembers(earlier, 1))
	if actual := earlier.Catalog().Budget; actual != 1000 {
		t.Errorf("actual budget %d, expected 1000", actual)
	}
}

func TestForkKeepsTheHigherSpentPartOfATotal(t *testing.T) {
	original := applyEdit(t, operatortest.InitDirectory(t), "# egress_limit", "egress_limit")
	c := &conflict{t, original, operatortest.RecoverCopy(t, original, time.Hour)}
	for directory, spentBytes := range map[*operator.Directory]int64{c.original: 2e9, c.recovered: 1e9} {
		operatortest.RequireNoError(t, directory.UpdateCatalog(func(next *catalog.Catalog) error {
			next.EgressStart.SpentBytes = spentBytes
			return nil
		}))
	}
	c.checkBothMerges(func(current *catalog.Catalog) error {
		if actual := current.EgressStart.SpentBytes; actual != 2e9 {
			t.Errorf("actual %d spent bytes, expected 2e9", actual)
		}
		return nil
	})
}
