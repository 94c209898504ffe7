package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// minClockStep exceeds the error of two readings of the clock.
	minClockStep = 2 * time.Second
	// maxSourceSilence, in seconds, is the longest time between two pages of a coordinator that runs.
	maxSourceSilence = 10
	// maxClockDifference is the number of seconds within which the clocks of two servers agree.
	maxClockDifference = 10
	maxRangeCount      = 32
)

// timeRange is in Unix seconds, and includes both ends.
type timeRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End int64
}

type timeRanges []timeRange

func (r timeRanges) overlaps(start, end int64) bool {
	return slices.ContainsFunc(r, func(other timeRange) bool { return other.Start <= end && other.End >= start })
}

// addRange merges the new range with the last if they overlap. Beyond maxRangeCount it merges the oldest two.
func (r *timeRanges) addRange(start, end int64) {
	unite := func(index int) {
		left, right := (*r)[index], (*r)[index+1]
		*r = slices.Replace(*r, index, index+2, timeRange{Start: min(left.Start, right.Start), End: max(left.End, right.End)})
	}
	*r = append(*r, timeRange{Start: min(start, end), End: max(start, end)})
	if last := len(*r) - 1; last > 0 && (*r)[last-1:last].overlaps(min(start, end), max(start, end)) {
		unite(last - 1)
	} else if len(*r) > maxRangeCount {
		unite(0)
	}
}

// clockReading is the zero value before the first reading.
type clockReading struct {
	_ struct{} `cbor:",toarray"`
	// Milli is in Unix milliseconds. Uptime is comparable between two readings with the same BootID.
	Milli  int64
	Uptime time.Duration
	BootID string
}

// findStep returns the times that the clock may have skipped or repeated since previous.
// After a reboot only a step backwards shows, since any other looks like an outage.
func (c clockReading) findStep(previous clockReading) (start, end int64, hasStepped bool) {
	stepMilli := min(c.Milli-previous.Milli, 0)
	if c.BootID != "" && c.BootID == previous.BootID {
		stepMilli = c.Milli - previous.Milli - (c.Uptime - previous.Uptime).Milliseconds()
	}
	start, end = previous.Milli+min(stepMilli, 0), c.Milli-min(stepMilli, 0)
	return start / 1000, end / 1000, max(stepMilli, -stepMilli) >= minClockStep.Milliseconds()
}

// sourceRecord describes the pages of one coordinator. Times are Unix seconds.
type sourceRecord struct {
	// Time is by the coordinator's clock. The dashboard has every receipt that it issued before then, except during a gap.
	Time int64 `cbor:"1,keyasint"`
	// AgreementTime is when its clock last agreed with this server's.
	AgreementTime int64 `cbor:"2,keyasint,omitempty"`
	// arrivalTime and lag describe the last page of this process, and hasWrongClock the last steady lag.
	arrivalTime, lag int64
	hasWrongClock    bool
}

// coverage records when the dashboard may have missed a report, because a coordinator was down or not linked to it.
type coverage struct {
	Gaps    timeRanges              `cbor:"1,keyasint,omitempty"`
	Sources map[string]sourceRecord `cbor:"2,keyasint"`
}

// recordPage returns a range if the coordinator's clock differs from this server's, which reads now.
func (c *coverage) recordPage(address string, page *wire.StatusBatch, now int64) (start, end int64, hasWrongClock bool) {
	source, isKnown := c.Sources[address]
	if isKnown && (page.IsFirst || page.Time > source.Time+maxSourceSilence) {
		c.Gaps.addRange(source.Time, page.Time)
	}
	if !page.IsPartial {
		source.Time = page.Time
	}
	// Pages that have waited in a queue arrive together, each with less lag.
	lag := now - page.Time
	if isSteady := now > source.arrivalTime && max(lag-source.lag, source.lag-lag) <= 1; max(lag, -lag) <= maxClockDifference {
		source.AgreementTime, source.hasWrongClock = now, false
	} else if isSteady {
		source.hasWrongClock, hasWrongClock = true, true
	}
	source.arrivalTime, source.lag = now, lag
	c.Sources[address] = source
	return min(cmp.Or(source.AgreementTime, now), page.Time), max(now, page.Time), hasWrongClock
}

// removeUnlistedSources ends the gap of each coordinator that the catalog no longer lists.
func (c *coverage) removeUnlistedSources(addresses []string, now int64) {
	for address, source := range c.Sources {
		if !slices.Contains(addresses, address) {
			c.Gaps.addRange(source.Time, now)
			delete(c.Sources, address)
		}
	}
}

// listGaps adds to Gaps the time since the last page of each of the coordinators at addresses.
func (c *coverage) listGaps(addresses []string) timeRanges {
	gaps := slices.Clone(c.Gaps)
	for _, address := range addresses {
		gaps = append(gaps, timeRange{Start: c.Sources[address].Time, End: math.MaxInt64})
	}
	return gaps
}

func (c *coverage) addClockWarnings(job *Job) {
	for _, address := range slices.Sorted(maps.Keys(c.Sources)) {
		if c.Sources[address].hasWrongClock {
			job.addWarning(fmt.Sprintf("the clock of coordinator %s differs from this server's by more than %d s; "+
				"set both before the deadline, or its verdict is undetermined", address, maxClockDifference))
		}
	}
}
