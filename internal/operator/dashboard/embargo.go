package dashboard

import (
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

// EmbargoSummary counts the members that have the key of an embargo.
type EmbargoSummary struct {
	// Number is the embargo's position in the catalog, from 1.
	Number int    `json:"number"`
	Pack   string `json:"pack"`
	// ReleaseTime is the scheduled one in Unix seconds, or zero.
	ReleaseTime int64 `json:"release_time"`
	// KeyCount has every member that has reported the key, and WaitingCount the online ones that have not.
	KeyCount     int `json:"key_count"`
	WaitingCount int `json:"waiting_count"`
}

func (d *Dashboard) summarizeEmbargoesLocked(embargoes []catalog.Embargo) (summaries []EmbargoSummary) {
	for index, entry := range embargoes {
		summary := EmbargoSummary{Number: index + 1, Pack: entry.Pack, ReleaseTime: entry.Time}
		for _, record := range d.members {
			hasKey := record.Report.Keys>>index&1 == 1
			summary.KeyCount += countIf(hasKey)
			summary.WaitingCount += countIf(!hasKey && record.isOnline())
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

// keepPreloaded returns the state to record for next. A preloaded member that restarts, pauses or
// decrypts its files is not yet complete.
func (r *memberRecord) keepPreloaded(next wire.PackReport) wire.MemberState {
	previous, _ := findPackReport(&r.Report, next.Pack)
	isUnchanged := next.State == wire.StateStarting || next.Content == r.getCompletion(next.Pack).Content && next.Progress == wire.FullProgress
	if previous.State == wire.StatePreloaded && isUnchanged && next.State != wire.StateComplete && next.State != wire.StatePartial {
		return wire.StatePreloaded
	}
	return next.State
}
