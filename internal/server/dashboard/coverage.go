package dashboard

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"pollen/internal/protocol/wire"
)

// maxRestartSeconds is the longest time without any running coordinator that is no outage.
const maxRestartSeconds = 10

// timeRange is in Unix seconds, and includes both ends.
type timeRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End int64
}

type timeRanges []timeRange

func (r timeRange) overlaps(start, end int64) bool { return r.Start <= end && r.End >= start }

func (r timeRanges) overlaps(start, end int64) bool {
	return slices.ContainsFunc(r, func(other timeRange) bool { return other.overlaps(start, end) })
}

// countSeconds adds up what each range has of the time from start to end.
func (r timeRanges) countSeconds(start, end int64) (seconds int64) {
	for _, other := range r {
		if other.overlaps(start, end) {
			seconds += max(min(other.End, end)-max(other.Start, start), 0) + 1
		}
	}
	return seconds
}

// addRange unites the new range with those that it overlaps. It adds no other time, and leaves the memory of r unchanged.
func (r *timeRanges) addRange(start, end int64) {
	added := timeRange{Start: min(start, end), End: max(start, end)}
	var kept timeRanges
	for _, other := range *r {
		if other.overlaps(added.Start, added.End) {
			added.Start, added.End = min(added.Start, other.Start), max(added.End, other.End)
		} else {
			kept = append(kept, other)
		}
	}
	*r = append(kept, added)
}

// sourceRecord describes the pages of one coordinator. Times are Unix seconds.
type sourceRecord struct {
	// Time is by the coordinator's clock. The dashboard knows every member that registered there before then, except during a gap.
	Time int64 `cbor:"1,keyasint"`
	// AgreementTime is when its clock last agreed with this server's.
	AgreementTime int64 `cbor:"2,keyasint,omitempty"`
	// RecordID is the last wire.RecordOrigin.ID.
	RecordID uint64 `cbor:"3,keyasint,omitempty"`
	// IsUnheard is set from when the catalog lists the coordinator until its first page.
	IsUnheard bool `cbor:"4,keyasint,omitempty"`
	// RemovalTime is when the catalog ceased to list it, or 0.
	RemovalTime int64 `cbor:"5,keyasint,omitempty"`
	// IsFinal means that its last whole batch of pages followed its removal.
	IsFinal bool `cbor:"6,keyasint,omitempty"`

	// running is, by this server's clock, from its start until its last page to this process.
	running timeRange
}

// coverage records when a member may have finished without the dashboard's knowledge. A restart or a lost link is no such time, because
// the coordinator then names each member whose reports are lost. Times are Unix seconds.
type coverage struct {
	// Gaps has the times of which a coordinator has lost its record, so that any member may have had a receipt.
	Gaps    timeRanges              `cbor:"1,keyasint,omitempty"`
	Sources map[string]sourceRecord `cbor:"2,keyasint"`
	// Outages has the times in which no coordinator is known to have run. One ran at RunningTime.
	Outages     timeRanges `cbor:"3,keyasint,omitempty"`
	RunningTime int64      `cbor:"4,keyasint,omitempty"`
	// Isolations has the times in which this server reached no other server and no member, and no other coordinator is known to have run.
	Isolations timeRanges `cbor:"6,keyasint,omitempty"`
	// FirstReceiptTime is the earliest time of a signed receipt, or 0.
	FirstReceiptTime int64 `cbor:"5,keyasint,omitempty"`

	// contactTime is when this process last had evidence that its network works.
	contactTime int64
}

// recordPage takes a page that has arrived at now. isLocal says that its coordinator is in this process.
func (c *coverage) recordPage(address string, isLocal bool, page *wire.StatusBatch, now int64) {
	source, isKnown := c.Sources[address]
	if !isKnown {
		source.IsUnheard, source.RemovalTime = true, now
	}
	if record := page.Record; page.IsFirst {
		for formerAddress, former := range c.Sources {
			if formerAddress != address && record.ID != 0 && former.RecordID == record.ID { // The coordinator has a new address.
				source.RecordID = record.ID
				delete(c.Sources, formerAddress)
			}
		}
		if isWhole := record.ID != 0 && record.ID == source.RecordID || record.IsFirstStart && source.IsUnheard; !isWhole {
			end := page.Time
			if record.StartTime > source.Time { // Otherwise its clock was wrong then.
				end = min(end, record.StartTime)
			}
			// A coordinator of 0.5.0 has no record, but its device records name the members that have joined. They outlast the restart of an upgrade.
			if isUpgrade := source.RecordID == 0 && !source.IsUnheard && end-source.Time <= maxRestartSeconds; !isUpgrade {
				c.Gaps.addRange(source.Time, end)
			}
		}
		source.RecordID, source.IsUnheard, c.RunningTime = record.ID, false, cmp.Or(c.RunningTime, record.StartTime)
	}
	if !page.IsPartial {
		source.Time, source.IsFinal = page.Time, page.IsRemoved
	}
	source.running = timeRange{Start: now - page.RunningSeconds, End: now}
	c.Sources[address] = source
	end := min(page.Time, now) // The page may have waited in a queue.
	start := end - page.RunningSeconds
	c.Outages = append(slices.Clip(c.Outages), timeRange{Start: min(cmp.Or(c.RunningTime, start), now), End: start}).removeRunningTime(start, end)
	c.RunningTime = max(min(c.RunningTime, now), end)
	if !isLocal {
		c.Isolations = c.Isolations.removeRunningTime(start, end)
	}
	if !isLocal || slices.ContainsFunc(page.Rows, func(row wire.StatusRow) bool { return row.Online }) {
		c.contactTime = now
	}
}

// recordContact applies Job.ContactTime and Job.IsIsolated at now.
func (c *coverage) recordContact(job *Job, now int64) {
	if c.contactTime = min(max(cmp.Or(c.contactTime, now), job.ContactTime), now); job.IsIsolated && now-c.contactTime > maxRestartSeconds {
		c.Isolations.addRange(c.contactTime, now)
	}
}

// hasHeardAny reports whether any coordinator has ever sent a page.
func (c *coverage) hasHeardAny() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.Sources)), func(source sourceRecord) bool { return !source.IsUnheard })
}

// removeRunningTime returns those of r that are still outages, given that a coordinator ran from start to end.
func (r timeRanges) removeRunningTime(start, end int64) (outages timeRanges) {
	for _, outage := range r {
		if outage.End <= end+maxRestartSeconds {
			outage.End = min(outage.End, start)
		}
		if outage.End-outage.Start > maxRestartSeconds {
			outages = append(outages, outage)
		}
	}
	return outages
}

// followCoordinators takes the addresses that the catalog lists at now. One that is new was not listed before listingTime.
func (c *coverage) followCoordinators(addresses []string, listingTime, now int64) {
	for _, address := range addresses {
		if _, isKnown := c.Sources[address]; !isKnown {
			c.Sources[address] = sourceRecord{Time: listingTime, IsUnheard: true}
		}
	}
	for address, source := range c.Sources {
		if slices.Contains(addresses, address) {
			source.IsFinal, source.RemovalTime = source.IsFinal && source.RemovalTime == 0, 0
		} else {
			source.RemovalTime = cmp.Or(source.RemovalTime, now)
		}
		c.Sources[address] = source
	}
}

// listGaps adds to Gaps the time in which each coordinator has been listed since its last page. One that runs at its removal then sends a final one.
func (c *coverage) listGaps() timeRanges {
	gaps := slices.Clone(c.Gaps)
	for _, source := range c.Sources {
		if end := cmp.Or(source.RemovalTime, math.MaxInt64); source.Time < end && (!source.IsFinal || source.RemovalTime == 0) {
			gaps = append(gaps, timeRange{Start: source.Time, End: end})
		}
	}
	return gaps
}
