package operatortest

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// RecoverFrom gives backup the catalog and the released keys of original, as a server would.
func RecoverFrom(t *testing.T, backup, original *operator.Directory) {
	t.Helper()
	backup.Catalogs.Add(original.Catalog())
	RequireNoError(t, backup.Catalogs.AcceptReleasedKeys(original.Catalogs.ReleasedKeys().Signed()))
	RequireNoError(t, RecoverAt(backup, time.Now()))
}

func GenerateContents(seed byte, size int) string {
	contents := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(contents) // It never fails.
	return string(contents)
}

// PublishWithoutDigests publishes the default pack with a table of format 1.
func PublishWithoutDigests(t *testing.T, directory *operator.Directory, name, contents string) {
	t.Helper()
	built, err := manifest.Build(t.Context(), filepath.Dir(WriteTemporaryFile(t, name, contents)), manifest.BuildOptions{})
	RequireNoError(t, err)
	source, err := built.RemoveDigests()
	RequireNoError(t, err)
	RequireNoError(t, StorePackRecord(directory, operator.PackRecord{Header: source.Header(), Table: source.Table().Encode()}))
	RequireNoError(t, directory.UpdateCatalog(func(next *catalog.Catalog) error {
		next.Manifest = new(source.Header())
		return nil
	}))
}

type SourceFiles = map[string]string

// PublishEmbargoed is PublishDeclared that names every file in OutsidePaths, unless target has a path of its own.
func PublishEmbargoed(t *testing.T, directory *operator.Directory, target publish.PackOptions, files SourceFiles) (*manifest.Report, error) {
	if target.OutsidePaths == nil && target.JoinedPaths == nil {
		target.OutsidePaths = slices.Collect(maps.Keys(files))
	}
	_, report, err := PublishDeclared(t, directory, target, files)
	return report, err
}

// PublishDeclared creates a directory for a path that ends in a slash.
func PublishDeclared(t *testing.T, directory *operator.Directory, target publish.PackOptions, files SourceFiles) (source *manifest.Source, report *manifest.Report, err error) {
	source, err = publish.Pack(t.Context(), directory, target, WriteSourceFiles(t, files), manifest.BuildOptions{Review: func(reviewed *manifest.Report) error {
		report = reviewed
		return nil
	}})
	return source, report, err
}

func WriteSourceFiles(t *testing.T, files SourceFiles) (root string) {
	root = t.TempDir()
	for path, contents := range files {
		parent, name := filepath.Split(path)
		if RequireNoError(t, os.MkdirAll(filepath.Join(root, parent), 0o700)); name != "" {
			RequireNoError(t, os.WriteFile(filepath.Join(root, path), []byte(contents), 0o600))
		}
	}
	return root
}

// ExpectEmbargoes publishes files, and takes the space-separated paths of each embargo.
func ExpectEmbargoes(t *testing.T, directory *operator.Directory, target publish.PackOptions, files SourceFiles, expected ...string) *manifest.Report {
	t.Helper()
	report, err := PublishEmbargoed(t, directory, target, files)
	encrypted, listErr := keyrelease.ListEncryptedFiles(directory)
	RequireNoError(t, errors.Join(err, listErr))
	var actual []string
	for _, entry := range directory.Catalog().Embargoes {
		var paths []string
		for _, file := range encrypted[entry.ID] {
			paths = append(paths, file.Path)
		}
		actual = append(actual, strings.Join(paths, " "))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("files %q: the embargoes have %q, expected %q", files, actual, expected)
	}
	return report
}

func TakeDown(t *testing.T, directory *operator.Directory, path string, at time.Time) {
	t.Helper()
	plan, err := takedown.NewPlan(directory, []string{path})
	RequireNoError(t, errors.Join(err, takedown.Add(directory, plan, at)))
}

func PublishFiles(t *testing.T, directory *operator.Directory, target publish.PackOptions, files SourceFiles) {
	t.Helper()
	_, err := PublishEmbargoed(t, directory, target, files)
	RequireNoError(t, err)
}

// ListDeletedContents returns the capital letters that members delete, as a file's contents, once every takedown is due.
func ListDeletedContents(directory *operator.Directory) (letters string) {
	_, digests := catalog.FindDueTakedowns(directory.Catalog().Takedowns, time.Now().Add(2*time.Hour))
	for letter := 'A'; letter <= 'Z'; letter++ {
		if digest, _ := manifest.ComputeDigest(strings.NewReader(string(letter)), 1); slices.Contains(digests, digest) {
			letters += string(letter)
		}
	}
	return letters
}

// RunTakedownStep runs "publish PACK NAME=CONTENTS...", "now PATH", "later PATH" or "cancel".
func RunTakedownStep(t *testing.T, directory *operator.Directory, step string) {
	switch words := strings.Fields(step); words[0] {
	case "publish":
		source := t.TempDir()
		for _, file := range words[2:] {
			name, contents, _ := strings.Cut(file, "=")
			RequireNoError(t, os.WriteFile(filepath.Join(source, name), []byte(contents), 0o644))
		}
		_, err := publish.Pack(t.Context(), directory, publish.PackOptions{Name: words[1], OutsidePaths: []string{publish.AllPaths}}, source, manifest.BuildOptions{Published: time.Now()})
		RequireNoError(t, err)
	case "cancel":
		RequireNoError(t, takedown.Cancel(directory, 1))
	default:
		plan, err := takedown.NewPlan(directory, words[1:])
		RequireNoError(t, err)
		RequireNoError(t, takedown.Add(directory, plan, map[string]time.Time{"later": time.Now().Add(time.Hour)}[words[0]]))
	}
}
