package dashboard

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"pollen/internal/origin/egress"
	"pollen/internal/platform/units"
)

const (
	// totalAlertShare is the spent share of the operator's total from which there is an alert.
	totalAlertShare = 0.8
	// minRestrictedCount keeps one member's firewall from raising an alert.
	minRestrictedCount = 2
	// A mass stall has at least minStalledCount members, and 1/massStallDivisor of those that are online.
	minStalledCount  = 2
	massStallDivisor = 4
	// From minCachedMemberCount members, a summary of every pack for each request would take much of a core.
	minCachedMemberCount = 5000
	packAlertLifetime    = 30 * time.Second
)

// addAlerts sets Alert and ServerAlerts, once the verdict is set.
func (s *Summary) addAlerts() {
	if s.Problem != nil {
		s.Alert = s.Problem.Error()
	}
	s.ServerAlerts = slices.Clone(s.Warnings)
	addAlert := func(format string, values ...any) {
		s.ServerAlerts = append(s.ServerAlerts, fmt.Sprintf(format, values...))
	}
	switch {
	case errors.Is(s.Problem, egress.ErrNoLease):
		addAlert("the first origin grants no lease, as when it is down or the egress total is spent; the last known count is %v of %v", units.Size(s.EgressBytes), units.Size(s.EgressLimit))
	case s.LacksEgress && s.Problem != nil:
	case s.LacksEgress:
		addAlert(`the egress total of %v does not cover the first copy, so nobody more can finish; raise it and run "pollen apply DIR"`, units.Size(s.EgressLimit))
	case s.EgressLimit > 0 && float64(s.EgressBytes+s.LeasedBytes) > totalAlertShare*float64(s.EgressLimit):
		addAlert("the servers have sent %v of the egress total of %v, and stop when that is spent", units.Size(s.EgressBytes), units.Size(s.EgressLimit))
	}
	for _, text := range []string{s.describeRestriction(), s.describeRolloutFault()} {
		if text != "" {
			addAlert("%s", text)
		}
	}
	if s.Verdict == VerdictBehind {
		addAlert("%s is behind: under %d%% of its members are expected to finish by the deadline", describePack(s.Pack.Name), targetPercent)
	}
	if s.stalledCount >= minStalledCount && massStallDivisor*s.stalledCount >= s.OnlineCount {
		addAlert("%s has stalled for %d of %d online members; the dashboard lists the causes", describePack(s.Pack.Name), s.stalledCount, s.OnlineCount)
	}
}

func describePack(name string) string {
	if name == "" {
		return "the pack"
	}
	return fmt.Sprintf("pack %q", name)
}

// listAlerts returns the alerts of shown and of every other pack whose deadline is ahead, sorted and without repetition.
func (d *Dashboard) listAlerts(shown *Summary) []string {
	alerts := append([]string{shown.Alert}, shown.ServerAlerts...)
	for _, pack := range shown.Catalog.ListFullPacks() {
		if pack.Name != shown.Pack.Name && pack.Manifest.Deadline.Unix() > shown.Now {
			alerts = append(alerts, d.listPackAlerts(pack.Name, shown)...)
		}
	}
	slices.Sort(alerts)
	return slices.DeleteFunc(slices.Compact(alerts), func(alert string) bool { return alert == "" })
}

// packAlerts is a result of listPackAlerts, which is valid until the Host.LocalTime expiry.
type packAlerts struct {
	alerts []string
	expiry time.Duration
}

// listPackAlerts returns the alerts of the pack called name that shown lacks. In a large audience they may be up to packAlertLifetime old.
func (d *Dashboard) listPackAlerts(name string, shown *Summary) []string {
	now := d.config.Host.LocalTime()
	if cached, exists := d.packAlerts.Load(name); exists && now < cached.(packAlerts).expiry {
		return cached.(packAlerts).alerts
	}
	alerts := slices.DeleteFunc(d.summarizePack(&name).ServerAlerts, func(alert string) bool { return slices.Contains(shown.ServerAlerts, alert) })
	if shown.Catalog.MemberCount >= minCachedMemberCount {
		d.packAlerts.Store(name, packAlerts{alerts, now + packAlertLifetime})
	}
	return alerts
}

// listAlertSubjects returns the words by which an alert names a server, a pack, a takedown or a release. Each may differ from another only in digits.
func (s *Summary) listAlertSubjects() (subjects []string) {
	for _, server := range s.Servers {
		subjects = append(subjects, server.Address+" ")
	}
	for _, pack := range s.Catalog.ListPacks() {
		subjects = append(subjects, strconv.Quote(pack.Name))
	}
	for index := range s.Catalog.Takedowns {
		subjects = append(subjects, fmt.Sprintf("takedown %d ", index+1))
	}
	if s.Rollout != nil {
		subjects = append(subjects, "version "+s.Rollout.Version)
	}
	return subjects
}

// describeRestriction returns "" unless most online members are restricted.
func (s *Summary) describeRestriction() string {
	if s.restrictedCount < minRestrictedCount || 2*s.restrictedCount <= s.sessionCount {
		return ""
	}
	return fmt.Sprintf("%d of %d online members are restricted, so they find few partners; open every server's port for UDP, "+
		"and use --listen if its replies leave from another address", s.restrictedCount, s.sessionCount)
}
