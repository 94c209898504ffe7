package origin

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/peer/originclient"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport"
)

func (f *fixture) startOrigins(originCount, maxSessions int) (servers []*Origin) {
	for index := range originCount {
		server, _ := f.startOrigin(Config{Index: index, MaxSessions: maxSessions})
		servers = append(servers, server)
	}
	return servers
}

// waitForFirstPieces starts empty members, a thousand a second, and waits until each has a piece.
func (f *fixture) waitForFirstPieces(firstIndex, memberCount int) {
	var members []*memoryConsumer
	for index := firstIndex; index < firstIndex+memberCount; index++ {
		members = append(members, f.startMember(identity.MemberID(index+1), nil, originclient.Demand{UploadRate: 1e5 << (index % 5)}))
		time.Sleep(time.Millisecond)
	}
	for _, member := range members {
		f.waitUntil("the member has a piece", func() bool { return member.Demand().HeldCount > 0 })
	}
}

func sumStatuses(servers []*Origin) (total Status) {
	for _, server := range servers {
		status := server.Status()
		total.HandshakeCount += status.HandshakeCount
		total.WireBytes += status.WireBytes
	}
	return total
}

type dialCounter struct {
	transport.SystemNetwork
	dialCount atomic.Int64
}

func (c *dialCounter) DialTCP(ctx context.Context, source, target netip.AddrPort) (host.TCPSocket, error) {
	c.dialCount.Add(1)
	return c.SystemNetwork.DialTCP(ctx, source, target)
}

func TestMemberOfALargeSwarmConnectsToOneOrigin(t *testing.T) {
	const originCount, earlyCount, lateCount = 2, 400, 20
	f := newFixture(t, smallPackSize, "100MB/s", originCount)
	f.startOrigins(originCount, 0)
	f.waitForFirstPieces(0, earlyCount)
	late := &dialCounter{} // The early members may still be connecting to their second origin.
	f.memberHost.Network = late
	for index := range lateCount {
		f.waitForFirstPieces(earlyCount+index, 1)
	}
	if actual := late.dialCount.Load(); actual < lateCount || actual > lateCount*3/2 {
		t.Errorf("%d members made %d handshakes, expected one each", lateCount, actual)
	}
}

// BenchmarkFlashCrowd measures the cost of first pieces when members arrive faster
// than the budget serves them.
func BenchmarkFlashCrowd(b *testing.B) {
	for _, crowd := range []struct {
		name                                  string
		memberCount, originCount, maxSessions int
	}{
		{"FourOrigins", 1800, 4, 200},
		{"LongQueue", 3600, 1, superseed.DefaultMaxSessions},
		{"SessionLimit", 3600, 1, 1600},
	} {
		b.Run(crowd.name, func(b *testing.B) {
			for b.Loop() {
				f := newFixture(b, 1<<20, "2MB/s", crowd.originCount)
				servers := f.startOrigins(crowd.originCount, crowd.maxSessions)
				f.waitForFirstPieces(0, crowd.memberCount)
				total := sumStatuses(servers)
				b.ReportMetric(float64(total.HandshakeCount)/float64(crowd.memberCount), "handshakes/member")
				b.ReportMetric(float64(total.WireBytes)/float64(crowd.memberCount), "bytes/member")
			}
		})
	}
}
