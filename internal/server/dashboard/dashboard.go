// Package dashboard shows the operator the state of the swarm, as a web page,
// JSON, CSV and Prometheus metrics.
//
// Its input is what members report to the coordinators, which date each completion
// with a signed receipt. Completions are always kept apart from estimates, and an
// outcome that the receipts and the reports leave open is unknown. The
// reports and the egress curve are saved periodically and at shutdown; a crash
// loses at most one period, and members that are still online report again.
// A Dashboard is safe for concurrent use. Requests and saves read a snapshot, so they do not delay the reports.
package dashboard

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/state"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/scenario"
)

const (
	sampleInterval = 2 * time.Second
	// readingInterval separates two readings of the catalog, which fix the terms of a deadline.
	readingInterval = 250 * time.Millisecond
	// saveIntervalPerMember spaces the saves of a large swarm: 30 s at 120,000 members.
	saveIntervalPerMember = 250 * time.Microsecond
	// egressCurveCapacity is the length at which every other point is dropped.
	egressCurveCapacity = 240
)

// Config holds the dependencies of a Dashboard. Its functions are called concurrently.
type Config struct {
	// StatePath is the file that keeps the reports across restarts. FormerStatePath is read if it is absent.
	StatePath, FormerStatePath string
	// FindSequenceBound is server.Process.FindSequenceBound.
	FindSequenceBound func(localTime time.Duration) (sequence uint64, isKnown bool)
	// FindLastCurrentTime is server.Process.FindLastCurrentTime.
	FindLastCurrentTime func(sequence uint64) (localTime time.Duration, isKnown bool)
	// CheckListening is that of server.Process.
	CheckListening func() error
	// FindRequirement is packhistory.FindRequirement.
	FindRequirement func(version uint64, takenDown []manifest.Digest) (*packhistory.Requirement, error)
	// OperatorKey verifies the receipts.
	OperatorKey ed25519.PublicKey
	// LoadReplacements returns the replacement of each replaced member. It may be nil.
	LoadReplacements func() (map[identity.MemberID]identity.MemberID, error)
	// GetJob describes the pack called packName or, with nil, the one that is due next.
	GetJob func(packName *string) Job
	// FindFiles is packhistory.Index.FindFiles.
	FindFiles func(digests []manifest.Digest) packhistory.Files
	// FindFirstPublished returns when the job's version was first published. A new deadline moves only job.Published.
	FindFirstPublished func(job *Job) time.Time
	// AdoptEgressCount receives the count from a file of format 1. Version 0.1.0 stored it nowhere else.
	AdoptEgressCount func(byteCount int64)
	// LoadAudience returns a sample of the members that the operator expects, in random order. It may be nil.
	LoadAudience func(job *Job) []scenario.Member
	LoadPeople   func() (People, error)
	Host         host.Host
	Logger       *slog.Logger
}

// Dashboard adds up the reports of every coordinator.
type Dashboard struct {
	config Config
	// bootID is that of the machine, or else of this process.
	bootID string
	day    presence.Day
	gains  gainCache
	// requirements caches Config.FindRequirement for the terms of passed deadlines, as a *packhistory.Requirement by *deadlineTerms.
	requirements sync.Map
	// packAlerts has a packAlerts by the name of its pack.
	packAlerts sync.Map

	mutex sync.Mutex
	state savedState
	// records replaces state.Members, which only a loaded file fills, and has recordCount members.
	records     recordTable
	recordCount int
	// locationMembers has the member that last reported each wire.Report.LocationID.
	locationMembers map[uint64]identity.MemberID
	// catalog is the last that this process has applied.
	catalog *catalog.Catalog
	// log is the last Job.Log that this process has applied.
	log *state.State
}

// New returns a Dashboard with the state that an earlier process saved, if any.
func New(config Config) *Dashboard {
	d := &Dashboard{config: config, bootID: cmp.Or(config.Host.ReadBootID(), rand.Text()), state: newSavedState(), locationMembers: map[uint64]identity.MemberID{}}
	if config.LoadAudience == nil {
		d.config.LoadAudience = func(*Job) []scenario.Member { return nil }
	}
	d.day = presence.Day(config.Host.DayLength())
	if err := d.loadState(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Error("the dashboard starts without the earlier reports", "error", err)
	}
	return d
}

// Run samples the egress and saves the state until ctx is cancelled. A failed
// save is logged and retried, because it must not stop the origin.
func (d *Dashboard) Run(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: time.Minute}
	restrictionLog := rate.Sometimes{Interval: time.Minute}
	defer wait.StartTask(ctx, func(ctx context.Context) {
		for delay := readingInterval; wait.Sleep(ctx, delay); {
			d.mutex.Lock()
			d.followCatalogLocked()
			delay = d.computeReadingDelayLocked()
			d.mutex.Unlock()
		}
	})()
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
	d.mutex.Lock()
	defer d.mutex.Unlock()
	job := d.followCatalogLocked()
	if packName != nil {
		job = d.config.GetJob(packName)
	}
	d.state.OtherEgress.completeJob(&job)
	if job.addClockWarnings(); job.MayLackCatalog {
		job.addWarning(mayLackCatalogWarning)
	}
	job.addTakedownWarnings(d.config.Host.WallTime())
	if release := d.state.Releases[job.Pack.Name]; job.Version > 0 {
		published := job.Published.Unix()
		wasOnlyPrepared := job.Deadline.Unix() != release.End && !d.hasReportsLocked(job.Pack.Key)
		isNewRelease := published > release.End && d.config.FindFirstPublished(&job).Unix() > release.End
		if isNewRelease || published < release.Start || wasOnlyPrepared {
			release.Start = published
		}
		release.End = max(job.Deadline.Unix(), job.Published.Unix())
		d.state.Releases[job.Pack.Name], job.Published = release, time.Unix(release.Start, 0)
	}
	return job
}

// hasReportsLocked reports whether any member has reported on the pack with key.
func (d *Dashboard) hasReportsLocked(key uint32) bool {
	for _, record := range iterateRecords(d.records) {
		if _, isListed := findPackReport(&record.Report, key); isListed {
			return true
		}
	}
	return false
}

// sampleEgress extends the egress curve, keeping its points about evenly spaced.
func (d *Dashboard) sampleEgress() (memberCount int) {
	point := Point{Time: d.config.Host.WallTime().Unix(), Value: d.getJob(nil).OwnEgressBytes}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	curve := d.state.EgressCurve
	if len(curve) >= egressCurveCapacity {
		for index := range len(curve) / 2 {
			curve[index] = curve[2*index]
		}
		curve = curve[:len(curve)/2]
	}
	if len(curve) == 0 || point.Time-curve[len(curve)-1].Time > (point.Time-curve[0].Time)/egressCurveCapacity {
		curve = append(curve, point)
	}
	d.state.EgressCurve = curve
	return d.recordCount
}
