// Package dashboard shows the operator the state of the swarm, as a web page,
// JSON, CSV and Prometheus metrics.
//
// Its input is what members report to the coordinators, which nobody verifies.
// Completions that members reported are always kept apart from estimates. The
// reports and the egress total are saved periodically and at shutdown; a crash
// loses at most one period, and members that are still online report again.
// A Dashboard is safe for concurrent use.
package dashboard

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/operator"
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

// Job is what the operator has published.
type Job struct {
	Name        string         `json:"name"`
	Content     wire.ContentID `json:"-"`
	Version     uint64         `json:"version"`
	PackBytes   int64          `json:"pack_bytes"`
	FileCount   int            `json:"file_count"`
	Published   time.Time      `json:"published"`
	Deadline    time.Time      `json:"deadline"`
	MemberCount int            `json:"member_count"`
	// OriginCount includes the origins on other servers, whose egress is unknown here.
	OriginCount int `json:"origin_count"`
	// BudgetRate is this server's share of the budget in bytes per second.
	BudgetRate int64 `json:"budget_rate"`
	// FirstCopyEnd is the earliest time by which this origin can have sent every piece once.
	FirstCopyEnd time.Time `json:"-"`
	// PricePerGB is the price of 10^9 bytes of egress.
	PricePerGB           float64  `json:"price_per_gb"`
	CoordinatorAddresses []string `json:"-"`
	// Alert describes a fault that the operator must repair, or is empty.
	Alert string `json:"alert"`
	// Problem is why the server is not ready, or nil.
	Problem error `json:"-"`
	// ServerAlerts describes the faults of other servers, which leave this one ready.
	ServerAlerts []string `json:"server_alerts,omitempty"`
	// LaterRanges is that of the catalog.
	LaterRanges []catalog.MemberRange `json:"-"`
}

// Config holds the dependencies of a Dashboard. Its functions are called concurrently.
type Config struct {
	// StatePath is the file that keeps the reports across restarts. FormerStatePath is read if it is absent.
	StatePath, FormerStatePath string
	GetJob                     func() Job
	// GetEgressBytes returns the bytes on the wire across restarts.
	GetEgressBytes func() int64
	// LoadRoster returns the members' labels.
	LoadRoster func() (operator.Roster, error)
	Now        func() time.Time
	Logger     *slog.Logger
}

// Dashboard adds up the reports of every coordinator.
type Dashboard struct {
	config Config

	mutex        sync.Mutex
	members      map[identity.MemberID]*memberRecord
	coordinators map[string]coordinatorRecord
	egressCurve  []Point
}

// New returns a Dashboard with the state that an earlier process saved, if any.
func New(config Config) *Dashboard {
	d := &Dashboard{config: config, members: map[identity.MemberID]*memberRecord{}, coordinators: map[string]coordinatorRecord{}}
	if err := d.loadState(); err != nil {
		config.Logger.Error("the dashboard starts without the earlier completions and egress", "error", err)
	}
	return d
}

// Run samples the egress and saves the state until ctx is cancelled. A failed
// save is logged and retried, because it must not stop the origin.
func (d *Dashboard) Run(ctx context.Context) {
	errorLog := rate.Sometimes{Interval: time.Minute}
	for lastSave := time.Now(); ; {
		memberCount := d.sampleEgress()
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

func (d *Dashboard) getEgressBytes() int64 { return d.config.GetEgressBytes() }

// sampleEgress extends the egress curve, keeping its points about evenly spaced.
func (d *Dashboard) sampleEgress() (memberCount int) {
	point := Point{Time: d.config.Now().Unix(), Value: d.getEgressBytes()}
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
