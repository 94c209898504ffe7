package main

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/recovery"
	"pollen/internal/peer"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/localswarm"
)

// findServerAddresses returns the two consecutive addresses that "pollen init"
// derives from the first. They belong to the test and close every connection.
func findServerAddresses(t *testing.T) []string {
	t.Helper()
	for {
		first, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		address := netip.MustParseAddrPort(first.Addr().String())
		second, err := net.Listen("tcp", netip.AddrPortFrom(address.Addr(), address.Port()+1).String())
		if err != nil {
			first.Close()
			continue
		}
		for _, listener := range []net.Listener{first, second} {
			t.Cleanup(func() { listener.Close() })
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					conn.Close()
				}
			}()
		}
		return []string{first.Addr().String(), second.Addr().String()}
	}
}

// backUpDirectory copies the operator directory without state, as the runbook does.
func (s *testSwarm) backUpDirectory() (path string) {
	path = s.t.TempDir()
	for _, name := range []string{"keys", "log", operator.PrivateDirectoryName} {
		requireNoError(s.t, os.CopyFS(filepath.Join(path, name), os.DirFS(filepath.Join(s.Operator.Path, name))))
	}
	for _, name := range []string{"catalog", operator.ConfigFileName} {
		data, err := os.ReadFile(filepath.Join(s.Operator.Path, name))
		requireNoError(s.t, err)
		requireNoError(s.t, os.WriteFile(filepath.Join(path, name), data, 0o644))
	}
	return path
}

// restoreDirectory restarts the server from the backup at path and nothing else.
func (s *testSwarm) restoreDirectory(path string) {
	s.Server.Stop()
	requireNoError(s.t, os.RemoveAll(s.Operator.Path))
	requireNoError(s.t, os.CopyFS(s.Operator.Path, os.DirFS(path)))
	requireNoError(s.t, s.StartServer(s.t.Context()))
}

// loseLastEntries removes count entries from the log at path, and recovers it as if only a member had kept the last catalog.
func loseLastEntries(t *testing.T, path string, count int) {
	t.Helper()
	original, err := operator.Open(path)
	requireNoError(t, err)
	entries, err := filepath.Glob(filepath.Join(path, "log", "entries", "*", "*"))
	requireNoError(t, err)
	for _, entry := range entries[len(entries)-count:] {
		requireNoError(t, os.Remove(entry))
	}
	restored, err := operator.Open(path)
	requireNoError(t, err)
	restored.Catalogs.Add(original.Catalog())
	_, err = recovery.Run(restored, time.Now())
	requireNoError(t, err)
}

// emulateDiskImage makes a backup unaware that it is one, like a disk image.
func emulateDiskImage(t *testing.T, path string) {
	directory, err := operator.Open(path)
	requireNoError(t, err)
	requireNoError(t, directory.ConfirmMove())
}

func (s *testSwarm) publishProgramme(text string) (version uint64) {
	requireNoError(s.t, os.WriteFile(filepath.Join(s.sourceDirectory, "Programme.txt"), []byte(text), 0o644))
	s.publishSource()
	directory, err := operator.Open(s.Operator.Path)
	requireNoError(s.t, err)
	return directory.Catalog().PackVersion()
}

func (s *testSwarm) waitForDashboard(path, expected string) {
	s.t.Helper()
	s.waitUntil(fmt.Sprintf("%s contains %q", path, expected), func() bool { return strings.Contains(s.fetchDashboard(path, ""), expected) })
}

func (s *testSwarm) waitUntilUnconfirmed(member *localswarm.Member) {
	s.t.Helper()
	s.waitUntil("the member is unconfirmed", func() bool {
		status := member.ReadStatus()
		if status.IsComplete() || member.Process.HasExited() {
			s.t.Fatalf("actual status %+v and exit %t, expected an unconfirmed member", status, member.Process.HasExited())
		}
		return status.State == peer.StateUnconfirmed
	})
}

func TestRestoredDirectoryCatchesUpBeforeItSigns(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e6, 2)
	backup, revoked := s.backUpDirectory(), s.Members[1:]
	s.Members = s.Members[:1:1]
	runCommand(t, exitSuccess, "revoke", s.Operator.Path, "2")
	lostInvitation := runCommand(t, exitSuccess, "invite", s.Operator.Path, "--count", "1")
	s.startMembers(s.Members)
	s.waitForVersion(s.publishProgramme("second"))
	s.Members[0].Process.Stop()

	s.restoreDirectory(backup)
	assertContains(t, runCommand(t, exitFailure, "publish", s.Operator.Path, s.sourceDirectory), "restored backup")
	s.startMembers(s.Members)
	s.waitForDashboard("/readyz", "outdated")
	s.Members[0].Process.Stop()
	s.Server.Stop()
	assertContains(t, runCommand(t, exitFailure, "recover", s.Operator.Path, "--moved"), "outdated")
	requireNoError(t, s.StartServer(t.Context()))
	s.waitForDashboard("/readyz", "outdated")

	assertContains(t, runCommand(t, exitSuccess, "recover", s.Operator.Path), "3 members, 1 revoked")
	s.publishSource()
	s.waitForDashboard("/readyz", "ok")
	if runCommand(t, exitSuccess, "invite", s.Operator.Path, "--count", "1") == lostInvitation {
		t.Error("an invitation was issued twice")
	}
	added, err := s.AddMembers(1)
	requireNoError(t, err)
	s.startMembers(s.Members)
	s.waitForVersion(s.publishProgramme("third"))
	s.waitForDashboard("/members.csv", fmt.Sprintf("\n%d,,complete,", added[0].ID))
	s.startMembers(revoked)
	s.waitUntil("the revoked member exits", revoked[0].Process.HasExited)
	assertContains(t, fmt.Sprint(revoked[0].Process.Err()), "revoked")
}

func TestRolledBackOperatorMachineAsksTheServers(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	image := s.backUpDirectory()
	emulateDiskImage(t, image)
	s.publishProgramme("second")
	s.waitForDashboard("/api/summary", `"version":2`)
	runCommand(t, exitSuccess, "invite", image, "--count", "1")
	directory, err := operator.Open(image)
	requireNoError(t, err)
	if current := directory.Catalog(); current.PackVersion() != 2 || current.MemberCount != 2 {
		t.Errorf("the image has signed %s, expected version 2 and 2 members", current.Describe())
	}
}

func TestMemberReportsARevocationThatTheServerLost(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 2)
	image := s.backUpDirectory()
	emulateDiskImage(t, image)
	s.Members = s.Members[:1:1]
	runCommand(t, exitSuccess, "revoke", s.Operator.Path, "2")
	s.startMembers(s.Members)
	s.waitForVersion(s.publishProgramme("second"))

	s.Server.Stop()
	runCommand(t, exitSuccess, "publish", image, s.sourceDirectory)
	s.restoreDirectory(image)
	s.waitForDashboard("/readyz", "outdated")
	assertContains(t, runCommand(t, exitSuccess, "recover", s.Operator.Path), "1 revoked")
	s.waitForDashboard("/readyz", "ok")
}

func TestMemberIsUnconfirmedUntilAServerAnswers(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e6, 1)
	s.completeMembers(s.Members)
	s.Server.Stop()
	s.publishProgramme("second")
	member := s.Members[0]
	s.startMembers(s.Members, "--exit-on-complete")
	s.waitUntilUnconfirmed(member)

	var err error
	s.Server, err = s.Start("origin", "origin", s.Operator.Path)
	requireNoError(t, err)
	s.waitUntil("the member exits", member.Process.HasExited)
	requireNoError(t, member.Process.Err())
	assertContains(t, runCommand(t, exitSuccess, "verify", member.OutputDirectory), "ersion 2")
}

func TestMemberStartedRightAfterPublishGetsTheCorrection(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	for round := range 4 {
		s.publishProgramme(fmt.Sprint(round))
		s.completeMembers(s.Members)
	}
}

func TestMembersFailOverFromAnOriginWithoutTheirPack(t *testing.T) {
	t.Parallel()
	for expectedAlert, breakOrigin := range map[string]func(s *testSwarm, sourceCopy string){
		"Programme.txt": func(s *testSwarm, _ string) { s.publishProgramme("second") },
		"source file":   func(s *testSwarm, sourceCopy string) { requireNoError(s.t, os.RemoveAll(sourceCopy)) },
	} {
		t.Run(expectedAlert, func(t *testing.T) {
			t.Parallel()
			s := startTestSwarm(t, 12e6, 3)
			s.Server.Stop()
			addresses, err := freeport.FindLoopbackAddresses(1)
			requireNoError(t, err)
			current := s.Operator.Catalog()
			// With this share, the second origin is nearly every member's first choice.
			settings := fmt.Sprintf("budget = '400MB/s'\ncoordinators = [%q]\norigins = [{address = %q, share = 0.01}, {address = %q, share = 0.99}]\n",
				current.Coordinators[0], current.Origins[0].Address, addresses[0])
			requireNoError(t, os.WriteFile(filepath.Join(s.Operator.Path, operator.ConfigFileName), []byte(settings), 0o644))
			runCommand(t, exitSuccess, "apply", s.Operator.Path)
			second := s.backUpDirectory()
			requireNoError(t, os.WriteFile(filepath.Join(second, operator.ConfigFileName), []byte(settings+"source_directory = 'pack'\n"), 0o644))
			requireNoError(t, os.CopyFS(filepath.Join(second, "pack"), os.DirFS(s.sourceDirectory)))
			breakOrigin(s, filepath.Join(second, "pack"))

			process, err := s.Start("second", "origin", second, "--index", "1")
			requireNoError(t, err)
			s.waitUntil("the second origin has started", func() bool { return strings.Contains(process.ReadLog(), "serving the pack") })
			requireNoError(t, s.StartServer(t.Context()))
			s.completeMembers(s.Members)
			s.waitForDashboard("/api/summary", addresses[0]+" is not ready")
			s.waitForDashboard("/api/summary", expectedAlert)
			s.waitForDashboard("/readyz", "ok")
		})
	}
}

func TestMemberFollowsAnotherRootUnderTheSameVersion(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e6, 1)
	image := s.backUpDirectory()
	emulateDiskImage(t, image)
	s.startMembers(s.Members)
	s.waitForVersion(s.publishProgramme("second"))
	requireNoError(t, os.WriteFile(filepath.Join(s.sourceDirectory, "Notes.txt"), []byte("another second"), 0o644))
	fileCount := s.Members[0].ReadStatus().FileCount

	s.Server.Stop()
	assertContains(t, runCommand(t, exitSuccess, "publish", image, s.sourceDirectory), "version 2")
	s.restoreDirectory(image)
	s.waitUntil("the member has the other catalog", func() bool { return s.Members[0].ReadStatus().FileCount > fileCount })
	s.waitForVersion(2)
}
