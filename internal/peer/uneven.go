package peer

import (
	"context"
	"time"

	"pollen/internal/peer/demand"
	"pollen/internal/peer/download"
	"pollen/internal/peer/swap"
	"pollen/internal/peer/trade"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// unevenTrader implements discovery.UnevenTrader for one version of the pack.
type unevenTrader struct {
	peer     *Peer
	header   *manifest.Header
	content  wire.ContentID
	download plannedDownload
	planner  *demand.UnevenPlanner
	// formerDonations is the result of sumFormerDonations. If it is nil, the member gives none.
	formerDonations map[swap.PackKey]int64
}

// startUnevenSwaps has active take part in uneven swaps whenever the catalog enables them, and report
// its partners' deliveries. Only stop and a new deadline, from which every interval follows, interrupt the swaps that are open.
func (p *Peer) startUnevenSwaps(ctx context.Context, active *download.Download) (stop func()) {
	return wait.StartTask(context.WithoutCancel(ctx), func(ctx context.Context) {
		for ctx.Err() == nil {
			headerChanged := active.HeaderChanged()
			stopTrader := wait.StartTask(ctx, func(ctx context.Context) { p.runUnevenTrader(ctx, active) })
			select {
			case <-ctx.Done():
			case <-headerChanged:
			}
			stopTrader()
		}
	})
}

func (p *Peer) runUnevenTrader(ctx context.Context, active *download.Download) {
	header := active.GetHeader()
	formerDonations, err := sumFormerDonations(p.config.Host.FS(), p.config.StateDirectory)
	if err != nil {
		p.config.Logger.Debug("the member donates nothing, because the donations of an earlier invitation are unknown", "error", err)
	}
	defer wait.StartTask(ctx, func(ctx context.Context) { p.discovery.ReportDeliveries(ctx, header, p.engine.TakeDeliveries) })()
	p.discovery.ArrangeUnevenSwaps(ctx, header, unevenTrader{p, header, wire.ContentID(header.ContentID()), plannedDownload{active, p}, new(demand.UnevenPlanner), formerDonations})
}

// SetDonation replaces the negation of Config.DeclinesDonation. The swaps that are agreed still finish.
func (p *Peer) SetDonation(isEnabled bool) { p.declinesDonation.Store(!isEnabled) }

// computeCap returns the zero cap unless t.header is the current version of one of the member's packs.
func (t unevenTrader) computeCap() trade.DonationCap {
	current := t.peer.getCatalog()
	for _, pack := range current.ListPacksOf(t.peer.identity.Member()) {
		if pack.Manifest.Version == t.header.Version {
			limit := trade.DonationCap{Pack: swap.NewPackKey(pack.Key()), MaxBytes: uneven.ComputeDonationCap(&pack.Manifest, int(current.DonorPercent))}
			if limit.FormerBytes = t.formerDonations[limit.Pack] + t.formerDonations[swap.UnknownPack]; t.formerDonations == nil {
				limit.FormerBytes = limit.MaxBytes
			}
			return limit
		}
	}
	return trade.DonationCap{}
}

// ComputeTerms leaves the uplink and the router's entries of a viewer to its stream.
func (t unevenTrader) ComputeTerms() wire.UnevenTerms {
	var report wire.Report
	t.peer.viewer.FillReport(&report)
	limit := t.computeCap()
	if limit.MaxBytes == 0 || report.Stream != 0 {
		return wire.UnevenTerms{}
	}
	donor := demand.Donor{DonatedBytes: t.peer.engine.Totals().DonatedBytes, RoomBytes: t.peer.engine.DonationRoom(limit)}
	if t.peer.declinesDonation.Load() {
		donor.RoomBytes = 0
	}
	for _, pack := range t.peer.getCatalog().ListPacksOf(t.peer.identity.Member()) {
		if pack.Manifest.Version != t.header.Version && !pack.Manifest.Deadline.Before(t.header.Deadline) {
			donor.LaterPacks = append(donor.LaterPacks, pack.Manifest)
		}
	}
	return t.planner.BuildTerms(time.Now(), t.header, t.download.Demand(), donor)
}

func (t unevenTrader) CanDonate(recipient identity.MemberID) bool {
	return !t.peer.declinesDonation.Load() && t.peer.engine.CanDonate(recipient, t.content, t.computeCap())
}

func (t unevenTrader) Donate(ctx context.Context, conn *transport.Conn) error {
	recipient, isAdmitted := t.peer.admitConn(conn)
	if !isAdmitted {
		return nil
	}
	return t.peer.engine.Donate(ctx, recipient, t.content, t.computeCap())
}
