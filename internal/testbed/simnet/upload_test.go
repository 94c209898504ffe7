package simnet_test

import (
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
)

func TestUploadToAnOriginIsPacedByItsDelay(t *testing.T) {
	const duration = 30 * time.Second
	runInNetwork(t, func(t *testing.T, network *simnet.Network) {
		authority := identitytest.NewAuthority(t)
		origin := startEndpoint(t, network.AddHost(simnet.HostConfig{Name: "origin.test"}), identitytest.NewServer(t, authority, identity.RoleOrigin))
		member := startEndpoint(t, network.AddHost(simnet.HostConfig{Link: homeLink}), identitytest.NewMember(t, authority, 1))
		dialed, err := member.DialServer(t.Context(), "origin.test:7400", identity.RoleOrigin)
		expectError(t, "DialServer", err, nil)
		accepted, err := origin.Accept(t.Context())
		expectError(t, "Accept", err, nil)
		go func() {
			for dialed.Send(&wire.Block{Data: make([]byte, wire.BlockSize)}) == nil {
			}
		}()
		go discardMessages(dialed)
		expectError(t, "SetReadDeadline", accepted.SetReadDeadline(time.Now().Add(duration)), nil)
		throughput := float64(discardMessages(accepted)*wire.BlockSize) / duration.Seconds()
		expectBetween(t, "throughput over the link rate", throughput/homeLink.UplinkBytesPerSecond, 0.8, 1)
		expectBetween(t, "Pacer.Rate over the link rate", member.Uplink().Rate()/homeLink.UplinkBytesPerSecond, 0.8, 1.05)
	})
}
