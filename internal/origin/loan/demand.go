package loan

import (
	"math"
	"time"

	"pollen/internal/origin/budget"
)

const (
	// A coordinator asks for usageFactor times its mean rate over about usageTime, and for its backlog within backlogTime.
	usageFactor = 1.1
	usageTime   = time.Second
	backlogTime = 2 * time.Second
	// While it uses every token, its rate shows no demand. It then asks for minGrowth more, and doubles that with each request up to maxGrowth.
	minGrowth, maxGrowth = 0.125, 1.0
	// A shorter backlog is a burst.
	saturationTime = 400 * time.Millisecond
)

// demandMeter estimates the rate that a limiter needs.
type demandMeter struct {
	time     time.Time
	usage    budget.Usage
	meanRate float64 // bytes per second
	// busySince is when the limiter last had no backlog, a shrinking one or unused tokens.
	busySince time.Time
	// growth is zero unless the limiter was saturated since the previous estimate.
	growth float64
}

// estimateDemand returns bytes per second. The limiter has had allottedRate since the last call.
func (m *demandMeter) estimateDemand(now time.Time, usage budget.Usage, allottedRate int64) float64 {
	elapsed := now.Sub(m.time).Seconds()
	if usage.BacklogBytes == 0 || usage.DiscardedBytes != m.usage.DiscardedBytes || 4*usage.BacklogBytes < 3*m.usage.BacklogBytes {
		m.busySince = now
	}
	isSaturated := now.Sub(m.busySince) >= saturationTime
	if elapsed > 0 {
		m.meanRate -= math.Expm1(-elapsed/usageTime.Seconds()) * (float64(usage.SpentBytes-m.usage.SpentBytes)/elapsed - m.meanRate)
	}
	m.time, m.usage = now, usage
	demand := usageFactor*m.meanRate + float64(usage.BacklogBytes)/backlogTime.Seconds()
	if !isSaturated {
		m.growth = 0
		return demand
	}
	m.growth = min(max(2*m.growth, minGrowth), maxGrowth)
	return max(demand, (1+m.growth)*float64(allottedRate))
}
