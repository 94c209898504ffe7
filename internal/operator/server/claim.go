package server

import (
	"context"
	"errors"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// confirmRemoval takes the removed origin at address to be off, unless another process answers there that uses this origin's
// entry. That one has taken the entry for its own new name, and is sent a claim.
func (p *Process) confirmRemoval(ctx context.Context, address string, offered *catalog.Catalog) {
	own := p.roles[0].getAddress()
	status, err := p.offerCatalog(ctx, shortConfirmationTimeout, address, offered)
	// An origin that learns of its removal from this offer sends its probes only afterwards.
	if !isRefused(err) && !errors.Is(err, context.DeadlineExceeded) && wait.Sleep(ctx, minConfirmationDelay) {
		status, _ = p.offerCatalog(ctx, shortConfirmationTimeout, address, offered)
	}
	switch {
	case ctx.Err() != nil:
	case status == nil || status.ProcessID == p.id || status.OriginAddress != own:
		p.recordConfirmation(address, offered.Sequence)
	default:
		p.config.Logger.Warn("a removed origin uses this origin's entry, and keeps it while that name leads to it; correct the name or stop that origin", "origin", address)
		if err := p.sendAddressClaim(ctx, &wire.AddressClaim{Address: own, RemovedAddress: address}); err != nil {
			p.config.Logger.Debug("the claim of this origin's address was not sent", "error", err)
		}
	}
}

func (p *Process) sendAddressClaim(ctx context.Context, claim *wire.AddressClaim) error {
	ctx, cancel := context.WithTimeout(ctx, shortConfirmationTimeout)
	defer cancel()
	endpoint, err := p.openDialEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	conn, err := endpoint.DialServer(ctx, claim.RemovedAddress, identity.RoleOrigin)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	p.limiter.ChargeBytes(exchangeBytes)
	err = conn.Send(claim)
	_, _ = conn.Receive() // The other origin closes the connection once it has handled the claim.
	return err
}

// handleAddressClaim returns to the removed address, and so gives up the share, unless this process answers at the claimed one.
func (p *Process) handleAddressClaim(ctx context.Context, claim *wire.AddressClaim) {
	p.claimMutex.Lock()
	defer p.claimMutex.Unlock()
	offered := p.config.Directory.Catalogs.List()[0]
	if claim.Address != p.roles[0].getAddress() || catalog.FindShare(offered.Origins, claim.RemovedAddress) > 0 {
		return
	}
	if status, _ := p.offerCatalog(ctx, shortConfirmationTimeout, claim.Address, offered); ctx.Err() != nil || status != nil && status.ProcessID == p.id {
		return
	}
	p.config.Logger.Warn("another machine has replaced this origin", "address", claim.Address)
	p.yieldedAddress.Store(claim.Address)
	p.storeAddress(p.roles[0], claim.RemovedAddress)
	p.setOriginAddress(claim.RemovedAddress)
}
