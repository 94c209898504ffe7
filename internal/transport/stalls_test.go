package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/identity"
)

func TestStallsChangeTheNextConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history stallHistory
		history.reset()
		stranger := remoteID{member: 99}
		expectChoice := func(when string, remote remoteID, expected pathChoice) {
			t.Helper()
			if actual := history.choosePath(remote); actual != expected {
				t.Fatalf("%s: actual %+v for %v, expected %+v", when, actual, remote, expected)
			}
		}
		expectChoice("at the start", stranger, pathChoice{})
		history.addTCPProof(true)
		history.addStall(remoteID{member: 1}, pathDirect)
		expectChoice("after one dead partner", stranger, pathChoice{})
		expectChoice("after its stall", remoteID{member: 1}, pathChoice{hasSmallSegments: true, prefersQUIC: true})
		history.addStall(remoteID{member: 1}, pathDirect)
		expectChoice("after its second stall", remoteID{member: 1}, pathChoice{hasSmallSegments: true, prefersQUIC: true, firstKind: pathPort443})
		history.addStall(remoteID{member: 1}, pathPort443)
		expectChoice("after its port 443 has stalled too", remoteID{member: 1}, pathChoice{hasSmallSegments: true, prefersQUIC: true, firstKind: pathProxied})
		history.addTCPProof(false)
		expectChoice("after a proof with small segments", stranger, pathChoice{hasSmallSegments: true})
		for member := range identity.MemberID(quicStallCount) {
			history.addStall(remoteID{member: 2 + member}, pathDirect)
		}
		expectChoice("after many stalls", stranger, pathChoice{hasSmallSegments: true, prefersQUIC: true})
		history.addStall(remoteID{member: 1}, pathQUIC)
		expectChoice("after QUIC has stalled too", remoteID{member: 1}, pathChoice{hasSmallSegments: true})
		history.addTCPProof(true)
		expectChoice("after a proof with full segments", stranger, pathChoice{})
		history.addHandshake(stranger, pathPort443)
		expectChoice("after a port 443 that was only faster", stranger, pathChoice{})
		history.addHandshake(remoteID{member: 2}, pathPort443)
		expectChoice("after a port 443 that was needed", stranger, pathChoice{prefersPort443: true})
		history.addHandshake(remoteID{member: 2}, pathProxied)
		expectChoice("after a proxy that was needed", stranger, pathChoice{firstKind: pathProxied})
		time.Sleep(stallLifetime)
		expectChoice("after the lifetime", remoteID{member: 2}, pathChoice{})
	})
}
