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
