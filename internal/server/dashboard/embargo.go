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

// keyReport is what an unrevoked member of group has reported about all embargoes. The group "" has every member.
type keyReport struct {
	group string
	keys  bitmap.Mask
	// checksum is wire.Report.EmbargoList.
	checksum uint32
	isOnline bool
}

// listEmbargoGroups returns the distinct audiences of the embargoes of current.
func listEmbargoGroups(current *catalog.Catalog) (groups []string) {
	for _, entry := range current.Embargoes {
		pack, _ := current.FindPack(entry.Pack)
		groups = append(groups, pack.Group)
	}
	return listDistinct(groups)
}

// summarizeEmbargoes takes the number of members with each keyReport.
func summarizeEmbargoes(current *catalog.Catalog, counts map[keyReport]int) (summaries []EmbargoSummary) {
	var packs []catalog.Pack
	for index, entry := range current.Embargoes {
		pack, _ := current.FindPack(entry.Pack)
		summaries, packs = append(summaries, EmbargoSummary{Number: index + 1, Pack: entry.Pack, ReleaseTime: entry.Time}), append(packs, pack)
	}
	for reported, count := range counts {
		if reported.checksum != current.ComputeEmbargoChecksum(reported.keys) {
			reported.keys = bitmap.Mask{}
		}
		for index, pack := range packs {
			if hasKey := reported.keys.Has(index); pack.Group == reported.group && !current.IsSuspended(pack) {
				summaries[index].KeyCount += count * countIf(hasKey)
				summaries[index].WaitingCount += count * countIf(!hasKey && reported.isOnline)
			}
		}
	}
	return slices.DeleteFunc(summaries, func(summary EmbargoSummary) bool { return current.Embargoes[summary.Number-1].IsRetired })
}
