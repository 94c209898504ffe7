package dashboard

import (
	"fmt"
	"slices"

	"pollen/internal/operator/config"
)

const (
	// totalAlertShare is the spent share of the operator's total from which there is an alert.
	totalAlertShare = 0.8
	// minRestrictedCount keeps one member's firewall from raising an alert.
	minRestrictedCount = 2
)

// addAlerts sets Alert and ServerAlerts, once the members have been counted.
func (s *Summary) addAlerts() {
	if s.Problem != nil {
		s.Alert = s.Problem.Error()
	}
	s.ServerAlerts = slices.Clone(s.Warnings)
	addAlert := func(format string, values ...any) {
		s.ServerAlerts = append(s.ServerAlerts, fmt.Sprintf(format, values...))
	}
	switch {
	case s.LacksEgress && s.Problem != nil:
	case s.LacksEgress:
		addAlert(`the egress total of %v does not cover the first copy, so nobody more can finish; raise it and run "pollen apply DIR"`, config.Size(s.EgressLimit))
	case s.EgressLimit > 0 && float64(s.EgressBytes+s.LeasedBytes) > totalAlertShare*float64(s.EgressLimit):
		addAlert("the servers have sent %v of the egress total of %v, and stop when that is spent", config.Size(s.EgressBytes), config.Size(s.EgressLimit))
	}
	if text := s.describeRestriction(); text != "" {
		addAlert("%s", text)
	}
}

// describeRestriction returns "" unless most online members are restricted.
func (s *Summary) describeRestriction() string {
	if s.restrictedCount < minRestrictedCount || 2*s.restrictedCount <= s.sessionCount {
		return ""
	}
	return fmt.Sprintf("%d of %d online members are restricted, so they find few partners; open every server's port for UDP, "+
		"and use --listen if its replies leave from another address", s.restrictedCount, s.sessionCount)
}
