package report

import (
	"bytes"
	"fmt"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
)

// EditionFigures summarizes the smaller edition for a group of members. None of them counts towards PackFigures.CompleteShare.
type EditionFigures struct {
	// PackOrEditionShare is complete at the deadline, or holds the edition.
	PackOrEditionShare statistics.Figure `json:"pack_or_edition_share"`
	// EditionBegunShare has received any of the edition, and EditionUnneededShare has done so although it was complete in time.
	EditionBegunShare    statistics.Figure `json:"edition_begun_share"`
	EditionUnneededShare statistics.Figure `json:"edition_unneeded_share"`
}

// summarizeEdition returns nil for a scenario without an edition.
func summarizeEdition(plan *scenario.Plan, outcomes []*Outcome) *EditionFigures {
	if plan.Scenario.Pack.EditionSize == 0 {
		return nil
	}
	deadline := plan.Deadline()
	return &EditionFigures{
		PackOrEditionShare:   computeShare(outcomes, func(o *Outcome) bool { return o.isCompleteBy(deadline) || o.HasEdition }),
		EditionBegunShare:    computeShare(outcomes, func(o *Outcome) bool { return o.EditionBytes > 0 }),
		EditionUnneededShare: computeShare(outcomes, func(o *Outcome) bool { return o.EditionBytes > 0 && o.isCompleteBy(deadline) }),
	}
}

// computeOrderedFilesShare returns nil for a scenario without an order.
func computeOrderedFilesShare(plan *scenario.Plan, outcomes []*Outcome) *statistics.Figure {
	if plan.Scenario.Pack.OrderedFiles == 0 {
		return nil
	}
	return new(computeShare(outcomes, func(o *Outcome) bool { return o.isCompleteBy(plan.Deadline()) || o.HasOrderedFiles }))
}

func computeShare(outcomes []*Outcome, isCounted func(*Outcome) bool) statistics.Figure {
	count := 0
	for _, outcome := range outcomes {
		if isCounted(outcome) {
			count++
		}
	}
	return computeRatio(count, len(outcomes))
}

// formatFallbacks writes what the members hold besides the whole pack.
func (f *PackFigures) formatFallbacks(text *bytes.Buffer) {
	if f.OrderedFilesShare != nil {
		fmt.Fprintf(text, "hold the ordered files\t%.2f%%\n", 100**f.OrderedFilesShare)
	}
	if f.EditionFigures != nil {
		fmt.Fprintf(text, "hold the pack or its edition\t%.2f%%\nbegan the edition / yet completed\t%.2f%% / %.2f%%\n",
			100*f.PackOrEditionShare, 100*f.EditionBegunShare, 100*f.EditionUnneededShare)
	}
}
