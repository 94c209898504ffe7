package peer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// buildCoordinatorReport returns the state as the coordinators and the operator's dashboard need it.
func (p *Peer) buildCoordinatorReport() wire.Report {
	signed, packs := p.readProgress((*download.Download).ConfirmStatus)
	report, progress := p.buildProgressReport(signed, packs)
	report.UploadRate = int64(cmp.Or(p.endpoint.Uplink().Rate(), progress.GuessedUploadRate))
	report.Takedowns, report.Keys = p.findAppliedTakedowns(signed), p.findReceivedKeys(signed)
	report.LocationID = readLocationID(p.config.Host, p.config.StateDirectory, p.config.OutputDirectory)
	report.OnlineHours = p.onlineHours.Load().String()
	report.ClientVersion = string(p.config.Version[:min(len(p.config.Version), wire.MaxClientVersionBytes)])
	if signed != nil {
		report.TakedownList, report.EmbargoList = signed.ComputeTakedownChecksum(report.Takedowns), signed.ComputeEmbargoChecksum(report.Keys)
	}
	if _, offsetSeconds := time.Now().Zone(); report.OnlineHours != "" {
		report.UTCOffsetMinutes = int16(offsetSeconds / 60)
	}
	p.viewer.FillReport(&report)
	return report
}

// buildProgressReport returns the part of a report that describes packs, which are those of signed, and the current pack.
func (p *Peer) buildProgressReport(signed *catalog.Catalog, packs []packProgress) (wire.Report, packProgress) {
	progress := packProgress{Status: download.Status{State: wire.StateStarting}}
	for index, pack := range packs {
		packs[index] = p.completions.getContents().findRecord(pack.Pack).omitRemovedTakedowns(pack)
	}
	details, completions, now := p.listDetails(signed, packs), p.completions.getContents(), p.config.Host.WallTime()
	if signed != nil { // recordPacks may have yet to observe packs.
		completions = completions.applyProgress(now, packs, signed.Takedowns)
	}
	for index, detail := range details {
		details[index].TakedownTime = completions.Deadlines[detail.Pack].TakedownTime
	}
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
		DownloadRate: int64(progress.DownloadRate), SwapRate: int64(progress.SwapRate), Time: now.Unix(), ClockStepTotal: completions.ClockStepTotal,
	}
	for _, other := range packs {
		report.OtherPacks = append(report.OtherPacks, other.buildReport())
	}
	return report, progress
}

// listDetails describes packs, which are those of signed.
func (p *Peer) listDetails(signed *catalog.Catalog, packs []packProgress) (details []wire.PackDetail) {
	for _, pack := range packs {
		detail := p.completions.describePack(pack.Pack)
		if pack.TakenDownCount > 0 {
			detail.HasTakedown, detail.Takedowns = true, pack.findTakedowns(signed.Takedowns, p.config.Host.WallTime())
			if detail.Takedowns == 0 && !isPublishedAfterDeadline(pack.Pack) {
				detail.Takedowns = p.completions.getContents().findRecord(pack.Pack).Takedowns
			}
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

// findTakedowns returns a bit for each of takedowns that is due at now and lists a taken-down file of p.
// It returns 0 while the store has yet to apply a cancellation.
func (p packProgress) findTakedowns(takedowns []catalog.Takedown, now time.Time) uint64 {
	return catalog.FindListingMask(takedowns, p.TakenDownFiles, now, manifest.File.IsListedIn)
}

func (p packProgress) lacksPieces() bool {
	return p.State == wire.StateDownloading || p.State == wire.StatePaused
}

// hasSelectedFiles reports whether the member lacks nothing but keys and files that are skipped or taken down.
func (p packProgress) hasSelectedFiles() bool {
	return p.State == wire.StateComplete || p.State == wire.StatePreloaded || p.State == wire.StatePartial
}

// skipsFiles is false if the member lacks only files that the operator has taken down.
func (p packProgress) skipsFiles() bool { return p.SkippedFileCount > p.TakenDownCount }

// isFinished reports whether the member lacks nothing but keys and files that are taken down.
func (p packProgress) isFinished() bool {
	return p.State == wire.StateComplete || p.hasSelectedFiles() && !p.skipsFiles()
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
	report.WasComplete = p.isRefetching || p.WasComplete && p.skipsFiles() || p.State == wire.StatePartial && !p.skipsFiles()
	if p.isQueued() {
		report.State = wire.StateDownloading
	}
	if p.State != wire.StateStarting {
		report.Content = wire.ContentID(p.Manifest.ContentID())
		report.Progress = uint16(min(p.HeldBytes*wire.FullProgress/p.Manifest.TotalSize, wire.FullProgress))
	}
	return report
}
