package coordinator

import (
	"context"
	"sync"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
)

// maxUptimeInterval is the longest time between two readings of an uptime during which its process has not been frozen.
const maxUptimeInterval = 5 * statusInterval

// uptime measures how long a coordinator has run without a pause. The zero value starts at its first reading.
type uptime struct {
	mutex sync.Mutex
	// startTime and readTime are values of host.Host.LocalTime.
	startTime, readTime time.Duration
	isStarted           bool
}

func (u *uptime) readDuration(machine host.Host) time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := machine.LocalTime()
	if !u.isStarted || now-u.readTime > maxUptimeInterval {
		u.startTime, u.isStarted = now, true
	}
	u.readTime = now
	return now - u.startTime
}

// followClock reads u every statusInterval until ctx is done.
func (u *uptime) followClock(ctx context.Context, machine host.Host) {
	for isActive := true; isActive; isActive = wait.Sleep(ctx, statusInterval) {
		u.readDuration(machine)
	}
}
