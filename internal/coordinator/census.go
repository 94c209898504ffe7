package coordinator

import (
	"context"
	"slices"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	censusInterval = 2 * time.Second
	// censusProgressStep is the change in Report.Progress that is worth passing on.
	censusProgressStep = 10
)

// Observer receives member reports. source is the address of the coordinator
// that they come from. The methods are called concurrently.
type Observer interface {
	ApplyPage(source string, page *wire.CensusPage)
	// DropSource is called when the link to source is lost.
	DropSource(source string)
}

type censusEntry struct {
	row      wire.CensusRow
	revision uint64
}

// census keeps the last report of every member seen since the process started,
// and numbers the changes so that each reader gets only what is new.
type census struct {
	rows     map[identity.MemberID]censusEntry
	revision uint64
}

func (c *census) putRow(row wire.CensusRow) {
	if previous, exists := c.rows[row.Member]; !exists || coarsenRow(previous.row) != coarsenRow(row) {
		c.revision++
		c.rows[row.Member] = censusEntry{row, c.revision}
	}
}

// coarsenRow removes the detail that changes with every report.
func coarsenRow(row wire.CensusRow) wire.CensusRow {
	row.Report.Progress /= censusProgressStep
	row.Report.UploadRate = min(row.Report.UploadRate, 1)
	return row
}

func (c *census) markOffline(member identity.MemberID) {
	row := c.rows[member].row
	row.Online = false
	c.putRow(row)
}

// takeCensusRows returns the rows that changed after revision, and advances it.
func (d *directory) takeCensusRows(revision *uint64) []wire.CensusRow {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var rows []wire.CensusRow
	for _, entry := range d.census.rows {
		if entry.revision > *revision {
			rows = append(rows, entry.row)
		}
	}
	*revision = d.census.revision
	return rows
}

// streamCensus calls deliver with the changed rows every censusInterval, and
// once more when ctx is cancelled. With no changes it delivers one empty page.
func (c *Coordinator) streamCensus(ctx context.Context, deliver func([]wire.CensusRow) error) error {
	var revision uint64
	for isLast := false; ; isLast = !wait.Sleep(ctx, censusInterval) {
		pages := slices.Collect(slices.Chunk(c.directory.takeCensusRows(&revision), wire.MaxCensusPageSize))
		if len(pages) == 0 {
			pages = append(pages, nil)
		}
		for _, rows := range pages {
			if err := deliver(rows); err != nil {
				return err
			}
		}
		if isLast {
			return nil
		}
	}
}

func (c *Coordinator) feedObserver(ctx context.Context) {
	_ = c.streamCensus(ctx, func(rows []wire.CensusRow) error { // It fails only if this function does.
		c.config.Observer.ApplyPage(c.config.Address, &wire.CensusPage{Rows: rows, EgressBytes: c.config.Endpoint.SentBytes()})
		return nil
	})
}
