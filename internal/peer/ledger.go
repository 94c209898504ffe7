package peer

import (
	"fmt"
	"path/filepath"

	"pollen/internal/live/viewer"
	"pollen/internal/migrations"
	"pollen/internal/peer/discovery"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/trace"
)

const ledgerFileName = "ledger"

// ErrReplaced is returned by Run when another device takes over the invitation.
var ErrReplaced = discovery.ErrReplaced

// openMembership converts old formats, and opens the ledger, the identity and the trace. A first start
// creates the ledger before the identity, so an identity alone proves a lost ledger.
func (p *Peer) openMembership() (err error) {
	config, hadIdentity := p.config, p.hasIdentity()
	if err := migrations.ConvertState(config.Host, config.StateDirectory); err != nil {
		return err
	}
	owner, err := p.describeLedgerOwner()
	if err != nil {
		return err
	}
	if !hadIdentity { // A later start must not wait for space, because it may have a takedown to apply.
		if err := viewer.ReserveCounts(config.Host, config.StateDirectory); err != nil {
			return err
		}
	}
	var foundLoss bool
	if p.ledger, foundLoss, err = ledger.OpenMember(config.Host, filepath.Join(config.StateDirectory, ledgerFileName), owner, hadIdentity); err != nil {
		return err
	}
	p.closers = append(p.closers, p.ledger)
	migrations.ConvertAccounts(p.ledger)
	if p.identity, err = loadIdentity(config.Host.FS(), config.StateDirectory, config.Invitation); err != nil {
		return err
	}
	if err := p.renewIdentity(); err != nil {
		return err
	}
	if p.trace, err = trace.Open(config.TraceDirectory); err != nil {
		return err
	}
	p.closers = append(p.closers, p.trace)
	p.trace.Record(trace.Event{Kind: trace.ProcessStarted, Partner: p.identity.Member()})

	p.ledger.OnLoss = func() {
		p.trace.Record(trace.Event{Kind: trace.HistoryLost})
		config.Logger.Warn("the ledger lacks earlier swaps of this invitation, or is a copy that may lack some; " +
			"trading continues, except with members that have also lost theirs")
	}
	if foundLoss {
		p.ledger.OnLoss()
	}
	return nil
}

// describeLedgerOwner returns the same text for every device of one member of one operator.
func (p *Peer) describeLedgerOwner() (string, error) {
	const format = "%x/%d"
	if invitation := p.config.Invitation; invitation != nil {
		return fmt.Sprintf(format, invitation.OperatorKey, invitation.Member), nil
	}
	device, err := loadIdentity(p.config.Host.FS(), p.config.StateDirectory, nil)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf(format, device.OperatorKey(), device.Member()), nil
}
