package audit

// checkBudget checks the egress between every two samples, in linear time. A
// span shorter than origin.Window may use the budget of a whole window. Each
// span is taken at its longest, so a slow counter read is never a violation.
func checkBudget(origin Origin) Result {
	samples := origin.Samples
	result := Result{SampleCount: len(samples)}
	if len(samples) < 2 {
		result.AddViolation(MissingEvidence, "%s has %d counter samples, expected at least 2", origin.Name, len(samples))
	}
	getShare := func(start, end CounterSample) float64 {
		span := max(end.After.Sub(start.Before), origin.Window)
		return float64(end.Bytes-start.Bytes) / max(1, origin.BytesPerSecond*span.Seconds())
	}
	// Among the spans that end at one sample, only two can be the first to
	// exceed the budget: the longest within one window, and the longer one that
	// starts where the origin was furthest below its budget line.
	windowStart, lowestStart := 0, 0
	for index, end := range samples {
		if index > 0 && end.Bytes < samples[index-1].Bytes {
			result.AddViolation(Budget, "%s: counter sample %d decreases, so egress is unaccounted for", origin.Name, index)
		}
		for ; windowStart < index && end.After.Sub(samples[windowStart].Before) > origin.Window; windowStart++ {
			lowest, candidate := samples[lowestStart], samples[windowStart]
			if float64(candidate.Bytes-lowest.Bytes) < origin.BytesPerSecond*candidate.Before.Sub(lowest.Before).Seconds() {
				lowestStart = windowStart
			}
		}
		start := samples[windowStart]
		if getShare(samples[lowestStart], end) > getShare(start, end) {
			start = samples[lowestStart]
		}
		share := getShare(start, end)
		result.MaxBudgetShare = max(result.MaxBudgetShare, share)
		if share > 1 {
			result.AddViolation(Budget, "%s sent %d bytes in the %v before sample %d: %.4f times its budget",
				origin.Name, end.Bytes-start.Bytes, end.After.Sub(start.Before), index, share)
		}
	}
	return result
}
