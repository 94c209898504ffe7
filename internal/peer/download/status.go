package download

import (
	"errors"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/space"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// MaxEstimate is the longest remaining time that is reported as an estimate.
const MaxEstimate = 365 * 24 * time.Hour

// A piece is overdue after receiptTimeoutRatio times the interval between the last two, within these bounds.
const (
	receiptTimeoutRatio = 3
	minReceiptTimeout   = 8 * time.Second
	maxReceiptTimeout   = time.Minute
)

// Status is a snapshot of a Download.
type Status struct {
	State wire.MemberState
	Stall wire.StallCause
	// StorageError is the reason for a stall caused by the disk.
	StorageError error
	// Trading is true while the member accepts new partners.
	Trading bool
	// AwaitsBarter means that it wants no introduction yet, because its entry swaps start later.
	AwaitsBarter bool
	// AwaitsPatch means that the store has not started, because the member's turn for a correction's patch is still to come.
	AwaitsPatch bool
	// NeedsPieces is Trading without regard to IsPaused, the value of SetPaused.
	NeedsPieces, IsPaused bool
	HeldBytes             int64
	FinishedFileCount     int
	RecentFiles           []string
	PartnerCount          int
	// CarriedBytes is the part of HeldBytes that is estimated from the previous version; see CountCarriedBytes.
	CarriedBytes int64
	// What the member lacks by its own choice; see store.Status.
	SkippedBytes     int64
	SkippedFileCount int
	WasComplete      bool
	Correction       lineage.Correction
	LockedFiles      []string
	RefusedFiles     []string
	AwaitsLeftover   bool
	EditedFiles      []string
	TakenDownCount   int
	TakenDownFiles   []manifest.File
	FileIndexes      store.FileIndexes
	HasOrderedFiles  bool
	TakedownsID      uint64
	IsImporting      bool
	// See store.Status.
	EmbargoedFileCount, UnlockingFileCount int
	// IsOriginLost means that every origin is unreachable or lacks the pack.
	IsOriginLost bool
	// AwaitedCount counts the pieces that the member owes to partners and has lost.
	AwaitedCount int
	// IsPlaying means that a piece of a Position is not held.
	IsPlaying bool
	// IsReceiving means that the next piece is not overdue.
	IsReceiving bool
	// Rates are in bytes per second. GuessedUploadRate is meaningful only while
	// the uplink's own rate is unknown.
	GuessedUploadRate float64
	DownloadRate      float64
	// SwapRate is the mean gain from swaps, or zero without a partner or a measurement.
	SwapRate float64
	// RemainingTime is zero if there is no estimate.
	RemainingTime time.Duration
	// Fingerprint is that of the files of a complete pack.
	Fingerprint inventory.Fingerprint
}

// CountCarriedBytes returns the part of HeldBytes that a correction may not keep, which is all until its store opens.
func (s Status) CountCarriedBytes() int64 {
	if s.State == wire.StateStarting {
		return s.HeldBytes
	}
	return s.CarriedBytes
}

// Status returns the current progress.
func (d *Download) Status() Status {
	stored, snapshot, now := d.store.Status(), d.snapshot.Load(), time.Now()
	status := Status{
		StorageError:      stored.Cause,
		Trading:           snapshot.canStorePieces() && !d.isUserPaused.Load(),
		AwaitsBarter:      snapshot.isBarterAwaited,
		NeedsPieces:       snapshot.canStorePieces(),
		IsPaused:          d.isUserPaused.Load(),
		HeldBytes:         max(snapshot.heldBytes, stored.CarriedBytes),
		CarriedBytes:      max(stored.CarriedBytes-snapshot.heldBytes, 0),
		SkippedBytes:      max(d.config.Header.TotalSize-snapshot.heldBytes-snapshot.missingBytes, stored.CarriedSkippedBytes),
		SkippedFileCount:  stored.SkippedFileCount,
		WasComplete:       stored.WasComplete,
		FinishedFileCount: stored.FinishedFileCount,
		RecentFiles:       stored.RecentFiles,
		Correction:        stored.Correction,
		LockedFiles:       stored.LockedFiles,
		RefusedFiles:      stored.RefusedFiles,
		AwaitsLeftover:    stored.AwaitsLeftover,
		EditedFiles:       stored.EditedFiles,
		TakenDownCount:    stored.TakenDownCount,
		TakenDownFiles:    stored.TakenDownFiles,
		FileIndexes:       stored.FileIndexes,
		HasOrderedFiles:   stored.HasOrderedFiles,
		TakedownsID:       stored.TakedownsID,
		IsImporting:       stored.IsImporting,
		IsReceiving:       now.Sub(stored.LastReceipt) < min(max(receiptTimeoutRatio*stored.ReceiptInterval, minReceiptTimeout), maxReceiptTimeout),
		IsPlaying:         snapshot.isPlaying,
		IsOriginLost:      snapshot.isOriginLost,
		AwaitedCount:      snapshot.awaitedCount,
		Fingerprint:       stored.Fingerprint,
		PartnerCount:      snapshot.partnerCount,
		GuessedUploadRate: snapshot.guessedRate,
		DownloadRate:      snapshot.readDownloadRate(now),
		SwapRate:          snapshot.swapRate,
		RemainingTime:     snapshot.estimateRemainingTime(now),
	}
	status.EmbargoedFileCount, status.UnlockingFileCount = stored.EmbargoedFileCount, stored.UnlockingFileCount
	status.State, status.Stall = d.classifyState(stored, snapshot)
	return status
}

// ConfirmStatus is Status, but checks StateComplete against the files, unless their drive is too slow for that.
func (d *Download) ConfirmStatus() Status { return d.checkStatus(d.store.ConfirmComplete) }

// InspectStatus is ConfirmStatus, but waits for any drive.
func (d *Download) InspectStatus() Status { return d.checkStatus(d.store.InspectComplete) }

func (d *Download) checkStatus(isComplete func() bool) Status {
	status := d.Status()
	if status.State == wire.StateComplete && !isComplete() {
		status.State = wire.StateVerifying
	}
	return status
}

func (d *Download) classifyState(stored store.Status, snapshot *progress) (wire.MemberState, wire.StallCause) {
	switch {
	case stored.State == store.Complete:
		return wire.StateComplete, wire.StallNone
	case stored.State == store.Partial:
		return wire.StatePartial, wire.StallNone
	case stored.State == store.Preloaded:
		return wire.StatePreloaded, wire.StallNone
	case stored.State == store.Verifying && len(stored.LockedFiles)+len(stored.EditedFiles) > 0:
		return wire.StateVerifying, wire.StallStorageUnavailable
	case stored.State == store.Verifying:
		return wire.StateVerifying, wire.StallNone
	case errors.Is(stored.Cause, space.ErrNoSpace):
		return wire.StatePaused, wire.StallDiskFull
	case stored.State == store.Paused:
		return wire.StatePaused, wire.StallStorageUnavailable
	case d.isUserPaused.Load():
		return wire.StatePaused, wire.StallUserPaused
	case snapshot.isStarved && snapshot.partnerCount == 0:
		return wire.StateDownloading, wire.StallNoPartners
	case snapshot.isStarved, snapshot.isOriginLost && snapshot.heldBytes == 0: // Only an origin gives a first piece.
		return wire.StateDownloading, wire.StallStarved
	default:
		return wire.StateDownloading, wire.StallNone
	}
}

// progress is the part of a swarm that Status reads, from a copy.
type progress struct {
	storeStatus     store.Status // as of the last OnStateChange
	guessedRate     float64      // replaces the upload rate until the uplink has been saturated
	heldRate        completion.RateMeter
	isStarved       bool
	isOriginLost    bool
	isBarterAwaited bool
	isPlaying       bool
	// recentRate counts all pieces, and playRate those of a position, over playRateWindow.
	recentRate, playRate completion.RateMeter
	// publishProgress derives these.
	rateWindow   time.Duration
	heldBytes    int64
	missingBytes int64 // neither held nor skipped
	partnerCount int
	awaitedCount int
	swapRate     float64
}

// publishProgress replaces the snapshot, and reports a change of the state or the guessed rate.
func (s *swarm) publishProgress() {
	header := &s.config.Header
	s.heldBytes, s.missingBytes = header.SumPieceLengths(s.picker.Held())+s.unreadableBytes, header.TotalSize-header.SumPieceLengths(s.picker.HeldOrSkipped())
	s.rateWindow, s.partnerCount = s.partnerSet.Timers().Rotation, len(s.partners)
	s.swapRate, s.isBarterAwaited, s.awaitedCount = 0, s.awaitsBarter(time.Now()), len(s.listAwaitedPieces())
	if measured := s.swapMeter.ReadRate(time.Now(), s.GetHeader()); s.partnerCount > 0 && measured.MeasuredTime >= s.rateWindow {
		s.swapRate = measured.BytesPerSecond
	}
	old := s.snapshot.Swap(new(s.progress))
	if old != nil && (old.isPlaying != s.isPlaying || old.isBarterAwaited != s.isBarterAwaited || old.awaitedCount != s.awaitedCount) { // They decide the current pack and the report.
		s.config.OnStatusChange()
	}
	if old != nil && (old.isStarved != s.isStarved || old.isOriginLost != s.isOriginLost || old.guessedRate != s.guessedRate || old.canStorePieces() != s.canStorePieces()) {
		s.notifyStatusChange()
	}
}

func (p *progress) canStorePieces() bool {
	return p.missingBytes > 0 && p.storeStatus.State != store.Paused
}

func (p *progress) readDownloadRate(now time.Time) float64 {
	return p.heldRate.ReadRate(now, p.rateWindow)
}

func (p *progress) estimateRemainingTime(now time.Time) time.Duration {
	missingBytes, rate := float64(p.missingBytes), p.readDownloadRate(now)
	if missingBytes >= rate*MaxEstimate.Seconds() {
		return 0
	}
	return time.Duration(missingBytes / rate * float64(time.Second))
}
