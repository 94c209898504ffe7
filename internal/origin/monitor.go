package origin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen/internal/origin/withdrawal"
	"pollen/internal/platform/disk"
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
	// Every piece is verified once in scrubPeriod: at 2.2 MB/s for 48 GB.
	scrubPeriod      = 6 * time.Hour
	maxScrubInterval = time.Second
)

// ErrCopyingSource is the fault of a pack whose files are in a bucket, from which the origin's process repairs any other.
var ErrCopyingSource = errors.New("the origin is copying a pack's files from its bucket")

// monitorSource alerts the operator to changed source files until ctx is done.
func (d *distribution) monitorSource(ctx context.Context) {
	monitor := manifest.NewMonitor(d.source)
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		start := time.Now()
		withdrawn := d.getWithdrawnPieces()
		monitor.IsUnneeded = func(file manifest.File) bool { return withdrawal.ContainsFile(d.header, withdrawn, file) }
		var err error
		if !d.isPackWithdrawn() {
			err = monitor.ScanFiles(ctx, maxScanBytes)
		}
		d.setScanError(err)
		pause = max(scanPauseFactor*time.Since(start), minScanInterval)
	}
}

// scrubSource finds damage that changes no timestamp, and its repair, until ctx is done.
func (d *distribution) scrubSource(ctx context.Context) {
	pieceCount := d.header.PieceCount()
	for step := 0; wait.Sleep(ctx, min(scrubPeriod/time.Duration(pieceCount), maxScrubInterval)); step++ {
		d.scrubPiece(step % pieceCount)
		for _, piece := range d.listDamagedPieces() {
			if !d.scrubPiece(piece) {
				break
			}
		}
	}
}

func (d *distribution) listDamagedPieces() []int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.readErrors))
}

func (d *distribution) scrubPiece(piece int) (isIntact bool) {
	buffer, _ := d.buffers.Get().(*[]byte)
	defer d.buffers.Put(buffer)
	_, _, err := d.readPiece(piece, *buffer)
	return err == nil
}

// readPiece verifies piece, and records whether it is damaged.
func (d *distribution) readPiece(piece int, buffer []byte) (proof, data []byte, err error) {
	proof, data, err = d.source.ReadPiece(piece, buffer)
	if disk.IsOutOfDescriptors(err) {
		d.errorLog.Do(func() { d.logger.Error("raise the limit on open files (ulimit -n, LimitNOFILE)", "error", err) })
		return nil, nil, err
	}
	if d.recordReadResult(piece, err) && !d.isMirrored {
		d.errorLog.Do(func() { d.logger.Error("the source is damaged; restore the file or publish again", "error", err) })
	}
	return proof, data, err
}

// recordReadResult ignores a withdrawn piece, which no member gets.
func (d *distribution) recordReadResult(piece int, err error) (isDamaged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.withdrawn.Has(piece) {
		return false
	}
	if _, wasDamaged := d.readErrors[piece]; wasDamaged != (err != nil) {
		d.wake.Notify()
	}
	if delete(d.readErrors, piece); err != nil {
		d.readErrors[piece] = err
	}
	return err != nil
}

func (d *distribution) hasSourceError() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scanError != nil || len(d.readErrors) > 0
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
	case d.isMirrored:
		d.logger.Info("waiting for files from the pack's bucket", "version", d.header.Version)
	default:
		d.logger.Warn("the source differs from the pack", "version", d.header.Version, "error", err)
	}
}
