package originclient

import (
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// A measurement covers an uninterrupted upload of minGaugeTime and minGaugeBytes.
	minGaugeTime, minGaugeBytes = time.Second, 16 * wire.BlockSize
	// The connections are doubled for as long as that raises the rate by minConnectionGain.
	minConnectionGain = 1.25
	// Loss hardly limits a connection to less than minLossLimitedRate, in bytes per second.
	minLossLimitedRate = 100e3
	// The rate is known after settledCount measurements with one number of connections.
	settledCount = 3
)

// uploadGauge measures the uplink during uploads to an origin, and decides how many connections they take. At 0.3% loss
// and 40 ms one connection carries 6 Mbit/s, and so does the probe from which a member without partners has its rate.
type uploadGauge struct {
	connectionCount int
	isSettled       bool

	start      time.Time
	startBytes int64
	emptyCount int
	// In bytes per second: the last measurement, and the last with half as many connections.
	lastRate, formerRate float64
	measurementCount     int // with connectionCount
}

func newUploadGauge() *uploadGauge { return &uploadGauge{connectionCount: 1} }

// addSample takes the bytes that the member has sent to anybody, and uploadQueue.emptyCount. It returns a rate that the uplink
// has carried, or zero: the lower of the last two measurements, because one can include a burst into empty queues.
func (g *uploadGauge) addSample(now time.Time, sentBytes int64, emptyCount int) (bytesPerSecond float64) {
	isInterrupted := g.start.IsZero() || emptyCount != g.emptyCount
	if !isInterrupted && (now.Sub(g.start) < minGaugeTime || sentBytes-g.startBytes < minGaugeBytes) {
		return 0
	}
	if !isInterrupted {
		rate := float64(sentBytes-g.startBytes) / now.Sub(g.start).Seconds()
		bytesPerSecond, g.lastRate = min(rate, g.lastRate), rate
		g.measurementCount++
		if rate >= max(minConnectionGain*g.formerRate, minLossLimitedRate) && g.connectionCount < wire.MaxUploadConnections {
			g.connectionCount, g.formerRate, g.measurementCount = 2*g.connectionCount, rate, 0
		}
		g.isSettled = g.measurementCount >= settledCount
	}
	g.start, g.startBytes, g.emptyCount = now, sentBytes, emptyCount
	return bytesPerSecond
}
