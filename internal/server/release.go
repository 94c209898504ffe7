package server

import (
	"context"
	"time"

	"pollen/internal/platform/wait"
)

const (
	// releaseCheckInterval is the most by which a scheduled release is late on a server that kept running.
	releaseCheckInterval = time.Second
	// suspensionThreshold is the time between two checks from which the process counts as having been suspended.
	suspensionThreshold = 10 * time.Second
)

// releaseKeys ends each embargo when this server's clock reaches its time, until ctx is done.
func (p *Process) releaseKeys(ctx context.Context) {
	schedule, lastCheck, loggedError := p.config.Directory.NewReleaseSchedule(), time.Now(), ""
	for isActive := true; isActive; isActive = wait.Sleep(ctx, releaseCheckInterval) {
		if p.findStopCause() != nil { // Its ports are closed.
			schedule = p.config.Directory.NewReleaseSchedule()
			continue
		}
		if time.Since(lastCheck) > suspensionThreshold {
			schedule = p.config.Directory.NewReleaseSchedule()
		}
		lastCheck = time.Now()
		if err := schedule.ReleaseDueKeys(p.config.Host.WallTime()); err != nil && err.Error() != loggedError {
			loggedError = err.Error()
			p.config.Logger.Warn("this server has not released an embargo that is due", "error", err)
		}
	}
}
