package config

import (
	"slices"

	"pollen/internal/protocol/catalog"
)

// ApplyTo returns next with the settings of c that members and servers read from the catalog.
func (c Config) ApplyTo(next catalog.Catalog) catalog.Catalog {
	next.Name = c.Name
	next.Budget = int64(c.Budget.Rate(next.TotalPackSize()))
	next.AssistLimit = int64(c.AssistLimit.Size(next.TotalPackSize()))
	next.Order = append([]string(nil), c.Order...) // nil if empty, as when decoded
	next.EgressLimit = int64(c.ComputeEgressLimit())
	next.DonorPercent = uint8(c.UnevenSwapsPercent)
	next.SetMatchedRescuePercent(c.MatchedRescuePercent)
	next.Notice = c.BuildNotice()
	next.Packs = slices.Clone(next.Packs)
	for index, pack := range next.Packs {
		next.Packs[index].Order = append([]string(nil), c.FindPack(pack.Name).Order...)
	}
	next.AlignEditions()
	next.Coordinators, next.Origins, next.ServerNames = nil, nil, c.BuildServerNames()
	for _, coordinator := range c.Coordinators {
		next.Coordinators = append(next.Coordinators, string(coordinator.Address))
	}
	for _, origin := range c.Origins {
		next.Origins = append(next.Origins, catalog.Origin{Address: string(origin.Address), Share: origin.Share})
	}
	return next
}
