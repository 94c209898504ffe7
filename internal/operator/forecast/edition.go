package forecast

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/presence"
	"pollen/internal/scenario"
)

const (
	// Without an edition, the forecast suggests one of 1/suggestedEditionDivisor of the pack.
	suggestedEditionDivisor = 4
	// editionStepCount is the number of decisions of a member that is always online.
	editionStepCount = 128
	// maxStepsPerDecision bounds the work for a deadline that is months away.
	maxStepsPerDecision = 32
)

// Edition is the expected outcome with a smaller edition. No other figure of a Forecast includes it.
type Edition struct {
	Size units.Size `json:"bytes"`
	// IsSuggested means that the Release has none.
	IsSuggested bool `json:"suggested"`
	// PackOrEditionShare includes CompleteShare, which the edition lowers.
	CompleteShare      statistics.Figure `json:"complete_share"`
	PackOrEditionShare statistics.Figure `json:"pack_or_edition_share"`
}

// editionTrader is a sampled member's progress with an edition. Sizes are the missing bytes.
type editionTrader struct {
	fullBytes, editionBytes float64
	hasBegun                bool
	// needsEdition is valid while hasDecided.
	hasDecided, needsEdition bool
}

// evaluateEdition applies the product's rule and its model of hours to the estimates. A member that never begins the
// edition keeps its estimate. It returns nil for a suggested edition that gains less than a remedy must.
func (m *model) evaluateEdition(baseline statistics.Figure) *Edition {
	size := cmp.Or(m.EditionSize, m.PackSize/suggestedEditionDivisor)
	census, traders := presence.Census{Day: presence.Day(m.plan.Scenario.Day)}, make([]editionTrader, len(m.estimates))
	for index := range traders {
		traders[index] = editionTrader{fullBytes: m.computeSwappedBytes(), editionBytes: float64(size)}
	}
	decisionInterval := m.Deadline / editionStepCount
	stepsPerDecision := min(decisionInterval/census.Day.SlotLength()+1, maxStepsPerDecision) // The census takes a longer gap between records for an absence.
	step := decisionInterval / stepsPerDecision
	for now := time.Duration(0); step > 0 && now+step <= m.Deadline; now += step {
		for index := range traders {
			traders[index].hasDecided = traders[index].hasDecided && now/step%stepsPerDecision != 0
			m.advanceTrader(&m.estimates[index], &traders[index], &census, size, now, step)
		}
	}
	completeCount, editionCount := 0, 0
	for index, t := range traders {
		if m.estimates[index].completion != scenario.Never && (!t.hasBegun || t.fullBytes <= 0) {
			completeCount++
		} else if t.editionBytes <= 0 && m.firstCopyEnd+m.computeEmissionTime(float64(size)) <= m.Deadline {
			editionCount++
		}
	}
	result := &Edition{units.Size(size), m.EditionSize == 0, statistics.Figure(completeCount) / sampleSize, statistics.Figure(completeCount+editionCount) / sampleSize}
	if result.IsSuggested && result.PackOrEditionShare < baseline+minRemedyGain {
		return nil
	}
	return result
}

// advanceTrader gives the member's trading time from now to now+step to one of the packs. Uneven swaps count as an even addition to its rate.
func (m *model) advanceTrader(e *estimate, t *editionTrader, census *presence.Census, size int64, now, step time.Duration) {
	if t.fullBytes <= 0 || e.swapRate == 0 || now+step <= e.firstPiece {
		return
	}
	seconds := (e.OnlineTime(now+step) - e.OnlineTime(max(now, e.firstPiece))).Seconds()
	if seconds <= 0 {
		return
	}
	instant, deadline := time.Unix(0, 0).Add(now), time.Unix(0, 0).Add(m.Deadline)
	census.RecordOnline(instant, e.ID(), time.Duration(min(t.fullBytes/e.swapRate, m.Deadline.Seconds()*2)*float64(time.Second)))
	if t.editionBytes > 0 && !t.hasDecided {
		hours := census.DescribeMember(instant, e.ID())
		prospect := edition.Prospect{
			Rate: e.swapRate, FullBytes: int64(t.fullBytes), EditionBytes: int64(t.editionBytes),
			Outlook: hours.Predict(instant, deadline), HasBegun: t.hasBegun, HasUnevenSwaps: m.UnevenSwapsPercent > 0,
		}
		t.hasDecided, t.needsEdition = true, prospect.NeedsEdition()
	}
	if t.editionBytes > 0 && t.needsEdition {
		editionSeconds := min(seconds, t.editionBytes/e.swapRate)
		t.editionBytes, t.hasBegun, seconds = max(t.editionBytes-seconds*e.swapRate, 0), true, seconds-editionSeconds
	}
	t.fullBytes -= seconds * (e.swapRate + e.extraBytes/e.computeTradingTime(m.Deadline).Seconds())
	if t.fullBytes <= 0 {
		census.EndDownload(e.ID())
	} else if !t.hasBegun {
		t.editionBytes = float64(edition.EstimateMissingBytes(size, int64(t.fullBytes), m.PackSize))
	}
}

// print writes nothing for a nil e.
func (e *Edition) print(output io.Writer) {
	switch {
	case e == nil:
	case e.IsSuggested:
		fmt.Fprintf(output, "\nWith a smaller edition of %v (\"pollen publish --edition\"), %.1f%% would have the pack or the edition, and %.1f%% the pack.\n", e.Size, 100*e.PackOrEditionShare, 100*e.CompleteShare)
	default:
		fmt.Fprintf(output, "\nWith the smaller edition of %v, %.1f%% have the pack or the edition, and %.1f%% the pack.\n", e.Size, 100*e.PackOrEditionShare, 100*e.CompleteShare)
	}
}
