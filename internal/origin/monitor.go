package origin

import (
	"context"
	"fmt"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/manifest"
)

const (
	// A scan of the source is followed by a pause of scanPauseFactor times its
	// duration, and of at least minScanInterval, so that serving keeps the disk.
	minScanInterval = 2 * time.Second
	scanPauseFactor = 4
	// maxScanBytes limits the hashing in one scan, so that it does not delay the next.
	maxScanBytes = 512 << 20
)

// monitorSource alerts the operator to changed source files until ctx is done.
func (d *distribution) monitorSource(ctx context.Context) {
	monitor := manifest.NewMonitor(d.source)
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		start := time.Now()
		d.setScanError(monitor.ScanFiles(ctx, maxScanBytes))
		pause = max(scanPauseFactor*time.Since(start), minScanInterval)
	}
}

func (d *distribution) setScanError(err error) {
	d.mutex.Lock()
	previous := d.scanError
	d.scanError = err
	d.mutex.Unlock()
	switch {
	case fmt.Sprint(err) == fmt.Sprint(previous):
	case err == nil:
		d.logger.Info("the source matches the pack again")
	default:
		d.logger.Warn("the source differs from the pack", "version", d.header.Version, "error", err)
	}
}
