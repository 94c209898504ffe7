// Package dashboard shows the operator the state of the swarm, as a web page,
// JSON, CSV and Prometheus metrics.
//
// Its input is what members report to the coordinators, which nobody verifies.
// Completions that members reported are always kept apart from estimates. The
// reports and the egress curve are saved periodically and at shutdown; a crash
// loses at most one period, and members that are still online report again.
// A Dashboard is safe for concurrent use.
package dashboard

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	sampleInterval = 2 * time.Second
	// saveIntervalPerMember spaces the saves of a large swarm: 30 s at 120,000 members.
	saveIntervalPerMember = 250 * time.Microsecond
	// egressCurveCapacity is the length at which every other point is dropped.
	egressCurveCapacity = 240
)

// Config holds the dependencies of a Dashboard. Its functions are called concurrently.
type Config struct {
	// StatePath is the file that keeps the reports across restarts. FormerStatePath is read if it is absent.
	StatePath, FormerStatePath string
	// MayHaveServed means that members may have joined before, so that an absent file is a lost one.
	MayHaveServed bool
	// InitialCatalogTime is a time at which the first result of GetJob had its catalog, or zero.
	InitialCatalogTime time.Time
	// LoadReplacements returns the replacement of each replaced member. It may be nil.
	LoadReplacements func() (map[identity.MemberID]identity.MemberID, error)
	// GetJob describes the pack called packName or, with nil, the one that is due next.
	GetJob func(packName *string) Job
	// FindDeadlineContent returns the last version of the job's pack that was published before its deadline, or 0 if that is unknown.
	FindDeadlineContent func(job *Job) wire.ContentID
	// FindFirstPublished returns when the job's version was first published. A new deadline moves only job.Published.
	FindFirstPublished func(job *Job) time.Time
	// GetUptime returns the time since the machine booted.
	GetUptime func() time.Duration
	// BootID identifies that boot, or is empty.
	BootID string
	// AdoptEgressCount receives the count from a file of format 1, which was the only one of the first release.
	AdoptEgressCount func(byteCount int64)
	LoadPeople       func() (People, error)
	Now              func() time.Time
	Logger           *slog.Logger
}

// Dashboard adds up the reports of every coordinator.
type Dashboard struct {
	config Config

	mutex   sync.Mutex
	members map[identity.MemberID]*memberRecord
	// successors has, for a member, the one that has reported next from the location of its last report.
	successors map[identity.MemberID]identity.MemberID
	// locationMembers has the member that last reported each wire.Report.LocationID.
	locationMembers map[uint64]identity.MemberID
	// releases has the time from the first publication to the deadline, by pack name.
	releases    map[string]timeRange
	egressCurve []Point
	// audiences is by the key of the pack.
	audiences map[uint32]deadlineAudience
	// outcomes is as of outcomeCatalog.
	outcomes       deadlineOutcomes
	outcomeCatalog *catalog.Catalog
	observations   observations
	egress         otherEgress
	clock          clockMonitor
	// hasLostReports is set for good once the state file was unreadable, lost or a copy.
	hasLostReports bool
	// firstStartTime is the time from which members has every report. Its OriginalMilli is 0 if that is unknown.
	firstStartTime observationTime
}

// New returns a Dashboard with the state that an earlier process saved, if any.
func New(config Config) *Dashboard {
	d := &Dashboard{config: config, members: map[identity.MemberID]*memberRecord{}, releases: map[string]timeRange{}, outcomes: deadlineOutcomes{}}
	d.successors, d.locationMembers = map[identity.MemberID]identity.MemberID{}, map[uint64]identity.MemberID{}
	d.audiences = map[uint32]deadlineAudience{}
	d.observations = newObservations()
	if err := d.loadState(); err != nil {
		d.hasLostReports = true
		config.Logger.Error("the dashboard starts without the earlier reports", "error", err)
	}
	return d
}

// Run samples the egress and saves the state until ctx is cancelled. A failed
// save is logged and retried, because it must not stop the origin.
func (d *Dashboard) Run(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: time.Minute}
	restrictionLog := rate.Sometimes{Interval: time.Minute}
	for lastSave := time.Now(); ; {
		memberCount := d.sampleEgress()
		restrictionLog.Do(func() {
			if text := d.Summarize().describeRestriction(); text != "" {
				d.config.Logger.Warn(text)
			}
		})
		if time.Since(lastSave) > time.Duration(memberCount)*saveIntervalPerMember {
			if err := d.Save(); err != nil {
				errorLog.Do(func() { d.config.Logger.Error("could not save the dashboard", "error", err) })
			}
			lastSave = time.Now()
		}
		if !wait.Sleep(ctx, time.Until(time.Now().Truncate(sampleInterval).Add(sampleInterval))) { // Point.Time is whole seconds.
			return
		}
	}
}

// getJob returns the job with the time of its first version as Published, since a correction starts no new release.
// A new version after the previous deadline does, and so does a new deadline before the first report.
func (d *Dashboard) getJob(packName *string) Job {
	job := d.config.GetJob(packName)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.egress.completeJob(&job)
	d.followCatalogLocked(&job, d.config.Now().Unix())
	job.addTakedownWarnings(d.config.Now())
	if release := d.releases[job.Pack.Name]; job.Version > 0 {
		if d.observations.findPostdatedContent(&job) != 0 {
			job.Published = time.UnixMilli(d.observations.Versions[job.Pack.Key].Time.Milli)
		}
		published := job.Published.Unix()
		wasOnlyPrepared := job.Deadline.Unix() != release.End && !d.hasReportsLocked(job.Pack.Key)
		isNewRelease := published > release.End && d.config.FindFirstPublished(&job).Unix() > release.End
		if isNewRelease || published < release.Start || wasOnlyPrepared {
			release.Start = published
		}
		release.End = max(job.Deadline.Unix(), job.Published.Unix())
		d.releases[job.Pack.Name], job.Published = release, time.Unix(release.Start, 0)
	}
	return job
}

// hasReportsLocked reports whether any member has reported on the pack with key.
func (d *Dashboard) hasReportsLocked(key uint32) bool {
	for _, record := range d.members {
		if _, isListed := findPackReport(&record.Report, key); isListed {
			return true
		}
	}
	return false
}

// sampleEgress extends the egress curve, keeping its points about evenly spaced.
func (d *Dashboard) sampleEgress() (memberCount int) {
	point := Point{Time: d.config.Now().Unix(), Value: d.getJob(nil).OwnEgressBytes}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	curve := d.egressCurve
	if len(curve) >= egressCurveCapacity {
		for index := range len(curve) / 2 {
			curve[index] = curve[2*index]
		}
		curve = curve[:len(curve)/2]
	}
	if len(curve) == 0 || point.Time-curve[len(curve)-1].Time > (point.Time-curve[0].Time)/egressCurveCapacity {
		curve = append(curve, point)
	}
	d.egressCurve = curve
	return len(d.members)
}
