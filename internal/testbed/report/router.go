package report

import (
	"maps"
	"slices"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
)

// RouterFigures summarizes the connection tracking tables of one class of routers in a real run.
type RouterFigures struct {
	Name           string            `json:"name"`
	PeakEntriesP50 statistics.Figure `json:"peak_entries_p50"`
	PeakEntriesMax statistics.Figure `json:"peak_entries_max"`
	// PeakEntries has each router's highest entry count, by router number.
	PeakEntries map[int]float64 `json:"peak_entries"`
}

// AddRouterEntries records a sample of entry counts by router number.
func (m *Measurements) AddRouterEntries(entryCounts map[int]int) {
	for router, count := range entryCounts {
		if m.PeakRouterEntries == nil {
			m.PeakRouterEntries = make(map[int]int)
		}
		m.PeakRouterEntries[router] = max(m.PeakRouterEntries[router], count)
	}
}

func summarizeRouters(plan *scenario.Plan, peakEntries map[int]int) (figures []RouterFigures) {
	for index, class := range plan.Scenario.NAT.ListClasses() {
		peaks := make(map[int]float64)
		for _, member := range plan.Members {
			if count, isMeasured := peakEntries[member.Router]; isMeasured && member.RouterClass == index {
				peaks[member.Router] = float64(count)
			}
		}
		if counts := slices.Collect(maps.Values(peaks)); len(counts) > 0 {
			figures = append(figures, RouterFigures{class.Name, statistics.Percentile(counts, 50), statistics.Percentile(counts, 100), peaks})
		}
	}
	return figures
}
