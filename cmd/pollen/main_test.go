package main

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/identity/identitytest"
)

// runMainVariable makes the test binary act as pollen, so that end-to-end tests
// start real processes, with the race detector if the tests have it.
const runMainVariable = "POLLEN_TEST_RUN_MAIN"

// versionVariable replaces the version that the linker sets in a release.
const versionVariable = "POLLEN_TEST_VERSION"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" && !slices.Contains(os.Args, "-test.run") { // namespacetest runs a test again.
		version = cmp.Or(os.Getenv(versionVariable), version)
		main()
	}
	os.Setenv(runMainVariable, "1")
	os.Setenv("no_proxy", "*")
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	// A test mostly waits for its processes, and uses a sixth of a core. -parallel overrides this.
	coreCount := runtime.GOMAXPROCS(0)
	_ = flag.Set("test.parallel", strconv.Itoa(max(coreCount, min(2*coreCount, 16))))
	hosttest.PrivateMarkers{M: m}.Run()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runCommand executes a command line in this process, checks its exit code and
// returns stdout followed by stderr.
func runCommand(t testing.TB, expectedCode int, arguments ...string) string {
	t.Helper()
	var stdout, stderr bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if actual := executeCommand(ctx, root); actual != expectedCode {
		t.Fatalf("pollen %q: exit code %d, expected %d\n%s%s", arguments, actual, expectedCode, &stdout, &stderr)
	}
	return stdout.String() + stderr.String()
}

func assertContains(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Errorf("actual %q, expected it to contain %q", actual, expected)
	}
}

func TestOperatorCommands(t *testing.T) {
	t.Parallel()
	directory, source := filepath.Join(t.TempDir(), "festival"), t.TempDir()
	list := filepath.Join(source, "members.csv")
	requireNoError(t, os.WriteFile(list, []byte("email\na@example.org\n"), 0o644))
	addresses := findServerAddresses(t)
	invitation := identitytest.NewAuthority(t).Invite(1, nil).Encode()
	for _, step := range []struct {
		arguments    []string
		expectedCode int
		expected     string
	}{
		{[]string{"publsh"}, exitUsage, "Did you mean this?\n\tpublish"},
		{[]string{"publish", directory}, exitUsage, "pollen publish DIR SOURCE"},
		{[]string{"publish", directory, source}, exitFailure, "pollen init"},
		{[]string{"init", directory, "--address", ":7400"}, exitFailure, "members cannot dial"},
		{[]string{"init", directory, "--budget", "72GB"}, exitFailure, `--budget: "72GB" is not a budget`},
		{[]string{"init", directory, "--address", addresses[0]}, exitSuccess, "1.5 copies/h"},
		{[]string{"publish", directory, source, "--deadline", "36"}, exitUsage, "not a duration"},
		{[]string{"publish", directory, source}, exitSuccess, "version 1: 1 files"},
		{[]string{"publish", directory, source, "--deadline", "2d"}, exitSuccess, "No file changed"},
		{[]string{"invite", directory}, exitUsage, "either --count or a CSV file"},
		{[]string{"invite", directory, "--count", "0"}, exitUsage, "count is 0"},
		{[]string{"invite", directory, "--count", "-1"}, exitUsage, "count is -1"},
		{[]string{"publish", directory, source, "--piece-size", "3KiB"}, exitUsage, "not a power of two"},
		{[]string{"origin", directory, "--index", "-1"}, exitUsage, "index is -1"},
		{[]string{"coordinator", directory, "--index", "-1"}, exitUsage, "index is -1"},
		{[]string{"invite", directory, "--count", "2"}, exitSuccess, "\npollen1"},
		{[]string{"invite", directory, list}, exitSuccess, "a@example.org,3,pollen1"},
		{[]string{"revoke", directory, "a@example.org"}, exitSuccess, "Revoked member 3"},
		{[]string{"apply", directory}, exitSuccess, "origin " + addresses[1]},
		{[]string{"status", directory}, exitSuccess, "3 members invited, 1 revoked"},
		{[]string{"--no-port-mapping", "--help"}, exitSuccess, "--no-browser"},
		{[]string{"join", invitation, "--output", t.TempDir(), "--no-port-mapping"}, exitFailure, "save it in a file"},
		{[]string{"join", list}, exitUsage, `"output" not set`},
		{[]string{"join", list, "--output", t.TempDir(), "--no-port-mapping"}, exitFailure, "invalid invitation"},
	} {
		assertContains(t, runCommand(t, step.expectedCode, step.arguments...), step.expected)
	}
}

func TestDemo(t *testing.T) {
	if testing.Short() {
		t.Skip("the demo paces its members to take 20 s")
	}
	t.Parallel()
	output := runCommand(t, exitSuccess, "demo", "--members", "6")
	assertContains(t, output, "Complete and identical  6 of 6")
	assertContains(t, output, "Killed and restarted    1")
}

func TestDemoDeliversASourceWithFileManagerMetadata(t *testing.T) {
	t.Parallel()
	source := t.TempDir()
	for _, name := range []string{"film.mp4", ".DS_Store"} {
		requireNoError(t, os.WriteFile(filepath.Join(source, name), []byte(name), 0o644))
	}
	assertContains(t, runCommand(t, exitSuccess, "demo", "--members", "1", "--source", source), "Complete and identical  1 of 1")
}
