package operator

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/config"
	"pollen/internal/protocol/catalog"
)

func TestRecoveryPrintsLostExclusionsAndKeepsLimitsInCopies(t *testing.T) {
	original, files := initDirectory(t), sourceFiles{"film": generateContents(1, 100_000), "Drafts/winners": "B"}
	backup := copyDirectory(t, original)
	for _, directory := range []*Directory{original, backup} {
		directory.Config.Budget, directory.Config.AssistLimit = config.Budget{CopiesPerSecond: 1.5 / 3600}, config.Volume{Copies: 2.5}
	}
	original.Config.Exclude, backup.Config.Exclude = []string{"/Drafts"}, []string{"*.psd"}
	publishFiles(t, original, PackOptions{}, files)
	if bytes.Contains(original.Catalog().Signed(), []byte("Drafts")) {
		t.Error("the catalog has the pattern in the clear")
	}
	backup.Catalogs.Add(original.Catalog())
	err := backup.Recover(time.Now())
	if err == nil {
		t.Fatal("the recovery succeeded without the exclude pattern")
	}
	_, text, _ := strings.Cut(err.Error(), "\n")
	printed, err := config.Parse(ConfigFileName, []byte(text))
	requireNoError(t, err)
	if !slices.Equal(printed.Exclude, []string{"*.psd", "/Drafts"}) || printed.Budget != backup.Config.Budget || printed.AssistLimit != backup.Config.AssistLimit {
		t.Errorf("actual settings %q, expected both patterns and the limits in copies", text)
	}
	backup.Config = printed
	requireNoError(t, backup.Recover(time.Now()))
	backup.Config.Exclude = nil // The operator may then remove a pattern.
	requireNoError(t, backup.Recover(time.Now()))
}

func TestFullCatalogRecordsThatItOmitsExclusions(t *testing.T) {
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	original.Config.Exclude = []string{strings.Repeat("x", catalog.MaxSize)}
	publishFiles(t, original, PackOptions{}, sourceFiles{"film": "A"})
	if !HasOmittedExclusions(original.Catalog()) || HasOmittedExclusions(backup.Catalog()) {
		t.Error("expected omitted patterns in the full catalog only")
	}
	recoverFrom(t, backup, original)
}

// getPrintedSettings returns the settings with which backup refuses a recovery from original.
func getPrintedSettings(t *testing.T, backup, original *Directory) string {
	t.Helper()
	backup.Catalogs.Add(original.Catalog())
	err := backup.Recover(time.Now())
	if err == nil {
		t.Fatal("the recovery succeeded without the newer settings")
	}
	_, text, _ := strings.Cut(err.Error(), "\n")
	return text
}

func TestSecondRecoveryScalesLimitsInCopiesToTheMissedPack(t *testing.T) {
	for _, missedSize := range []int{20_000, 500_000} {
		original := initDirectory(t)
		original.Config.Budget, original.Config.AssistLimit = config.Budget{CopiesPerSecond: 1}, config.Volume{Copies: 2.5}
		publishFiles(t, original, PackOptions{}, sourceFiles{"film": generateContents(1, 100_000)})
		backup := copyDirectory(t, original)
		backup.Config = original.Config
		original.Config.Message = "corrected"
		publishFiles(t, original, PackOptions{}, sourceFiles{"film": generateContents(2, missedSize)})
		backup.MinSequence = original.Catalog().Sequence + 1
		requireNoError(t, backup.Recover(time.Now()))
		text := getPrintedSettings(t, backup, original)
		merged, missed := catalog.Merge(backup.Catalogs.List()), original.Catalog()
		if merged.Budget > missed.Budget || merged.AssistLimit > missed.AssistLimit {
			t.Errorf("servers follow the limits %d and %d, expected at most %d and %d", merged.Budget, merged.AssistLimit, missed.Budget, missed.AssistLimit)
		}
		printed, err := config.Parse(ConfigFileName, []byte(text))
		requireNoError(t, err)
		backup.Config = printed
		requireNoError(t, backup.Recover(time.Now()))
		if actual := backup.Catalog(); actual.Budget != missed.Budget || actual.AssistLimit != missed.AssistLimit {
			t.Errorf("the printed settings give the limits %d and %d, expected %d and %d", actual.Budget, actual.AssistLimit, missed.Budget, missed.AssistLimit)
		}
	}
}

func TestRecoveryNamesTheSettingsToRemove(t *testing.T) {
	for key, change := range map[string]func(backup, original *config.Config){
		"message":      func(backup, _ *config.Config) { backup.Message = "Welcome" },
		"release_end":  func(backup, _ *config.Config) { backup.ReleaseEnd = 2_000_000_000 },
		"egress_limit": func(backup, _ *config.Config) { backup.EgressLimit = new(config.Size(5e11)) },
		"cost_limit": func(backup, original *config.Config) {
			backup.CostPerGB, backup.CostLimit, original.CostPerGB, original.CostLimit = 0.09, new(100.0), 0.09, new(200.0)
		},
	} {
		original := initDirectory(t)
		later := original.Config
		change(&original.Config, &later)
		publishFiles(t, original, PackOptions{}, sourceFiles{"film": "A"})
		backup := copyDirectory(t, original)
		backup.Config, original.Config = original.Config, later
		publishFiles(t, original, PackOptions{}, sourceFiles{"film": "B"})
		if text, expected := getPrintedSettings(t, backup, original), "# Remove "+key+".\n"; !strings.Contains(text, expected) {
			t.Errorf("actual settings %q, expected %q", text, expected)
		}
	}
}
