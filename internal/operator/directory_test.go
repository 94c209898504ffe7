package operator_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

func publishText(t *testing.T, directory *operator.Directory, content string) *manifest.Source {
	t.Helper()
	source, err := publish.Pack(t.Context(), directory, publish.PackOptions{OutsidePaths: []string{publish.AllPaths}}, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", content)), manifest.BuildOptions{})
	operatortest.RequireNoError(t, err)
	return source
}

func editConfig(t *testing.T, directory *operator.Directory, original, replacement string) *operator.Directory {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(directory.Path, operator.ConfigFileName))
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, os.WriteFile(filepath.Join(directory.Path, operator.ConfigFileName), bytes.ReplaceAll(text, []byte(original), []byte(replacement)), 0o644))
	reopened, err := operator.Open(directory.Path)
	operatortest.RequireNoError(t, err)
	return reopened
}

func TestServerRunsWithoutOperatorKey(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	published := publishText(t, directory, "content")
	operatortest.RequireNoError(t, os.RemoveAll(filepath.Join(directory.Path, operator.PrivateDirectoryName)))
	operatortest.RequireNoError(t, os.Rename(published.Directory(), filepath.Join(directory.Path, "files")))
	server := editConfig(t, directory, "cost_per_gb", "source_directory = 'files'\ncost_per_gb")
	operatortest.RequireNoError(t, server.CheckApplied())
	source, err := server.OpenSource(server.Catalog().Manifest)
	operatortest.RequireNoError(t, err)
	if _, actual, err := source.ReadPiece(1, nil); string(actual) != "content" {
		t.Errorf("actual %q, %v, expected the published content", actual, err)
	}
	_, err = roster.AddMembers(server, 1)
	operatortest.AssertErrorContains(t, err, "needs the operator key")
}

func TestOpenDirectoryFollowsAChangedSourceDirectory(t *testing.T) {
	running := operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, os.Rename(publishText(t, running, "content").Directory(), filepath.Join(running.Path, "files")))
	editConfig(t, running, "cost_per_gb", "source_directory = 'files'\ncost_per_gb")
	source, err := running.OpenSource(running.Catalog().Manifest)
	operatortest.RequireNoError(t, err)
	if _, actual, err := source.ReadPiece(1, nil); string(actual) != "content" {
		t.Errorf("actual %q, %v, expected the published content", actual, err)
	}
}

func TestInitNeverOverwrites(t *testing.T) {
	_, err := operator.Init(operatortest.InitDirectory(t).Path, operator.InitOptions{})
	operatortest.AssertErrorContains(t, err, "is not empty")
}

func TestInitCanBeRepeatedAfterBadOption(t *testing.T) {
	path := t.TempDir()
	_, err := operator.Init(path, operator.InitOptions{Budget: "fast"})
	operatortest.AssertErrorContains(t, err, `"fast" is not a budget`)
	_, err = operator.Init(path, operator.InitOptions{})
	operatortest.RequireNoError(t, err)
}

// The second step signs no catalog, and its entry has only the new source directory.
func TestPublishNumbersVersions(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	for _, step := range []struct {
		content           string
		version, sequence uint64
	}{{"a", 1, 2}, {"a", 1, 2}, {"b", 2, 4}, {"a", 3, 5}} {
		publishText(t, directory, step.content)
		if actual := directory.Catalog(); actual.PackVersion() != step.version || uint64(actual.Entry.Position.Index)+1 != step.sequence {
			t.Errorf("actual version %d and sequence %d, expected %+v", actual.PackVersion(), actual.Sequence, step)
		}
	}
}

func TestPublishRefusesToIncludeKeys(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	for _, source := range []string{filepath.Dir(directory.Path), directory.Path, filepath.Join(directory.Path, operator.PrivateDirectoryName), filepath.Join(directory.Path, operator.KeyDirectoryName)} {
		_, err := publish.DefaultPack(t.Context(), directory, source, manifest.BuildOptions{})
		operatortest.AssertErrorContains(t, err, "contains the operator's keys")
	}
}

func TestEditedBudgetMustBeApplied(t *testing.T) {
	directory := editConfig(t, operatortest.InitDirectory(t), operator.DefaultBudget, "72GB/h")
	operatortest.AssertErrorContains(t, directory.CheckApplied(), "pollen apply")
	operatortest.RequireNoError(t, directory.Apply())
	operatortest.RequireNoError(t, directory.CheckApplied())
	if actual := directory.Catalog().Budget; actual != 20e6 {
		t.Errorf("budget: actual %d, expected 20000000", actual)
	}
}

func TestRevoke(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	_, err := operatortest.RegisterLabels(directory, []string{"a@example.org", "b@example.org", "1", "d@example.org"})
	operatortest.RequireNoError(t, err)
	for _, reference := range []string{"#4", " B@Example.org", "#2", "#1"} {
		_, err := roster.Revoke(directory, reference)
		operatortest.RequireNoError(t, err)
	}
	for reference, expected := range map[string]string{"1": "both a member number and the label", "0": "no member", "5": "no member", "": "no member"} {
		_, err := roster.Revoke(directory, reference)
		operatortest.AssertErrorContains(t, err, expected)
	}
	if actual := directory.Catalog().Revoked; !slices.Equal(actual, []identity.MemberID{1, 2, 4}) {
		t.Errorf("actual %v, expected [1 2 4]", actual)
	}
}
