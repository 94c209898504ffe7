package peer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

// buildCoordinatorReport returns the state as the coordinators and the operator's dashboard need it.
func (p *Peer) buildCoordinatorReport() wire.Report {
	signed, packs := p.readProgress((*download.Download).ConfirmStatus)
	progress := packProgress{Status: download.Status{State: wire.StateStarting}}
	details, completions := p.listDetails(signed, packs), p.completions.getContents()
	for index := range packs {
		completions.markRemoval(&packs[index])
	}
	if len(packs) > 0 {
		index := max(slices.IndexFunc(packs, func(pack packProgress) bool { return pack.isCurrent }), 0)
		progress = packs[index]
		packs = slices.Delete(packs, index, index+1)
	}
	current := progress.buildReport()
	report := wire.Report{
		Pack: current.Pack, Content: current.Content, Progress: current.Progress, State: progress.getReportedState(),
		WasComplete: current.WasComplete, SkipsFiles: current.SkipsFiles, Stall: progress.getReportedStall(), TradesPack: progress.Trading, Details: details,
		UploadRate:   int64(cmp.Or(p.endpoint.Uplink().Rate(), progress.GuessedUploadRate)),
		DownloadRate: int64(progress.DownloadRate), SwapRate: int64(progress.SwapRate),
		Takedowns:     p.findAppliedTakedowns(signed),
		Keys:          p.findReceivedKeys(signed),
		OnlineHours:   p.onlineHours.Load().String(),
		ClientVersion: string(p.config.Version[:min(len(p.config.Version), wire.MaxClientVersionBytes)]),
	}
	if signed != nil {
		report.TakedownList, report.EmbargoList = signed.ComputeTakedownChecksum(report.Takedowns), signed.ComputeEmbargoChecksum(report.Keys)
	}
	report.Time, report.ClockStepTotal = p.config.Host.WallTime().Unix(), completions.ClockStepTotal
	if _, offsetSeconds := time.Now().Zone(); report.OnlineHours != "" {
		report.UTCOffsetMinutes = int16(offsetSeconds / 60)
	}
	for _, other := range packs {
		report.OtherPacks = append(report.OtherPacks, other.buildReport())
	}
	p.viewer.FillReport(&report)
	return report
}

// listDetails describes packs, which are those of signed.
func (p *Peer) listDetails(signed *catalog.Catalog, packs []packProgress) (details []wire.PackDetail) {
	for _, pack := range packs {
		detail := p.completions.describePack(pack.Pack)
		if pack.TakenDownCount > 0 {
			detail.HasTakedown, detail.Takedowns = true, pack.findTakedowns(signed.Takedowns)
		}
		if stall := pack.getReportedStall(); !pack.isCurrent && stall.IsStorageFault() {
			detail.Stall = stall
		}
		if detail != (wire.PackDetail{}) {
			detail.Pack = pack.Key()
			details = append(details, detail)
		}
	}
	return details
}

// findTakedowns returns a bit for each of takedowns that lists a taken-down file of p.
func (p packProgress) findTakedowns(takedowns []catalog.Takedown) (mask uint64) {
	for _, file := range p.TakenDownFiles {
		var fileMask uint64
		for index, takedown := range takedowns {
			if file.IsListedIn(takedown.Digests) {
				fileMask |= 1 << index
			}
		}
		if fileMask == 0 { // The store has yet to apply a cancellation.
			return 0
		}
		mask |= fileMask
	}
	return mask
}

// skipsFiles is false if the member lacks only files that the operator has taken down.
func (p packProgress) skipsFiles() bool { return p.SkippedFileCount > p.TakenDownCount }

// isFinished reports whether the member lacks nothing but keys and files that are taken down.
func (p packProgress) isFinished() bool {
	return p.State == wire.StateComplete || (p.State == wire.StatePreloaded || p.State == wire.StatePartial) && !p.skipsFiles()
}

func (p packProgress) getReportedStall() wire.StallCause {
	if _, isConflict := errors.AsType[*store.ConflictError](p.StorageError); isConflict {
		return wire.StallNameConflict
	}
	return p.Stall
}

// getReportedState returns StatePreloaded only for a pack that the member has not chosen to lack a part of.
func (p packProgress) getReportedState() wire.MemberState {
	if p.State == wire.StatePreloaded && p.skipsFiles() {
		return wire.StatePartial
	}
	return p.State
}

func (p packProgress) buildReport() wire.PackReport {
	report := wire.PackReport{Pack: p.Key(), State: p.getReportedState(), SkipsFiles: p.skipsFiles()}
	report.WasComplete = p.WasComplete && p.skipsFiles() || p.State == wire.StatePartial && !p.skipsFiles()
	if p.isQueued() {
		report.State = wire.StateDownloading
	}
	if p.State != wire.StateStarting {
		report.Content = wire.ContentID(p.Manifest.ContentID())
		report.Progress = uint16(min(p.HeldBytes*wire.FullProgress/p.Manifest.TotalSize, wire.FullProgress))
	}
	return report
}
