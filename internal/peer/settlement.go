package peer

import (
	"context"
	"sync"
	"time"

	"pollen/internal/platform/wait"
)

// settlementInterval separates the dials to the partners whose owed pieces may delay a takedown.
const settlementInterval = 20 * time.Second

// settleOpenSwaps dials the partners that are owed a piece, after each notification of settlementDue. A pair
// that needs no further piece would otherwise not meet, and a takedown would wait for purge.SettlementTimeout.
func (p *Peer) settleOpenSwaps(ctx context.Context) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.settlementDue:
		}
		for _, creditor := range p.engine.ListCreditors() {
			sessions.Go(func() {
				conn, err := p.discovery.ConnectMember(ctx, creditor.Member)
				if err != nil {
					p.config.Logger.Debug("could not connect to settle an open swap", "member", creditor.Member, "error", err)
				} else if partner, isAdmitted := p.admitConn(conn); isAdmitted {
					p.engine.SettleSwaps(ctx, partner, creditor.Content)
				}
			})
		}
		wait.Sleep(ctx, settlementInterval)
	}
}
