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
		expectChoice("after its second stall", remoteID{member: 1}, pathChoice{true, true, true})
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
		time.Sleep(stallLifetime)
		expectChoice("after the lifetime", remoteID{member: 2}, pathChoice{})
	})
}
