package operator

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func assertErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("actual error %v, expected it to contain %s", err, expected)
	}
}

func initDirectory(t testing.TB) *Directory {
	t.Helper()
	directory, err := Init(filepath.Join(t.TempDir(), "festival"), InitOptions{})
	requireNoError(t, err)
	return directory
}

func writeTemporaryFile(t testing.TB, name, content string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func publishText(t *testing.T, directory *Directory, content string) *manifest.Source {
	t.Helper()
	source, err := directory.PublishPack(t.Context(), PackOptions{OutsidePaths: []string{AllPaths}}, filepath.Dir(writeTemporaryFile(t, "film", content)), manifest.BuildOptions{})
	requireNoError(t, err)
	return source
}

func editConfig(t *testing.T, directory *Directory, original, replacement string) *Directory {
	t.Helper()
	text, err := os.ReadFile(directory.getPath(ConfigFileName))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(directory.getPath(ConfigFileName), bytes.ReplaceAll(text, []byte(original), []byte(replacement)), 0o644))
	reopened, err := Open(directory.Path)
	requireNoError(t, err)
	return reopened
}

func TestServerRunsWithoutOperatorKey(t *testing.T) {
	directory := initDirectory(t)
	published := publishText(t, directory, "content")
	requireNoError(t, os.RemoveAll(directory.getPath(PrivateDirectoryName)))
	requireNoError(t, os.Rename(published.Directory(), directory.getPath("files")))
	server := editConfig(t, directory, "cost_per_gb", "source_directory = 'files'\ncost_per_gb")
	requireNoError(t, server.CheckApplied())
	source, err := server.OpenSource(server.Catalog().Manifest)
	requireNoError(t, err)
	if _, actual, err := source.ReadPiece(1, nil); string(actual) != "content" {
		t.Errorf("actual %q, %v, expected the published content", actual, err)
	}
	_, err = server.AddMembers(1)
	assertErrorContains(t, err, "needs the operator key")
}

func TestOpenDirectoryFollowsAChangedSourceDirectory(t *testing.T) {
	running := initDirectory(t)
	requireNoError(t, os.Rename(publishText(t, running, "content").Directory(), running.getPath("files")))
	editConfig(t, running, "cost_per_gb", "source_directory = 'files'\ncost_per_gb")
	source, err := running.OpenSource(running.Catalog().Manifest)
	requireNoError(t, err)
	if _, actual, err := source.ReadPiece(1, nil); string(actual) != "content" {
		t.Errorf("actual %q, %v, expected the published content", actual, err)
	}
}

func TestInitNeverOverwrites(t *testing.T) {
	_, err := Init(initDirectory(t).Path, InitOptions{})
	assertErrorContains(t, err, "is not empty")
}

func TestInitCanBeRepeatedAfterBadOption(t *testing.T) {
	path := t.TempDir()
	_, err := Init(path, InitOptions{Budget: "fast"})
	assertErrorContains(t, err, `"fast" is not a budget`)
	_, err = Init(path, InitOptions{})
	requireNoError(t, err)
}

// The second step signs no catalog, and its entry has only the new source directory.
func TestPublishNumbersVersions(t *testing.T) {
	directory := initDirectory(t)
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
	directory := initDirectory(t)
	for _, source := range []string{filepath.Dir(directory.Path), directory.Path, directory.getPath(PrivateDirectoryName), directory.getPath(keyDirectoryName)} {
		_, err := directory.Publish(t.Context(), source, manifest.BuildOptions{})
		assertErrorContains(t, err, "contains the operator's keys")
	}
}

func TestEditedBudgetMustBeApplied(t *testing.T) {
	directory := editConfig(t, initDirectory(t), DefaultBudget, "72GB/h")
	assertErrorContains(t, directory.CheckApplied(), "pollen apply")
	requireNoError(t, directory.Apply())
	requireNoError(t, directory.CheckApplied())
	if actual := directory.Catalog().Budget; actual != 20e6 {
		t.Errorf("budget: actual %d, expected 20000000", actual)
	}
}

func TestRevoke(t *testing.T) {
	directory := initDirectory(t)
	_, err := directory.RegisterLabels([]string{"a@example.org", "b@example.org", "1", "d@example.org"})
	requireNoError(t, err)
	for _, reference := range []string{"#4", " B@Example.org", "#2", "#1"} {
		_, err := directory.Revoke(reference)
		requireNoError(t, err)
	}
	for reference, expected := range map[string]string{"1": "both a member number and the label", "0": "no member", "5": "no member", "": "no member"} {
		_, err := directory.Revoke(reference)
		assertErrorContains(t, err, expected)
	}
	if actual := directory.Catalog().Revoked; !slices.Equal(actual, []identity.MemberID{1, 2, 4}) {
		t.Errorf("actual %v, expected [1 2 4]", actual)
	}
}
