package dashboard

import (
	"cmp"
	"math"
	"reflect"
	"regexp"
	"time"
	"unique"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
)

// memberRecord is the latest report of one member at any coordinator. Times are Unix seconds.
type memberRecord struct {
	// Report lacks its periods, which are in Periods by the key of the pack.
	Report       wire.Report       `cbor:"1,keyasint"`
	Periods      packPeriods       `cbor:"2,keyasint,omitempty"`
	Reachability wire.Reachability `cbor:"3,keyasint,omitempty"`
	// JoinTime and LastSeen are zero for a member that has joined, but whose reports are lost.
	JoinTime int64 `cbor:"4,keyasint,omitempty"`
	LastSeen int64 `cbor:"5,keyasint,omitempty"`
	// ReportedMilli is when a coordinator read Report, in Unix milliseconds.
	ReportedMilli int64 `cbor:"6,keyasint,omitempty"`
	// Absence is the latest time that the member spent offline for between minAbsence and a day.
	Absence timeRange `cbor:"7,keyasint,omitzero"`
	// Hours reaches up to LastSeen.
	Hours presence.History `cbor:"242,keyasint,omitzero"`
	// LostGeneration is that of the member's last process whose reports a coordinator has lost, which it did before LossTime.
	// Both are zero if there is none, or if that process has reported again.
	LostGeneration uint64 `cbor:"8,keyasint,omitempty"`
	LossTime       int64  `cbor:"9,keyasint,omitempty"`

	// queuedBytes is what the member fetches before the pack of Report; selectPack sets it.
	queuedBytes float64
	// source is the coordinator that has the member's session, or "" if it is offline.
	source string
	// The baseline is the first report of the current run of downloading.
	baselineTime     int64
	baselineProgress uint16
	// statedSchedule is that of Report.OnlineHours.
	statedSchedule completion.Schedule
	// clientVersion is that of Report if it matches clientVersionPattern. All records share its memory, which a scan then has in its cache.
	clientVersion unique.Handle[string]
	// hasLeft is set if a coordinator saw the member disconnect, which an outage of the servers does not imply.
	hasLeft bool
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
	isOtherProcess := hasGenerations && (other.ProcessID == 0 || other.ProcessID != known.ProcessID)
	switch {
	case isOtherProcess && other.Generation > known.Generation:
		return false
	case isOtherProcess && other.Generation < known.Generation:
		// A coordinator whose clock was ahead has given a generation that later processes may not reach.
		return !row.Online || reportedMilli <= r.ReportedMilli
	case hasGenerations && other.Sequence != 0:
		return other.Sequence < known.Sequence || other.Sequence == known.Sequence && isRepeatedEnd
	default:
		return reportedMilli < r.ReportedMilli || isRepeatedEnd && (r.isOnline() || reflect.DeepEqual(known, other))
	}
}

func (r *memberRecord) applyRow(source string, row wire.StatusRow, day presence.Day, now, reportedMilli int64) {
	report, seenTime := row.Report, reportedMilli/1000
	if row.Online {
		seenTime = now
	}
	r.recordHours(day, time.Unix(seenTime, 0))
	if report.Content == 0 && report.Takedowns.IsZero() { // It is starting, and has yet to check its files.
		report.Takedowns, report.TakedownList = r.Report.Takedowns, r.Report.TakedownList
	}
	if report.Content == 0 && report.Keys.IsZero() {
		report.Keys, report.EmbargoList = r.Report.Keys, r.Report.EmbargoList
	}
	r.mergePacks(&report, row.Online)
	if offlineTime := time.Duration(seenTime-r.LastSeen) * time.Second; r.hasLeft && offlineTime >= minAbsence && offlineTime < completion.Day {
		r.Absence = timeRange{Start: r.LastSeen, End: seenTime}
	}
	r.hasLeft = !row.Online
	if report.Generation == r.LostGeneration {
		r.LostGeneration, r.LossTime = 0, 0
	}
	if !r.isOnline() || report.Content != r.Report.Content || r.Report.State != wire.StateDownloading || report.Progress < r.Report.Progress {
		r.baselineTime, r.baselineProgress = now, report.Progress
	}
	report.Age, r.JoinTime = 0, cmp.Or(r.JoinTime, seenTime)
	r.Report, r.Reachability, r.source, r.LastSeen, r.ReportedMilli = report, row.Reachability, "", seenTime, reportedMilli
	r.deriveFields(now)
	if row.Online {
		r.source = source
	}
}

// clientVersionPattern leaves out any text of a modified member that a spreadsheet could split into a formula.
var clientVersionPattern = regexp.MustCompile(`^\w[\w.+~-]*$`)

const unknownClientVersion = "unknown"

// deriveFields sets what follows from Report alone, at the Unix time now.
func (r *memberRecord) deriveFields(now int64) {
	if r.statedSchedule = buildStatedSchedule(&r.Report, now); r.Report.ClientVersion == r.getClientVersion() {
		return
	}
	if r.clientVersion = (unique.Handle[string]{}); clientVersionPattern.MatchString(r.Report.ClientVersion) {
		r.clientVersion = unique.Make(r.Report.ClientVersion)
	}
}

func (r *memberRecord) getClientVersion() string {
	if r.clientVersion == (unique.Handle[string]{}) {
		return unknownClientVersion
	}
	return r.clientVersion.Value()
}

// buildStatedSchedule returns nil unless report has valid hours.
func buildStatedSchedule(report *wire.Report, now int64) completion.Schedule {
	schedule, _ := report.BuildStatedSchedule(time.Unix(now, 0))
	return schedule
}

// replaceRecordLocked returns a copy of known, the record of member or nil, which the caller may modify until it releases the mutex.
func (d *Dashboard) replaceRecordLocked(member identity.MemberID, known *memberRecord) *memberRecord {
	record := new(memberRecord)
	if known != nil {
		*record = *known
	}
	d.recordCount += countIf(known == nil)
	d.records.setValue(member, record)
	return record
}

// ApplyPage implements coordinator.Observer.
func (d *Dashboard) ApplyPage(source string, page *wire.StatusBatch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	job := d.followCatalogLocked()
	now := time.UnixMilli(d.state.Clock.Milli)
	if startTime := page.Record.StartTime; page.IsFirst && (startTime < d.state.FirstStartTime || !d.state.Coverage.hasHeardAny()) {
		d.state.FirstStartTime = startTime
	}
	d.state.Coverage.recordPage(source, source == job.OwnAddress, page, now.Unix())
	for member, generation := range page.Registered {
		if known := d.records.getValue(member); known == nil || generation > max(known.Report.Generation, known.LostGeneration) {
			record := d.replaceRecordLocked(member, known)
			record.LostGeneration, record.LossTime = generation, page.Time-page.RunningSeconds
		}
	}
	for _, row := range page.Updates {
		d.applyUpdateRowLocked(row, now)
	}
	for _, row := range page.Rows {
		if row.Report.Validate() != nil {
			continue
		}
		known := d.records.getValue(row.Member)
		if known != nil && row.Report.Age == wire.UnknownAge && len(row.Report.Periods) == 0 { // Each replica of its device record names it.
			continue
		}
		record, reportedMilli := d.replaceRecordLocked(row.Member, known), now.Add(-row.Report.Age).UnixMilli()
		record.ReportedMilli = min(record.ReportedMilli, now.UnixMilli()) // The clock may have been set back.
		isNewest := row.Report.Age != wire.UnknownAge && !record.isNewerThan(source, row, reportedMilli)
		if d.mergeReportLocked(row.Member, record, &row.Report, isNewest, max(reportedMilli, record.ReportedMilli)/1000); isNewest {
			previousLocationID := record.Report.LocationID
			record.applyRow(source, row, d.day, now.Unix(), reportedMilli)
			d.recordLocationLocked(row.Member, previousLocationID)
		}
	}
}

// DropSource implements coordinator.Observer.
func (d *Dashboard) DropSource(source string) {
	now := d.config.Host.WallTime().Unix()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for member, record := range iterateRecords(d.records) {
		if record.source == source {
			record = d.replaceRecordLocked(member, record)
			record.recordHours(d.day, time.Unix(now, 0))
			record.source, record.LastSeen = "", now
		}
	}
}
