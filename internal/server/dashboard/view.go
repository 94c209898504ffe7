package dashboard

import (
	"maps"
	"runtime"
	"slices"
	"time"

	"pollen/internal/operator/packhistory"
	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

// maxWorkerCount bounds the cores that one request takes from the server's other work.
const maxWorkerCount = 8

// view is the reports at one instant, for the pack of job. It is read without Dashboard.mutex, by any number of goroutines.
type view struct {
	job     *Job
	now     int64
	records recordTable
	// verdict is nil until the deadline has passed.
	verdict    *verdictTerms
	takedowns  takedownRecords
	successors map[identity.MemberID]identity.MemberID
	// holders and takenDown have an element for each takedown of the catalog.
	holders   []*holderSet
	takenDown []packhistory.Files
	// dueTakedowns has a bit for each takedown that is due, and that may concern the pack of job.
	dueTakedowns bitmap.Mask
	// predecessors has the member that each one has replaced.
	predecessors map[identity.MemberID]identity.MemberID
	// restoringIDs is the result of listRestoringIDs.
	restoringIDs map[uint32]bool
}

// takeView holds the mutex for a time that does not grow with the number of reports, and reads no file table under it. readMore, unless it is nil, is called under it.
func (d *Dashboard) takeView(job *Job, replacements map[identity.MemberID]identity.MemberID, now int64, readMore func()) *view {
	d.mutex.Lock()
	v := &view{job: job, now: now, records: d.records.takeSnapshot(), takedowns: d.state.Takedowns.clone(), successors: maps.Clone(d.state.Successors)}
	deadline, isPassed := d.takeJudgeLocked(job, now)
	if readMore != nil {
		readMore()
	}
	d.mutex.Unlock()
	if isPassed {
		v.verdict = newVerdictTerms(d.addRequirements(deadline, job, &v.takedowns), v.records, replacements)
	}
	for _, takedown := range job.Catalog.Takedowns {
		v.takenDown = append(v.takenDown, d.config.FindFiles(takedown.Digests))
	}
	v.holders, v.restoringIDs = v.takedowns.listHolderSets(job.Catalog, v.takenDown), v.takedowns.listRestoringIDs(job.Catalog, now)
	v.predecessors = make(map[identity.MemberID]identity.MemberID, len(replacements))
	for member, successor := range replacements {
		v.predecessors[successor] = max(v.predecessors[successor], member)
	}
	for index, takedown := range job.Catalog.Takedowns {
		names := v.takenDown[index].PackNames
		if takedown.IsDue(time.Unix(now, 0)) && takedown.CountFiles() > 0 && (names == nil || slices.Contains(names, job.Pack.Name)) {
			v.dueTakedowns = v.dueTakedowns.Union(bitmap.NewMask(index))
		}
	}
	return v
}

// listBlocks returns, in ascending order, every block with a member that is invited, has joined or counts for the verdict or a takedown.
func (v *view) listBlocks() []blockIndex {
	indexes := slices.Collect(maps.Keys(v.records.blocks))
	for _, numbers := range v.job.Catalog.ListMemberRanges() {
		for index := findBlock(numbers.First); numbers.Count > 0 && index <= findBlock(numbers.End()-1); index++ {
			indexes = append(indexes, index)
		}
	}
	if v.verdict != nil {
		indexes = appendBlocks(appendBlocks(appendBlocks(indexes, v.verdict.before), v.verdict.After.Audience), v.verdict.linked)
	}
	for _, holders := range listDistinct(v.holders) {
		indexes = appendBlocks(indexes, holders.members)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func countWorkers() int { return min(runtime.GOMAXPROCS(0), maxWorkerCount) }

// runTasks is parallel.Run for tasks that cannot fail.
func runTasks(workerCount, taskCount int, task func(worker, index int)) {
	_ = parallel.Run(workerCount, taskCount, func(worker, index int) error {
		task(worker, index)
		return nil
	})
}

// memberEntry is one member number in a view.
type memberEntry struct {
	member identity.MemberID
	// record is nil unless the member has joined. Until a replacement has, isInherited is set and record is that of its predecessor.
	record                               *memberRecord
	isRevoked, isInAudience, isInherited bool
	// outcome is empty until the deadline has passed, and for a member that does not count for it.
	outcome Outcome
	// selected is the memory for the result of assessMember.
	selected memberRecord
}

// prefetchRecords reads each cache line that an assessment needs. In these short loops the processor overlaps the misses, which
// otherwise take most of a scan, one after the other (journal/dashboard-scale.md).
func prefetchRecords(records *[blockSize]*memberRecord) {
	var sum int64
	for _, r := range records {
		if r != nil {
			sum += r.Report.UploadRate + r.Report.SwapRate + int64(r.Report.Pack) + int64(r.Report.TakedownList) + r.JoinTime + r.baselineTime + int64(len(r.Periods)+len(r.source)+len(r.statedSchedule))
		}
	}
	for _, r := range records {
		if r != nil && len(r.Periods) > 0 {
			sum += int64(r.Periods[0].key)
		}
	}
	for _, r := range records {
		if r != nil && len(r.Periods) > 0 && len(r.Periods[0].list) > 0 {
			last := &r.Periods[0].list[len(r.Periods[0].list)-1]
			sum += int64(last.Content) + last.LastTime
		}
	}
	runtime.KeepAlive(sum)
}

// visitBlock calls visit for every number of the block at index, in ascending order. The entry is valid only during the call.
// readsRecords says that visit reads most of the records.
func (v *view) visitBlock(index blockIndex, readsRecords bool, visit func(*memberEntry)) {
	current, group, records := v.job.Catalog, v.job.Pack.Group, &noRecords
	if block := v.records.blocks[index]; block != nil {
		records = &block.values
	}
	if readsRecords || v.verdict != nil {
		prefetchRecords(records)
	}
	isRevoked, isInGroup := convertToFlags(current.Revoked, index), convertToFlags(current.Groups[group], index)
	var outcomes [blockSize]Outcome
	if v.verdict != nil {
		v.verdict.judgeBlock(index, records, &outcomes)
	}
	entry := new(memberEntry)
	for offset, record := range records {
		entry.member, entry.record, entry.outcome = index.getFirstMember()+identity.MemberID(offset), record, outcomes[offset]
		entry.isRevoked, entry.isInAudience = isRevoked[offset], group == "" || isInGroup[offset]
		if entry.isInherited = false; record == nil && len(v.predecessors) > 0 && !entry.isRevoked {
			entry.record = v.findPredecessorRecord(entry.member)
			entry.isInherited = entry.record != nil
		}
		visit(entry)
	}
}

// findPredecessorRecord returns the record of the last invitation that member has replaced and that has joined, or nil.
func (v *view) findPredecessorRecord(member identity.MemberID) (record *memberRecord) {
	for stepCount := 0; record == nil && v.predecessors[member] != 0 && stepCount < len(v.predecessors); stepCount++ {
		member = v.predecessors[member]
		record = v.records.getValue(member)
	}
	return record
}

// noRecords is never modified.
var noRecords [blockSize]*memberRecord
