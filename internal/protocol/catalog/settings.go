package catalog

import (
	"reflect"
	"slices"
)

// Setting is a part of a catalog that comes from pollen.toml.
type Setting struct {
	// Name is its key in History.Revisions.
	Name string
	// Copy sets it in target, which must be a shallow copy that has yet to be signed, to its value in source.
	Copy func(target, source *Catalog)
	// getScaledValue is nil unless the operator can state the setting in copies of the packs.
	getScaledValue func(*Catalog) int64
}

const (
	budgetKey      = "budget"
	assistLimitKey = "assist_limit"
	egressLimitKey = "egress_limit"
)

// ListSettings returns every Setting.
func ListSettings() []Setting {
	return []Setting{
		{budgetKey, func(target, source *Catalog) { target.Budget = source.Budget }, func(c *Catalog) int64 { return c.Budget }},
		{assistLimitKey, func(target, source *Catalog) { target.AssistLimit = source.AssistLimit }, func(c *Catalog) int64 { return c.AssistLimit }},
		{egressLimitKey, func(target, source *Catalog) { target.EgressLimit = source.EgressLimit }, nil},
		{"name", func(target, source *Catalog) { target.Name = source.Name }, nil},
		{"origins", func(target, source *Catalog) { target.Origins = source.Origins }, nil},
		{"coordinators", func(target, source *Catalog) { target.Coordinators = source.Coordinators }, nil},
		{"server_names", func(target, source *Catalog) { target.ServerNames = source.ServerNames }, nil},
		{"uneven_swaps_percent", func(target, source *Catalog) { target.DonorPercent = source.DonorPercent }, nil},
		{"notice", func(target, source *Catalog) { target.Notice = source.Notice }, nil},
		{"order", copyOrders, nil},
	}
}

func copyOrders(target, source *Catalog) {
	target.Order, target.Packs = source.Order, slices.Clone(target.Packs)
	for index, pack := range target.Packs {
		if other, exists := source.FindPack(pack.Name); exists {
			target.Packs[index].Order = other.Order
		}
	}
}

// IsEqual reports whether left and right have the same value of s.
func (s Setting) IsEqual(left, right *Catalog) bool {
	changed := *left
	s.Copy(&changed, right)
	return reflect.DeepEqual(&changed, left)
}

// FindLastChange returns the first of catalogs that has the latest change of s. If s is a limit, and only
// two machines' clocks say which that is, it returns the one with the lowest.
func (s Setting) FindLastChange(catalogs []*Catalog) *Catalog {
	last := findLastChange(catalogs, s.Name)
	lowest := last
	for _, other := range catalogs {
		isOrderKnown := other.Sequence > last.Sequence && !other.lacksRecovery(last) && other.History.MaxUnorderedRevision == 0
		if !isOrderKnown && last.mayPrecede(other, s.Name) && s.isLowerLimit(other, lowest) {
			lowest = other
		}
	}
	return lowest
}

func (s Setting) isLowerLimit(left, right *Catalog) bool {
	switch s.Name {
	case budgetKey:
		return selectLower(left.Budget, right.Budget) != right.Budget
	case egressLimitKey:
		return selectLower(left.EgressLimit, right.EgressLimit) != right.EgressLimit
	case assistLimitKey: // A limit in copies is zero until a pack is published.
		return left.AssistLimit < right.AssistLimit && (left.AssistLimit > 0 || left.NewestVersion() > 0)
	}
	return false
}
