package catalogsync

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

func TestTransferTimesOutOnlyWithoutProgress(t *testing.T) {
	// The smallest send buffer takes over pollTimeout at uplinkRate, in bytes per second.
	const uplinkRate, entrySize, outageStart = 3000, 200_000, 50 * time.Second
	for _, hasOutage := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, network := &fixture{T: t, authority: identitytest.NewAuthority(t)}, simnet.New(1)
			defer network.Close()
			var err error
			f.catalog, err = catalog.Sign(f.authority, catalog.Catalog{Sequence: 1, Coordinators: []string{"server.test:7400"}})
			f.checkError(err)
			serverHost, server := network.AddHost(simnet.HostConfig{Name: "server.test"}), testServer{Replica: f.newReplica()}
			server.StateDirectory, server.Host = "/", host.Host{FileSystem: disktest.New(), Network: serverHost.NewProcess()}
			server.endpoint, err = transport.Listen(transport.Config{Identity: f.newKey(identity.RoleCoordinator), Host: server.Host, Address: ":7400"})
			f.checkError(err)
			defer server.endpoint.Close()
			defer wait.StartTask(t.Context(), server.acceptConnections)()

			command, link := f.newReplica(), simnet.Link{UplinkBytesPerSecond: uplinkRate, QueueDuration: 10 * time.Second}
			command.Host.Network = network.AddHost(simnet.HostConfig{Link: link}).NewProcess()
			command.Log.Add(f.signEntry(nil, entrySize))
			defer time.AfterFunc(outageStart, func() { serverHost.SetOffline(hasOutage) }).Stop()
			start := time.Now()
			f.checkError(command.AskServersOnce(t.Context(), f.newKey(identity.RoleOrigin), NewDocument(f.catalog)))
			if actual := command.ListResults()[0].Err; (actual != nil) != hasOutage || hasOutage && time.Since(start) > outageStart+2*pollTimeout {
				t.Errorf("hasOutage %t: actual error %v after %v", hasOutage, actual, time.Since(start))
			}
		})
	}
}
