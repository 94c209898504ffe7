package peer

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

func TestRunningDownloadFollowsANewDeadline(t *testing.T) {
	t.Parallel()
	cluster, now := coordinatortest.StartCluster(t, 1), time.Now().Truncate(time.Second)
	device := startRegisteredDevice(t, cluster, t.TempDir())
	for index, deadline := range []time.Time{now.Add(2 * time.Hour), now.Add(time.Hour)} {
		header := manifest.Header{Version: 1, PieceSize: 64 << 10, TotalSize: 1 << 20, TableSize: 100, FileCount: 1, Published: now, Deadline: deadline}
		cluster.PublishCatalog(0, catalog.Catalog{Sequence: uint64(2 + index), MemberCount: 100, Budget: 1e6, Manifest: &header})
		coordinatortest.WaitUntil(t, "the download has the deadline", func() bool {
			_, states := device.getPackStates()
			return len(states) == 1 && states[0].download != nil && states[0].download.GetHeader().Deadline.Equal(deadline)
		})
	}
}

func TestInvitationThatIsIssuedAgainAddsItsAddresses(t *testing.T) {
	t.Parallel()
	cluster, stateDirectory := coordinatortest.StartCluster(t, 2), t.TempDir()
	expected := cluster.Addresses
	for _, addresses := range [][]string{expected[1:], expected[:1], nil} {
		config := Config{StateDirectory: stateDirectory, OutputDirectory: stateDirectory, ListenAddress: "127.0.0.1:0"}
		if addresses != nil {
			config.Invitation = cluster.Authority.Invite(1, addresses)
		}
		p, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		if actual := p.identity.Coordinators(); addresses == nil && !slices.Equal(actual, expected) {
			t.Errorf("actual coordinators %v, expected %v", actual, expected)
		}
		if err := p.closeResources(); err != nil {
			t.Fatal(err)
		}
	}
}
