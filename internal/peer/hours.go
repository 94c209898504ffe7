package peer

import (
	"cmp"
	"time"

	"pollen/internal/peer/demand"
	"pollen/internal/peer/download"
	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
)

// SetOnlineHours replaces Config.OnlineHours. They change only estimates: the peer trades whenever it runs.
func (p *Peer) SetOnlineHours(hours completion.Hours) { p.onlineHours.Store(&hours) }

// describeHours returns what the member knows about its online hours.
func (p *Peer) describeHours() presence.Model {
	model := presence.Model{Day: presence.Day(p.config.Host.DayLength()), History: *cmp.Or(p.history.Load(), new(presence.History)), Swarm: p.discovery.SwarmHours()}
	if hours := p.onlineHours.Load(); hours.String() != "" {
		model.Stated, model.StatedTrust = hours.BuildSchedule(time.Now()), 1
	}
	return model
}

// estimateDuration returns how long byteCount takes at rate, offline hours included, or zero without a rate.
func (p *Peer) estimateDuration(byteCount int64, rate float64) time.Duration {
	if rate == 0 {
		return 0
	}
	now := p.config.Host.WallTime()
	remainder := completion.Download{Missing: float64(byteCount), Rate: rate, Schedule: p.onlineHours.Load().BuildSchedule(now)}
	return remainder.EstimateFinish(now).Sub(now)
}

// computeOfflineTime returns how much of the time from now to deadline is outside the online hours.
func computeOfflineTime(hours completion.Hours, now, deadline time.Time) time.Duration {
	return max(deadline.Sub(now), 0) - hours.BuildSchedule(now).ComputeOnlineTime(now, deadline)
}

// plannedDownload adds the member's online hours, priority and other packs to the demand of a Download.
type plannedDownload struct {
	*download.Download
	peer *Peer
}

// Demand implements originclient.Consumer.
func (d plannedDownload) Demand() originclient.Demand {
	demand := d.Download.Demand()
	demand.Schedule = d.peer.onlineHours.Load().BuildSchedule(time.Now())
	demand.Hours = d.peer.describeHours()
	demand.HasPriority = d.peer.getCatalog().HasPriority(d.peer.identity.Member())
	demand.Ticket = d.peer.discovery.ShortfallTicket()
	var report wire.Report
	d.peer.viewer.FillReport(&report)
	demand.IsViewer = report.Stream != 0
	d.addOtherPacks(&demand)
	return demand
}

func (d plannedDownload) addOtherPacks(progress *demand.Progress) {
	_, states := d.peer.getPackStates()
	isLater := false
	for _, state := range states {
		switch {
		case state.download == d.Download:
			isLater, progress.IsEdition = true, state.published.IsEdition()
			if state.needsOnlyTable { // The turn lasts until the store has loaded the whole table.
				progress.MissingTableCount = max(state.published.Manifest.TablePieceCount()-state.countHeldTablePieces(), 1)
			}
		case state.download == nil || state.published.IsEdition():
		case isLater:
			if pack := (packProgress{Pack: state.published, Status: state.download.Status()}); pack.NeedsPieces && pack.countMissingBytes() > 0 {
				progress.LaterPacks = append(progress.LaterPacks, demand.LaterPack{Header: &pack.Manifest, MissingBytes: pack.countMissingBytes()})
			}
		case progress.HasPriority: // Assist has put it ahead of the others, so it may find no partner for this pack.
			progress.FormerSwapRate = cmp.Or(state.download.ReadLastSwapRate(), progress.FormerSwapRate)
		}
	}
}
