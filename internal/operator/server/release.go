package server

import (
	"context"
	"time"

	"pollen/internal/platform/wait"
)

// releaseCheckInterval is the most by which a scheduled release is late.
const releaseCheckInterval = time.Second

// releaseKeys ends each embargo when this server's clock reaches its time, until ctx is done.
func (p *Process) releaseKeys(ctx context.Context) {
	var previousErr error
	for isActive := true; isActive; isActive = wait.Sleep(ctx, releaseCheckInterval) {
		err := p.config.Directory.ReleaseDueKeys(p.config.Host.WallTime())
		if err != nil && previousErr == nil {
			p.config.Logger.Warn("another server must release an embargo that is due", "error", err)
		}
		previousErr = err
	}
}
