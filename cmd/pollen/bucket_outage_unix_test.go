//go:build unix

package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/testbed/freeport"
)

func TestPremiereAndBroadcastNeedNoBucket(t *testing.T) {
	t.Parallel()
	b := newSourceBucket(t)
	s, path := b.swarm, b.swarm.Operator.Path
	b.writeFile("film", []byte(strings.Repeat("premiere", 20_000)))
	server := s.newRemoteServer("a", "serve", "--dashboard", "off")
	server.start()
	server.applyUntilSaved()
	runCommand(t, exitSuccess, "publish", path, b.url, "--yes", "--embargo", "film")
	runCommand(t, exitSuccess, "bucket", path, b.url+"-log")
	server.waitForLog(path)
	b.Kill()

	assertContains(t, runCommand(t, exitSuccess, "release", path, "1", "--yes"), "the change log lacks this release")
	assertContains(t, runCommand(t, exitSuccess, "release", server.path), "Embargo 1: released")
	runCommand(t, exitSuccess, "broadcast", path, "--test-pattern", "1s", "--pre-roll", "1s", "--segment-duration", "1s", "--listen", "127.0.0.1:0")
	if _, err := os.Stat(filepath.Join(path, "log")); err == nil {
		t.Errorf("a local log was started beside %s", operator.BucketFileName)
	}
}

func TestOriginNeedsNoObjectThatIsTakenDown(t *testing.T) {
	t.Parallel()
	b := newSourceBucket(t)
	s, expired, kept := b.swarm, []byte(strings.Repeat("expired", 100_000)), []byte(strings.Repeat("kept", 200_000))
	b.writeFile("expired", expired)
	b.writeFile("kept", kept)
	runCommand(t, exitSuccess, "publish", s.Operator.Path, b.url, "--yes")
	healthAddresses, err := freeport.FindLoopbackAddresses(1)
	requireNoError(t, err)
	server := s.newRemoteServer("b", "origin", "--name", "b", "--health", healthAddresses[0])
	server.start()
	server.applyUntilSaved()
	server.waitForCachedFile("expired", expired)

	runCommand(t, exitSuccess, "takedown", s.Operator.Path, "expired", "--yes")
	server.waitForCachedFile("expired", nil)
	b.writeFile("expired", nil)
	server.loseState()
	server.start()
	server.applyUntilSaved()
	server.waitForCachedFile("kept", kept)
	s.waitUntil("the origin is ready", func() bool { return isReady(t, healthAddresses[0]) })
	if log := server.ReadLog(); strings.Contains(log, "restore") {
		t.Errorf("the origin asks for a restore during its copy: %s", log)
	}

	b.writeFile("expired", expired)
	runCommand(t, exitSuccess, "takedown", s.Operator.Path, "--cancel", "1")
	server.waitForCachedFile("expired", expired)
}

func isReady(t *testing.T, address string) bool {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/readyz", nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
