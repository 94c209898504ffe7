package load

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/peer"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	// One participant in publicDivisor accepts connections.
	publicDivisor = 3
	// takedownCheckInterval is that of a real member.
	takedownCheckInterval = 5 * time.Second
)

// packState is a participant's state in one pack. Every takedown counts as one of the first pack.
type packState struct {
	catalog.Pack
	content     wire.ContentID
	awaitsPatch bool
	periods     []wire.Period
}

func (p *participant) isComplete() bool { return int(p.id%100) < p.config.CompletePercent }

func (p *participant) isTrading(pack *packState) bool { return !p.isComplete() && !pack.awaitsPatch }

// followCatalogLocked starts the download of a patch for each pack that has a new version, and the viewer.
func (p *participant) followCatalogLocked(ctx context.Context) {
	for _, published := range p.catalog.ListPacksOf(p.id) {
		index := slices.IndexFunc(p.packs, func(pack *packState) bool { return pack.Name == published.Name })
		if index < 0 {
			index, p.packs = len(p.packs), append(p.packs, &packState{Pack: published})
		}
		pack := p.packs[index]
		baseVersion := pack.Manifest.Version
		if pack.Pack, pack.content = published, wire.ContentID(published.Manifest.ContentID()); baseVersion < published.Manifest.Version {
			pack.awaitsPatch = true
			request := &wire.PatchRequest{Content: pack.content, BaseVersion: baseVersion}
			p.tasks.Go(func() { p.fetchPatch(ctx, pack, request) })
		}
	}
	if start := p.catalog.Notice.CeremonyStart; start != 0 && !p.isWatching && int(p.id/100%100) < p.config.ViewerPercent {
		p.isWatching = true
		p.tasks.Go(func() { p.watchCeremony(ctx, time.Unix(start, 0)) })
	}
}

// fetchPatch runs the product's client. A member without a patch would trade the file table.
func (p *participant) fetchPatch(ctx context.Context, pack *packState, request *wire.PatchRequest) {
	dialKind := firstPatchDial
	client := peer.PatchClient{
		Member: p.id, GetCatalog: p.getCatalog, Host: host.Host{}, Logger: slog.New(slog.DiscardHandler),
		DialServer: func(ctx context.Context, address string, _ identity.Role) (peer.PatchConn, error) {
			conn, _, err := p.dialServer(ctx, p.dialSlots[dialKind], address, originDialTimeout)
			if dialKind = laterPatchDial; err != nil {
				p.recordEvent("origin-dial-failed")
			}
			return &messageConn{Conn: conn}, err
		},
	}
	if patch := client.FetchPatch(ctx, request, true); len(patch) > 0 {
		p.recordEvent("patch")
	} else if ctx.Err() == nil {
		p.recordEvent("no-patch")
		if p.config.RepeatsPatchRequests && wait.Sleep(ctx, time.Second) {
			p.tasks.Go(func() { p.fetchPatch(ctx, pack, request) })
			return
		}
	}
	p.changeState(func() { pack.awaitsPatch = pack.awaitsPatch && pack.content != request.Content })
}

// observePacksLocked extends or begins the period of each pack. It returns the time of the next deadline or takedown.
func (p *participant) observePacksLocked(now time.Time) time.Time {
	nextTime := now.Add(time.Hour)
	considerTime := func(candidate time.Time) {
		if candidate.After(now) && candidate.Before(nextTime) {
			nextTime = candidate
		}
	}
	var dueIDs []uint32
	for _, takedown := range p.catalog.Takedowns {
		if considerTime(time.Unix(takedown.Time, 0).Add(p.computeTakedownDelay())); takedown.IsDue(now.Add(-p.computeTakedownDelay())) {
			dueIDs = append(dueIDs, takedown.ID)
		}
	}
	for index, pack := range p.packs {
		considerTime(pack.Manifest.Deadline)
		observed := wire.Period{ID: rand.Uint32(), Pack: pack.Key(), Version: pack.Manifest.Version, CatalogSequence: p.catalog.Sequence}
		if p.isComplete() && !pack.awaitsPatch {
			if observed.Content = pack.content; index == 0 {
				observed.TakedownIDs = dueIDs
			}
		}
		isSameKind := func(last wire.Period) bool {
			return last.Version == observed.Version && last.Content == observed.Content && slices.Equal(last.TakedownIDs, observed.TakedownIDs)
		}
		if len(pack.periods) == 0 || !isSameKind(pack.periods[len(pack.periods)-1]) {
			for len(pack.periods) > 1 && !pack.periods[1].LacksReceipt() && pack.periods[1].Receipt.Time < pack.Manifest.Deadline.Unix() {
				pack.periods = pack.periods[1:]
			}
			pack.periods = append(pack.periods[max(len(pack.periods)+1-wire.MaxPeriodCount, 0):], observed)
		}
		last := &pack.periods[len(pack.periods)-1]
		if last.LastTime = now.Unix(); p.isTrading(pack) {
			last.CheckedSequence = p.catalog.Base().Sequence
		}
	}
	return nextTime
}

func (p *participant) acceptReceiptsLocked(receipts *wire.Receipts) {
	for _, pack := range p.packs {
		for index, period := range pack.periods {
			if receipt, exists := receipts.ByPeriod[period.ID]; exists && period.LacksReceipt() {
				receipt.Proof = slices.Clone(receipt.Proof)
				pack.periods[index].Receipt = receipt
			}
		}
	}
}

// describeStateLocked returns a text that changes whenever a real member reports at once.
func (p *participant) describeStateLocked() string {
	state := fmt.Append(nil, p.keys.Len(), p.hasLivePiece, p.findAppliedTakedownsLocked())
	for _, pack := range p.packs {
		last := pack.periods[len(pack.periods)-1]
		state = fmt.Append(state, " ", last.ID, pack.awaitsPatch, isOverdue(pack))
	}
	return string(state)
}

func isOverdue(pack *packState) bool {
	last := pack.periods[len(pack.periods)-1]
	return last.Content == 0 && last.LastTime >= pack.Manifest.Deadline.Unix()
}

// computeTakedownDelay returns the time from a scheduled takedown to the member's next check of its clock.
func (p *participant) computeTakedownDelay() time.Duration {
	return time.Duration(p.position.Run % uint64(takedownCheckInterval))
}

func (p *participant) findAppliedTakedownsLocked() bitmap.Mask {
	checkTime := time.Now().Add(-p.computeTakedownDelay())
	return bitmap.SelectIndexes(p.catalog.Takedowns, func(takedown catalog.Takedown) bool { return takedown.IsDue(checkTime) })
}

func (p *participant) buildReportLocked() *wire.Report {
	p.reportCount++
	report := &wire.Report{State: wire.StateStarting, UploadRate: p.uploadRate, ClientVersion: "development", Sequence: p.reportCount, LocationID: p.position.Run, ProcessID: uint32(p.position.Run)}
	if p.catalog == nil {
		return report
	}
	p.observePacksLocked(time.Now())
	report.Takedowns = p.findAppliedTakedownsLocked()
	report.Keys = bitmap.SelectIndexes(p.catalog.Embargoes, func(entry catalog.Embargo) bool { return p.keys.Contains(entry.ID) })
	report.TakedownList, report.EmbargoList = p.catalog.ComputeTakedownChecksum(report.Takedowns), p.catalog.ComputeEmbargoChecksum(report.Keys)
	if p.hasLivePiece {
		report.Stream, report.CountedStream, report.OnTimeChunkCount = wire.LiveContent, 1, uint32(p.reportCount)
	}
	for index, pack := range p.packs {
		own := wire.PackReport{Pack: pack.Key(), Content: pack.content, State: wire.StateComplete, Progress: wire.FullProgress}
		if pack.awaitsPatch || !p.isComplete() {
			own.State, own.Progress = wire.StateDownloading, 0
		}
		if report.Periods = append(report.Periods, pack.periods...); isOverdue(pack) {
			report.Details = append(report.Details, wire.PackDetail{Pack: pack.Key(), IsOverdue: true})
		}
		if index > 0 {
			report.OtherPacks = append(report.OtherPacks, own)
			continue
		}
		report.Pack, report.Content, report.State, report.Progress = own.Pack, own.Content, own.State, own.Progress
		if p.isTrading(pack) {
			report.TradesPack, report.Progress, report.DownloadRate = true, uint16(p.reportCount%wire.FullProgress), p.uploadRate
		}
	}
	return report
}
