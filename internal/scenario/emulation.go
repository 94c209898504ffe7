package scenario

import (
	"fmt"
	"maps"
	"slices"
)

// ListEmulationKeys returns, sorted, the keys in use that describe packets, routers or disks in
// detail. A real run applies all of them; a simulator must name those that it does not model.
func (s *Scenario) ListEmulationKeys() []string {
	isUsed := map[string]bool{
		"broadcaster":      s.Broadcaster != Broadcaster{},
		"disk.flush_delay": s.Disk.FlushDelay > 0,
		"nat.routers":      len(s.NAT.Routers) > 0,
		"nat.table_size":   s.NAT.TableSize > 0,
		"nat.ipv6_share":   s.HasIPv6(),
		"viewing":          s.Viewing.Share > 0,
	}
	addImpairment := func(table string, impairment Impairment) {
		isUsed[table+".loss"] = impairment.Loss > 0
		isUsed[table+".loss_burst"] = impairment.LossBurst > 0
		isUsed[table+".jitter"] = impairment.Jitter > 0
	}
	addImpairment("network", s.Network.Impairment)
	for index, link := range s.Links {
		addImpairment(fmt.Sprintf("links[%d]", index), link.Impairment)
	}
	for index, rule := range s.Faults {
		isUsed[fmt.Sprintf("faults[%d].factor", index)] = rule.Kind == FaultSlowUpload
	}
	maps.DeleteFunc(isUsed, func(_ string, used bool) bool { return !used })
	return slices.Sorted(maps.Keys(isUsed))
}
