package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/demo"
)

func TestRaisedTotalReachesAStoppedServerThatHasOnlyKeys(t *testing.T) {
	t.Parallel()
	const limit = 1e6
	s := newRemoteSwarm(t)
	origins := []string{s.Operator.Catalog().Origins[0].Address}
	settingsPath := filepath.Join(s.Operator.Path, operator.ConfigFileName)
	requireNoError(t, os.WriteFile(settingsPath, []byte("budget = '400MB/s'\ncoordinators = ['"+s.Operator.Catalog().Coordinators[0]+"']\norigins = [{address = '"+origins[0]+"', share = 1}]\n"), 0o644))
	requireNoError(t, demo.WriteSample(s.sourceDirectory, 2*limit))
	runCommand(t, exitSuccess, "publish", s.Operator.Path, s.sourceDirectory, "--yes")
	server := s.newRemoteServer("a", "serve", "--dashboard", "off")
	serverKey, err := s.Operator.LoadIdentity(identity.RoleOrigin)
	requireNoError(t, err)
	server.start()
	s.waitUntil("the server listens", func() bool { return s.isAnswering(serverKey, 0) })
	runCommand(t, exitSuccess, "apply", s.Operator.Path)
	s.applyTotal(limit, origins, 1)
	s.startMembers(s.Members[:1])
	s.waitForLog(server.Process, spentText)

	s.applyTotal(20*limit, origins, 1)
	s.waitUntil("the member is complete", func() bool { return s.Members[0].ReadStatus().IsComplete() })
	runCommand(t, exitSuccess, "apply", s.Operator.Path) // On a slow machine the first has ended before the server listened.
	server.waitForLog(s.Operator.Path)
}

func TestLimitOriginWithoutACorrectionsFilesServesOnlyTheUnchangedOnes(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e6, 1)
	s.Server.Stop()
	originFiles, settingsPath := t.TempDir(), filepath.Join(s.Operator.Path, operator.ConfigFileName)
	requireNoError(t, os.WriteFile(filepath.Join(s.sourceDirectory, "Unchanged.mkv"), bytes.Repeat([]byte("film "), 2e5), 0o644))
	s.publishSource()
	requireNoError(t, os.CopyFS(originFiles, os.DirFS(s.sourceDirectory)))
	settings, err := os.ReadFile(settingsPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(settingsPath, append(fmt.Appendf(nil, "source_directory = %q\n", originFiles), settings...), 0o644))
	added := bytes.Repeat([]byte("late "), 2e5)
	requireNoError(t, os.WriteFile(filepath.Join(s.sourceDirectory, "Added.mkv"), added, 0o644))
	runCommand(t, exitSuccess, "publish", s.Operator.Path, s.sourceDirectory, "--yes")
	requireNoError(t, s.StartServer(t.Context()))
	s.startMembers(s.Members)
	s.waitUntil("the member has the unchanged file", func() bool {
		_, err := os.Stat(filepath.Join(s.Members[0].OutputDirectory, "Unchanged.mkv"))
		return err == nil
	})
	if s.Members[0].ReadStatus().IsComplete() {
		t.Fatal("the member is complete, expected it to lack Added.mkv")
	}
	requireNoError(t, os.WriteFile(filepath.Join(originFiles, "Added.mkv"), added, 0o644))
	s.waitUntil("the member is complete", func() bool { return s.Members[0].ReadStatus().IsComplete() })
}
