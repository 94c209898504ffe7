package dashboard

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/operator/server"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// totalAlertShare is the spent share of the operator's total from which the page shows an alert.
const totalAlertShare = 0.8

// Open returns the Dashboard of an operator directory and the server that runs from it.
func Open(directory *operator.Directory, process *server.Process, logger *slog.Logger) *Dashboard {
	return New(Config{
		StatePath:       filepath.Join(process.CoordinatorStateDirectory(), "dashboard"),
		FormerStatePath: filepath.Join(directory.StateDirectory(identity.RoleCoordinator), "dashboard"),
		GetJob:          func() Job { return describeJob(directory, process.Status()) },
		GetEgressBytes:  func() int64 { egress := process.Status().Egress; return egress.SentBytes + egress.OthersSentBytes },
		LoadRoster:      (&rosterCache{directory: directory}).loadRoster,
		Now:             time.Now,
		Logger:          logger,
	})
}

func describeJob(directory *operator.Directory, process server.Status) Job {
	current, status := directory.Catalog(), process.Origin
	job := Job{
		Name: current.Name, MemberCount: current.MemberCount, CoordinatorAddresses: current.Coordinators,
		OriginCount: len(current.Origins), BudgetRate: status.Rate, PricePerGB: directory.Config.CostPerGB,
		LaterRanges: current.LaterRanges,
	}
	for _, other := range process.Others {
		if fault := other.DescribeFault(); fault != "" {
			job.ServerAlerts = append(job.ServerAlerts, fault)
		}
	}
	if sentBytes := process.Egress.SentBytes + process.Egress.OthersSentBytes; current.EgressLimit > 0 && float64(sentBytes) > totalAlertShare*float64(current.EgressLimit) {
		job.ServerAlerts = append(job.ServerAlerts, fmt.Sprintf("The servers have sent %v of the total of %v", config.Size(sentBytes), config.Size(current.EgressLimit)))
	}
	if alert := status.Live.Alert; alert != "" {
		job.ServerAlerts = append(job.ServerAlerts, alert)
	}
	if err := process.Problem; err != nil {
		job.Alert, job.Problem = err.Error(), err
	}
	if header := current.Manifest; header != nil {
		job.Content, job.Version = wire.ContentID(header.ContentID()), header.Version
		job.PackBytes, job.FileCount = header.TotalSize, header.FileCount
		job.Published, job.Deadline = header.Published, header.Deadline
		firstCopy := completion.Download{Missing: float64(status.UnassignedCount) * float64(header.PieceSize), Rate: float64(status.Rate)}
		job.FirstCopyEnd = firstCopy.EstimateFinish(time.Now())
	} else {
		job.Alert, job.Problem = operator.ErrNoPack.Error(), operator.ErrNoPack
	}
	return job
}

// rosterCache reads the roster again only after the catalog has changed, which every invitation does.
type rosterCache struct {
	directory *operator.Directory

	mutex    sync.Mutex
	sequence uint64
	roster   operator.Roster
}

func (c *rosterCache) loadRoster() (operator.Roster, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sequence := c.directory.Catalog().Sequence; sequence != c.sequence {
		roster, err := c.directory.LoadRoster()
		if err != nil {
			return nil, err
		}
		c.sequence, c.roster = sequence, roster
	}
	return c.roster, nil
}
