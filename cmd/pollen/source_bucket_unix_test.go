//go:build unix

package main

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/testbed/longtest"
)

// sourceBucket has the same files as the source directory of swarm, against which members are compared.
type sourceBucket struct {
	*buckettest.Server
	swarm *testSwarm
	url   string
}

func newSourceBucket(t *testing.T) *sourceBucket {
	b := &sourceBucket{Server: buckettest.Start(t), swarm: newRemoteSwarm(t)}
	b.url, b.swarm.sourceDirectory = startBucketProxy(t, b.Server).url, t.TempDir()
	return b
}

func (b *sourceBucket) getObjectURL(name string) string {
	_, path, _ := strings.Cut(strings.TrimPrefix(b.url, "http://"), "/")
	host, _, _ := strings.Cut(strings.TrimPrefix(b.NewConfig().URL, "http://"), "/")
	return "http://" + host + "/" + path + "/" + name
}

// writeFile removes the file if data is nil.
func (b *sourceBucket) writeFile(name string, data []byte) {
	b.PutObject(b.getObjectURL(name), data)
	path := filepath.Join(b.swarm.sourceDirectory, name)
	if requireNoError(b.swarm.t, os.RemoveAll(path)); data != nil {
		requireNoError(b.swarm.t, os.MkdirAll(filepath.Dir(path), 0o700))
		requireNoError(b.swarm.t, os.WriteFile(path, data, 0o600))
	}
}

// findCachedFile returns the path and the contents of a server's copy, or zero values.
func (r *remoteServer) findCachedFile(name string) (path string, data []byte) {
	if paths, _ := filepath.Glob(filepath.Join(r.path, "state", "sources", "*", "files", name)); len(paths) > 0 {
		data, _ = os.ReadFile(paths[0])
		return paths[0], data
	}
	return "", nil
}

func (r *remoteServer) waitForCachedFile(name string, expected []byte) (path string) {
	r.swarm.t.Helper()
	r.swarm.waitUntil("the origin has its copy of "+name, func() bool {
		var actual []byte
		path, actual = r.findCachedFile(name)
		return bytes.Equal(actual, expected) && (path == "") == (expected == nil)
	})
	return path
}

func TestOriginsCopyAPackFromItsBucketUnderFaults(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	b := newSourceBucket(t)
	s, film, newCut := b.swarm, bytes.Repeat([]byte(rand.Text()), 20_000), bytes.Repeat([]byte(rand.Text()), 20_000)
	for name, data := range map[string][]byte{"Łódź/Low Tide+1.mkv": film, "notes.txt": []byte("notes"), "empty": {}} {
		b.writeFile(name, data)
	}
	first, second := s.newRemoteServer("a", "serve", "--dashboard", "off"), s.newRemoteServer("b", "origin", "--name", "b")
	first.start()
	first.applyUntilSaved()
	runCommand(t, exitSuccess, "publish", s.Operator.Path, b.url+"/", "--yes")
	second.start()
	path := first.waitForCachedFile("Łódź/Low Tide+1.mkv", film)
	second.waitForCachedFile("Łódź/Low Tide+1.mkv", film)

	// An object that is replaced before its publication never enters a copy.
	b.writeFile("Łódź/Low Tide+1.mkv", newCut)
	b.writeFile("notes.txt", nil)
	requireNoError(t, os.Remove(path))
	s.waitUntil("the origin names the object", func() bool { return strings.Contains(first.ReadLog(), "could not copy") })
	if _, data := first.findCachedFile("Łódź/Low Tide+1.mkv"); data != nil {
		t.Errorf("the copy has %d bytes, expected no file", len(data))
	}

	runCommand(t, exitSuccess, "publish", s.Operator.Path, b.url, "--yes")
	b.Kill()
	first.loseState()
	first.start()
	b.Restart()
	for _, server := range []*remoteServer{first, second} {
		path = server.waitForCachedFile("Łódź/Low Tide+1.mkv", newCut)
		server.waitForCachedFile("notes.txt", nil)
	}
	requireNoError(t, os.WriteFile(path, film, 0o600))
	second.waitForCachedFile("Łódź/Low Tide+1.mkv", newCut)
	first.waitForCachedFile("empty", []byte{})
	b.Kill()
	s.completeMembers(s.Members)
}

func TestPublishRefusesAnUnsuitableBucket(t *testing.T) {
	t.Parallel()
	b := newSourceBucket(t)
	path := b.swarm.Operator.Path
	assertContains(t, runCommand(t, exitFailure, "publish", path, "s3://films/pack"), "expected https://HOST/BUCKET")
	assertContains(t, runCommand(t, exitFailure, "publish", path, b.url), "it has no file")
	b.writeFile("film", []byte("one"))
	b.PutObject(b.getObjectURL("FILM"), []byte("two"))
	assertContains(t, runCommand(t, exitFailure, "publish", path, b.url), "would be one file")
	runCommand(t, exitSuccess, "bucket", path, b.url+"/log")
	assertContains(t, runCommand(t, exitFailure, "publish", path, b.url), "contains the change log")
}
