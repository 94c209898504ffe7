package dashboard

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen/internal/exchange/catalogsync"
)

const (
	// minClockStep exceeds the error of two readings of the clock.
	minClockStep = 2 * time.Second
	// maxClockDifference is the number of seconds within which the clocks of two servers agree.
	maxClockDifference = 10
)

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

func isClockWrong(check catalogsync.ClockCheck) bool {
	return max(check.MinOffset, -check.MinOffset) > maxClockDifference
}

// compareClocks takes Job.CoordinatorClocks, and returns the times on which a coordinator's clock may have disagreed with this server's.
func (c *coverage) compareClocks(checks map[string]catalogsync.ClockCheck) (uncertain timeRanges) {
	for address, check := range checks {
		source, isKnown := c.Sources[address]
		if isLinked := check.Time-source.running.End <= maxRestartSeconds; isClockWrong(check) && isLinked {
			start := max(source.AgreementTime, source.running.Start) // Before its start it has issued no receipt.
			uncertain.addRange(min(start, check.Time)+min(check.MinOffset, 0), check.Time+max(check.MinOffset, 0))
		} else if isKnown && !isClockWrong(check) {
			source.AgreementTime = check.Time
			c.Sources[address] = source
		}
	}
	return uncertain
}

func (j *Job) addClockWarnings() {
	for _, address := range slices.Sorted(maps.Keys(j.CoordinatorClocks)) {
		if isClockWrong(j.CoordinatorClocks[address]) {
			j.addWarning(fmt.Sprintf("the clock of coordinator %s differs from this server's by more than %d s; "+
				"set both before the deadline, or its verdict is undetermined", address, maxClockDifference))
		}
	}
}
