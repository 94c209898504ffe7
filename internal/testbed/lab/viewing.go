package lab

import (
	"fmt"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/testbed/report"
)

// addViewingDetails summarizes the waits of the members that played the film.
func addViewingDetails(measurements *report.Measurements) {
	samples := map[string][]float64{}
	var played, stalled time.Duration
	for _, outcome := range measurements.Outcomes {
		viewing := outcome.Viewing
		if len(viewing.Waits) == 0 {
			continue
		}
		measurements.AddDetail("film_viewers", 1)
		played, stalled = played+viewing.Played, stalled+viewing.Stalled
		samples["film_start_seconds"] = append(samples["film_start_seconds"], viewing.Waits[0].Seconds())
		for _, wait := range viewing.Waits[1:] {
			samples["film_seek_seconds"] = append(samples["film_seek_seconds"], wait.Seconds())
		}
		if viewing.Estimate > 0 {
			samples["film_estimate_seconds"] = append(samples["film_estimate_seconds"], viewing.Estimate.Seconds())
			samples["film_wait_over_estimate"] = append(samples["film_wait_over_estimate"], float64(viewing.ReadyAfter)/float64(viewing.Estimate))
		}
	}
	for name, values := range samples {
		for _, rank := range []int{50, 90, 100} {
			measurements.AddDetail(fmt.Sprint(name, "_p", rank), float64(statistics.Percentile(values, rank)))
		}
	}
	if played+stalled > 0 {
		measurements.AddDetail("film_stalled_share", float64(stalled)/float64(played+stalled))
	}
}
