package dashboard

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/wire"
)

// memberRecord is the latest report of one member at any coordinator. Times are Unix seconds.
type memberRecord struct {
	_            struct{} `cbor:",toarray"`
	Report       wire.Report
	Reachability wire.Reachability
	LastSeen     int64
	// CompletedAt and CompletedContent are the packCompletion of the default pack.
	CompletedAt      int64
	CompletedContent wire.ContentID
	namedCompletions map[uint32]packCompletion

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

// isNewerThan detects an old offline row, which a coordinator that the member
// has left repeats on every new link.
func (r *memberRecord) isNewerThan(source string, row wire.StatusRow, job *Job) bool {
	completion := r.getCompletion(row.Report.Pack)
	switch {
	case row.Online || r.LastSeen == 0:
		return false
	case r.isOnline():
		return r.source != source
	case row.Report.Content != r.Report.Content:
		return job.isCurrent(r.Report.Content) && r.Report.Pack == row.Report.Pack || completion.Time != 0 && job.isCurrent(completion.Content)
	case row.Report.WasComplete && !r.Report.WasComplete, row.Report.Takedowns&^r.Report.Takedowns != 0, row.Report.Keys&^r.Report.Keys != 0:
		return false // A removal or a key follows the completion.
	default:
		return row.Report.Progress < r.Report.Progress || reflect.DeepEqual(row.Report, r.Report) || (completion.Time != 0 && completion.Content == row.Report.Content)
	}
}

func (r *memberRecord) applyRow(source string, row wire.StatusRow, now int64) {
	report := row.Report
	if report.Content == 0 && report.Pack == 0 && report.OtherPacks == nil { // It is starting, and has yet to read the catalog.
		report.Pack, report.OtherPacks = r.Report.Pack, r.Report.OtherPacks
	}
	previous, _ := findPackReport(&r.Report, report.Pack)
	if report.Content == 0 {
		report.Progress, report.Takedowns, report.Keys = previous.Progress, r.Report.Takedowns, r.Report.Keys
	}
	report.OtherPacks = slices.Clone(report.OtherPacks)
	for index, other := range report.OtherPacks {
		report.OtherPacks[index].State = r.keepPreloaded(other)
	}
	report.State = r.keepPreloaded(describeCurrentPack(&report))
	// A member that restarts, or fetches the removed files again, still lacks them.
	if completed := r.getCompletion(report.Pack).Content; previous.WasComplete && report.State != wire.StateComplete && cmp.Or(report.Content, completed) == completed {
		report.Content, report.WasComplete = completed, true
	}
	if offlineTime := time.Duration(now-r.LastSeen) * time.Second; r.hasLeft && offlineTime >= minAbsence && offlineTime < completion.Day {
		r.absence = timeRange{Start: r.LastSeen, End: now}
	}
	r.firstSeen, r.hasLeft = cmp.Or(r.firstSeen, now), !row.Online
	if !r.isOnline() || report.Content != r.Report.Content || r.Report.State != wire.StateDownloading || report.Progress < r.Report.Progress {
		r.baselineTime, r.baselineProgress = now, report.Progress
	}
	r.updateCompletion(describeCurrentPack(&report), now)
	for _, other := range report.OtherPacks {
		r.updateCompletion(other, now)
	}
	r.Report, r.Reachability, r.source, r.LastSeen = report, row.Reachability, "", now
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

// ApplyPage implements coordinator.Observer.
func (d *Dashboard) ApplyPage(source string, page *wire.StatusBatch) {
	now, job := d.config.Now().Unix(), d.config.GetJob(nil)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, row := range page.Rows {
		if row.Report.Validate() != nil {
			continue
		}
		if d.members[row.Member] == nil {
			d.members[row.Member] = &memberRecord{}
		}
		if record := d.members[row.Member]; !record.isNewerThan(source, row, &job) {
			record.applyRow(source, row, now)
		}
	}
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
