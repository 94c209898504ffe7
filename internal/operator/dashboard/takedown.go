package dashboard

import (
	"time"

	"pollen/internal/protocol/catalog"
)

// TakedownSummary counts the confirmations of a takedown that is due.
type TakedownSummary struct {
	// Number is the takedown's position in the catalog, from 1.
	Number int `json:"number"`
	// MemberCount has every member that has ever reported, revoked ones too, since they may hold the files.
	ConfirmedCount int `json:"confirmed_count"`
	MemberCount    int `json:"member_count"`
}

func (r *memberRecord) hasConfirmedTakedown(number int) bool {
	return number > 0 && r.Report.Takedowns>>(number-1)&1 == 1
}

func (d *Dashboard) summarizeTakedownsLocked(takedowns []catalog.Takedown, now time.Time) (summaries []TakedownSummary) {
	for index, takedown := range takedowns {
		if !takedown.IsDue(now) {
			continue
		}
		summary := TakedownSummary{Number: index + 1, MemberCount: len(d.members)}
		for _, record := range d.members {
			summary.ConfirmedCount += countIf(record.hasConfirmedTakedown(summary.Number))
		}
		summaries = append(summaries, summary)
	}
	return summaries
}
