package operator

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
)

func applyEdit(t *testing.T, directory *Directory, original, replacement string) *Directory {
	t.Helper()
	directory = editConfig(t, directory, original, replacement)
	requireNoError(t, directory.Apply())
	return directory
}

func expectSameConfigFile(t *testing.T, directory, source *Directory) {
	t.Helper()
	if actual, err := os.ReadFile(directory.getPath(ConfigFileName)); err != nil || !bytes.Equal(actual, source.configText) {
		t.Errorf("actual pollen.toml %q, %v, expected %q", actual, err, source.configText)
	}
}

func TestRecoveryTakesTheNewerSettingsOfTheLog(t *testing.T) {
	original := applyEdit(t, initDirectory(t), "# message", "egress_limit = '1TB'\nmessage")
	backup := copyDirectory(t, original)
	original = applyEdit(t, editConfig(t, original, "egress_limit = '1TB'\nmessage", "exclude = ['/Drafts']\n# message"), DefaultBudget, "3copies/h")
	if notes := recoverWithLog(t, backup, original); len(notes) > 0 || backup.Catalog().Notice.Message != "" || backup.Catalog().EgressLimit != 0 {
		t.Errorf("actual notes %q and catalog %+v, expected neither a note, a message nor a total", notes, backup.Catalog())
	}
	expectSameConfigFile(t, backup, original)
	if bytes.Contains(original.Catalog().Signed(), []byte("Drafts")) {
		t.Error("the catalog has an exclude pattern")
	}
}

func TestForkKeepsALowerLimitInCopiesAndDropsAHigherOne(t *testing.T) {
	for _, isWinnerEdited := range []bool{false, true} {
		original := initDirectory(t)
		publishFiles(t, original, PackOptions{}, sourceFiles{"film": generateContents(1, 100_000)})
		recovered := recoverCopy(t, original, 0)
		original = applyEdit(t, editConfig(t, editConfig(t, original, DefaultBudget, "1copies/h"), `"1copy"`, `"2copies"`), "# exclude", "exclude")
		if isWinnerEdited {
			recovered = applyEdit(t, recovered, "# support", "support")
		}
		notes := strings.Join(recoverWithLog(t, recovered, original), "\n")
		reopened, err := Open(recovered.Path)
		requireNoError(t, err)
		if actual := reopened.Config; actual.Budget != original.Config.Budget || actual.AssistLimit != (units.Volume{Copies: 1}) || (actual.Support != "") != isWinnerEdited {
			t.Errorf("actual settings %+v, expected the lower limits in copies", actual)
		}
		if hasPatterns := len(reopened.Config.Exclude) > 0; !strings.Contains(notes, "assist_limit stays") || hasPatterns == strings.Contains(notes, "/Drafts") {
			t.Errorf("actual notes %q, expected the dropped assist limit, and the exclude patterns unless pollen.toml has them", notes)
		}
		requireNoError(t, reopened.CheckApplied())
	}
}

func TestOrphanLowersTheBudgetAndLeavesALimitThatFollowsThePack(t *testing.T) {
	for _, missedSize := range []int{20_000, 500_000} {
		original := initDirectory(t)
		publishFiles(t, original, PackOptions{}, sourceFiles{"film": generateContents(1, 100_000)})
		backup := copyDirectory(t, original)
		original = editConfig(t, original, DefaultBudget, "5B/s")
		publishFiles(t, original, PackOptions{}, sourceFiles{"film": generateContents(2, missedSize)})
		recoverFrom(t, backup, original)
		if actual := backup.Catalog(); actual.Budget != 5 || actual.AssistLimit != original.Catalog().AssistLimit || backup.Config.AssistLimit.Copies != 1 {
			t.Errorf("actual limits %d and %d, expected 5 and one copy of the missed version", actual.Budget, actual.AssistLimit)
		}
	}
}

func TestRecoveryKeepsTheServersOfAnOrphan(t *testing.T) {
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	original = applyEdit(t, original, "127.0.0.1", "b.example.org")
	backup.Catalogs.Add(original.Catalog())
	assertErrorContains(t, backup.recoverAt(time.Now()), `coordinators = ["b.example.org:7400"]`)
	recoverFrom(t, editConfig(t, backup, "127.0.0.1", "b.example.org"), original)
}

func TestEditOfOutdatedSettingsIsRefused(t *testing.T) {
	original := initDirectory(t)
	second := copyDirectory(t, original)
	requireNoError(t, second.ConfirmMove())
	original = applyEdit(t, original, DefaultBudget, "1GB/h")
	second = editConfig(t, second, "# support", "support")
	addServerCopy(t, second, original)
	assertErrorContains(t, second.Apply(), "signed elsewhere")
	requireNoError(t, os.Remove(second.getPath(ConfigFileName)))
	requireNoError(t, second.Apply())
	expectSameConfigFile(t, second, original)
}

func TestCommandThatOpenedEarlierKeepsNewerSettings(t *testing.T) {
	earlier := initDirectory(t)
	applyEdit(t, earlier, DefaultBudget, "1kB/s")
	expectMembers(t, 1)(earlier.AddMembers(1))
	if actual := earlier.Catalog().Budget; actual != 1000 {
		t.Errorf("actual budget %d, expected 1000", actual)
	}
}

func TestForkKeepsTheHigherSpentPartOfATotal(t *testing.T) {
	original := applyEdit(t, initDirectory(t), "# egress_limit", "egress_limit")
	c := &conflict{t, original, recoverCopy(t, original, time.Hour)}
	for directory, spentBytes := range map[*Directory]int64{c.original: 2e9, c.recovered: 1e9} {
		requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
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
