package coordinator

import (
	"cmp"
	"context"
	"math/bits"
	"reflect"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	statusInterval = 2 * time.Second
	// statusProgressStep is the change in Report.Progress that is sent to the observer.
	statusProgressStep = 10
	// maxFormerRowCount limits the statusTable.formerRows of one member.
	maxFormerRowCount = 2
)

// Observer receives member reports. source is the address of the coordinator
// that they come from. The methods are called concurrently.
type Observer interface {
	ApplyPage(source string, page *wire.StatusBatch)
	// DropSource is called when the link to source is lost.
	DropSource(source string)
}

type statusEntry struct {
	row        wire.StatusRow
	reportTime time.Time
	// revision is that of the last change of row, and heldRevision that of the periods of the packs that the member has.
	revision, heldRevision uint64
}

// statusTable keeps the last report of every member seen since the process started,
// and numbers the changes so that each reader gets only what is new.
type statusTable struct {
	rows map[identity.MemberID]statusEntry
	// formerRows has, oldest first, the rows with a completion that their member has since forgotten, as in a wipe or a rollback.
	formerRows map[identity.MemberID][]statusEntry
	revision   uint64
}

// putRow sends the row again if it has changed much. isNewSession forces that, because
// the member may have reported to another coordinator since the previous row.
func (c *statusTable) putRow(row wire.StatusRow, reportTime time.Time, isNewSession bool) {
	previous := c.rows[row.Member]
	if isNewSession {
		c.keepForgottenRow(previous, row.Report.Periods)
	}
	revision, heldRevision := previous.revision, previous.heldRevision
	if before, after := coarsenRow(previous.row), coarsenRow(row); isNewSession || !reflect.DeepEqual(before, after) {
		c.revision++
		revision = c.revision
		if isNewSession || !row.Online || !reflect.DeepEqual(selectPeriods(before.Report.Periods, true), selectPeriods(after.Report.Periods, true)) {
			heldRevision = revision
		}
	}
	c.rows[row.Member] = statusEntry{row, reportTime, revision, heldRevision}
}

// keepForgottenRow adds previous to formerRows if the last period of one of its packs has Content, and is not in periods.
func (c *statusTable) keepForgottenRow(previous statusEntry, periods []wire.Period) {
	former := previous.row.Report.Periods
	for index, held := range former {
		isLast := index+1 == len(former) || former[index+1].Pack != held.Pack
		if !isLast || held.Content == 0 || slices.ContainsFunc(periods, func(other wire.Period) bool { return other.ID == held.ID }) {
			continue
		}
		if c.formerRows == nil {
			c.formerRows = map[identity.MemberID][]statusEntry{}
		}
		kept := c.formerRows[previous.row.Member]
		c.revision++
		previous.row.Online, previous.revision = false, c.revision
		c.formerRows[previous.row.Member] = append(kept[max(len(kept)+1-maxFormerRowCount, 0):], previous)
		return
	}
}

// selectPeriods returns the periods of the packs whose last period has Content if isHeld, and otherwise those of the other packs.
func selectPeriods(periods []wire.Period, isHeld bool) (selected []wire.Period) {
	start := 0
	for index, period := range periods {
		if index+1 == len(periods) || periods[index+1].Pack != period.Pack {
			if (period.Content != 0) == isHeld {
				selected = append(selected, periods[start:index+1]...)
			}
			start = index + 1
		}
	}
	return selected
}

// coarsenRow removes the detail that changes with every report.
func coarsenRow(row wire.StatusRow) wire.StatusRow {
	row.Report.Sequence, row.Report.Periods = 0, slices.Clone(row.Report.Periods)
	for index := range row.Report.Periods {
		row.Report.Periods[index].LastTime, row.Report.Periods[index].NoTableTime = 0, 0
	}
	row.Report.Progress /= statusProgressStep
	row.Report.UploadRate = min(row.Report.UploadRate, 1)
	row.Report.DownloadRate, row.Report.SwapRate = int64(bits.Len64(uint64(cmp.Or(row.Report.SwapRate, row.Report.DownloadRate)))), 0
	return row
}

func (c *statusTable) markOffline(ended *session, hasExited bool) {
	entry := c.rows[ended.member]
	entry.row.Online, entry.row.Report.HasExited, entry.row.Report.LacksLastReport = false, hasExited, hasExited && !ended.hasAnnouncedExit
	c.putRow(entry.row, entry.reportTime, false)
}

// recordExit stores the last report of a session that was removed before it ended, unless its member has registered again.
func (d *directory) recordExit(session *session) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if known, exists := d.statusTable.rows[session.member]; exists && d.sessions[session.member] == nil && known.row.Report.Generation == session.generation {
		row := session.buildStatusRow()
		row.Online, row.Report.HasExited, row.Report.LacksLastReport = false, true, !session.hasAnnouncedExit
		d.statusTable.putRow(row, session.reportTime, false)
	}
}

// takeStatusRows returns the rows that changed after revision, and advances it. A row omits the periods of
// finished packs that the reader has, since their signed receipts are most of its bytes.
func (d *directory) takeStatusRows(revision *uint64) []wire.StatusRow {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var rows []wire.StatusRow
	for _, entries := range d.statusTable.formerRows {
		for _, entry := range entries {
			if entry.row.Report.Age = time.Since(entry.reportTime); entry.revision > *revision {
				rows = append(rows, entry.row)
			}
		}
	}
	for _, entry := range d.statusTable.rows {
		if entry.revision > *revision {
			entry.row.Report.Age = time.Since(entry.reportTime)
			if entry.heldRevision <= *revision {
				entry.row.Report.Periods = selectPeriods(entry.row.Report.Periods, false)
			}
			rows = append(rows, entry.row)
		}
	}
	*revision = d.statusTable.revision
	return rows
}

// listLostRegistrations returns pages with those of generations that have no row.
func (d *directory) listLostRegistrations(generations map[identity.MemberID]uint64) (pages []*wire.StatusBatch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for member, generation := range generations {
		if entry, exists := d.statusTable.rows[member]; exists && entry.row.Report.Generation >= generation {
			continue
		}
		if len(pages) == 0 || len(pages[len(pages)-1].Registered) == wire.MaxDevicePageSize {
			pages = append(pages, &wire.StatusBatch{Registered: map[identity.MemberID]uint64{}})
		}
		pages[len(pages)-1].Registered[member] = generation
	}
	return pages
}

// streamStatuses calls deliver with the changed rows every statusInterval, and once more when ctx is cancelled. With no
// changes it delivers one empty page. It also names the members that have a device record. Those are kept on
// disk and replicated, so they cover a member whose reports a coordinator lost in a restart before it could pass them on.
func (c *Coordinator) streamStatuses(ctx context.Context, deliver func(*wire.StatusBatch) error) error {
	var revision, updateRevision uint64
	var isRemoved bool
	joinedCount := 0
	for isFirst, isLast := true, false; ; isLast = !c.waitForNextPages(ctx, isRemoved) {
		isRemoved = c.isRemoved()
		now, runningSeconds := c.config.Host.WallTime().Unix(), int64(c.uptime.readDuration(c.config.Host).Seconds())
		var pages []*wire.StatusBatch
		if isFirst {
			pages = c.directory.listLostRegistrations(c.config.Registrations.copyGenerations())
		}
		for rows := range slices.Chunk(c.directory.takeStatusRows(&revision), wire.MaxStatusBatchSize) {
			pages = append(pages, &wire.StatusBatch{Rows: rows})
		}
		for members := range slices.Chunk(c.devices.listJoinedMembers(joinedCount), wire.MaxDevicePageSize) {
			pages, joinedCount = append(pages, &wire.StatusBatch{Joined: members}), joinedCount+len(members)
		}
		for rows := range slices.Chunk(c.updates.takeRows(&updateRevision), wire.MaxStatusBatchSize) {
			pages = append(pages, &wire.StatusBatch{Updates: rows})
		}
		if len(pages) == 0 {
			pages = append(pages, &wire.StatusBatch{})
		}
		for index, page := range pages {
			page.Time, page.RunningSeconds, page.IsFirst, page.IsPartial = now, runningSeconds, isFirst, index < len(pages)-1
			if page.IsRemoved = isRemoved; isFirst {
				page.Record = c.config.Registrations.describeOrigin()
			}
			if err := deliver(page); err != nil {
				return err
			}
			isFirst = false
		}
		if isLast {
			return nil
		}
	}
}

func (c *Coordinator) isRemoved() bool {
	return !slices.Contains(c.config.Catalogs.Current().Coordinators, c.config.Address)
}

// waitForNextPages returns true after statusInterval, and false once ctx is done. Unless the coordinator wasRemoved,
// it returns at its removal, since a page would then wait behind other traffic for the small share of an unlisted one.
func (c *Coordinator) waitForNextPages(ctx context.Context, wasRemoved bool) bool {
	for timeout := time.After(statusInterval); ; {
		changed := c.config.Catalogs.Changed()
		if !wasRemoved && c.isRemoved() {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-timeout:
			return true
		case <-changed:
		}
	}
}

// applyStatusBatch gives the observer, if there is one, an empty row for each member that page only names.
func (c *Coordinator) applyStatusBatch(source string, page *wire.StatusBatch) {
	if c.config.Observer == nil {
		return
	}
	for _, member := range page.Joined {
		page.Rows = append(page.Rows, wire.StatusRow{Member: member, Report: wire.Report{Age: wire.UnknownAge}})
	}
	c.config.Observer.ApplyPage(source, page)
}

func (c *Coordinator) feedObserver(ctx context.Context) {
	defer c.config.Observer.DropSource(c.config.Address)
	_ = c.streamStatuses(ctx, func(page *wire.StatusBatch) error { // It fails only if this function does.
		c.applyStatusBatch(c.config.Address, page)
		return nil
	})
}
