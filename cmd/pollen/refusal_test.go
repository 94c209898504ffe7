package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/identity"
)

// startClosingServer returns an address at which every connection ends at once.
func startClosingServer(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connection.Close()
		}
	}()
	return listener.Addr().String()
}

// commandTemplate is an operator directory that uses every feature, and the inputs of commands.
type commandTemplate struct{ path, inputDirectory string }

func newCommandTemplate(t *testing.T) commandTemplate {
	template := commandTemplate{filepath.Join(t.TempDir(), "festival"), t.TempDir()}
	for name, contents := range map[string]string{
		"first/Moth": "film", "first/programme": "programme", "first/trailer": "trailer",
		"correction/Moth": "new cut", "correction/programme": "programme", "correction/trailer": "new trailer",
		"escape/Feature": "new cut", "escape/programme": "programme", "other/short": "short",
		"members.csv": "name,email\nA,a@example.org\nB,b@example.org\n", "longer.csv": "name,email\nA,a@example.org\nC,c@example.org\n",
		"bad.csv": "email\nc@example.org\nnone\n", "unknown.csv": "email\na@example.org\nc@example.org\n",
	} {
		path := filepath.Join(template.inputDirectory, name)
		requireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(contents), 0o644)))
	}
	_, err := operator.Init(template.path, operator.InitOptions{Budget: "20MB/s", Coordinators: []string{startClosingServer(t)}, Origins: []string{startClosingServer(t)}})
	requireNoError(t, err)
	requireNoError(t, os.MkdirAll(filepath.Join(template.path, "state", "origin", "0", "log"), 0o700)) // A server has run here, so a release needs no answer.
	for _, line := range []string{
		"invite DIR @members.csv", "add-device DIR b@example.org", "group DIR a@example.org --name jury", "key issue DIR second DIR/second",
		"publish DIR @first --embargo Moth --release-at 2099-01-01T12:00Z", "takedown DIR trailer --at 2099-01-01T12:00Z --yes",
	} {
		runCommand(t, exitSuccess, template.expandLine(line, template.path)...)
	}
	return template
}

// expandLine replaces DIR with path, and "@" with the input directory.
func (c commandTemplate) expandLine(line, path string) (arguments []string) {
	for word := range strings.FieldsSeq(line) {
		if name, isInput := strings.CutPrefix(word, "@"); isInput {
			word = filepath.Join(c.inputDirectory, name)
		} else if name, isInside := strings.CutPrefix(word, "DIR"); isInside {
			word = filepath.Join(path, name)
		}
		arguments = append(arguments, word)
	}
	return arguments
}

// copyDirectory returns a directory that can sign, and whose pollen.toml has a budget that is not yet signed.
func (c commandTemplate) copyDirectory(t *testing.T) string {
	path := t.TempDir()
	requireNoError(t, os.CopyFS(path, os.DirFS(c.path)))
	runCommand(t, exitSuccess, "recover", path, "--moved")
	configPath := filepath.Join(path, operator.ConfigFileName)
	text, err := os.ReadFile(configPath)
	requireNoError(t, errors.Join(err, os.WriteFile(configPath, bytes.ReplaceAll(text, []byte("20MB/s"), []byte("30MB/s")), 0o644)))
	return path
}

// executeLine is runCommand for any exit code.
func executeLine(t *testing.T, arguments []string) (exitCode int, output string) {
	var text bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&text)
	root.SetErr(&text)
	exitCode = executeCommand(t.Context(), root)
	return exitCode, text.String()
}

// describeDirectory returns what the commands have decided, without random values and without the settings.
// It fails unless a server could serve every pack.
func describeDirectory(t *testing.T, path string) string {
	t.Helper()
	directory, err := operator.Open(path)
	requireNoError(t, err)
	labels, names := roster.CollectLabels(directory.State()), roster.CollectNames(directory.State())
	takedownPaths, err := takedown.LoadPaths(directory)
	requireNoError(t, err)
	current := directory.Catalog()
	lines := []string{
		fmt.Sprintf("coordinators %v, %d members, %d revoked, groups %v", current.Coordinators, current.MemberCount, len(current.Revoked), slices.Sorted(maps.Keys(current.Groups))),
		fmt.Sprintf("%d labels, names %v, recovered %t, %d revoked keys", len(labels), names, current.IsRecovered(), len(current.RevokedKeys)),
	}
	for member := range current.Members() { // An interrupted command may start a range, whose numbers are random.
		line := fmt.Sprintf("member %q, revoked %t, priority %t", labels[member], current.IsRevoked(member), current.HasPriority(member))
		for _, name := range slices.Sorted(maps.Keys(current.Groups)) {
			line += fmt.Sprintf(", %s %t", name, current.Groups[name].Contains(member))
		}
		lines = append(lines, line)
	}
	for _, role := range []identity.Role{identity.RoleOrigin, identity.RoleCoordinator, identity.RoleFeed} {
		key, err := directory.LoadIdentity(role)
		requireNoError(t, err)
		_, err = os.Stat(filepath.Join(path, "third", role.String()+".key"))
		lines = append(lines, fmt.Sprintf("%v key valid %t, issued %t", role, directory.CheckKey(key) == nil, err == nil))
	}
	for _, pack := range current.ListPacks() {
		source, err := directory.OpenSource(&pack.Manifest)
		requireNoError(t, err)
		for _, file := range source.Table().Files {
			lines = append(lines, fmt.Sprintf("pack %q for %q, version %d: %s %x encrypted %t", pack.Name, pack.Group, pack.Manifest.Version, file.Path, file.Digest, file.Encryption != nil))
		}
	}
	for _, entry := range current.Embargoes {
		lines = append(lines, fmt.Sprintf("embargo of %q at %d, released %t", entry.Pack, entry.Time, directory.Catalogs.ReleasedKeys().Contains(entry.ID)))
	}
	for _, takedown := range current.Takedowns {
		lines = append(lines, fmt.Sprintf("takedown of %q at %d: %x", takedownPaths[takedown.ID], takedown.Time, takedown.Digests))
	}
	return strings.Join(lines, "\n")
}

func readFiles(t *testing.T, root string) map[string]string {
	files := map[string]string{}
	requireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var contents []byte
			contents, err = os.ReadFile(path)
			files[path] = string(contents)
		}
		return err
	}))
	return files
}

func TestRefusedCommandChangesNoFile(t *testing.T) {
	t.Parallel()
	template := newCommandTemplate(t)
	expectRefusal := func(path, line string) {
		t.Helper()
		expected := readFiles(t, path)
		if code, output := executeLine(t, template.expandLine(line, path)); code != exitFailure {
			t.Errorf("%s: exit code %d, expected %d\n%s", line, code, exitFailure, output)
		}
		actual := readFiles(t, path)
		maps.DeleteFunc(actual, func(name, contents string) bool { return expected[name] == contents })
		if len(actual) > 0 || len(readFiles(t, path)) != len(expected) {
			t.Errorf("%s: added, removed or changed files: %q", line, slices.Sorted(maps.Keys(actual)))
		}
	}
	for _, line := range []string{
		"init DIR", "apply DIR --new-total unknown",
		"publish DIR @escape --yes", "publish DIR @missing", "publish DIR @other --pack trailer", "publish DIR @other --pack Day --group none",
		"publish DIR @other --pack Day --embargo none", "publish DIR @correction --embargo Moth --release-at 1h",
		"release DIR 1", "release DIR 2 --yes", "release DIR 2 --hold",
		"takedown DIR Moth", "takedown DIR none --yes", "takedown DIR --cancel 2",
		"invite DIR --count 99999999", "invite DIR @bad.csv", "invite DIR @longer.csv --key-column name",
		"lookup DIR c@example.org", "add-device DIR --file @unknown.csv", "replace DIR --file @unknown.csv", "revoke DIR --file @unknown.csv",
		"address DIR a@example.org b@example.org", "group DIR a@example.org --name none --remove", "assist DIR --file @unknown.csv",
		"key issue DIR Third DIR/third", "key revoke DIR third",
	} {
		expectRefusal(template.copyDirectory(t), line)
	}
	// Each of these passes its own checks, and is refused when it comes to sign: in a copy, or for a setting.
	for _, line := range []string{
		"apply DIR", "publish DIR @correction --into-embargo 1:Moth --outside-embargo trailer --yes", "publish DIR @other --pack Day --embargo *", "release DIR 1 --hold", "takedown DIR Moth --yes", "takedown DIR --cancel 1",
		"invite DIR --count 1", "invite DIR @longer.csv", "add-device DIR a@example.org", "replace DIR a@example.org", "revoke DIR a@example.org",
		"address DIR a@example.org new@example.org", "address DIR a@example.org --erase", "group DIR b@example.org --name jury", "assist DIR b@example.org",
		"key revoke DIR second", "key revoke DIR",
	} {
		path := t.TempDir()
		requireNoError(t, os.CopyFS(path, os.DirFS(template.path)))
		expectRefusal(path, line)
		path = template.copyDirectory(t)
		configPath := filepath.Join(path, operator.ConfigFileName)
		text, err := os.ReadFile(configPath)
		requireNoError(t, errors.Join(err, os.WriteFile(configPath, append([]byte("order = ['Moth']\n"), text...), 0o644)))
		expectRefusal(path, line)
	}
}
