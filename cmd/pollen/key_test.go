package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/localswarm"
	"pollen/internal/transport"
)

// listenWithKey opens an endpoint with the key at path.
func (s *testSwarm) listenWithKey(path, address string) *transport.Endpoint {
	key, err := identity.Load(disk.OS{}, path)
	requireNoError(s.t, err)
	endpoint, err := transport.Listen(transport.Config{Identity: key, Address: address})
	requireNoError(s.t, err)
	s.t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

// countAnswers returns how many of the origin and the coordinator exchange catalogs with endpoint.
func (s *testSwarm) countAnswers(endpoint *transport.Endpoint) (answerCount int) {
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	for _, role := range []identity.Role{identity.RoleOrigin, identity.RoleCoordinator} {
		server := catalogsync.ListServers(s.Operator.Catalog(), role)[0]
		if _, err := catalogsync.Exchange(ctx, endpoint, server, &wire.Document{}, func(*wire.Document) error { return nil }); err == nil {
			answerCount++
		}
	}
	return answerCount
}

func TestRevokingOneServersKeysLeavesTheOthers(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	issueKey := func(name string) *transport.Endpoint {
		directory := t.TempDir()
		runCommand(t, exitSuccess, "key", "issue", s.Operator.Path, name, directory, "--role", "origin")
		if entries, err := os.ReadDir(directory); len(entries) != 2 {
			t.Errorf("actual files %v, %v, expected only the origin's key and the catalog", entries, err)
		}
		return s.listenWithKey(filepath.Join(directory, "origin.key"), "127.0.0.1:0")
	}
	revoked, other := issueKey("b.example.org"), issueKey("c.example.org")
	s.waitUntil("the servers accept the issued key", func() bool { return s.countAnswers(revoked) == 2 })
	assertContains(t, runCommand(t, exitFailure, "key", "revoke", s.Operator.Path, "b.example"), `only for ["b.example.org" "c.example.org"]`)
	assertContains(t, runCommand(t, exitFailure, "key", "issue", s.Operator.Path, "", t.TempDir()), "expected lower-case letters")
	runCommand(t, exitSuccess, "key", "revoke", s.Operator.Path, "b.example.org")
	s.waitUntil("the servers refuse the revoked key", func() bool { return s.countAnswers(revoked) == 0 })
	if actual := s.countAnswers(other) + s.countAnswers(issueKey("b.example.org")); actual != 4 {
		t.Errorf("actual %d answers to the other key and the new one, expected 4", actual)
	}
}

func TestReplacedKeysNeedNoNewInvitations(t *testing.T) {
	t.Parallel()
	s, oldKeys := startTestSwarm(t, 1e6, 2), t.TempDir()
	requireNoError(t, os.CopyFS(oldKeys, os.DirFS(filepath.Join(s.Operator.Path, "keys"))))
	runCommand(t, exitSuccess, "key", "revoke", s.Operator.Path)
	waittest.Until(t, "the server with the old keys exits", s.Server.HasExited)
	assertContains(t, fmt.Sprint(s.Server.Err()), "key is revoked")
	requireNoError(t, s.StartServer(t.Context()))
	s.completeMembers(s.Members)
	s.Server.Stop()

	stale := s.listenWithKey(filepath.Join(oldKeys, "coordinator.key"), s.Operator.Catalog().Coordinators[0])
	s.startMembers(s.Members[:1])
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	go func() {
		defer cancel()
		for stale.SentBytes() < 2000 && wait.Sleep(ctx, 10*time.Millisecond) { // Several handshakes.
		}
	}()
	for ctx.Err() == nil {
		if conn, err := stale.Accept(ctx); err == nil {
			for message, err := conn.Receive(); err == nil; message, err = conn.Receive() {
				if document, isDocument := message.(*wire.Document); !isDocument || document.Kind != wire.CatalogDocument {
					t.Fatalf("the member sent %T to a coordinator with a revoked key, expected only its catalog", message)
				}
			}
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Error("the member did not try the coordinator")
	}
}

func TestMemberSendsItsCatalogToAServerWithARevokedKey(t *testing.T) {
	t.Parallel()
	s, oldKeys := startTestSwarm(t, 1e5, 1), t.TempDir()
	requireNoError(t, os.CopyFS(oldKeys, os.DirFS(filepath.Join(s.Operator.Path, "keys"))))
	s.Server.Stop()
	runCommand(t, exitSuccess, "key", "revoke", s.Operator.Path)
	requireNoError(t, s.StartServer(t.Context()))
	s.completeMembers(s.Members)
	s.Server.Stop()

	stale := s.listenWithKey(filepath.Join(oldKeys, "coordinator.key"), s.Operator.Catalog().Coordinators[0])
	s.startMembers(s.Members)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for isReceived := false; !isReceived; {
		conn, err := stale.Accept(ctx)
		requireNoError(t, err)
		message, _ := conn.Receive() // The member dials again.
		document, isDocument := message.(*wire.Document)
		isReceived = isDocument && document.Kind == wire.CatalogDocument
	}
}

func TestServerThatWaitsAtTheTotalExitsWhenItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 2e6, 1)
	s.applyTotal(1e6, []string{s.Operator.Catalog().Origins[0].Address}, 1)
	s.startMembers(s.Members)
	s.waitForLog(s.Server, spentText)
	runCommand(t, exitSuccess, "key", "revoke", s.Operator.Path)
	waittest.Until(t, "the server exits", s.Server.HasExited)
	assertContains(t, fmt.Sprint(s.Server.Err()), "key is revoked")
}

// startSecondCoordinator runs one as b.example.org, from a directory of its own.
func (s *testSwarm) startSecondCoordinator() *localswarm.Process {
	t, second := s.t, s.t.TempDir()
	t.Cleanup(s.Close) // before second is removed
	configPath := filepath.Join(s.Operator.Path, operator.ConfigFileName)
	text, err := os.ReadFile(configPath)
	requireNoError(t, err)
	addresses, err := freeport.FindLoopbackAddresses(1)
	requireNoError(t, err)
	first := strconv.Quote(s.Operator.Catalog().Coordinators[0])
	text = []byte(strings.Replace(string(text), first, first+", "+strconv.Quote(addresses[0]), 1))
	requireNoError(t, os.WriteFile(configPath, text, 0o644))
	runCommand(t, exitSuccess, "apply", s.Operator.Path)
	s.Operator.RefreshCatalog()
	requireNoError(t, os.WriteFile(filepath.Join(second, operator.ConfigFileName), text, 0o644))
	requireNoError(t, os.WriteFile(filepath.Join(second, "catalog"), s.Operator.Catalog().Signed(), 0o644))
	runCommand(t, exitSuccess, "key", "issue", s.Operator.Path, "b.example.org", filepath.Join(second, "keys"))
	server, err := s.Start("second", "coordinator", second, "--index", "1")
	requireNoError(t, err)
	s.waitUntil("the second server listens", func() bool {
		requireNoError(t, server.Err())
		return strings.Contains(server.ReadLog(), "coordinator listening")
	})
	return server
}

func TestRunningServerLearnsThatItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	server := s.startSecondCoordinator()
	runCommand(t, exitSuccess, "key", "revoke", s.Operator.Path, "b.example.org")
	waittest.Until(t, "the second server exits", server.HasExited)
	assertContains(t, fmt.Sprint(server.Err()), "key is revoked")
}

func TestLowerTotalReachesAServerWithoutTheFirstOrigin(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	server := s.startSecondCoordinator()
	s.Server.Stop()
	configPath := filepath.Join(s.Operator.Path, operator.ConfigFileName)
	text, err := os.ReadFile(configPath)
	requireNoError(t, errors.Join(err, os.WriteFile(configPath, append([]byte("egress_limit = '1MB'\n"), text...), 0o644)))
	assertContains(t, runCommand(t, exitSuccess, "apply", s.Operator.Path), "origin "+s.Operator.Catalog().Origins[0].Address+" (no answer)")
	s.waitForLog(server, "has stopped sending")
}
