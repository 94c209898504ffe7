package peer

import (
	"path/filepath"
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/catalog"
)

func TestNoFailedReadMakesAStartForgetTheSavedCatalog(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 2})
	device := startRegisteredDevice(t, cluster, t.TempDir())
	coordinatortest.WaitUntil(t, "the catalog arrives", func() bool { return device.discovery.Catalog() != nil })
	device.stop()
	config := Config{StateDirectory: device.config.StateDirectory, OutputDirectory: device.config.OutputDirectory, ListenAddress: "127.0.0.1:0"}
	config.Invitation = cluster.Authority.Invite(1, append([]string{"127.0.0.1:1"}, cluster.Addresses...))
	for failedIndex, hasFailed := 0, true; hasFailed; failedIndex++ {
		readCount := 0
		config.Host.FileSystem = disktest.Intercept(disk.OS{}, func(call disktest.Call) error {
			if call.Operation == disktest.OperationOpen && filepath.Base(call.Path) == "mesh" {
				if readCount++; readCount == failedIndex+1 {
					return disk.ErrMedium
				}
			}
			return nil
		})
		p, err := New(config)
		if hasFailed = readCount > failedIndex; hasFailed != isStartFaultTransient(config, err) {
			t.Errorf("New = %v after %d reads with a fault at index %d, expected a pause only for a failed read", err, readCount, failedIndex)
		}
		if err == nil {
			if p.discovery.Catalog() == nil {
				t.Errorf("the member has no catalog after a fault in read %d", failedIndex)
			}
			if err := p.closeResources(); err != nil {
				t.Fatal(err)
			}
		}
	}
}
