package origin

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/operator/builds"
	"pollen/internal/operator/rollout"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// publishBuild returns the demand for it.
func (f *fixture) publishBuild() *wire.PackDemand {
	releaseKey, key, err := ed25519.GenerateKey(nil)
	f.checkError(err)
	releaseDirectory := f.TempDir()
	_, err = builds.SignFile(key, "1.1.0", "linux-arm", filepath.Join(f.sourcePath, "film0"), releaseDirectory)
	f.checkError(err)
	f.checkError(rollout.Publish(f.Context(), f.directory, releaseDirectory, releaseKey, 100))
	return &wire.PackDemand{Content: wire.ContentID(f.directory.Catalog().ListBuildPacks()[0].Manifest.ContentID())}
}

// isServedUnderUpdateProtocol reports whether the origin opens a session for first.
func (f *fixture) isServedUnderUpdateProtocol(first wire.Message) bool {
	f.Helper()
	conn, err := f.openEndpoint(1).DialServer(transport.WithUpdateProtocol(f.Context()), f.directory.Catalog().Origins[0].Address, identity.RoleOrigin)
	f.checkError(err)
	defer conn.Close()
	f.checkError(conn.Send(first))
	reply, err := conn.Receive()
	f.checkError(err)
	_, isRefused := reply.(*wire.PackRelease)
	return !isRefused
}

func TestUpdateProtocolReachesOnlyBuildsAndTheStandIn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1<<18, "1MB/s", 1)
	demand := f.publishBuild()
	f.startOrigin(Config{})
	for first, expected := range map[wire.Message]bool{demand: true, &wire.Rendezvous{}: true, f.newDemand(): false, &wire.Document{}: false} {
		if actual := f.isServedUnderUpdateProtocol(first); actual != expected {
			t.Errorf("%T %+v is served: %v, expected %v", first, first, actual, expected)
		}
	}
}

func TestOriginAsksForAMissingBuildAndServesItOnceCopied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1<<18, "1MB/s", 1)
	demand, path := f.publishBuild(), filepath.Join(f.directory.Path, builds.DirectoryName)
	f.checkError(os.Rename(path, path+".moved"))
	server, _ := f.startOrigin(Config{})
	if err := server.CheckReady(); err == nil || !strings.Contains(err.Error(), `copy the directory "releases"`) || server.findDistribution(f.newDemand().Content) == nil {
		t.Errorf("CheckReady = %v, expected the remedy while the pack is served", err)
	}
	f.checkError(os.Rename(path+".moved", path))
	f.waitUntil("the origin is ready", func() bool { return server.CheckReady() == nil })
	if !f.isServedUnderUpdateProtocol(demand) {
		t.Error("the copied build is not served")
	}
}
