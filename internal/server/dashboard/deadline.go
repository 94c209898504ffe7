package dashboard

import (
	"maps"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// maxReadingInterval is the longest time between two readings of the catalog during which the dashboard counts as running.
const maxReadingInterval = time.Second

// deadlineTerms is what one catalog requires of a pack at its deadline. It is not modified.
type deadlineTerms struct {
	// Sequence is that of the catalog, and Deadline is in Unix seconds.
	Sequence uint64         `cbor:"1,keyasint"`
	Deadline int64          `cbor:"2,keyasint"`
	Version  uint64         `cbor:"3,keyasint"`
	Content  wire.ContentID `cbor:"4,keyasint"`
	// Audience leaves out revoked members.
	Audience catalog.MemberSet `cbor:"5,keyasint"`
	// Takedowns has the digests of each takedown that is due, and none for a cancelled one, by ID.
	Takedowns map[uint32][]manifest.Digest `cbor:"6,keyasint,omitempty"`
}

// describeTerms is the only link from a catalog to the verdict.
func describeTerms(job *Job) *deadlineTerms {
	terms := &deadlineTerms{
		Sequence: job.Catalog.Sequence, Deadline: job.Deadline.Unix(), Version: job.Version, Content: job.Content,
		Audience: slices.DeleteFunc(job.listInvited(), job.Catalog.IsRevoked), Takedowns: map[uint32][]manifest.Digest{},
	}
	for _, takedown := range job.Catalog.Takedowns {
		if takedown.IsDue(job.Deadline) || len(takedown.Digests) == 0 {
			terms.Takedowns[takedown.ID] = takedown.Digests
		}
	}
	return terms
}

// deadlineRecord fixes the terms of one pack's deadline by this server's clock alone. The terms in force were Before, After,
// or those of a catalog between them. They are the same unless the catalog changed while the server was down across the deadline.
type deadlineRecord struct {
	// Deadline is in Unix seconds.
	Deadline int64 `cbor:"1,keyasint"`
	// Before is the last that was seen before Deadline, or nil. After is the first that was seen from then on, and nil until then.
	Before *deadlineTerms `cbor:"2,keyasint,omitempty"`
	After  *deadlineTerms `cbor:"3,keyasint,omitempty"`
	// VersionTime is a Unix time at which the version of Before did not exist yet, or 0.
	VersionTime int64 `cbor:"4,keyasint,omitempty"`
	// WitnessedSequence is the highest CatalogSequence of a signed receipt from before Deadline.
	WitnessedSequence uint64 `cbor:"5,keyasint,omitempty"`
	// UncertainTimes has the times that a server's clock has skipped or repeated, or on which two clocks have disagreed.
	UncertainTimes timeRanges `cbor:"6,keyasint,omitempty"`

	// latest is that of the current catalog.
	latest *deadlineTerms
}

// followClock applies r.latest, which was read at the Unix millisecond now. The previous reading was at previous, which is 0 if there was none.
func (r *deadlineRecord) followClock(previous, now int64) {
	deadlineMilli := r.latest.Deadline * 1000
	if r.Deadline != r.latest.Deadline {
		if r.Before = r.getLastTerms(); previous >= deadlineMilli {
			r.Before = nil
		}
		r.Deadline, r.After, r.WitnessedSequence = r.latest.Deadline, nil, 0
	}
	switch {
	case now < deadlineMilli:
		if r.Before == nil || r.Before.Content != r.latest.Content {
			r.VersionTime, r.UncertainTimes = min(previous, now)/1000, nil
		}
		r.Before, r.After, r.WitnessedSequence = r.latest, nil, 0
	case r.After == nil && r.Before != nil && now-previous <= maxReadingInterval.Milliseconds():
		r.After = r.Before
	case r.After == nil || r.After.Sequence < r.WitnessedSequence:
		r.After = r.latest
	}
	if r.After != nil && r.WitnessedSequence != 0 && r.After.Sequence == r.WitnessedSequence {
		r.Before = r.After
	}
}

func (r *deadlineRecord) getLastTerms() *deadlineTerms {
	if r.After != nil {
		return r.After
	}
	return r.Before
}

// isKnown is false if it is unknown when the deadline was, or how early a catalog may have been in force then.
func (r *deadlineRecord) isKnown() bool {
	return r.Before != nil && r.After.Sequence >= r.WitnessedSequence && !r.UncertainTimes.overlaps(r.Deadline, r.Deadline)
}

// judgePeriod returns the outcome if the deadline fell in held. knownDigests has the digests of takedowns that have since been cancelled.
func (r *deadlineRecord) judgePeriod(held wire.Period, knownDigests map[uint32][]manifest.Digest) Outcome {
	isFixed := r.Before.Content == r.After.Content
	mayBeInForce := held.Content == r.Before.Content || held.Content == r.After.Content || held.Version > r.Before.Version
	switch {
	case held.Content == 0 || !mayBeInForce:
		return OutcomeLate
	case !isFixed || held.Content != r.After.Content:
		return OutcomeUnknown
	}
	outcome := OutcomeOnTime
	for _, id := range held.TakedownIDs {
		switch {
		case len(r.Before.Takedowns[id]) > 0 && len(r.After.Takedowns[id]) > 0:
		case !maps.EqualFunc(r.Before.Takedowns, r.After.Takedowns, slices.Equal):
			outcome = OutcomeUnknown
		default:
			isAllDown, mayBeAnyDown := findCover(knownDigests[id], slices.Concat(slices.Collect(maps.Values(r.After.Takedowns))...))
			if !mayBeAnyDown {
				return OutcomeLate
			} else if !isAllDown { // The member may have omitted only some of them.
				outcome = OutcomeUnknown
			}
		}
	}
	return outcome
}

// findCover compares the digests of a cancelled takedown, which are nil if unknown, with those that are due.
func findCover(digests, dueDigests []manifest.Digest) (isAllDown, mayBeAnyDown bool) {
	downCount := 0
	for _, digest := range digests {
		downCount += countIf(slices.Contains(dueDigests, digest))
	}
	return downCount > 0 && downCount == len(digests), downCount > 0 || len(digests) == 0 && len(dueDigests) > 0
}

// isCausedLater reports whether next, which follows previous, began with a change of the catalog after the deadline.
func (r *deadlineRecord) isCausedLater(previous, next wire.Period) bool {
	isLater := func(id uint32) bool { _, exists := r.After.Takedowns[id]; return !exists }
	isCancelled := func(id uint32) bool { return len(r.latest.Takedowns[id]) == 0 }
	followsCancellation := next.CatalogSequence > r.After.Sequence && slices.ContainsFunc(previous.TakedownIDs, isCancelled)
	return next.Version > r.After.Version || slices.ContainsFunc(next.TakedownIDs, isLater) || followsCancellation
}

// followCatalogLocked reads the catalog and the clock, and returns the job that is due next. It precedes every use of d.state.Deadlines.
func (d *Dashboard) followCatalogLocked() Job {
	job, previous := d.config.GetJob(nil), d.state.Clock
	d.state.Clock = clockReading{Uptime: d.config.Host.LocalTime(), Milli: d.config.Host.WallTime().UnixMilli(), BootID: d.bootID}
	if d.catalog != job.Catalog {
		d.applyCatalogLocked(job)
	}
	start, end, hasStepped := d.state.Clock.findStep(previous)
	for _, record := range d.state.Deadlines {
		if record.latest != nil {
			record.followClock(previous.Milli, d.state.Clock.Milli)
		}
		if hasStepped {
			record.UncertainTimes.addRange(start, end)
		}
		if d.isFirstReading { // No member can have had any catalog.
			record.Before = record.latest
		}
	}
	d.isFirstReading = false
	return job
}

// listJobs returns a job for each published pack, and possibly next twice.
func (d *Dashboard) listJobs(next Job) []Job {
	jobs := []Job{next}
	for _, pack := range next.Packs {
		jobs = append(jobs, d.config.GetJob(&pack.Name))
	}
	return slices.DeleteFunc(jobs, func(job Job) bool { return job.Version == 0 })
}

func (d *Dashboard) applyCatalogLocked(next Job) {
	jobs := d.listJobs(next)
	for _, job := range jobs {
		if d.state.Deadlines[job.Pack.Key] == nil {
			d.state.Deadlines[job.Pack.Key] = &deadlineRecord{}
		}
		d.state.Deadlines[job.Pack.Key].latest = describeTerms(&job)
	}
	now := time.UnixMilli(d.state.Clock.Milli)
	d.state.Coverage.removeUnlistedSources(next.Catalog.Coordinators, now.Unix())
	d.state.Takedowns.recordCatalog(next.Catalog, jobs, d.catalog == nil && !d.isFirstReading, now)
	hasNewVersion := d.catalog.NewestVersion() != next.Catalog.NewestVersion()
	maps.DeleteFunc(d.takedownPacks, func(_ uint32, names []string) bool { return hasNewVersion || names == nil })
	d.catalog = next.Catalog
}
