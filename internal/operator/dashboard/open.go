package dashboard

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/origin"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// totalAlertShare is the spent share of the operator's total from which the page shows an alert.
const totalAlertShare = 0.8

// Open returns the Dashboard of an operator directory and the origin that runs from it.
func Open(directory *operator.Directory, server *origin.Origin, listServerAlerts func() []string, logger *slog.Logger) *Dashboard {
	return New(Config{
		StatePath:      filepath.Join(directory.StateDirectory(identity.RoleCoordinator), "dashboard"),
		GetJob:         func() Job { return describeJob(directory, server, listServerAlerts()) },
		GetEgressBytes: server.Limiter().SpentBytes,
		LoadRoster:     (&rosterCache{directory: directory}).loadRoster,
		Now:            time.Now,
		Logger:         logger,
	})
}

func describeJob(directory *operator.Directory, server *origin.Origin, serverAlerts []string) Job {
	current, status := directory.Catalog(), server.Status()
	job := Job{
		Name: current.Name, MemberCount: current.MemberCount, CoordinatorAddresses: current.Coordinators,
		OriginCount: len(current.Origins), BudgetRate: status.Rate, PricePerGB: directory.Config.CostPerGB, Alert: status.SourceError,
		ServerAlerts: serverAlerts, LaterRanges: current.LaterRanges,
	}
	if float64(status.TotalBytes) > totalAlertShare*float64(status.TotalLimit) {
		job.ServerAlerts = append(job.ServerAlerts, fmt.Sprintf("This server has sent %v of its total of %v, and stops when that is spent",
			config.Size(status.TotalBytes), config.Size(status.TotalLimit)))
	}
	if err := server.CheckCatalog(); err != nil {
		job.Alert, job.IsOutdated = err.Error(), errors.Is(err, operator.ErrOutdated)
	}
	if header := current.Manifest; header != nil {
		job.Content, job.Version = wire.ContentID(header.ContentID()), header.Version
		job.PackBytes, job.FileCount = header.TotalSize, header.FileCount
		job.Published, job.Deadline = header.Published, header.Deadline
		firstCopy := completion.Download{Missing: float64(status.UnassignedCount) * float64(header.PieceSize), Rate: float64(status.Rate)}
		job.FirstCopyEnd = firstCopy.EstimateFinish(time.Now())
	} else {
		job.Alert = operator.ErrNoPack.Error()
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
