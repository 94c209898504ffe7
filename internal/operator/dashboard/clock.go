package dashboard

import (
	"slices"
	"time"

	"pollen/internal/protocol/wire"
)

// clockMonitor detects that the server's wall clock has been set.
type clockMonitor struct {
	_ struct{} `cbor:",toarray"`
	// BootMilli is the wall time less the uptime, in Unix milliseconds. Only a step changes it.
	BootMilli int64
	// StepTime is the Unix time of the first reading after the last step. A reboot counts as one.
	StepTime int64
}

// recordReading returns the step since the last reading, or 0.
func (m *clockMonitor) recordReading(now observationTime) (stepMilli int64) {
	if !isWithin(now.BootMilli, m.BootMilli, time.Second.Milliseconds()) {
		stepMilli = now.BootMilli - m.BootMilli
		m.BootMilli, m.StepTime = now.BootMilli, now.Milli/1000
	}
	return stepMilli
}

// followClockLocked converts the stored times to the clock of now.
func (d *Dashboard) followClockLocked(now observationTime) {
	d.observations.convertTimes(now)
	if d.firstStartTime.OriginalMilli != 0 {
		d.firstStartTime = d.firstStartTime.convertTo(now)
	}
	for _, audience := range d.audiences {
		if audience.SeenTime != nil {
			*audience.SeenTime = audience.SeenTime.convertTo(now)
		}
	}
	if stepMilli := d.clock.recordReading(now); stepMilli < 0 {
		for member, record := range d.members {
			before := record.cloneRecord()
			record.shiftFutureTimes(stepMilli/1000, now.Milli/1000)
			d.outcomes.recordMember(member, before, record)
		}
	}
}

// shiftFutureTimes adds step, which is negative, to each time after the Unix time now, if the member's clock
// confirms that the server's was ahead by that much. Otherwise the server's clock may be wrong now.
func (r *memberRecord) shiftFutureTimes(step, now int64) {
	reportTime := r.reportedMilli / 1000
	if isWithin(r.Report.Time, reportTime, maxClockDifference) || !isWithin(r.Report.Time, reportTime+step, maxClockDifference) {
		return
	}
	shiftTime := func(eventTime int64) int64 {
		if eventTime > now {
			return eventTime + step
		}
		return eventTime
	}
	for _, pack := range slices.Concat(r.Report.OtherPacks, []wire.PackReport{describeCurrentPack(&r.Report)}) {
		if known := r.getCompletion(pack.Pack); known.Content != 0 {
			r.setCompletion(pack.Pack, packCompletion{Time: shiftTime(known.Time), Content: known.Content})
		}
	}
	for key, lossTime := range r.lossTimes {
		r.lossTimes[key] = shiftTime(lossTime)
	}
	r.reportedMilli += step * 1000
	r.conclusiveTime, r.LastSeen = shiftTime(r.conclusiveTime), shiftTime(r.LastSeen)
}
