package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

// The timing of waitForMissedDeadlines.
const (
	serverTimeTimeout      = 5 * time.Second
	serverTimePollInterval = 20 * time.Millisecond
)

// buildCoordinatorReport returns the state as the coordinators and the operator's dashboard need it.
func (p *Peer) buildCoordinatorReport() wire.Report {
	signed, packs := p.readProgress((*download.Download).ConfirmStatus)
	report, progress := p.buildProgressReport(signed, packs)
	if report.Stall == wire.StallUserPaused && p.Notice().IsOutdated {
		report.Stall = wire.StallOutdatedProgram
	}
	report.Obstacle, report.ProcessID = p.findObstacle(progress.Status), p.processID
	report.UploadRate = int64(cmp.Or(p.endpoint.Uplink().Rate(), progress.GuessedUploadRate))
	report.Takedowns, report.Keys = p.findAppliedTakedowns(signed), p.findReceivedKeys(signed)
	report.LocationID = readLocationID(p.config.Host, p.config.StateDirectory, p.config.OutputDirectory)
	report.OnlineHours, report.Update = p.onlineHours.Load().String(), p.updater.Report()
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

// observePacks is readProgress, whose result it also records. The first observation after a deadline checks the files.
func (p *Peer) observePacks() (*catalog.Catalog, []packProgress) {
	p.observePermit <- struct{}{}
	defer func() { <-p.observePermit }()
	serverTime, getStatus := p.receipts.readServerTime(), (*download.Download).Status
	if !serverTime.Before(p.receipts.findUnobservedDeadline(p.getCatalog())) {
		getStatus = (*download.Download).InspectStatus
	}
	current, packs := p.readProgress(getStatus)
	if current != nil && p.receipts.recordPacks(current, p.inspectPacks(current, packs, serverTime), serverTime) {
		p.discovery.NotifyChange()
	}
	return current, packs
}

// waitForMissedDeadlines precedes the opening of the stores. If the member was stopped across the deadline of a pack that it lacked,
// it waits until a coordinator's clock has shown that. A pack that is nearly finished could otherwise be complete first.
// The wall clock only selects whether to wait.
func (p *Peer) waitForMissedDeadlines(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, serverTimeTimeout)
	defer cancel()
	for p.config.Host.WallTime().After(p.receipts.findUnobservedDeadline(p.discovery.Catalog())) && wait.Sleep(ctx, serverTimePollInterval) {
	}
}

// notifyAtDeadline returns nil unless the next deadline of current is less than statusInterval away by the coordinator's clock.
func (p *Peer) notifyAtDeadline(current *catalog.Catalog) <-chan time.Time {
	if delay := p.receipts.findUnobservedDeadline(current).Sub(p.receipts.readServerTime()); delay > 0 && delay < statusInterval {
		return time.After(delay)
	}
	return nil
}

// buildProgressReport returns the part of a report that describes packs, which are those of signed, and the current pack.
func (p *Peer) buildProgressReport(signed *catalog.Catalog, packs []packProgress) (wire.Report, packProgress) {
	progress := packProgress{Status: download.Status{State: wire.StateStarting}}
	var details []wire.PackDetail
	periods := p.listReportedPeriods(signed, packs)
	for index, pack := range packs {
		history := p.receipts.getHistory(pack.Key())
		if detail := pack.buildDetail(history.getLastPeriod()); detail != (wire.PackDetail{Pack: pack.Key()}) {
			details = append(details, detail)
		}
		observed, _ := history.classifyProgress(pack, signed.Takedowns, p.config.Host.WallTime()) // recordPacks may have yet to observe pack.
		packs[index].WasComplete = observed.Content != 0 && (pack.State == wire.StatePartial || len(history.RemovedIndexes) > 0)
	}
	if len(packs) > 0 {
		index := max(slices.IndexFunc(packs, func(pack packProgress) bool { return pack.isCurrent }), 0)
		progress = packs[index]
		packs = slices.Delete(packs, index, index+1)
	}
	if small := progress.edition; small != nil && small.isCurrent && small.lacksPieces() { // The coordinator matches partners by Content.
		progress.isCurrent = false
		packs, progress = append(packs, progress), *small
		progress.WasComplete, progress.SkippedFileCount = false, 0
	}
	current := progress.buildReport()
	report := wire.Report{
		Pack: current.Pack, Content: current.Content, Progress: current.Progress, State: progress.getReportedState(),
		WasComplete: current.WasComplete, SkipsFiles: current.SkipsFiles, Stall: progress.getReportedStall(), TradesPack: progress.Trading && !progress.AwaitsBarter, Details: details,
		DownloadRate: int64(progress.DownloadRate), SwapRate: int64(progress.SwapRate), Periods: periods,
	}
	for _, other := range packs {
		report.OtherPacks = append(report.OtherPacks, other.buildReport())
	}
	return report, progress
}

// listReportedPeriods returns the periods of packs, and of the other packs of signed. The member may have
// finished one of those unheard, before it left its group.
func (p *Peer) listReportedPeriods(signed *catalog.Catalog, packs []packProgress) (periods []wire.Period) {
	var keys []uint32
	for _, pack := range packs {
		keys = append(keys, pack.Key())
	}
	for _, pack := range signed.ListPacks() {
		if !slices.Contains(keys, pack.Key()) && len(p.receipts.getHistory(pack.Key()).Periods) > 0 {
			keys = append(keys, pack.Key())
		}
	}
	for index, key := range keys {
		// Each later pack keeps room for its last period.
		idLimit := wire.MaxTakedownIDCount - wire.CountTakedownIDs(periods) - (len(keys)-1-index)*len(signed.Takedowns)
		own := p.receipts.getHistory(key).listPeriods(p.config.Host.LocalTime())
		for len(own) > 0 && wire.CountTakedownIDs(own) > idLimit {
			own = own[1:]
		}
		periods = append(periods, own...)
	}
	return periods
}

func (p packProgress) buildDetail(lastPeriod wire.Period) wire.PackDetail {
	detail := wire.PackDetail{Pack: p.Key(), IsOverdue: lastPeriod.Content == 0 && lastPeriod.LastTime >= p.Manifest.Deadline.Unix()}
	detail.Edition, detail.HasOrderedFiles = p.getEditionState(), p.HasOrderedFiles && !p.hasSelectedFiles()
	if stall := p.getReportedStall(); !p.isCurrent && stall.IsStorageFault() {
		detail.Stall = stall
	}
	return detail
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

func (p packProgress) getReportedStall() wire.StallCause {
	if _, isConflict := errors.AsType[*fileio.ConflictError](p.StorageError); isConflict {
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
	report := wire.PackReport{Pack: p.Key(), State: p.getReportedState(), WasComplete: p.WasComplete, SkipsFiles: p.skipsFiles()}
	if p.isQueued() {
		report.State = wire.StateDownloading
	}
	if p.State != wire.StateStarting {
		report.Content = wire.ContentID(p.Manifest.ContentID())
		report.Progress = uint16(min(p.HeldBytes*wire.FullProgress/p.Manifest.TotalSize, wire.FullProgress))
	}
	return report
}
