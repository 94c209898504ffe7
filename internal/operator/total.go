package operator

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"pollen/internal/origin/egress"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// unconfirmedAccount is the ID of no account. It is that of a total which is introduced after a recovery, because
// the first origin's count may have been lost, together with a catalog that had a total. It is also that of
// a total which is signed again while the first origin has another account.
const unconfirmedAccount = egress.UnconfirmedID

// StartNewTotal is Apply, and makes the first origin's account with accountID count the total.
// The operator thereby accepts that earlier accounts' bytes no longer count.
func (d *Directory) StartNewTotal(accountID string) error { return d.RestartTotal(&accountID, nil) }

// RestartTotal is StartNewTotal unless accountID is nil. Unless stated is nil, the total counts from now, plus stated.SpentBytes.
func (d *Directory) RestartTotal(accountID *string, stated *catalog.EgressStart) error {
	if d.Config.ComputeEgressLimit() == 0 {
		return errors.New(ConfigFileName + " has neither egress_limit nor cost_limit")
	}
	if accountID != nil {
		switch accountID = new(strings.ToUpper(strings.TrimSpace(*accountID))); {
		case !regexp.MustCompile(fmt.Sprintf("^[A-Z2-7]{%d}$", egress.IDLength)).MatchString(*accountID):
			return fmt.Errorf("account %q is not the %d letters and digits that the first origin shows in its log and on the dashboard", *accountID, egress.IDLength)
		case d.FirstOriginAccount != "" && d.FirstOriginAccount != *accountID:
			return fmt.Errorf("account %q is not that of the first origin, which is running with account %s", *accountID, d.FirstOriginAccount)
		}
	}
	return d.UpdateCatalog(func(next *catalog.Catalog) error {
		if accountID != nil && *accountID != next.EgressAccount {
			next.EgressAccount, next.EgressStart = *accountID, catalog.EgressStart{}
		}
		if stated != nil {
			next.EgressStart = catalog.EgressStart{Counts: d.collectEgressCounts(), SpentBytes: stated.SpentBytes, AssistBytes: stated.AssistBytes, StatementTime: time.Now().UnixNano()}
		}
		return nil
	})
}

// collectEgressCounts returns the highest count of each account that a server has reported or has stored here, or nil.
func (d *Directory) collectEgressCounts() (counts map[string]int64) {
	sources := []map[string]int64{d.ReportedEgressCounts}
	for _, path := range d.ListStateDirectories() {
		sources = append(sources, egress.ReadCounts(path))
	}
	counts = map[string]int64{}
	for _, source := range sources {
		for id, count := range source {
			if id != "" && count > counts[id] {
				counts[id] = count
			}
		}
	}
	if len(counts) == 0 {
		return nil
	}
	return counts
}

// assignEgressAccount names the first origin's account and the time in next, if next introduces a total.
// It refuses to move the origin that counts a total from the first position, which would stop every server.
func (d *Directory) assignEgressAccount(next *catalog.Catalog) (err error) {
	current := d.Catalog()
	if current != nil && current.EgressLimit == 0 && next.EgressLimit > 0 {
		next.BudgetRaiseTime = time.Now().Unix()
		if next.FormerEgressAccount == "" { // A total that is signed again continues.
			defer func() { next.EgressStart.Counts = d.collectEgressCounts() }() // A prepared account may continue a count.
		}
	}
	switch {
	case next.EgressLimit == 0:
		next.EgressAccount, next.FormerEgressAccount = "", cmp.Or(next.EgressAccount, next.FormerEgressAccount)
	case current != nil && current.EgressLimit > 0 && next.EgressAccount == current.EgressAccount && catalog.FindShare(next.Origins[1:], current.Origins[0].Address) > 0:
		return fmt.Errorf("origin %s counts the egress total, so it must stay the first [[origins]] section in %s; list the others below it", current.Origins[0].Address, ConfigFileName)
	case next.EgressAccount != "" || d.Catalog().EgressLimit > 0:
	case next.IsRecovered(), next.FormerEgressAccount != "" && d.FirstOriginAccount != "" && d.FirstOriginAccount != next.FormerEgressAccount:
		next.EgressAccount = unconfirmedAccount
	case next.FormerEgressAccount != "":
		next.EgressAccount = next.FormerEgressAccount
	case d.FirstOriginAccount != "":
		next.EgressAccount = d.FirstOriginAccount
	default:
		if next.EgressAccount, err = egress.PrepareAccount(d.IndexedStateDirectory(identity.RoleOrigin, 0)); err != nil {
			return fmt.Errorf("prepare the count of the egress total: %w", err)
		}
	}
	return nil
}

// DescribeTotal returns a sentence with the signed total in bytes and in money.
func (d *Directory) DescribeTotal() string {
	limit := d.Catalog().EgressLimit
	if limit == 0 {
		return "No egress total is signed, so the servers never stop sending."
	}
	text := fmt.Sprintf("The signed egress total of all servers is %v (%d bytes)", units.Size(limit), limit)
	if d.Config.CostPerGB == 0 {
		text += "; set cost_per_gb to see its cost."
	} else {
		text += fmt.Sprintf(", which costs %s at %g per GB.", d.Config.FormatCost(limit), d.Config.CostPerGB)
	}
	text += " It counts from its signing"
	if start := d.Catalog().EgressStart; start.SpentBytes > 0 {
		text += fmt.Sprintf(", plus %v, of which %v was assist", units.Size(start.SpentBytes), units.Size(start.AssistBytes))
	}
	text += `; "pollen apply DIR --spent SIZE" states what has been spent of it so far.`
	if d.Catalog().EgressAccount == unconfirmedAccount {
		text += fmt.Sprintf("\nThe count may have been lost in a recovery or a change of the first origin, so the servers send nothing until you "+
			`run "pollen apply DIR --new-total %s --spent SIZE" with what has been sent of the total.`, cmp.Or(d.FirstOriginAccount, "ACCOUNT"))
	}
	return text
}
