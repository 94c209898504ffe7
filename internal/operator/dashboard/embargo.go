package dashboard

import (
	"slices"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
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

// summarizeEmbargoesLocked counts only the unrevoked members of each embargo's audience.
func (d *Dashboard) summarizeEmbargoesLocked(current *catalog.Catalog) (summaries []EmbargoSummary) {
	var packs []catalog.Pack
	for index, entry := range current.Embargoes {
		pack, _ := current.FindPack(entry.Pack)
		summaries, packs = append(summaries, EmbargoSummary{Number: index + 1, Pack: entry.Pack, ReleaseTime: entry.Time}), append(packs, pack)
	}
	for member, record := range d.state.Members {
		if len(packs) == 0 || current.IsRevoked(member) {
			continue
		}
		keys := record.Report.Keys
		if record.Report.EmbargoList != current.ComputeEmbargoChecksum(keys) {
			keys = bitmap.Mask{}
		}
		for index, pack := range packs {
			if hasKey := keys.Has(index); current.IsInAudience(pack, member) {
				summaries[index].KeyCount += countIf(hasKey)
				summaries[index].WaitingCount += countIf(!hasKey && record.isOnline())
			}
		}
	}
	return slices.DeleteFunc(summaries, func(summary EmbargoSummary) bool { return current.Embargoes[summary.Number-1].IsRetired })
}
