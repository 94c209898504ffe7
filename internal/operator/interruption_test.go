package operator

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/manifest"

	"pollen/internal/operator/roster"
)

// runInterrupted calls command so that it fails at the write of the file at path.
func runInterrupted(t *testing.T, path string, command func() error) {
	t.Helper()
	requireNoError(t, os.MkdirAll(filepath.Join(path, "blocker"), 0o700))
	if command() == nil {
		t.Fatalf("the command did not write %s", path)
	}
	requireNoError(t, os.RemoveAll(path))
}

func tryInvite(t *testing.T, directory *Directory, text string) error {
	list, err := roster.LoadMemberList(writeTemporaryFile(t, "members.csv", text), "")
	if err == nil {
		_, err = directory.InviteList(list, false, io.Discard)
	}
	return err
}

func TestInterruptedFirstInviteCanBeRepeated(t *testing.T) {
	directory := initDirectory(t)
	invite := func() error { return tryInvite(t, directory, "email\na@example.org\n") }
	runInterrupted(t, directory.getPath(logDirectoryName, "pending"), invite)
	requireNoError(t, invite())
}

func TestDeviceOfAnInterruptedCommandInheritsGroups(t *testing.T) {
	directory, address := initDirectory(t), Reference("a@example.org")
	requireNoError(t, tryInvite(t, directory, "email\na@example.org\n"))
	_, err := directory.SetGroup("jury", address, true)
	requireNoError(t, err)
	addDevice := func() error {
		_, err := directory.AddDevices(address)
		return err
	}
	runInterrupted(t, directory.getPath(logDirectoryName, "pending"), addDevice)
	requireNoError(t, addDevice())
	if expected, err := directory.FindMembers(address); err != nil || !slices.Equal(directory.Catalog().Groups["jury"], expected) {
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
	blocker := filepath.Join(path, ConfigFileName+".tmp")
	_, err := Init(path, InitOptions{Random: callbackReader{func() { requireNoError(t, os.MkdirAll(blocker, 0o700)) }}})
	assertErrorContains(t, err, ConfigFileName)
	requireNoError(t, os.Remove(blocker))
	directory, err := Init(path, InitOptions{})
	requireNoError(t, err)
	requireNoError(t, os.Remove(directory.getPath(ConfigFileName)))
	_, err = Init(path, InitOptions{})
	assertErrorContains(t, err, "is not empty")
}

func TestRefusedPublicationKeepsThePackRecord(t *testing.T) {
	directory := initDirectory(t)
	published := publishText(t, directory, "content")
	directory.Config.Order = []string{"!invalid"}
	_, err := directory.Publish(t.Context(), filepath.Dir(writeTemporaryFile(t, "film", "content")), manifest.BuildOptions{})
	assertErrorContains(t, err, "not a pattern")
	source, err := directory.OpenSource(directory.Catalog().Manifest)
	if requireNoError(t, err); source.Directory() != published.Directory() {
		t.Errorf("actual source directory %s, expected %s", source.Directory(), published.Directory())
	}
}

func TestOverlappingReleasesKeepBothKeys(t *testing.T) {
	first := initWithTwoMembers(t)
	expectEmbargoes(t, first, PackOptions{Embargoes: []string{"a", "b"}}, sourceFiles{"a": "1", "b": "2"}, "a", "b")
	second, err := Open(first.Path)
	requireNoError(t, err)
	requireNoError(t, first.ReleaseEmbargo(1))
	requireNoError(t, second.ReleaseEmbargo(2))
	server, err := Open(first.Path)
	if requireNoError(t, err); server.Catalogs.ReleasedKeys().Len() != 2 {
		t.Errorf("actual %d released keys, expected 2", server.Catalogs.ReleasedKeys().Len())
	}
}

func TestRecoveryWritesTheKeyOfAnUnknownEmbargo(t *testing.T) {
	original := initWithTwoMembers(t)
	backup := copyDirectory(t, original)
	expectEmbargoes(t, original, PackOptions{Embargoes: []string{"a"}}, sourceFiles{"a": "1"}, "a")
	backup.Catalogs.Add(original.Catalog())
	requireNoError(t, backup.recoverAt(time.Now()))
	requireNoError(t, backup.ReleaseEmbargo(1))
}

func TestOrderPatternBehindABroaderOneHidesNames(t *testing.T) {
	directory := initWithTwoMembers(t)
	directory.Config.Order = []string{"*.mkv", "Moth*"}
	_, err := publishEmbargoed(t, directory, PackOptions{Embargoes: []string{"Moth*"}}, sourceFiles{"Dune.mkv": "1", "Moth.mkv": "2"})
	assertErrorContains(t, err, `order pattern "Moth*"`)
}
