package systemsim

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/peer/discovery"
	"pollen/internal/platform/host"
	"pollen/internal/platform/statistics"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

const embargoSeedCount = 16

var keyMemberCount = flag.Int("key-members", 200, "number of members in TestKeyReachesMembersWithACoordinatorDown")

func TestEmbargoHistories(t *testing.T) {
	runSeeds(t, embargoSeedCount, shortSeedCount, func(t *testing.T, seed uint64) {
		if checkHistory(t, DrawEmbargoPlan(seed)).EvidenceCounts[audit.EmbargoedFiles] == 0 {
			t.Error("no disk was searched before a release")
		}
	}, 8100252, 8101226)
}

// Every member is preloaded, so none has a partner, and runs only the discovery service. The
// coordinator that remains shares the origin's budget.
func TestKeyReachesMembersWithACoordinatorDown(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]struct {
		closeSockets func(*simnet.Process)
		leadTime     time.Duration
	}{
		"crash at the release":      {(*simnet.Process).Crash, time.Second},
		"power loss at the release": {(*simnet.Process).LosePower, time.Second},
		"earlier power loss":        {(*simnet.Process).LosePower, 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkKeyDelivery(t, failure.closeSockets, failure.leadTime) })
		})
	}
}

func checkKeyDelivery(t *testing.T, closeSockets func(*simnet.Process), leadTime time.Duration) {
	const arrivalPeriod, releaseOffset, targetSeconds = 2 * time.Minute, 5 * time.Minute, 60
	s, err := newSwarm(Plan{
		Seed: 1, PackSize: 1 << 16, FileCount: 1, Budget: 20e6, SharesFirstServer: true,
		Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 2), Members: make([]MachinePlan, 1),
	}, t.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	s.members = nil // A plan needs one, but it never runs.
	release := s.start.Add(releaseOffset)
	numbers, inviteErr := roster.AddMembers(s.operator, *keyMemberCount)
	authority, authorityErr := s.operator.LoadAuthority()
	target := publish.PackOptions{Name: publicPack, Embargoes: []string{"*"}, ReleaseTime: release, OutsidePaths: s.versions[0].listPaths()}
	_, err = publish.Pack(t.Context(), s.operator, target, s.publications[0].Directory(), manifest.BuildOptions{Deadline: release})
	if err := errors.Join(inviteErr, authorityErr, err); err != nil {
		t.Fatal(err)
	}
	remaining, failing := s.servers[0], s.servers[1]
	remaining.startProcess()
	failing.startProcess()

	ctx, cancel := context.WithCancel(t.Context())
	var members sync.WaitGroup
	delays, random := slices.Repeat([]float64{math.Inf(1)}, len(numbers)), rand.New(rand.NewPCG(1, 1))
	for index, number := range numbers {
		time.Sleep(arrivalPeriod / time.Duration(len(numbers)))
		link := simnet.Link{Delay: drawLogUniform(random, 5*time.Millisecond, 80*time.Millisecond), Loss: 0.003}
		network := s.network.AddHost(simnet.HostConfig{Link: link}).NewProcess()
		members.Go(func() {
			invitation := authority.Invite(number, s.operator.Catalog().Coordinators)
			if err := runDiscovery(ctx, invitation, host.Host{Network: network}, func(embargo.KeySet) { delays[index] = time.Since(release).Seconds() }); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(time.Until(release) - leadTime)
	failing.process.closeSockets = closeSockets
	failing.disk.Crash()
	sentBytes := remaining.network.SentBytes()
	time.Sleep(time.Until(release) + 2*targetSeconds*time.Second)
	sentBytes = remaining.network.SentBytes() - sentBytes
	cancel()
	members.Wait()
	remaining.stopProcess()
	failing.stopProcess()
	s.network.Close()

	// With two samples for each packet, the record of a large run exceeds what the audit reads.
	s.egress[0].Samples = slices.CompactFunc(s.egress[0].Samples, func(a, b audit.CounterSample) bool { return a.After.UnixMilli() == b.After.UnixMilli() })
	result, err := s.auditHistory()
	t.Logf("members=%d p50=%.1f p99=%.1f max=%.1f egress_bytes=%d budget_share=%.3f",
		len(delays), statistics.Percentile(delays, 50), statistics.Percentile(delays, 99), slices.Max(delays), sentBytes, result.MaxBudgetShare)
	if err != nil || result.ViolationCount() > 0 || slices.Min(delays) < 0 || statistics.Percentile(delays, 99) > targetSeconds {
		t.Errorf("error %v, violations %v, first key after %v s; expected 99%% from 0 to %d s", err, result.Violations, slices.Min(delays), targetSeconds)
	}
}

func runDiscovery(ctx context.Context, invitation *identity.Invitation, machine host.Host, onKeys func(embargo.KeySet)) error {
	device, err := identity.NewDevice(invitation, cryptorand.Reader)
	if err != nil {
		return err
	}
	endpoint, err := transport.Listen(transport.Config{Identity: device, Host: machine})
	if err != nil {
		return err
	}
	err = discovery.New(discovery.Config{
		Endpoint: endpoint, Identity: device, Host: machine, OnReleasedKeys: onKeys, Logger: slog.New(slog.DiscardHandler),
		Report: func() wire.Report { return wire.Report{State: wire.StatePreloaded, UploadRate: 1e6} },
	}).Run(ctx)
	return errors.Join(err, endpoint.Close())
}
