package operator_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/manifest"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
)

// runInterrupted calls command so that it fails at the write of the file at path.
func runInterrupted(t *testing.T, path string, command func() error) {
	t.Helper()
	operatortest.RequireNoError(t, os.MkdirAll(filepath.Join(path, "blocker"), 0o700))
	if command() == nil {
		t.Fatalf("the command did not write %s", path)
	}
	operatortest.RequireNoError(t, os.RemoveAll(path))
}

func TestInterruptedFirstInviteCanBeRepeated(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	invite := func() error { return operatortest.TryInvite(t, directory, "email\na@example.org\n") }
	runInterrupted(t, filepath.Join(directory.Path, operator.LogDirectoryName, "pending"), invite)
	operatortest.RequireNoError(t, invite())
}

func TestDeviceOfAnInterruptedCommandInheritsGroups(t *testing.T) {
	directory, address := operatortest.InitDirectory(t), roster.Reference("a@example.org")
	operatortest.RequireNoError(t, operatortest.TryInvite(t, directory, "email\na@example.org\n"))
	_, err := roster.SetGroup(directory, "jury", address, true)
	operatortest.RequireNoError(t, err)
	addDevice := func() error {
		_, err := operatortest.AddDevices(directory, address)
		return err
	}
	runInterrupted(t, filepath.Join(directory.Path, operator.LogDirectoryName, "pending"), addDevice)
	operatortest.RequireNoError(t, addDevice())
	if expected, err := roster.FindMembers(directory, address); err != nil || !slices.Equal(directory.Catalog().Groups["jury"], expected) {
		t.Errorf("actual group %v, %v, expected %v", directory.Catalog().Groups["jury"], err, expected)
	}
}

// callbackReader calls onRead, which Init reaches once it has accepted its directory.
type callbackReader struct{ onRead func() }

func (r callbackReader) Read(data []byte) (int, error) {
	r.onRead()
	return len(data), nil
}

func TestInterruptedInitCanBeRepeated(t *testing.T) {
	path := t.TempDir()
	blocker := filepath.Join(path, operator.ConfigFileName+".tmp")
	_, err := operator.Init(path, operator.InitOptions{Random: callbackReader{func() { operatortest.RequireNoError(t, os.MkdirAll(blocker, 0o700)) }}})
	operatortest.AssertErrorContains(t, err, operator.ConfigFileName)
	operatortest.RequireNoError(t, os.Remove(blocker))
	directory, err := operator.Init(path, operator.InitOptions{})
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, os.Remove(filepath.Join(directory.Path, operator.ConfigFileName)))
	_, err = operator.Init(path, operator.InitOptions{})
	operatortest.AssertErrorContains(t, err, "is not empty")
}

func TestRefusedPublicationKeepsThePackRecord(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	published := publishText(t, directory, "content")
	directory.Config.Order = []string{"!invalid"}
	_, err := publish.DefaultPack(t.Context(), directory, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "content")), manifest.BuildOptions{})
	operatortest.AssertErrorContains(t, err, "not a pattern")
	source, err := directory.OpenSource(directory.Catalog().Manifest)
	if operatortest.RequireNoError(t, err); source.Directory() != published.Directory() {
		t.Errorf("actual source directory %s, expected %s", source.Directory(), published.Directory())
	}
}

func TestOverlappingReleasesKeepBothKeys(t *testing.T) {
	first := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectEmbargoes(t, first, publish.PackOptions{Embargoes: []string{"a", "b"}}, operatortest.SourceFiles{"a": "1", "b": "2"}, "a", "b")
	second, err := operator.Open(first.Path)
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(first, 1))
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(second, 2))
	server, err := operator.Open(first.Path)
	if operatortest.RequireNoError(t, err); server.Catalogs.ReleasedKeys().Len() != 2 {
		t.Errorf("actual %d released keys, expected 2", server.Catalogs.ReleasedKeys().Len())
	}
}

func TestRecoveryWritesTheKeyOfAnUnknownEmbargo(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.ExpectEmbargoes(t, original, publish.PackOptions{Embargoes: []string{"a"}}, operatortest.SourceFiles{"a": "1"}, "a")
	backup.Catalogs.Add(original.Catalog())
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(backup, 1))
}

func TestOrderPatternBehindABroaderOneHidesNames(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	directory.Config.Order = []string{"*.mkv", "Moth*"}
	_, err := operatortest.PublishEmbargoed(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}}, operatortest.SourceFiles{"Dune.mkv": "1", "Moth.mkv": "2"})
	operatortest.AssertErrorContains(t, err, `order pattern "Moth*"`)
}
