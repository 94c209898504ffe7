package dashboard

import (
	"cmp"
	"math"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// maxKeptPeriodCount limits the periods of one member and pack.
const maxKeptPeriodCount = 16

// maxDeadlineReportDelay is the number of seconds after a deadline in which a report still describes it. It allows for the interval of the pages.
const maxDeadlineReportDelay = 5

// keptPeriod is a period whose receipt has been verified. It no longer has the proof.
type keptPeriod struct {
	wire.Period
	// IsContinued is set once a report has shown the period that followed it. A wipe or a rollback leaves it unset.
	IsContinued bool `cbor:"20,keyasint,omitempty"`
	// DeadlineReport is nil unless the period is a lack, and the member has reported its progress at the deadline. It is not modified.
	DeadlineReport *deadlineReport `cbor:"21,keyasint,omitempty"`
}

// deadlineReport is the first progress that a member has reported from the Unix time Deadline on.
type deadlineReport struct {
	Deadline int64           `cbor:"1,keyasint"`
	Pack     wire.PackReport `cbor:"2,keyasint"`
}

// keepDeadlineReport takes the progress of a report from the Unix time reportTime, whose last period is p.
func (p *keptPeriod) keepDeadlineReport(pack wire.PackReport, reportTime, deadline int64) {
	isKept := p.DeadlineReport != nil && p.DeadlineReport.Deadline == deadline
	if !isKept && p.Content == 0 && pack.Content != 0 && p.LastTime >= deadline && reportTime <= deadline+maxDeadlineReportDelay {
		p.DeadlineReport = &deadlineReport{deadline, pack}
	}
}

// periodList is the union of the periods that a member has reported for one pack, in order of their receipts.
type periodList []keptPeriod

// findLastBefore returns the index of the last period whose receipt is from the Unix time limit or earlier, or -1.
func (l periodList) findLastBefore(limit int64) int {
	index := len(l) - 1
	for index >= 0 && l[index].Receipt.Time > limit {
		index--
	}
	return index
}

// isDatedTooEarly reports whether the period before index lasted until deadline, and until over a second after the receipt of its successor.
// A coordinator's clock was then wrong, perhaps too briefly for a poll to notice. A period that a rollback has resumed shows nothing.
func (l periodList) isDatedTooEarly(index int, deadline int64) bool {
	if index < 1 {
		return false
	}
	previous := l[index-1]
	isResumed := slices.ContainsFunc(l[index:], func(later keptPeriod) bool { return later.ID == previous.ID })
	return previous.IsContinued && !isResumed && previous.LastTime >= max(deadline, l[index].Receipt.Time+2)
}

// findFinishTime returns when the member first had content after its last loss before deadline, or 0.
func (l periodList) findFinishTime(content wire.ContentID, deadline int64) (finishTime int64) {
	for _, period := range l {
		if period.Content == content {
			finishTime = cmp.Or(finishTime, period.Receipt.Time)
		} else if period.Receipt.Time <= deadline {
			finishTime = 0
		}
	}
	return finishTime
}

// mergePeriods adds reported, which are consecutive, and began no later than the Unix time limit.
func (l periodList) mergePeriods(reported []wire.Period, limit int64) periodList {
	successorIndex := math.MaxInt
	for index, period := range slices.Backward(reported) {
		period.Receipt, period.IsOwnReceipt = wire.Receipt{Time: period.Receipt.Time}, false
		hasID := func(kept keptPeriod) bool { return kept.ID == period.ID && kept.Content == period.Content }
		if !slices.ContainsFunc(l, hasID) {
			l = append(l, keptPeriod{Period: period})
		}
		first, last := slices.IndexFunc(l, hasID), len(l)-1
		for !hasID(l[last]) {
			last--
		}
		l[last].LastTime, l[last].IsContinued = max(l[last].LastTime, period.LastTime), l[last].IsContinued || index < len(reported)-1
		l[last].CheckedSequence, l[last].NoTableTime = max(l[last].CheckedSequence, period.CheckedSequence), max(l[last].NoTableTime, period.NoTableTime)
		// A period began before its successors, whichever clocks have dated them, and also within one second.
		limit = min(limit, period.Receipt.Time, l[first].Receipt.Time)
		l[first].Receipt.Time = limit
		if merged := l[first]; first > successorIndex {
			l = slices.Insert(slices.Delete(l, first, first+1), successorIndex, merged)
		}
		successorIndex = min(successorIndex, first)
	}
	slices.SortStableFunc(l, func(left, right keptPeriod) int { return cmp.Compare(left.Receipt.Time, right.Receipt.Time) })
	return l
}

// mergeOldReport adds the periods of a report that precedes the newest. Unless it has the last
// period of l, they all began before that one, however late a coordinator has read it.
func (l periodList) mergeOldReport(reported []wire.Period, newestTime int64) periodList {
	last := l[len(l)-1]
	if slices.ContainsFunc(reported, func(period wire.Period) bool { return period.ID == last.ID }) {
		return l.mergePeriods(reported, math.MaxInt64).resumePeriod(last.Period, newestTime)
	}
	return append(l[:len(l)-1].mergePeriods(reported, last.Receipt.Time), last)
}

// resumePeriod makes current, the last period of the member's newest report, the last of l. A rollback
// has undone any that followed it, at some time before the Unix time reportTime.
func (l periodList) resumePeriod(current wire.Period, reportTime int64) periodList {
	last := l[len(l)-1]
	if last.ID == current.ID {
		return l
	}
	current.Receipt = wire.Receipt{Time: max(last.Receipt.Time, reportTime)}
	return append(l, keptPeriod{Period: current})
}

// trimPeriods keeps the period in which deadline fell, the following ones and the last.
func (l periodList) trimPeriods(deadline int64) periodList {
	for len(l) > maxKeptPeriodCount {
		if index := len(l) - 2; l.findLastBefore(deadline) > 0 {
			l = slices.Delete(l, 0, 1)
		} else {
			l = slices.Delete(l, index, index+1)
		}
	}
	return l
}

// mergeReportLocked keeps the periods of any report of member, also of an old one, and takes them out of report. newestTime is
// the Unix time of the member's newest report, which is this one if isNewest. It ignores the periods of a pack with an invalid or missing receipt.
func (d *Dashboard) mergeReportLocked(member identity.MemberID, record *memberRecord, report *wire.Report, isNewest bool, newestTime int64) {
	reportedByPack := map[uint32][]wire.Period{}
	for index, period := range report.Periods {
		if deadline := d.state.Deadlines[period.Pack]; deadline != nil {
			period = deadline.limitCheck(period) // An earlier check must not be replaced.
			if index+1 < len(report.Periods) && report.Periods[index+1].Pack == period.Pack {
				period = deadline.subtractClockError(period)
			}
		}
		reportedByPack[period.Pack] = append(reportedByPack[period.Pack], period)
	}
	for key, reported := range reportedByPack {
		periods, deadline := slices.Clone(record.Periods.findList(key)), d.state.Deadlines[key]
		isInvalid := func(period wire.Period) bool { return !d.acceptReceiptLocked(member, periods, period) }
		// The catalog of a pack may follow its first receipts.
		if deadline == nil && len(record.Periods) > catalog.MaxPackCount || slices.ContainsFunc(reported, isInvalid) {
			report.HasExited = false // The kept periods may not be the last.
			continue
		}
		if isNewest || len(periods) == 0 {
			periods = periods.mergePeriods(reported, math.MaxInt64).resumePeriod(reported[len(reported)-1], newestTime)
		} else {
			periods = periods.mergeOldReport(reported, newestTime)
		}
		if pack, _ := findPackReport(report, key); isNewest && deadline != nil {
			periods[len(periods)-1].keepDeadlineReport(pack, newestTime, deadline.Deadline)
		}
		record.Periods = record.Periods.replaceList(key, periods.trimPeriods(cmp.Or(deadline, &deadlineRecord{}).Deadline))
	}
	report.Periods = nil
}

// acceptReceiptLocked verifies the receipt of period, unless known has the same or the row is from its signer, and records what it shows of the catalog and the servers.
func (d *Dashboard) acceptReceiptLocked(member identity.MemberID, known periodList, period wire.Period) (isValid bool) {
	isKnown := func(kept keptPeriod) bool {
		return kept.ID == period.ID && kept.Content == period.Content && kept.Receipt.Time <= period.Receipt.Time
	}
	if period.Content == 0 || slices.ContainsFunc(known, isKnown) {
		return !period.LacksReceipt()
	}
	if !period.IsOwnReceipt && period.VerifyReceipt(d.config.OperatorKey, member) != nil {
		return false
	}
	for _, record := range d.state.Deadlines {
		if period.Receipt.Time < record.Deadline {
			record.WitnessedSequence = max(record.WitnessedSequence, period.Receipt.CatalogSequence)
		}
	}
	d.state.Coverage.FirstReceiptTime = min(cmp.Or(d.state.Coverage.FirstReceiptTime, period.Receipt.Time), period.Receipt.Time)
	return true
}
