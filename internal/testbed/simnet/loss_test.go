package simnet_test

import (
	"context"
	"io"
	"net/netip"
	"testing"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// lossyLink limits a connection to about 400 kB/s, and has no queue.
var lossyLink = simnet.Link{Delay: homeLink.Delay, Loss: 0.01}

func TestCongestionWindowIsNotMeasuredAsTheUplink(t *testing.T) {
	for _, kind := range []simnet.NAT{simnet.NoNAT, simnet.PortTranslating} {
		runInNetwork(t, func(t *testing.T, network *simnet.Network) {
			authority := identitytest.NewAuthority(t)
			coordinator, _ := startServers(t, network, authority)
			var members []*transport.Endpoint
			for index := range identity.MemberID(2) {
				machine := network.AddHost(simnet.HostConfig{Link: lossyLink, NAT: kind})
				members = append(members, startEndpoint(t, machine, identitytest.NewMember(t, authority, index+1)))
				registerMember(t, members[index], coordinator, func() {})
			}
			dialed, accepted, err := connectMembers(t, members)
			expectError(t, "Connect", err, nil)
			exchangeBlocks(t, dialed, accepted, 10*time.Second)
			if uplink := members[0].Uplink(); uplink.Utilization() >= 0.9 {
				t.Errorf("NAT %d: an unlimited uplink is reported as full at %.0f bytes per second", kind, uplink.Rate())
			}
		})
	}
}

func TestBudgetIsUsableOverLossyPaths(t *testing.T) {
	runWithPair(t, lossyLink, func(t *testing.T, client, server node) {
		const budgetRate, connectionCount, duration = 20e6, 80, 10 * time.Second
		limiter := budget.NewLimiter(budgetRate, nil)
		defer wait.StartTask(context.Background(), limiter.Run)()
		client.address = netip.AddrPortFrom(client.address.Addr(), 0)
		data := make([]byte, 16<<20)
		for range connectionCount {
			dialed, accepted := connectNodes(t, client, server)
			metered := limiter.WrapTCP(dialed.(budget.MeasuredSocket))
			defer metered.Close()
			defer accepted.Close()
			go func() { _, _ = io.Copy(io.Discard, accepted) }()
			go func() { _, _ = metered.Write(data) }()
		}
		spentBytes := limiter.SpentBytes()
		time.Sleep(duration)
		expectBetween(t, "share of the budget", float64(limiter.SpentBytes()-spentBytes)/budgetRate/duration.Seconds(), 0.9, 1)
	})
}

func TestPathWithoutDelayHasTheMinimumRetransmissionTimeout(t *testing.T) {
	runWithPair(t, simnet.Link{}, func(t *testing.T, client, server node) {
		dialed, accepted := connectNodes(t, client, server)
		expectError(t, "Write", writeBytes(dialed, 1), nil)
		expectError(t, "Read", readByte(accepted), nil)
		time.Sleep(time.Second) // The ACK gives the first round-trip sample.
		start := time.Now()
		client.host.SetOffline(true)
		expectError(t, "Write", writeBytes(dialed, 1), nil)
		client.host.SetOffline(false)
		expectError(t, "Read", readByte(accepted), nil)
		expectBetween(t, "delay of a lost packet", time.Since(start), 200*time.Millisecond, 210*time.Millisecond)
	})
}
