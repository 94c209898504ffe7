package simnet_test

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
)

func TestSilentPartnerIsDroppedAlthoughOutputIsPending(t *testing.T) {
	runInNetwork(t, func(t *testing.T, network *simnet.Network) {
		authority, partnerHost := identitytest.NewAuthority(t), network.AddHost(simnet.HostConfig{Name: "partner.test"})
		startEndpoint(t, partnerHost, identitytest.NewMember(t, authority, 2))
		member := startEndpoint(t, network.AddHost(simnet.HostConfig{Link: homeLink}), identitytest.NewMember(t, authority, 1))
		dialed, err := member.Dial(t.Context(), "partner.test:7400")
		expectError(t, "Dial", err, nil)
		partnerHost.SetOffline(true)
		start := time.Now()
		expectError(t, "Send", dialed.Send(&wire.Confirm{}), nil)
		if discardMessages(dialed); time.Since(start) > 40*time.Second {
			t.Errorf("the connection ended after %v, expected at most 40s", time.Since(start))
		}
	})
}
