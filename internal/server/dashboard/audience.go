package dashboard

import (
	"log/slog"
	"sync"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/forecast"
	"pollen/internal/scenario"
)

// audienceCache reads the forecast's audience again for each new catalog.
type audienceCache struct {
	directory *operator.Directory
	logger    *slog.Logger

	mutex    sync.Mutex
	sequence uint64
	members  []scenario.Member
}

// loadMembers implements Config.LoadAudience.
func (c *audienceCache) loadMembers(job *Job) []scenario.Member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if job.Catalog.Sequence != c.sequence && job.Version > 0 {
		c.sequence, c.members = job.Catalog.Sequence, nil
		window := min(max(job.Deadline.Sub(job.Published), time.Minute), time.Duration(scenario.MaxDuration))
		if audience, _, err := forecast.LoadAudience(c.directory.Path, "", window); err == nil {
			c.members = audience.Expand().Members
		} else {
			c.logger.Warn("the estimate continues without the description of the members", "error", err)
		}
	}
	return c.members
}
