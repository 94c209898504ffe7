package forecast

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"pollen/internal/platform/parallel"
	"pollen/internal/platform/statistics"
	"pollen/internal/platform/units"
	"pollen/internal/scenario"
)

const (
	// minRemedyGain is the least gain in complete share for which a remedy is listed.
	minRemedyGain = 0.002
	// SuggestedUnevenSwapsPercent is the setting whose gain is shown while uneven swaps are off.
	SuggestedUnevenSwapsPercent = 10
)

// Remedy is one change, evaluated by itself, that would raise the complete share.
type Remedy struct {
	Change        string            `json:"change"`
	CompleteShare statistics.Figure `json:"complete_share"`
	EgressBytes   units.Size        `json:"egress_bytes"`
	Cost          statistics.Figure `json:"cost"`
}

// change modifies a copy of the inputs and returns its description.
type change func(*Release, *scenario.Scenario) string

// findRemedies returns the changes that improve on baseline, best first.
func findRemedies(release Release, audience *scenario.Scenario, baseline *Forecast) []Remedy {
	changes := [][]change{
		{extendDeadline(1.25), extendDeadline(1.5), extendDeadline(2), extendDeadline(4)},
		{shrinkPack(0.75), shrinkPack(0.5), shrinkPack(0.25)},
		{enableUnevenSwaps}, {raiseAssistLimit}, {doubleBudget}, {removeArrivalDelay}, {removeOfflineHours},
	}
	remedies := make([]Remedy, len(changes))
	_ = parallel.Run(runtime.GOMAXPROCS(0), len(changes), func(_, index int) error { // No task fails.
		// Only the smallest effective alternative is listed.
		for _, apply := range changes[index] {
			changedRelease, changedAudience := release, *audience
			description := apply(&changedRelease, &changedAudience)
			if changed := evaluateRelease(changedRelease, changedAudience); changed.CompleteShare >= baseline.CompleteShare+minRemedyGain {
				remedies[index] = Remedy{description, changed.CompleteShare, changed.EgressBytes, changed.Cost}
				break
			}
		}
		return nil
	})
	remedies = slices.DeleteFunc(remedies, func(remedy Remedy) bool { return remedy.Change == "" })
	slices.SortStableFunc(remedies, func(a, b Remedy) int { return cmp.Compare(b.CompleteShare, a.CompleteShare) })
	return remedies
}

func extendDeadline(factor float64) change {
	return func(release *Release, _ *scenario.Scenario) string {
		extension := scaleValue(release.Deadline, factor-1)
		release.Deadline += extension
		return fmt.Sprintf("release %s earlier, or extend the deadline to %s", formatSeconds(extension.Seconds()), formatSeconds(release.Deadline.Seconds()))
	}
}

func shrinkPack(factor float64) change {
	return func(release *Release, _ *scenario.Scenario) string {
		removedBytes := float64(release.PackSize) * (1 - factor)
		release.PackSize = scaleValue(release.PackSize, factor)
		release.BudgetRate -= release.BudgetPerPackByte * removedBytes
		release.AssistLimit -= int64(release.AssistPerPackByte * removedBytes)
		return fmt.Sprint("reduce the pack to ", units.Size(release.PackSize))
	}
}

func scaleValue[T ~int64](value T, factor float64) T { return T(float64(value) * factor) }

// raiseAssistLimit allows all that the budget can send.
func raiseAssistLimit(release *Release, _ *scenario.Scenario) string {
	release.AssistLimit = max(release.AssistLimit, release.SpentAssist+int64(min(release.BudgetRate*release.Deadline.Seconds(), float64(release.PackSize)*float64(release.MemberCount), 1<<62)))
	description := fmt.Sprint("raise assist_limit to ", units.Size(release.AssistLimit))
	if release.EgressLimit > 0 && release.EgressLimit < release.AssistLimit {
		release.EgressLimit = release.AssistLimit
		description += ", and the total too"
	}
	return description
}

func enableUnevenSwaps(release *Release, _ *scenario.Scenario) string {
	release.UnevenSwapsPercent = max(release.UnevenSwapsPercent, SuggestedUnevenSwapsPercent)
	description := fmt.Sprint("set uneven_swaps_percent to ", release.UnevenSwapsPercent)
	if release.PieceSize == 0 {
		description += " before publishing"
	} else {
		description += ` and run "pollen apply"`
	}
	return description
}

func doubleBudget(release *Release, _ *scenario.Scenario) string {
	release.BudgetRate *= 2
	return fmt.Sprintf("raise the budget to %v/s", units.Size(release.BudgetRate))
}

func removeArrivalDelay(_ *Release, audience *scenario.Scenario) string {
	audience.Arrivals = nil
	return "have every member start at the release"
}

func removeOfflineHours(_ *Release, audience *scenario.Scenario) string {
	audience.Offline = nil
	return "have members leave their devices on"
}
