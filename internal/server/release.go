package server

import (
	"context"
	"time"

	"pollen/internal/operator/keyrelease"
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
	schedule, lastCheck, loggedError := keyrelease.NewSchedule(p.config.Directory), time.Now(), ""
	for isActive := true; isActive; isActive = wait.Sleep(ctx, releaseCheckInterval) {
		if p.findStopCause() != nil { // Its ports are closed.
			schedule = keyrelease.NewSchedule(p.config.Directory)
			continue
		}
		if time.Since(lastCheck) > suspensionThreshold {
			schedule = keyrelease.NewSchedule(p.config.Directory)
		}
		lastCheck = time.Now()
		if err := schedule.ReleaseDueKeys(p.config.Host.WallTime()); err != nil && err.Error() != loggedError {
			loggedError = err.Error()
			p.config.Logger.Warn("this server has not released an embargo that is due", "error", err)
		}
	}
}
