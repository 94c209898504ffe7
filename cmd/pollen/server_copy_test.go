package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/demo"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/localswarm"
	"pollen/internal/transport"
)

// remoteServer runs from a directory that has only what "pollen key issue" wrote.
type remoteServer struct {
	*localswarm.Process
	swarm     *testSwarm
	path      string
	arguments []string
}

// newRemoteSwarm publishes a pack for two members, a coordinator and the origins "a" and "b". It starts no server.
func newRemoteSwarm(t *testing.T) *testSwarm {
	t.Helper()
	executable, err := os.Executable()
	requireNoError(t, err)
	s := &testSwarm{t: t, sourceDirectory: t.TempDir()}
	s.Swarm, err = localswarm.New(executable, t.TempDir(), testBudget)
	requireNoError(t, err)
	t.Cleanup(s.Close)
	addresses, err := freeport.FindLoopbackAddresses(1)
	requireNoError(t, err)
	current := s.Operator.Catalog()
	settings := fmt.Sprintf("budget = '400MB/s'\ncoordinators = [%q]\norigins = [{name = 'a', address = %q, share = 0.5}, {name = 'b', address = %q, share = 0.5}]\n",
		current.Coordinators[0], current.Origins[0].Address, addresses[0])
	requireNoError(t, os.WriteFile(filepath.Join(s.Operator.Path, operator.ConfigFileName), []byte(settings), 0o644))
	requireNoError(t, demo.WriteSample(s.sourceDirectory, 1e5))
	s.publishSource()
	_, err = s.AddMembers(2)
	requireNoError(t, err)
	return s
}

func (s *testSwarm) newRemoteServer(name, command string, flags ...string) *remoteServer {
	path := s.t.TempDir()
	runCommand(s.t, exitSuccess, "key", "issue", s.Operator.Path, name, filepath.Join(path, "keys"))
	return &remoteServer{swarm: s, path: path, arguments: append([]string{command, path}, flags...)}
}

func (r *remoteServer) start() {
	var err error
	r.Process, err = r.swarm.Start(filepath.Base(r.path), r.arguments...)
	requireNoError(r.swarm.t, err)
	if r.swarm.Server == nil || r.swarm.Server.HasExited() {
		r.swarm.Server = r.Process
	}
}

// loseState kills the server, and deletes all that it has stored.
func (r *remoteServer) loseState() {
	r.Kill()
	requireNoError(r.swarm.t, os.RemoveAll(filepath.Join(r.path, "state")))
}

// hasSavedLog reports whether the server's saved copy includes the log of the operator directory at path.
func (r *remoteServer) hasSavedLog(path string) bool {
	directory, err := operator.Open(path)
	requireNoError(r.swarm.t, err)
	saved := changelog.NewCopy(directory.Catalogs.OperatorKey())
	for _, copyPath := range r.listCopies() {
		_ = saved.LoadBranches(disk.OS{}, copyPath) // The server may be replacing it.
	}
	return saved.Highest().Includes(directory.Log.Highest())
}

func (r *remoteServer) listCopies() []string {
	paths, err := filepath.Glob(filepath.Join(r.path, "state", "*", "*", "log"))
	requireNoError(r.swarm.t, err)
	return paths
}

func (r *remoteServer) waitForLog(path string) {
	r.swarm.t.Helper()
	r.swarm.waitUntil("the server has saved the log", func() bool {
		requireNoError(r.swarm.t, r.Err())
		return r.hasSavedLog(path)
	})
}

// isAnswering reports whether the origin at index exchanges catalogs with self.
func (s *testSwarm) isAnswering(self *identity.Identity, index int) bool {
	endpoint, err := transport.Listen(transport.Config{Identity: self, Address: "127.0.0.1:0"})
	requireNoError(s.t, err)
	defer endpoint.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	server := catalogsync.ListServers(s.Operator.Catalog(), identity.RoleOrigin)[index]
	_, err = catalogsync.Exchange(ctx, endpoint, server, &wire.Document{}, func(*wire.Document) error { return nil })
	return err == nil
}

func TestServersRunFromTheirKeysAlone(t *testing.T) {
	t.Parallel()
	s := newRemoteSwarm(t)
	first, second := s.newRemoteServer("a", "serve", "--dashboard", "off"), s.newRemoteServer("b", "origin", "--name", "b")
	authority, err := s.Operator.LoadAuthority()
	requireNoError(t, err)
	serverKey, revokedKey := identitytest.NewServer(t, authority, identity.RoleOrigin), identitytest.NewMember(t, authority, 2)
	runCommand(t, exitSuccess, "revoke", s.Operator.Path, "2") // The catalog beside the keys lacks this.

	first.start()
	s.waitUntil("the first server listens", func() bool { return s.isAnswering(serverKey, 0) })
	if s.isAnswering(revokedKey, 0) {
		t.Error("a server without the log has answered a revoked member")
	}
	runCommand(t, exitSuccess, "apply", s.Operator.Path)
	second.start()
	second.waitForLog(s.Operator.Path)
	s.waitUntil("the second server listens", func() bool { return s.isAnswering(serverKey, 1) })

	s.publishProgramme("second")
	if !first.hasSavedLog(s.Operator.Path) || !second.hasSavedLog(s.Operator.Path) {
		t.Error("a command has ended before both servers had saved its entry")
	}
	first.loseState()
	first.start()
	first.waitForLog(s.Operator.Path)
	s.completeMembers(s.Members[:1])
}

func TestServerForwardsWhatItReadsInTheDirectory(t *testing.T) {
	t.Parallel()
	s := newRemoteSwarm(t)
	second := s.newRemoteServer("b", "origin", "--name", "b")
	requireNoError(t, s.StartServer(t.Context()))
	second.start()
	second.waitForLog(s.Operator.Path)
	_, err := s.AddMembers(1) // Unlike a command, it contacts no server.
	requireNoError(t, err)
	start := time.Now()
	second.waitForLog(s.Operator.Path)
	t.Logf("the second server had saved the entry after %v", time.Since(start))
}

func TestRestoredDirectoryTakesAddressesAndErasuresFromAServer(t *testing.T) {
	t.Parallel()
	s := newRemoteSwarm(t)
	server := s.newRemoteServer("b", "origin", "--name", "b")
	requireNoError(t, s.StartServer(t.Context()))
	server.start()
	server.waitForLog(s.Operator.Path)
	inviteAddress(t, s.Operator.Path, "erased@example.org")
	backup := s.backUpDirectory()
	invited := inviteAddress(t, s.Operator.Path, "late@example.org")
	runCommand(t, exitSuccess, "address", s.Operator.Path, "erased@example.org", "--erase")
	server.waitForLog(s.Operator.Path)
	entries, err := os.ReadDir(server.listCopies()[0])
	if requireNoError(t, err); len(entries) != 2 {
		t.Errorf("the server's copy has the files %v, expected its record and only the snapshot after the erasure", entries)
	}
	for _, entry := range entries {
		if data, _ := os.ReadFile(filepath.Join(server.listCopies()[0], entry.Name())); bytes.Contains(data, []byte("late@")) {
			t.Errorf("the server's file %s shows an address", entry.Name())
		}
	}

	s.Server.Kill()
	runCommand(t, exitSuccess, "recover", backup)
	assertContains(t, runCommand(t, exitSuccess, "lookup", backup, "late@example.org"), strings.Fields(invited[strings.Index(invited, "pollen1"):])[0])
	runCommand(t, exitFailure, "lookup", backup, "erased@example.org")
}

func writeAddressList(t *testing.T, address string) (path string) {
	path = filepath.Join(t.TempDir(), "members.csv")
	requireNoError(t, os.WriteFile(path, []byte("email\n"+address+"\n"), 0o644))
	return path
}

func inviteAddress(t *testing.T, path, address string) (output string) {
	t.Helper()
	return runCommand(t, exitSuccess, "invite", path, writeAddressList(t, address), "--new-people")
}

func TestMemberReportsAHoldThatEveryServerHasLost(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	requireNoError(t, os.WriteFile(filepath.Join(s.sourceDirectory, "premiere"), []byte("secret"), 0o644))
	runCommand(t, exitSuccess, "publish", s.Operator.Path, s.sourceDirectory, "--embargo", "premiere", "--yes")
	runCommand(t, exitSuccess, "release", s.Operator.Path, "1", "--at", time.Now().Add(time.Hour).Format(time.RFC3339))
	backup := s.backUpDirectory()
	runCommand(t, exitSuccess, "release", s.Operator.Path, "1", "--hold")
	s.startMembers(s.Members)
	s.waitUntil("the member has the catalog", func() bool { return s.Members[0].ReadStatus().Version == 2 })
	s.Members[0].Process.Stop()

	s.restoreDirectory(backup)
	runCommand(t, exitSuccess, "recover", s.Operator.Path)
	readReleaseTime := func() int64 {
		directory, err := operator.Open(s.Operator.Path)
		requireNoError(t, err)
		return directory.Catalog().Embargoes[0].Time
	}
	if readReleaseTime() == 0 {
		t.Fatal("the first recovery has held the release, expected it to miss the hold")
	}
	s.startMembers(s.Members)
	s.waitForDashboard("/readyz", "outdated")
	runCommand(t, exitSuccess, "recover", s.Operator.Path)
	s.waitForDashboard("/readyz", "ok")
	if actual := readReleaseTime(); actual != 0 {
		t.Errorf("actual release time %d, expected the member's hold", actual)
	}
}
