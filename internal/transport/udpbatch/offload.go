package udpbatch

import "time"

const (
	// minOffloadCount exceeds both QUIC's least congestion window and its number of probe
	// packets. A connection therefore survives the loss of every offloaded burst, and reports it.
	minOffloadCount = 3
	// The share of losses is judged over minJudgedCount to maxJudgedCount datagrams.
	minJudgedCount     = 100
	maxJudgedCount     = 4000
	suspensionDuration = time.Minute
)

// offloadGuard suspends segmentation offload while at least half as many datagrams are lost
// as were offloaded. Some Windows drivers accept such a send and then discard it.
type offloadGuard struct {
	isSupported               bool
	suspendedUntil            time.Time
	offloadedCount, lostCount int
}

// admitBurst reports whether a burst of datagramCount datagrams is offloaded.
func (g *offloadGuard) admitBurst(datagramCount int) bool {
	if !g.isSupported || datagramCount < minOffloadCount || time.Now().Before(g.suspendedUntil) {
		return false
	}
	g.offloadedCount += datagramCount
	if g.offloadedCount > maxJudgedCount {
		g.offloadedCount, g.lostCount = g.offloadedCount/2, g.lostCount/2
	}
	return true
}

func (g *offloadGuard) recordLosses(datagramCount int) {
	g.lostCount = min(g.lostCount+datagramCount, g.offloadedCount)
	if g.offloadedCount >= minJudgedCount && 2*g.lostCount >= g.offloadedCount {
		*g = offloadGuard{isSupported: true, suspendedUntil: time.Now().Add(suspensionDuration)}
	}
}
