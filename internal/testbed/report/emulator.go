package report

import (
	"math"
	"math/bits"
	"time"

	"pollen/internal/platform/statistics"
)

// EmulatorCounters describes the work of the lab's delay line. It tells the
// loss and delay that a scenario asks for from those of an overloaded test bed.
type EmulatorCounters struct {
	// Packets counts each segment of a batch. LostPackets are those that the loss model dropped.
	Packets     int64 `json:"packets"`
	LostPackets int64 `json:"lost_packets"`
	// OverloadDrops counts the batches that were dropped because the delay line was full.
	OverloadDrops int64 `json:"overload_drops"`
	// Lateness is a histogram: element i counts the batches that were late by
	// less than 2^i microseconds and are in no earlier element.
	Lateness [28]int64 `json:"lateness"`
}

// AddLateness records the unplanned delay of one batch.
func (c *EmulatorCounters) AddLateness(lateness time.Duration) {
	c.Lateness[min(bits.Len64(uint64(lateness.Microseconds())), len(c.Lateness)-1)]++
}

// Merge adds the counters of other.
func (c *EmulatorCounters) Merge(other *EmulatorCounters) {
	c.Packets += other.Packets
	c.LostPackets += other.LostPackets
	c.OverloadDrops += other.OverloadDrops
	for index, count := range other.Lateness {
		c.Lateness[index] += count
	}
}

// getLatenessPercentile returns the upper limit of the rank's bucket in milliseconds.
func (c *EmulatorCounters) getLatenessPercentile(rank int64) statistics.Figure {
	var total, cumulative int64
	for _, count := range c.Lateness {
		total += count
	}
	index := 0
	for ; 100*(cumulative+c.Lateness[index]) < rank*total; index++ {
		cumulative += c.Lateness[index]
	}
	return statistics.Figure(math.Ldexp(1e-3, index))
}

// EmulatorFigures summarizes the EmulatorCounters of a real run.
type EmulatorFigures struct {
	Packets       int64             `json:"packets"`
	LossShare     statistics.Figure `json:"loss_share"`
	OverloadDrops int64             `json:"overload_drops"`
	LatenessMSP50 statistics.Figure `json:"lateness_ms_p50"`
	LatenessMSP99 statistics.Figure `json:"lateness_ms_p99"`
}

// summarizeEmulator returns nil for a run without a delay line.
func summarizeEmulator(counters *EmulatorCounters) *EmulatorFigures {
	if counters.Packets == 0 {
		return nil
	}
	return &EmulatorFigures{
		Packets:       counters.Packets,
		LossShare:     computeRatio(counters.LostPackets, counters.Packets),
		OverloadDrops: counters.OverloadDrops,
		LatenessMSP50: counters.getLatenessPercentile(50),
		LatenessMSP99: counters.getLatenessPercentile(99),
	}
}
