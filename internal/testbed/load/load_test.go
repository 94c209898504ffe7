package load_test

import (
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/origin"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/testbed/load"
)

const memberCount = 30

func expectEveryMemberServed(t *testing.T, config load.Config) {
	t.Helper()
	config.OnlineLimit, config.HoldPeriod, config.RequestInterval = memberCount, 8*time.Second, 200*time.Millisecond
	if result := load.Run(t.Context(), config); result.ServedCount != memberCount || result.Handshake.Count != memberCount || result.FailureCount != 0 {
		t.Errorf("result = %+v, expected %d members served with one connection each", result, memberCount)
	}
}

func TestCoordinatorLoad(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	current := &catalog.Catalog{Coordinators: cluster.Addresses, Manifest: &manifest.Header{Version: 1}, MemberCount: memberCount}
	expectEveryMemberServed(t, load.Config{Authority: cluster.Authority, Catalog: current, Target: identity.RoleCoordinator})
}

func TestOriginLoad(t *testing.T) {
	t.Parallel()
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	source, content := t.TempDir(), make([]byte, 1<<20)
	rand.Read(content)
	requireSuccess(os.WriteFile(filepath.Join(source, "film"), content, 0o600))
	directory, err := operator.Init(t.TempDir(), operator.InitOptions{Budget: "20MB/s"})
	requireSuccess(err)
	_, err = roster.AddMembers(directory, memberCount)
	requireSuccess(err)
	_, err = publish.DefaultPack(t.Context(), directory, source, manifest.BuildOptions{Published: time.Now(), Deadline: time.Now().Add(time.Hour)})
	requireSuccess(err)
	authority, err := directory.LoadAuthority()
	requireSuccess(err)
	server, err := origin.New(origin.Config{Directory: directory, Catalogs: directory.Catalogs, ListenAddress: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	requireSuccess(err)
	coordinatortest.RunService(t, server.Endpoint(), server.Run)

	current := *directory.Catalog()
	current.Origins = []catalog.Origin{{Address: server.Endpoint().Address().String()}}
	expectEveryMemberServed(t, load.Config{Authority: authority, Catalog: &current, Target: identity.RoleOrigin})
}
