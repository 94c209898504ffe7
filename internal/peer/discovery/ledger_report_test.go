package discovery

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// advancingLedger reports a position that is changeCount changes ahead of its Ledger's.
type advancingLedger struct {
	Ledger
	changeCount atomic.Uint64
}

func (l *advancingLedger) Report() (wire.LedgerReport, bool) {
	report, mayReport := l.Ledger.Report()
	report.Position.Sequence += l.changeCount.Load()
	report.LastChange = report.Position
	return report, mayReport
}

// The position interval of this audience is 16 minutes.
func TestEachReportOfALargeAudienceCarriesThePosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, network := coordinatortest.StartSimulatedCluster(t, 1)
		cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 1_200_000, Budget: 20e6})
		device := identitytest.NewMember(t, cluster.Authority, 1, cluster.Addresses...)
		system := host.Host{Network: network.AddHost(simnet.HostConfig{}).NewProcess(), Clock: new(hosttest.SteppedClock)}
		endpoint, err := transport.Listen(transport.Config{Identity: device, Host: system, Address: ":7410"})
		if err != nil {
			t.Fatal(err)
		}
		records, err := ledger.Open(disktest.New(), "/ledger")
		if err != nil {
			t.Fatal(err)
		}
		advancing := &advancingLedger{Ledger: records}
		member := New(Config{
			Endpoint: endpoint, Identity: device, Host: system, Logger: slog.New(slog.DiscardHandler), Ledger: advancing,
			Report: func() wire.Report { return wire.Report{Content: packContent, TradesPack: true} },
		})
		coordinatortest.RunService(t, endpoint, member.Run)
		coordinatortest.WaitUntil(t, "the member is registered", member.IsRegistered)
		for range 3 {
			advancing.changeCount.Add(1)
			time.Sleep(match.MaximumControlInterval + 2*time.Second)
			start := time.Now()
			expected, _ := advancing.Report()
			cluster.WaitForDevice(0, 1, func(record wire.DeviceRecord) bool { return record.Position == expected.Position })
			if delay := time.Since(start); delay > 0 {
				t.Errorf("position %+v was stored %v after the report interval, expected no delay", expected.Position, delay)
			}
		}
	})
}
