package dashboard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// maxReadingDelay is how late the reading of the catalog that is due at a deadline may be, and still show what was in force.
const maxReadingDelay = 50 * time.Millisecond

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
	// TakedownSequence is the Base().Sequence of the first catalog that was seen with Takedowns.
	TakedownSequence uint64 `cbor:"7,keyasint,omitempty"`
	// FormerAudience has the others that a group's pack may ever have been for, also under catalogs that this server has skipped.
	FormerAudience catalog.MemberSet `cbor:"8,keyasint,omitzero"`
	// GroupRevision names the entry of the change log that last changed the members of that group.
	GroupRevision changelog.ID `cbor:"9,keyasint,omitempty"`
}

// describeTerms is the only link from a catalog to the verdict. audience is that of job without its revoked members. previous may be nil.
func describeTerms(job *Job, audience catalog.MemberSet, history *takedownRecords, previous *deadlineTerms) *deadlineTerms {
	terms := &deadlineTerms{
		Sequence: job.Catalog.Sequence, Deadline: job.Deadline.Unix(), Version: job.Version, Content: job.Content,
		Audience: audience, Takedowns: map[uint32][]manifest.Digest{},
	}
	terms.FormerAudience, terms.GroupRevision = catalog.SubtractMembers(history.Audiences[job.Pack.Name], audience), history.Revisions[job.Pack.Name].Members
	for _, takedown := range job.Catalog.Takedowns {
		if takedown.IsDue(job.Deadline) || len(takedown.Digests) == 0 {
			terms.Takedowns[takedown.ID] = takedown.Digests
		}
	}
	terms.TakedownSequence = job.Catalog.Base().Sequence
	if previous != nil && previous.TakedownSequence != 0 && terms.hasSameTakedowns(previous) {
		terms.TakedownSequence = previous.TakedownSequence
	}
	return terms
}

func (t *deadlineTerms) hasSameTakedowns(other *deadlineTerms) bool {
	return maps.EqualFunc(t.Takedowns, other.Takedowns, slices.Equal)
}

// deadlineRecord fixes the terms of one pack's deadline, which are those of the newest catalog that any server had then. They were Before, After,
// or those of a catalog between them. The two are the same unless the catalog changed while this server was down or cut off across the deadline.
type deadlineRecord struct {
	// Deadline is in Unix seconds.
	Deadline int64 `cbor:"1,keyasint"`
	// Before is the last that was seen before Deadline, or nil. After is nil until there is evidence
	// that no server had a newer catalog at Deadline.
	Before *deadlineTerms `cbor:"2,keyasint,omitempty"`
	After  *deadlineTerms `cbor:"3,keyasint,omitempty"`
	// VersionTime is a Unix time at which the version of Before did not exist yet, or 0.
	VersionTime int64 `cbor:"4,keyasint,omitempty"`
	// WitnessedSequence is the highest CatalogSequence of a signed receipt from before Deadline.
	WitnessedSequence uint64 `cbor:"5,keyasint,omitempty"`
	// UncertainTimes has the times that a server's clock has skipped or repeated, or on which two clocks have disagreed.
	UncertainTimes timeRanges `cbor:"6,keyasint,omitempty"`
	// IsConfirmed is false if 0.5.0 or an earlier release has set After. Its verdict then stays as that release has judged it.
	IsConfirmed bool `cbor:"7,keyasint,omitempty"`
	// HasOtherOrigin is Job.HasOtherOrigin of any time from the publication until After was set.
	HasOtherOrigin bool `cbor:"8,keyasint,omitempty"`
	// CancellationSequence, unless it is 0, is the lowest that a catalog can have which has cancelled or postponed a takedown of the terms.
	CancellationSequence uint64 `cbor:"9,keyasint,omitempty"`

	// latest is that of the current catalog.
	latest *deadlineTerms
	// latestTime is a Unix time at which no server had the version of latest yet, or 0.
	latestTime int64
}

// followClock applies r.latest, which was read at the Unix millisecond now. The previous reading was at previous, which is 0 if there was none.
// findBound returns the highest sequence that any server can have had at the deadline.
func (r *deadlineRecord) followClock(previous, now int64, findBound func() (sequence uint64, isKnown bool)) {
	deadlineMilli := r.latest.Deadline * 1000
	if r.Deadline != r.latest.Deadline {
		if r.Before = r.getLastTerms(); previous >= deadlineMilli {
			r.Before = nil
		}
		r.Deadline, r.After, r.WitnessedSequence, r.CancellationSequence = r.latest.Deadline, nil, 0, 0
	}
	isDue := now >= deadlineMilli
	if !isDue || previous < deadlineMilli && now-deadlineMilli <= maxReadingDelay.Milliseconds() {
		if r.Before == nil || r.Before.Content != r.latest.Content {
			r.VersionTime, r.UncertainTimes = min(cmp.Or(r.latestTime, r.VersionTime), now/1000), nil
		}
		r.Before, r.After, r.WitnessedSequence, r.CancellationSequence = r.latest, nil, 0, 0
	}
	if isDue && r.After == nil {
		if bound, isKnown := findBound(); isKnown && r.Before != nil && bound <= r.Before.Sequence {
			r.After, r.IsConfirmed = r.Before, true
		} else if isKnown && bound <= r.latest.Sequence {
			r.After, r.IsConfirmed = r.latest, true
		}
	}
	if r.After != nil && r.After.Sequence < r.WitnessedSequence {
		r.After = r.latest
	}
	if r.After != nil && r.WitnessedSequence != 0 && r.After.Sequence == r.WitnessedSequence {
		r.Before = r.After
	}
}

// setLatest takes the terms of a new catalog. followClock must follow.
func (r *deadlineRecord) setLatest(next *deadlineTerms) {
	previous := cmp.Or(r.latest, r.getLastTerms())
	if r.latest = next; r.CancellationSequence == 0 && (r.Before.hasTakedownBeyond(next) || r.After.hasTakedownBeyond(next)) {
		r.CancellationSequence = previous.Sequence + 1
	}
}

// hasTakedownBeyond reports whether t, which may be nil, has a takedown that other lacks or has cancelled.
func (t *deadlineTerms) hasTakedownBeyond(other *deadlineTerms) bool {
	for id, digests := range cmp.Or(t, other).Takedowns {
		if len(digests) > 0 && len(other.Takedowns[id]) == 0 {
			return true
		}
	}
	return false
}

// limitCheck returns period without a CheckedSequence that follows a cancellation. The member may then have lacked only a file that the terms take down.
func (r *deadlineRecord) limitCheck(period wire.Period) wire.Period {
	if r.CancellationSequence != 0 && period.CheckedSequence >= r.CancellationSequence {
		period.CheckedSequence = 0
	}
	return period
}

// subtractClockError lowers the times of a period that has ended by the largest step of a server's clock before the deadline. The member
// may have counted on from a time that was ahead. A coordinator limits only those of the current period by its own clock.
func (r *deadlineRecord) subtractClockError(ended wire.Period) wire.Period {
	var errorSeconds int64
	for _, uncertain := range r.UncertainTimes {
		if uncertain.Start < r.Deadline {
			errorSeconds = max(errorSeconds, uncertain.End-uncertain.Start)
		}
	}
	ended.LastTime, ended.NoTableTime = max(ended.LastTime-errorSeconds, 0), max(ended.NoTableTime-errorSeconds, 0)
	return ended
}

func (r *deadlineRecord) getLastTerms() *deadlineTerms {
	if r.After != nil {
		return r.After
	}
	return r.Before
}

// isKnown is false if it is unknown when the deadline was, or how early a catalog may have been in force then.
func (r *deadlineRecord) isKnown() bool {
	return r.Before != nil && r.After != nil && r.After.Sequence >= r.WitnessedSequence && !r.UncertainTimes.overlaps(r.Deadline, r.Deadline)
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
	if d.catalog != job.Catalog || d.log != job.Log {
		d.state.Takedowns.recordAudiences(job.Catalog, job.Log)
		d.log = job.Log
	}
	if d.catalog != job.Catalog {
		d.applyCatalogLocked(job)
	}
	clock, uncertainTimes := d.state.Clock, d.state.Coverage.compareClocks(job.CoordinatorClocks)
	if start, end, hasStepped := clock.findStep(previous); hasStepped {
		uncertainTimes.addRange(start, end)
	}
	d.state.Coverage.recordContact(&job, clock.Milli/1000)
	for _, record := range d.state.Deadlines {
		if record.HasOtherOrigin = record.HasOtherOrigin || record.After == nil && job.HasOtherOrigin; record.latest != nil {
			record.followClock(previous.Milli, clock.Milli, func() (uint64, bool) {
				return d.config.FindSequenceBound(clock.Uptime - time.Duration(clock.Milli-record.Deadline*1000)*time.Millisecond)
			})
		}
		for _, uncertain := range uncertainTimes {
			record.UncertainTimes.addRange(uncertain.Start, uncertain.End)
		}
	}
	return job
}

// computeReadingDelayLocked returns the time until the next reading of the catalog, so that one is at each deadline.
func (d *Dashboard) computeReadingDelayLocked() time.Duration {
	delay, now := readingInterval, d.config.Host.WallTime()
	for _, record := range d.state.Deadlines {
		if record.Deadline*1000 > d.state.Clock.Milli {
			delay = min(delay, time.Unix(record.Deadline, 0).Sub(now))
		}
	}
	return delay
}

// listJobs returns a job for each published pack, and possibly next twice.
func (d *Dashboard) listJobs(next Job) []Job {
	jobs := []Job{next}
	for _, pack := range next.Packs {
		jobs = append(jobs, d.config.GetJob(&pack.Name))
	}
	return slices.DeleteFunc(jobs, func(job Job) bool { return job.Version == 0 })
}

// findLastCurrentTimeLocked returns the Unix time until which d.catalog is known to have been the newest, or 0. A catalog may arrive long after its signing.
func (d *Dashboard) findLastCurrentTimeLocked() int64 {
	if d.catalog == nil {
		return 0
	}
	localTime, isKnown := d.config.FindLastCurrentTime(d.catalog.Sequence)
	return int64(countIf(isKnown)) * (d.state.Clock.Milli - (d.state.Clock.Uptime - localTime).Milliseconds()) / 1000
}

func (d *Dashboard) applyCatalogLocked(next Job) {
	listingTime := int64(0) // A coordinator that is new in this catalog has served nobody before a deadline with earlier terms.
	currentTime, audiences := d.findLastCurrentTimeLocked(), map[string]catalog.MemberSet{}
	for _, job := range d.listJobs(next) {
		record := cmp.Or(d.state.Deadlines[job.Pack.Key], &deadlineRecord{})
		if record.latest == nil || record.latest.Content != job.Content {
			record.latestTime = currentTime
		}
		if _, isListed := audiences[job.Pack.Group]; !isListed {
			audiences[job.Pack.Group] = catalog.SubtractMembers(job.listInvited(), job.Catalog.Revoked)
		}
		record.setLatest(describeTerms(&job, audiences[job.Pack.Group], &d.state.Takedowns, cmp.Or(record.latest, record.getLastTerms())))
		d.state.Deadlines[job.Pack.Key] = record
		if record.After != nil && record.After.Sequence < next.Catalog.Sequence {
			listingTime = max(listingTime, record.Deadline+1)
		}
	}
	now := time.UnixMilli(d.state.Clock.Milli)
	d.state.Coverage.followCoordinators(next.Catalog.Coordinators, listingTime, now.Unix())
	d.state.Takedowns.recordTakedowns(next.Catalog, now)
	d.catalog = next.Catalog
}
