package discovery

import (
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
)

func TestListeningPortIsSavedForTheNextProcess(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 100, Manifest: testHeader})
	member := startMembers(t, cluster, 1)[0]
	member.stop()
	for directory, expected := range map[string]uint16{member.config.StateDirectory: member.config.Endpoint.Address().Port(), t.TempDir(): 0} {
		if actual, err := ReadListeningPort(host.Host{}.FS(), directory); actual != expected || err != nil {
			t.Errorf("actual port %d and error %v, expected %d", actual, err, expected)
		}
	}
}
