package dashboard

import "time"

// clockMonitor detects that the server's wall clock has been set.
type clockMonitor struct {
	_ struct{} `cbor:",toarray"`
	// BootMilli is the wall time less the uptime, in Unix milliseconds. Only a step changes it.
	BootMilli int64
	// StepTime is the Unix time of the first reading after the last step. A reboot counts as one.
	StepTime int64
}

func (m *clockMonitor) recordReading(now time.Time, uptime time.Duration) {
	if bootMilli := now.Add(-uptime).UnixMilli(); !isWithin(bootMilli, m.BootMilli, time.Second.Milliseconds()) {
		m.BootMilli, m.StepTime = bootMilli, now.Unix()
	}
}
