package peer

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/protocol/wire"
)

// buildCoordinatorReport returns the state as the coordinators and the operator's dashboard need it.
func (p *Peer) buildCoordinatorReport() wire.Report {
	_, packs := p.readProgress((*download.Download).ConfirmStatus)
	progress := packProgress{Status: download.Status{State: wire.StateStarting}}
	if len(packs) > 0 {
		index := max(slices.IndexFunc(packs, func(pack packProgress) bool { return pack.isCurrent }), 0)
		progress = packs[index]
		packs = slices.Delete(packs, index, index+1)
	}
	current := progress.buildReport()
	report := wire.Report{
		Pack: current.Pack, Content: current.Content, Progress: current.Progress, State: progress.getReportedState(),
		WasComplete: current.WasComplete, SkipsFiles: current.SkipsFiles, Stall: progress.Stall, TradesPack: progress.Trading,
		UploadRate:   int64(cmp.Or(p.endpoint.Uplink().Rate(), progress.GuessedUploadRate)),
		DownloadRate: int64(progress.DownloadRate), SwapRate: int64(progress.SwapRate),
		Takedowns:     p.findAppliedTakedowns(),
		Keys:          p.findReceivedKeys(),
		OnlineHours:   p.onlineHours.Load().String(),
		ClientVersion: string(p.config.Version[:min(len(p.config.Version), wire.MaxClientVersionBytes)]),
	}
	if _, offsetSeconds := time.Now().Zone(); report.OnlineHours != "" {
		report.UTCOffsetMinutes = int16(offsetSeconds / 60)
	}
	for _, other := range packs {
		report.OtherPacks = append(report.OtherPacks, other.buildReport())
	}
	p.viewer.FillReport(&report)
	return report
}

// getReportedState returns StatePreloaded only for a pack that lacks nothing but keys.
func (p packProgress) getReportedState() wire.MemberState {
	if p.State == wire.StatePreloaded && p.SkippedFileCount > 0 {
		return wire.StatePartial
	}
	return p.State
}

func (p packProgress) buildReport() wire.PackReport {
	report := wire.PackReport{Pack: p.Key(), State: p.getReportedState(), WasComplete: p.WasComplete, SkipsFiles: p.SkippedFileCount > 0}
	if p.isQueued() {
		report.State = wire.StateDownloading
	}
	if p.State != wire.StateStarting {
		report.Content = wire.ContentID(p.Manifest.ContentID())
		report.Progress = uint16(min(p.HeldBytes*wire.FullProgress/p.Manifest.TotalSize, wire.FullProgress))
	}
	return report
}
