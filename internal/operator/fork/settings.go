package fork

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"time"

	"pollen/internal/operator/config"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
)

// limit is a setting of which a lower value is a restriction.
type limit struct {
	key, revision string
	// compute returns the value in a catalog whose packs have packSize bytes.
	compute   func(settings config.Config, packSize int64) int64
	getSigned func(*catalog.Catalog) int64
	// unit follows a value of getSigned in pollen.toml.
	unit string
	// isZeroUnset means that zero is no limit.
	isZeroUnset bool
}

func listLimits() []limit {
	return []limit{
		{"budget", state.BudgetRevision, func(c config.Config, size int64) int64 { return int64(c.Budget.Rate(size)) }, func(c *catalog.Catalog) int64 { return c.Budget }, "B/s", true},
		{"assist_limit", state.AssistLimitRevision, func(c config.Config, size int64) int64 { return int64(c.AssistLimit.Size(size)) }, func(c *catalog.Catalog) int64 { return c.AssistLimit }, "B", false},
		{"egress_limit", state.TotalRevision, func(c config.Config, _ int64) int64 { return int64(c.ComputeEgressLimit()) }, func(c *catalog.Catalog) int64 { return c.EgressLimit }, "B", true},
	}
}

func (l limit) isLower(left, right int64) bool {
	if l.isZeroUnset && (left == 0 || right == 0) {
		return left != 0
	}
	return left < right
}

// settingsFile is a text of pollen.toml.
type settingsFile struct {
	text   []byte
	config config.Config
}

func parseSettings(text []byte) (settingsFile, error) {
	parsed, err := config.Parse("the signed pollen.toml", text)
	return settingsFile{text, parsed}, err
}

func (l limit) compileLinePattern() *regexp.Regexp {
	return regexp.MustCompile(`(?m)^[ \t]*["']?` + l.key + `["']?[ \t]*=.*\n?`)
}

// formatLine returns the line for value, which source gives. It keeps a limit in copies as such.
func (l limit) formatLine(source settingsFile, value int64) []byte {
	if line := l.compileLinePattern().Find(source.text); source.text != nil && l.revision != state.TotalRevision {
		return append(bytes.TrimRight(slices.Clone(line), "\n"), '\n')
	}
	return fmt.Appendf(nil, "%s = \"%d%s\"\n", l.key, value, l.unit)
}

// replaceLine returns text with line instead of that of l.
func (l limit) replaceLine(text, line []byte) []byte {
	if l.compileLinePattern().Match(text) {
		return l.compileLinePattern().ReplaceAllLiteral(text, line)
	}
	return slices.Concat(line, bytes.TrimPrefix(text, []byte("\uFEFF")))
}

// replaySettings takes the lost pollen.toml if the winner has not changed its own, and the lower of each limit that the lost branch has changed.
func (r *replay) replaySettings() error {
	own, err := parseSettings(r.transaction.FindRecord(state.SettingsRecord))
	var lost settingsFile // An orphan has none.
	if text := r.Lost.Records[state.SettingsRecord]; text != nil && err == nil {
		lost, err = parseSettings(text)
	}
	revision := state.FormatRecordRevision(state.SettingsRecord)
	if err != nil {
		return err
	}
	text, isAdopted := own.text, lost.text != nil && r.hasOnlyLostChanged(revision) && r.areOrdersValid(own.config, lost.config)
	if isAdopted {
		text = lost.text
	} else if r.hasLostChanged(revision) {
		r.noteDroppedSettings(own.config, lost)
	}
	for _, limit := range listLimits() {
		packSize := max(r.next.TotalPackSize(), 1)
		lostValue := limit.compute(lost.config, packSize)
		if lost.text == nil {
			packSize, lostValue = r.Lost.Catalog.TotalPackSize(), limit.getSigned(r.Lost.Catalog)
		}
		switch ownValue := limit.compute(own.config, packSize); {
		case !r.hasLostChanged(limit.revision) && !isAdopted || ownValue == lostValue:
		case limit.isLower(lostValue, ownValue):
			text = limit.replaceLine(text, limit.formatLine(lost, lostValue))
			r.addNote("%s is the lower one of the other branch, %d%s; pollen.toml now has it", limit.key, lostValue, limit.unit)
		default:
			if isAdopted {
				text = limit.replaceLine(text, limit.formatLine(own, ownValue))
			}
			r.addNote("%s stays %d%s, though the other branch had a higher one or none; pollen.toml changes that", limit.key, ownValue, limit.unit)
		}
	}
	r.transaction.PutRecord(state.SettingsRecord, text)
	statesMore := r.hasLostChanged(state.AccountRevision) && r.Lost.Catalog.EgressStart.SpentBytes > r.next.EgressStart.SpentBytes
	if r.Lost.Catalog.EgressLimit > 0 && (r.next.EgressLimit == 0 || statesMore || r.hasOnlyLostChanged(state.AccountRevision)) {
		r.next.CopyEgressAccount(r.Lost.Catalog)
	}
	r.next.IncludeBudgets(r.Lost.Catalog, time.Now().Unix())
	return nil
}

// areOrdersValid reports whether each order of lost that differs from that of own was checked against the joined pack's audience and files.
func (r *replay) areOrdersValid(own, lost config.Config) bool {
	kept, adopted := own.ApplyTo(*r.next), lost.ApplyTo(*r.next)
	return !slices.ContainsFunc(adopted.ListPacks(), func(pack catalog.Pack) bool {
		keptPack, _ := kept.FindPack(pack.Name)
		checked, _ := r.Lost.Catalog.FindPack(pack.Name)
		isChecked := checked.Group == pack.Group && checked.Manifest.ContentID() == pack.Manifest.ContentID()
		return len(pack.Order) > 0 && !slices.Equal(pack.Order, keptPack.Order) && !isChecked && (pack.Group != "" || r.hasEmbargo(pack))
	})
}

func (r *replay) hasEmbargo(pack catalog.Pack) bool {
	return slices.ContainsFunc(r.next.Embargoes, func(entry catalog.Embargo) bool { return !entry.IsRetired && entry.Pack == pack.Name })
}

// noteDroppedSettings lists the settings besides the limits in which the lost branch differs from own.
func (r *replay) noteDroppedSettings(own config.Config, lost settingsFile) {
	signed, kept := r.Lost.Catalog, own.ApplyTo(*r.Lost.Catalog)
	for _, setting := range []struct {
		name       string
		lost, kept any
	}{
		{"name", signed.Name, kept.Name}, {"coordinators", signed.Coordinators, kept.Coordinators}, {"origins", signed.Origins, kept.Origins},
		{"server names", signed.ServerNames, kept.ServerNames}, {"uneven_swaps_percent", signed.DonorPercent, kept.DonorPercent},
		{"matched_rescue_percent", signed.GetMatchedRescuePercent(), kept.GetMatchedRescuePercent()},
		{"notice", signed.Notice, kept.Notice}, {"order", listOrders(signed), listOrders(&kept)},
	} {
		if value := fmt.Sprintf("%+v", setting.lost); value != fmt.Sprintf("%+v", setting.kept) {
			r.addNote("the other branch had the %s %q, which pollen.toml lacks", setting.name, value)
		}
	}
	if dropped := slices.DeleteFunc(slices.Clone(lost.config.Exclude), func(pattern string) bool { return slices.Contains(own.Exclude, pattern) }); len(dropped) > 0 {
		r.addNote("the other branch had the exclude patterns %q, which pollen.toml lacks; add them before you publish", dropped)
	}
}

func listOrders(signed *catalog.Catalog) map[string][]string {
	orders := map[string][]string{"": signed.Order}
	for _, pack := range signed.Packs {
		orders[pack.Name] = pack.Order
	}
	return orders
}
