package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/peer"
	"pollen/internal/peer/install"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/localswarm"
	"pollen/internal/testbed/longtest"
)

// wineVariable is set by scripts/other-platform.sh to the -overlay of a build for Wine. The members then are Windows programs.
const wineVariable = "POLLEN_TEST_WINE_OVERLAY"

// testReleases builds and signs real programs.
type testReleases struct {
	t                             *testing.T
	directory, keyPath, publicKey string
	isWindows                     bool
}

func createTestReleases(t *testing.T) testReleases {
	r := testReleases{t: t, directory: t.TempDir(), isWindows: os.Getenv(wineVariable) != ""}
	r.keyPath = filepath.Join(r.directory, "key")
	r.publicKey = strings.TrimSpace(runCommand(t, exitSuccess, "update", "create-key", r.keyPath))
	return r
}

// buildProgram adds the Go statement initialization to the start of package main.
func (r testReleases) buildProgram(version, initialization string, linkerFlags ...string) (path string) {
	directory := r.t.TempDir()
	var overlay struct{ Replace map[string]string }
	overlay.Replace = map[string]string{"injected.go": filepath.Join(directory, "injected.go")}
	command := exec.Command("go", "build", "-o", filepath.Join(directory, "pollen.exe"), "-overlay", filepath.Join(directory, "overlay.json"), "-ldflags",
		fmt.Sprintf("-s -w -X main.version=%s -X pollen/internal/protocol/release.publicKey=%s %s", version, r.publicKey, strings.Join(linkerFlags, " ")), ".")
	if r.isWindows {
		requireNoError(r.t, json.Unmarshal([]byte(readText(r.t, os.Getenv(wineVariable))), &overlay))
		command.Env = append(os.Environ(), "GOOS=windows")
	}
	encoded, _ := json.Marshal(overlay)
	requireNoError(r.t, os.WriteFile(filepath.Join(directory, "overlay.json"), encoded, 0o600))
	requireNoError(r.t, os.WriteFile(filepath.Join(directory, "injected.go"), fmt.Appendf(nil, "package main\nimport \"os\"\nvar getenv = os.Getenv\nfunc init() { %s }\n", initialization), 0o600))
	if output, err := command.CombinedOutput(); err != nil {
		r.t.Fatalf("build %s: %v\n%s", version, err, output)
	}
	return filepath.Join(directory, "pollen.exe")
}

func (r testReleases) publishProgram(swarm *testSwarm, version, path string) {
	system, directory := "linux", filepath.Join(r.directory, version)
	if r.isWindows {
		system = "windows"
	}
	runCommand(r.t, exitSuccess, "update", "sign", r.keyPath, directory, version, system+"-"+runtime.GOARCH, path)
	runCommand(r.t, exitSuccess, "update", "publish", swarm.Operator.Path, directory, "--share", "100", "--release-key", r.publicKey)
	published, err := operator.Open(swarm.Operator.Path)
	requireNoError(r.t, err)
	content := published.Catalog().GetRollout().Offers[0].Manifest.ContentID()
	swarm.NamedPacks = append(swarm.NamedPacks, audit.NamedPack{Name: version, Contents: []uint64{content}, IsBuild: true})
}

// testProgram is an installed copy of a program.
type testProgram struct {
	*localswarm.Swarm // It only starts processes.
	launcherPath      string
}

func (r testReleases) installProgram(source string) testProgram {
	directory := r.t.TempDir()
	path := filepath.Join(directory, "pollen.exe")
	requireNoError(r.t, exec.Command("cp", source, path).Run())
	if r.isWindows {
		requireNoError(r.t, exec.Command("sh", "-c", `printf '#!/bin/sh\nexec wine64 %s "$@"\n' "$0" >"$0.sh" && chmod +x "$0.sh"`, path).Run())
		path += ".sh"
	}
	processes, err := localswarm.New(path, directory, "")
	requireNoError(r.t, err)
	r.t.Cleanup(processes.Close)
	return testProgram{processes, path}
}

func (p testProgram) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(p.launcherPath, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("pollen %q: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func (p testProgram) startMember(swarm *testSwarm, member *localswarm.Member) {
	var err error
	member.Process, err = p.Start(fmt.Sprint("member-", member.ID), "join", member.InvitationPath, "--output", member.OutputDirectory,
		"--listen", "127.0.0.1:0", "--no-port-mapping", "--no-port-443", "--trace", audit.MemberDirectory(swarm.TraceDirectory(), member.ID))
	requireNoError(swarm.t, err)
}

// waitForProgram reads the status file itself, because a lock of Wine is invisible to Linux.
func (s *testSwarm) waitForProgram(member *localswarm.Member, expected string) (status peer.Status) {
	s.t.Helper()
	s.waitUntil(fmt.Sprintf("member %d reports %q", member.ID, expected), func() bool {
		if member.Process.HasExited() {
			s.t.Fatalf("member %d has exited: %s", member.ID, member.Process.ReadLogTail())
		}
		status = peer.Status{}
		encoded, _ := os.ReadFile(filepath.Join(member.OutputDirectory, ".pollen", "status.json"))
		return json.Unmarshal(encoded, &status) == nil && status.IsComplete() && strings.Contains(describeProgramStatus(status), expected)
	})
	return status
}

func TestMembersUpdateToARealBuild(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	releases, forger := createTestReleases(t), createTestReleases(t)
	swarm := startTestSwarm(t, 1e6, 5)
	first := releases.buildProgram("1.0.0", "")
	shared, optedOut, packaged := releases.installProgram(first), releases.installProgram(first), releases.installProgram(releases.buildProgram("1.0.0", "", "-X main.packager=debian"))
	member, neighbor, optedOutMember, packagedMember, pageMember := swarm.Members[0], swarm.Members[1], swarm.Members[2], swarm.Members[3], swarm.Members[4]
	assertContains(t, optedOut.runCommand(t, "auto-update", "off", "--profile", t.TempDir()), "Pollen 1.0.0: automatic updates are off")
	shared.startMember(swarm, member)
	shared.startMember(swarm, neighbor)
	optedOut.startMember(swarm, optedOutMember)
	packaged.startMember(swarm, packagedMember)
	page := releases.installProgram(first)
	browser := swarm.joinWithProgram(page, pageMember)
	swarm.waitForProgram(member, "Pollen 1.0.0: automatic updates are on")
	requireNoError(t, os.Remove(member.InvitationPath)) // A restart must not need it.

	t.Log("a forged build is refused, and one that crashes at its start is rejected")
	crashing, good := releases.buildProgram("1.2.0", `panic("broken build")`), releases.buildProgram("1.3.0", "")
	forger.publishProgram(swarm, "1.1.0", forger.buildProgram("1.1.0", ""))
	swarm.waitForProgram(member, "Pollen 1.0.0: version 1.1.0 was refused: the build is not signed by the release key")
	releases.publishProgram(swarm, "1.2.0", crashing)
	const failure = "Pollen 1.0.0: version 1.2.0 did not start on this computer (exit status 2: panic: broken build)"
	swarm.waitForProgram(member, failure)
	swarm.waitForProgram(neighbor, failure)

	t.Log("a good build replaces the program, but not under a player")
	player := openPausedPlayer(t, shared.runCommand(t, "files", "url", neighbor.OutputDirectory, swarm.hashSource()[0].Path))
	releases.publishProgram(swarm, "1.3.0", good)
	swarm.waitForProgram(member, "Pollen 1.3.0: automatic updates are on")
	swarm.waitForProgram(neighbor, "Pollen 1.0.0: version 1.3.0 starts once nothing is playing")
	_, err := io.Copy(io.Discard, player)
	requireNoError(t, err)
	assertContains(t, shared.runCommand(t, "--version"), "1.3.0")
	assertContains(t, shared.runCommand(t, "status", member.OutputDirectory), "Pollen 1.3.0: automatic updates are on")

	t.Log("the open page follows the restart, and has the switch")
	browser.WaitForText("#program-version", "1.3.0")
	browser.Click("#auto-update")
	browser.WaitForText("#program-state", "automatic updates are off")
	assertContains(t, page.runCommand(t, "auto-update", "--profile", t.TempDir()), "Pollen 1.3.0: automatic updates are off")

	t.Log("the others only show a notice")
	swarm.waitForProgram(optedOutMember, "Pollen 1.0.0: version 1.3.0 is available, but automatic updates are off")
	if status := swarm.waitForProgram(packagedMember, "version 1.3.0 is available, but this installation (debian)"); status.Program.Mode != install.ModePackaged || status.Update.HeldBytes > 0 {
		t.Errorf("actual %+v and %+v, expected a packaged program that downloads no build", status.Program, status.Update)
	}
	for _, program := range []testProgram{shared, optedOut, packaged, page} {
		program.Close()
	}
	swarm.checkPromises()
}

func TestMemberReturnsFromABuildThatFailsAfterItsTrialAndTakesALowerOne(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	releases, swarm := createTestReleases(t), startTestSwarm(t, 1e5, 1)
	program, member := releases.installProgram(releases.buildProgram("1.0.0", "")), swarm.Members[0]
	program.startMember(swarm, member)
	swarm.waitForProgram(member, "Pollen 1.0.0")
	releases.publishProgram(swarm, "11.0.0", releases.buildProgram("11.0.0", `if getenv("POLLEN_START") == "restart" { panic("with a network") }`))
	swarm.waitForProgram(member, "Pollen 1.0.0: version 11.0.0 did not start on this computer (exit status 2 after")
	assertContains(t, program.runCommand(t, "--version"), "version 1.0.0")
	releases.publishProgram(swarm, "1.1.0", releases.buildProgram("1.1.0", ""))
	swarm.waitForProgram(member, "Pollen 1.1.0")
	program.Close()
	swarm.checkPromises()
}

func TestUpdateWaitsForRoomOnAFullDisk(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	releases, directory := createTestReleases(t), t.TempDir()
	if output, err := exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "tmpfs", directory).CombinedOutput(); err != nil || releases.isWindows {
		t.Skipf("no tmpfs in a user namespace: %v: %s", err, output)
	}
	swarm := startTestSwarm(t, 1e6, 1)
	// The script leaves 4 MB free beside the program, until the file "free" exists.
	const script = `#!/bin/sh
cd %s && exec unshare -rm sh -c 'mount -t tmpfs -o size=100m tmpfs "$0" && cp %s "$0" && cd "$0" || exit
cat /dev/zero >filler; truncate -s -4M filler
(while kill -0 $$ && ! [ -e ../free ]; do sleep 0.1; done; rm filler) &
exec ./pollen.exe "$@"' "$PWD/volume" "$@"
`
	launcherPath := filepath.Join(directory, "launcher")
	requireNoError(t, os.Mkdir(filepath.Join(directory, "volume"), 0o700))
	requireNoError(t, os.WriteFile(launcherPath, fmt.Appendf(nil, script, directory, releases.buildProgram("1.0.0", "")), 0o700))
	program, member := releases.installProgram(launcherPath), swarm.Members[0]
	program.startMember(swarm, member)
	swarm.waitForProgram(member, "Pollen 1.0.0")
	releases.publishProgram(swarm, "1.1.0", releases.buildProgram("1.1.0", ""))
	if status := swarm.waitForProgram(member, "no space left on device"); status.Program.FailedVersion != "" {
		t.Errorf("actual %+v, expected no failure", status.Program)
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "free"), nil, 0o600))
	swarm.waitForProgram(member, "Pollen 1.1.0: automatic updates are on")
	program.Close()
	swarm.checkPromises()
}

// joinWithProgram returns the page of a member that runs program.
func (s *testSwarm) joinWithProgram(program testProgram, member *localswarm.Member) *pagetest.Browser {
	profileDirectory := s.t.TempDir()
	s.t.Cleanup(program.Close) // before the profile is removed
	process, err := program.Start("page", "start", "--profile", profileDirectory, "--no-browser", "--no-port-mapping", "--no-port-443", "--listen", "127.0.0.1:0")
	requireNoError(s.t, err)
	s.t.Cleanup(func() {
		if s.t.Failed() {
			s.t.Log(process.ReadLogTail())
		}
	})
	var url []byte
	s.waitUntil("the page has an address", func() bool { url, _ = os.ReadFile(filepath.Join(profileDirectory, "url")); return len(url) > 0 })
	browser := pagetest.Open(s.t, string(url))
	browser.TypeText("#invitation", strings.TrimSpace(readText(s.t, member.InvitationPath)))
	browser.Click("#continue")
	browser.WaitForText("#free-space", "is free there")
	drive := map[bool]string{true: "Z:"}[os.Getenv(wineVariable) != ""]
	setInputValue(browser, "#directory", drive+filepath.Join(filepath.Dir(profileDirectory), "page-output"))
	pagetest.Evaluate[bool](browser, `document.querySelector("#setup-autostart").checked = false`)
	browser.Click("#start")
	browser.WaitForText("#state", "complete")
	return browser
}

// openPausedPlayer takes the output of "pollen files url".
func openPausedPlayer(t *testing.T, output string) io.Reader {
	url := strings.Fields(output[max(0, strings.Index(output, "http://")):])[0]
	response, err := http.Get(url)
	requireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.Body
}
