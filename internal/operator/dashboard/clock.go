package dashboard

import "time"

// clockMonitor detects that the server's wall clock has been set.
type clockMonitor struct {
	// startTime is the wall time less the uptime, which only a step changes.
	startTime time.Time
	// stepTime is the Unix time of the first reading after the last step. The start of the process counts as one.
	stepTime int64
}

func (m *clockMonitor) recordReading(now time.Time, uptime time.Duration) {
	if startTime := now.Round(0).Add(-uptime); startTime.Sub(m.startTime).Abs() > time.Second {
		m.startTime, m.stepTime = startTime, now.Unix()
	}
}
