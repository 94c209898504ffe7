package operator

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"pollen/internal/operator/config"
	"pollen/internal/operator/egress"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// unconfirmedAccount is the ID of no account. It is that of a total which is introduced after a recovery, because
// the first origin's count may have been lost, together with a catalog that had a total. It is also that of
// a total which is signed again while the first origin has another account.
const unconfirmedAccount = egress.UnconfirmedID

// StartNewTotal is Apply, and makes the first origin's account with accountID count the total.
// The operator thereby accepts that earlier accounts' bytes no longer count.
func (d *Directory) StartNewTotal(accountID string) error {
	accountID = strings.ToUpper(strings.TrimSpace(accountID))
	switch {
	case d.Config.ComputeEgressLimit() == 0:
		return errors.New(ConfigFileName + " has neither egress_limit nor cost_limit")
	case !regexp.MustCompile(fmt.Sprintf("^[A-Z2-7]{%d}$", egress.IDLength)).MatchString(accountID):
		return fmt.Errorf("account %q is not the %d letters and digits that the first origin shows in its log and on the dashboard", accountID, egress.IDLength)
	case d.FirstOriginAccount != "" && d.FirstOriginAccount != accountID:
		return fmt.Errorf("account %q is not that of the first origin, which is running with account %s", accountID, d.FirstOriginAccount)
	}
	return d.updateCatalog(func(next *catalog.Catalog) error {
		next.EgressAccount = accountID
		return nil
	})
}

// assignEgressAccount names the first origin's account and the time in next, if next introduces a total.
// It refuses to move the origin that counts a total from the first position, which would stop every server.
func (d *Directory) assignEgressAccount(next *catalog.Catalog) (err error) {
	current := d.Catalog()
	if current != nil && current.EgressLimit == 0 && next.EgressLimit > 0 {
		next.BudgetRaiseTime = time.Now().Unix()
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
	text := fmt.Sprintf("The signed egress total of all servers is %v (%d bytes)", config.Size(limit), limit)
	if d.Config.CostPerGB == 0 {
		text += "; set cost_per_gb to see its cost."
	} else {
		text += fmt.Sprintf(", which costs %s at %g per GB.", d.Config.FormatCost(limit), d.Config.CostPerGB)
	}
	if d.Catalog().EgressAccount == unconfirmedAccount {
		text += fmt.Sprintf("\nThe count may have been lost in a recovery or a change of the first origin, so the servers send nothing until you set the limit to what may still be sent, "+
			`and run "pollen apply DIR --new-total %s".`, cmp.Or(d.FirstOriginAccount, "ACCOUNT"))
	}
	return text
}
