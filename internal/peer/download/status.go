package download

import (
	"errors"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/protocol/wire"
)

// maxEstimate is the longest remaining time that is reported as an estimate.
const maxEstimate = 365 * 24 * time.Hour

// Status is a snapshot of a Download.
type Status struct {
	State wire.MemberState
	Stall wire.StallCause
	// StorageError is the reason for a stall caused by the disk.
	StorageError error
	// Trading is true while the member accepts new partners.
	Trading           bool
	HeldBytes         int64
	FinishedFileCount int
	RecentFiles       []string
	PartnerCount      int
	// Rates are in bytes per second. GuessedUploadRate is meaningful only while
	// the uplink's own rate is unknown.
	GuessedUploadRate float64
	DownloadRate      float64
	// RemainingTime is zero if there is no estimate.
	RemainingTime time.Duration
	// Fingerprint is that of the files of a complete pack.
	Fingerprint store.Fingerprint
}

// Status returns the current progress.
func (d *Download) Status() Status {
	stored := d.store.Status()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	status := Status{
		StorageError:      stored.Cause,
		Trading:           d.isTrading(),
		HeldBytes:         max(d.countHeldBytes(), stored.CarriedBytes),
		FinishedFileCount: stored.FinishedFileCount,
		RecentFiles:       stored.RecentFiles,
		Fingerprint:       stored.Fingerprint,
		PartnerCount:      d.partnerSet.Len(),
		GuessedUploadRate: d.guessedRate,
		DownloadRate:      d.heldRate.readRate(now, d.partnerSet.Timers().Rotation),
		RemainingTime:     d.estimateRemainingTime(now),
	}
	status.State, status.Stall = d.classifyState(stored)
	return status
}

// ConfirmStatus is Status, but checks a claim of completion against the files.
func (d *Download) ConfirmStatus() Status {
	status := d.Status()
	if status.State == wire.StateComplete && !d.store.ConfirmComplete() {
		status.State = wire.StateVerifying
	}
	return status
}

// classifyState and the methods below require d.mutex.
func (d *Download) classifyState(stored store.Status) (wire.MemberState, wire.StallCause) {
	switch {
	case stored.State == store.Complete:
		return wire.StateComplete, wire.StallNone
	case stored.State == store.Verifying:
		return wire.StateVerifying, wire.StallNone
	case errors.Is(stored.Cause, store.ErrNoSpace):
		return wire.StatePaused, wire.StallDiskFull
	case stored.State == store.Paused:
		return wire.StatePaused, wire.StallStorageUnavailable
	case d.userPaused:
		return wire.StatePaused, wire.StallUserPaused
	case d.starved && d.partnerSet.Len() == 0:
		return wire.StateDownloading, wire.StallNoPartners
	case d.starved:
		return wire.StateDownloading, wire.StallStarved
	default:
		return wire.StateDownloading, wire.StallNone
	}
}

func (d *Download) countHeldBytes() int64 {
	header, held := d.config.Header, d.picker.Held()
	byteCount := int64(held.Count()) * int64(header.PieceSize)
	if last := held.Len() - 1; held.Has(last) {
		byteCount -= int64(header.PieceSize - header.PieceLength(last))
	}
	return byteCount
}

func (d *Download) estimateRemainingTime(now time.Time) time.Duration {
	missingBytes := float64(d.config.Header.TotalSize - d.countHeldBytes())
	rate := d.heldRate.readRate(now, d.partnerSet.Timers().Rotation)
	if missingBytes >= rate*maxEstimate.Seconds() {
		return 0
	}
	return time.Duration(missingBytes / rate * float64(time.Second))
}
