package peer

import (
	"path/filepath"

	"pollen/internal/peer/discovery"
	"pollen/internal/platform/ledger"
	"pollen/internal/platform/trace"
)

const ledgerFileName = "ledger"

// ErrReplaced is returned by Run when another device takes over the invitation.
var ErrReplaced = discovery.ErrReplaced

// openMembership opens the ledger, the identity and the trace. A first start
// creates the ledger before the identity, so an identity alone proves a lost ledger.
func (p *Peer) openMembership() (err error) {
	config, hadIdentity := p.config, p.hasIdentity()
	if p.ledger, err = ledger.Open(config.Host.FS(), filepath.Join(config.StateDirectory, ledgerFileName)); err != nil {
		return err
	}
	p.closers = append(p.closers, p.ledger)
	if p.identity, err = loadIdentity(config.Host.FS(), config.StateDirectory, config.Invitation); err != nil {
		return err
	}
	if p.trace, err = trace.Open(config.TraceDirectory); err != nil {
		return err
	}
	p.closers = append(p.closers, p.trace)
	p.trace.Record(trace.Event{Kind: trace.ProcessStarted, Partner: p.identity.Member()})

	p.ledger.OnLoss = func() {
		p.trace.Record(trace.Event{Kind: trace.HistoryLost})
		config.Logger.Warn("the ledger lacks earlier swaps of this invitation; trading continues, except with members that have also lost theirs")
	}
	if hadIdentity {
		p.ledger.CheckExistence()
	}
	return nil
}
