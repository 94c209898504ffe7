package report

import "pollen/internal/platform/statistics"

// MachineLoad is the use of the cores on which one machine's nodes may run. It
// tells a limit of the test bed from a limit of the product.
type MachineLoad struct {
	// BusySeconds and TotalSeconds are summed over those cores.
	BusySeconds  float64 `json:"busy_seconds"`
	TotalSeconds float64 `json:"total_seconds"`
	// PeakShare is the busy share of the busiest interval.
	PeakShare float64 `json:"peak_share"`
}

// AddInterval records one sampling interval. totalSeconds must be positive.
func (l *MachineLoad) AddInterval(busySeconds, totalSeconds float64) {
	l.BusySeconds += busySeconds
	l.TotalSeconds += totalSeconds
	l.PeakShare = max(l.PeakShare, busySeconds/totalSeconds)
}

// LoadFigures summarizes the MachineLoad of all machines of a real run.
type LoadFigures struct {
	Machines          int               `json:"machines"`
	MachineCPUMean    statistics.Figure `json:"machine_cpu_mean"`
	MachineCPUPeakP50 statistics.Figure `json:"machine_cpu_peak_p50"`
	MachineCPUPeakMax statistics.Figure `json:"machine_cpu_peak_max"`
}

func summarizeLoad(machines []MachineLoad) *LoadFigures {
	var busySeconds, totalSeconds float64
	var peaks []float64
	for _, machine := range machines {
		busySeconds += machine.BusySeconds
		totalSeconds += machine.TotalSeconds
		peaks = append(peaks, machine.PeakShare)
	}
	return &LoadFigures{
		Machines:          len(machines),
		MachineCPUMean:    computeRatio(busySeconds, totalSeconds),
		MachineCPUPeakP50: statistics.Percentile(peaks, 50),
		MachineCPUPeakMax: statistics.Percentile(peaks, 100),
	}
}
