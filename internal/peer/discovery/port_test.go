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
	if actual, expected := ReadListeningPort(host.Host{}.FS(), member.config.StateDirectory), member.config.Endpoint.Address().Port(); actual != expected {
		t.Errorf("actual port %d, expected %d", actual, expected)
	}
	if actual := ReadListeningPort(host.Host{}.FS(), t.TempDir()); actual != 0 {
		t.Errorf("actual port %d without a state file, expected 0", actual)
	}
}
