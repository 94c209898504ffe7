package operator

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/operator/config"
	"pollen/internal/protocol/catalog"
)

func (d *Directory) matchesConfig(signed *catalog.Catalog) bool {
	return reflect.DeepEqual(d.applyConfig(*signed), *signed)
}

// applyConfig returns next with the signed settings of pollen.toml.
func (d *Directory) applyConfig(next catalog.Catalog) catalog.Catalog {
	next.Name = d.Config.Name
	next.Budget = int64(d.Config.Budget.Rate(next.TotalPackSize()))
	next.AssistLimit = int64(d.Config.AssistLimit.Size(next.TotalPackSize()))
	next.Order = append([]string(nil), d.Config.Order...) // nil if empty, as when decoded
	next.EgressLimit = int64(d.Config.ComputeEgressLimit())
	next.DonorPercent = uint8(d.Config.UnevenSwapsPercent)
	next.Notice = d.Config.BuildNotice()
	next.Packs = slices.Clone(next.Packs)
	for index, pack := range next.Packs {
		next.Packs[index].Order = append([]string(nil), d.Config.FindPack(pack.Name).Order...)
	}
	next.Coordinators, next.Origins, next.ServerNames = nil, nil, d.Config.BuildServerNames()
	for _, coordinator := range d.Config.Coordinators {
		next.Coordinators = append(next.Coordinators, string(coordinator.Address))
	}
	for _, origin := range d.Config.Origins {
		next.Origins = append(next.Origins, catalog.Origin{Address: string(origin.Address), Share: origin.Share})
	}
	return next
}

// formatSettings is the inverse of applyConfig: it returns the settings of signed as a pollen.toml.
// It takes the exclude patterns from local, and each limit in copies that gives the signed value.
// packSizes has, by catalog.Setting.Name, the packs' size for which each setting was signed.
func formatSettings(signed *catalog.Catalog, packSizes map[string]int64, local config.Config) string {
	text := fmt.Appendf(nil, "name = %q\n", signed.Name)
	for _, key := range listObsoleteKeys(signed, local) {
		text = fmt.Appendf(text, "# Remove %s.\n", key)
	}
	if signed.Budget > 0 || local.Budget.CopiesPerSecond > 0 { // A budget in copies is zero without a pack.
		packSize := packSizes["budget"]
		isLocal := int64(local.Budget.Rate(packSize)) == signed.Budget
		text = fmt.Appendf(text, "budget = %s\n", formatScaledLimit(signed.Budget, packSize, local.Budget.CopiesPerSecond, isLocal, "/s"))
	}
	if len(local.Exclude) > 0 {
		text = fmt.Appendf(text, "exclude = [%s]\n", formatStrings(local.Exclude))
	}
	if signed.EgressLimit > 0 {
		text = fmt.Appendf(text, "egress_limit = \"%dB\"\n", signed.EgressLimit)
	}
	if notice := signed.Notice; notice != (catalog.Notice{}) {
		text = fmt.Appendf(text, "message = %q\nsupport = %q\nmin_client_version = %q\nclient_download_url = %q\n",
			notice.Message, notice.Support, notice.MinVersion, notice.DownloadURL)
	}
	if signed.Notice.End != 0 {
		text = fmt.Appendf(text, "release_end = %v\n", config.Instant(signed.Notice.End))
	}
	packSize := packSizes["assist_limit"]
	isLocal := int64(local.AssistLimit.Size(packSize)) == signed.AssistLimit
	assistLimit := formatScaledLimit(signed.AssistLimit, packSize, local.AssistLimit.Copies, isLocal, "")
	text = fmt.Appendf(text, "assist_limit = %s\nuneven_swaps_percent = %d\norder = [%s]\ncoordinators = [%s]\n",
		assistLimit, signed.DonorPercent, formatStrings(signed.Order), formatCoordinators(signed))
	for _, origin := range signed.Origins {
		text = fmt.Appendf(text, originTemplate, origin.Address, origin.Share)
		if name := signed.ServerNames[origin.Address]; name != "" {
			text = fmt.Appendf(text, "name = %q\n", name)
		}
	}
	for _, pack := range signed.Packs {
		text = fmt.Appendf(text, "\n[packs.%q]\norder = [%s]\n", pack.Name, formatStrings(pack.Order))
	}
	return string(text)
}

func formatCoordinators(signed *catalog.Catalog) string {
	var entries []string
	for _, address := range signed.Coordinators {
		entries = append(entries, strings.TrimPrefix(signed.ServerNames[address]+"="+address, "="))
	}
	return formatStrings(entries)
}

// listObsoleteKeys returns the keys of local that contradict signed, and for which formatSettings has no value.
func listObsoleteKeys(signed *catalog.Catalog, local config.Config) []string {
	lacksNotice, costOnly := signed.Notice == catalog.Notice{}, local
	costOnly.EgressLimit = nil
	isObsolete := map[string]bool{
		"egress_limit":        local.EgressLimit != nil && signed.EgressLimit == 0,
		"cost_limit":          local.CostLimit != nil && (signed.EgressLimit == 0 || int64(costOnly.ComputeEgressLimit()) < signed.EgressLimit),
		"message":             local.Message != "" && lacksNotice,
		"support":             local.Support != "" && lacksNotice,
		"min_client_version":  local.MinClientVersion != "" && lacksNotice,
		"client_download_url": local.ClientDownloadURL != "" && lacksNotice,
		"release_end":         local.ReleaseEnd != 0 && signed.Notice.End == 0,
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isObsolete)), func(key string) bool { return !isObsolete[key] })
}

// formatScaledLimit returns a TOML value. The catalog has only bytes, so unless localCopies gives byteCount, a comment has the copies.
func formatScaledLimit(byteCount, packSize int64, localCopies float64, isLocal bool, unitSuffix string) string {
	formatCopies := func(copies float64) string {
		return strconv.Quote(strconv.FormatFloat(copies, 'f', -1, 64) + " copies" + unitSuffix)
	}
	if isLocal && localCopies > 0 {
		return formatCopies(localCopies)
	}
	text := fmt.Sprintf(`"%dB%s"`, byteCount, unitSuffix)
	if !isLocal && byteCount > 0 && packSize > 0 { // Half a byte keeps the truncated product at byteCount.
		text += " # or, to follow the packs' size, " + formatCopies((float64(byteCount)+0.5)/float64(packSize))
	}
	return text
}
