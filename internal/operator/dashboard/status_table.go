package dashboard

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/wire"
)

// memberRecord is the latest report of one member at any coordinator. Times are Unix seconds.
type memberRecord struct {
	_            struct{} `cbor:",toarray"`
	Report       wire.Report
	Reachability wire.Reachability
	// LastSeen is zero for a member that has joined, but whose reports are lost.
	LastSeen int64
	// CompletedAt and CompletedContent are the packCompletion of the default pack.
	CompletedAt      int64
	CompletedContent wire.ContentID
	namedCompletions map[uint32]packCompletion
	// lossTimes has, for each pack that the member has completed and now lacks, since when it does.
	lossTimes map[uint32]int64
	// withdrawnPacks has what Report said of each pack until a cancelled takedown became its only loss.
	withdrawnPacks map[uint32]wire.PackReport
	// reportedMilli is when the member sent Report, in Unix milliseconds.
	reportedMilli int64
	// conclusiveTime is that of the last report in which every pack was conclusive.
	conclusiveTime int64
	// undatedTime is that of the first conclusive report after reports were lost, if it states no times. A completion at that time may be older.
	undatedTime int64
	// pendingClockStep is the result of findClockStep for the reports since then.
	pendingClockStep int64

	// queuedBytes is what the member fetches before the pack of Report; selectPack sets it.
	queuedBytes float64
	// source is the coordinator that has the member's session, or "" if it is offline.
	source string
	// The baseline is the first report of the current run of downloading.
	baselineTime     int64
	baselineProgress uint16
	// firstSeen is the time of the first report to this process.
	firstSeen int64
	// absence is the latest time that the member spent offline for between minAbsence and a day.
	absence timeRange
	// statedSchedule is that of Report.OnlineHours.
	statedSchedule completion.Schedule
	// hasLeft is set if a coordinator saw the member disconnect, which an outage of the servers does not imply.
	hasLeft bool
}

// timeRange is in Unix seconds.
type timeRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End int64
}

func (a timeRange) isValidAbsence() bool {
	return a == timeRange{} || a.Start > 0 && a.End > a.Start && a.End <= math.MaxUint32 && a.End-a.Start < int64(completion.Day/time.Second)
}

func (r *memberRecord) isOnline() bool { return r.source != "" }

// isNewerThan detects an old row, which a coordinator that the member has left repeats on every
// new link. That row is even online until the coordinator notices that the session has ended.
func (r *memberRecord) isNewerThan(source string, row wire.StatusRow, reportedMilli int64) bool {
	known, other := &r.Report, &row.Report
	hasGenerations := known.Generation != 0 && other.Generation != 0
	isRepeatedEnd := !row.Online && r.source != source && r.LastSeen != 0
	switch {
	case hasGenerations && other.Generation > known.Generation:
		return false
	case hasGenerations && other.Generation < known.Generation:
		// A coordinator whose clock was ahead has given a generation that later processes may not reach.
		return !row.Online || reportedMilli <= r.reportedMilli
	case hasGenerations && other.Sequence != 0:
		return other.Sequence < known.Sequence || other.Sequence == known.Sequence && isRepeatedEnd
	case isRepeatedEnd && other.Generation == 0 && other.Age == 0: // A coordinator of an earlier release states neither.
		if other.Pack != known.Pack || other.Content != known.Content {
			return r.isOnline() || isFinished(describeCurrentPack(known))
		}
		hasNews := other.WasComplete && !known.WasComplete || other.Takedowns&^known.Takedowns != 0 || other.Keys&^known.Keys != 0
		return r.isOnline() || !hasNews && (other.Progress < known.Progress || isFinished(describeCurrentPack(known)) || reflect.DeepEqual(known, other))
	default:
		return reportedMilli < r.reportedMilli || isRepeatedEnd && (r.isOnline() || reflect.DeepEqual(known, other))
	}
}

func (r *memberRecord) applyRow(source string, row wire.StatusRow, now, reportedMilli, clockStepTime int64, outcomes deadlineOutcomes) {
	report, seenTime := row.Report, reportedMilli/1000
	if row.Online {
		seenTime = now
	}
	if report.Content == 0 && report.Takedowns == 0 { // It is starting, and has yet to check its files.
		report.Takedowns, report.TakedownList = r.Report.Takedowns, r.Report.TakedownList
	}
	if report.Content == 0 && report.Keys == 0 {
		report.Keys, report.EmbargoList = r.Report.Keys, r.Report.EmbargoList
	}
	r.mergePacks(&report, row.Online, reportedMilli/1000, clockStepTime, outcomes)
	if offlineTime := time.Duration(seenTime-r.LastSeen) * time.Second; r.hasLeft && offlineTime >= minAbsence && offlineTime < completion.Day {
		r.absence = timeRange{Start: r.LastSeen, End: seenTime}
	}
	r.firstSeen, r.hasLeft = cmp.Or(r.firstSeen, seenTime), !row.Online
	if !r.isOnline() || report.Content != r.Report.Content || r.Report.State != wire.StateDownloading || report.Progress < r.Report.Progress {
		r.baselineTime, r.baselineProgress = now, report.Progress
	}
	r.pendingClockStep = r.findClockStep(&report, reportedMilli/1000)
	for index := range report.Details {
		if r.pendingClockStep < 0 { // The stated time may be later than the true one.
			report.Details[index].TakedownTime = 0
		}
	}
	if !isInconclusive(describeCurrentPack(&report)) && !slices.ContainsFunc(report.OtherPacks, isInconclusive) {
		r.conclusiveTime, r.pendingClockStep = reportedMilli/1000, 0
	}
	report.Age, r.withdrawnPacks = 0, nil
	r.Report, r.Reachability, r.source, r.LastSeen, r.reportedMilli = report, row.Reachability, "", seenTime, reportedMilli
	r.statedSchedule = buildStatedSchedule(&report, now)
	if row.Online {
		r.source = source
	}
}

// buildStatedSchedule returns nil unless report has valid hours.
func buildStatedSchedule(report *wire.Report, now int64) completion.Schedule {
	var hours completion.Hours
	if report.OnlineHours == "" || hours.Set(report.OnlineHours) != nil {
		return nil
	}
	return hours.BuildSchedule(time.Unix(now, 0).In(time.FixedZone("", 60*int(report.UTCOffsetMinutes))))
}

// fillListChecksums takes the bits of a report of an earlier release to refer to the lists of current.
func fillListChecksums(report *wire.Report, current *catalog.Catalog) {
	report.TakedownList = cmp.Or(report.TakedownList, current.ComputeTakedownChecksum(report.Takedowns))
	report.EmbargoList = cmp.Or(report.EmbargoList, current.ComputeEmbargoChecksum(report.Keys))
}

// ApplyPage implements coordinator.Observer.
func (d *Dashboard) ApplyPage(source string, page *wire.StatusBatch) {
	now, job := d.config.Now(), d.config.GetJob(nil)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.followCatalogLocked(&job, now.Unix())
	for _, row := range page.Rows {
		if row.Report.Validate() != nil {
			continue
		}
		if d.members[row.Member] == nil {
			d.members[row.Member] = &memberRecord{}
		}
		record, reportedMilli := d.members[row.Member], now.Add(-row.Report.Age).UnixMilli()
		record.reportedMilli = min(record.reportedMilli, now.UnixMilli()) // The clock may have been set back.
		if row.Report.Age != wire.UnknownAge && !record.isNewerThan(source, row, reportedMilli) {
			if record.conclusiveTime == 0 && d.hasCompletionBeforeFirstStart(&row.Report, reportedMilli/1000) {
				d.hasLostReports = true
			}
			fillListChecksums(&row.Report, job.Catalog)
			omitForeignCompletions(&row.Report, job.Catalog)
			d.outcomes.selectLosses(record, &row.Report, reportedMilli/1000)
			record.omitOutdatedRepairs(&row.Report, job.Catalog.Takedowns)
			d.outcomes.recordFormerVersions(row.Member, record, &row.Report, reportedMilli/1000)
			before := record.cloneRecord()
			record.applyRow(source, row, now.Unix(), reportedMilli, d.clock.StepTime, d.outcomes)
			hasCompletion := record.CompletedContent != 0 || len(record.namedCompletions) > 0
			if d.hasLostReports && hasCompletion && before.conclusiveTime == 0 && row.Report.Time == 0 {
				record.undatedTime = reportedMilli / 1000
			}
			d.recordLocationLocked(row.Member, before.Report.LocationID)
			record.withdrawCancelledTakedowns(job.Catalog, d.outcomes, now.Unix())
			d.outcomes.recordMember(row.Member, before, record)
		}
	}
}

// hasCompletionBeforeFirstStart detects that another server, such as one with a copy of the directory, has had members.
func (d *Dashboard) hasCompletionBeforeFirstStart(report *wire.Report, reportTime int64) bool {
	const truncationSeconds = 1
	firstStartTime := min(d.firstStartTime.Milli, d.firstStartTime.OriginalMilli) / 1000 // Without a BootID, a reboot looks like a forward step.
	return report.Time != 0 && slices.ContainsFunc(report.Details, func(detail wire.PackDetail) bool {
		return detail.CompletionTime != 0 && detail.CompletionTime-report.Time+reportTime+truncationSeconds < firstStartTime
	})
}

// DropSource implements coordinator.Observer.
func (d *Dashboard) DropSource(source string) {
	now := d.config.Now().Unix()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, record := range d.members {
		if record.source == source {
			record.source, record.LastSeen = "", now
		}
	}
}
