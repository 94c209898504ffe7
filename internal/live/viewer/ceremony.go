package viewer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
)

const (
	reservationFileName    = "reservation.json"
	reservationFormat      = 1
	maxReservationFileSize = 4 << 10
	// A member with a reservation connects at a random time between these two before the start.
	// 600,000 handshakes then take 7% of 20 MB/s.
	maxConnectionLead, minConnectionLead = 20 * time.Minute, 5 * time.Minute
	// maxStartDelay is how long after the announced start it waits for the first segment.
	maxStartDelay = time.Hour
	// Those that open no player leave over departurePeriod, so that no viewer loses all its partners at once.
	departurePeriod = 5 * time.Minute
)

// Ceremony is the stream that the operator has announced.
type Ceremony struct {
	Title string `json:"title"`
	// Start is in seconds since the Unix epoch, or zero if none is announced.
	Start int64 `json:"start"`
	// IsReserved reports that the member will connect ahead of Start, even without a player.
	IsReserved bool `json:"reserved"`
}

// reservationRecord names its ceremony by the title, so that it follows a change of the start.
type reservationRecord struct {
	Format int    `json:"format"`
	Title  string `json:"title"`
}

func (v *Viewer) getReservationPath() string {
	return filepath.Join(v.config.StateDirectory, reservationFileName)
}

// loadReservation ignores a missing or invalid file, which the page then shows as no reservation.
func (v *Viewer) loadReservation() {
	var record reservationRecord
	data, err := disk.ReadFile(v.config.Host.FS(), v.getReservationPath(), maxReservationFileSize)
	if err == nil && json.Unmarshal(data, &record) == nil && record.Format == reservationFormat {
		v.reservation.Store(&record)
	}
}

// describeCeremony returns false while there is no catalog.
func (v *Viewer) describeCeremony() (_ Ceremony, isKnown bool) {
	current := v.config.Catalog()
	if current == nil {
		return Ceremony{}, false
	}
	notice, record := current.Notice, v.reservation.Load()
	return Ceremony{notice.CeremonyTitle, notice.CeremonyStart, record != nil && record.Title == notice.CeremonyTitle && v.isUpcoming(notice)}, true
}

func (v *Viewer) isUpcoming(notice catalog.Notice) bool {
	return notice.CeremonyStart != 0 && v.config.Host.WallTime().Sub(time.Unix(notice.CeremonyStart, 0)) < maxStartDelay
}

// SetReservation implements hls.Viewer.
func (v *Viewer) SetReservation(isReserved bool) error {
	v.reservationMutex.Lock()
	defer v.reservationMutex.Unlock()
	defer v.reservationChanged.Notify()
	if !isReserved {
		if err := v.config.Host.FS().Remove(v.getReservationPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("cancel the reservation: %w", err)
		}
		v.reservation.Store(nil)
		return nil
	}
	current := v.config.Catalog()
	if current == nil || !v.isUpcoming(current.Notice) {
		return errors.New("the organizer has announced no upcoming ceremony")
	}
	record := &reservationRecord{reservationFormat, current.Notice.CeremonyTitle}
	data, _ := json.Marshal(record) // It accepts every reservationRecord.
	if err := disk.ReplaceFile(v.config.Host.FS(), v.getReservationPath(), data, 0o600); err != nil {
		return fmt.Errorf("save the reservation: %w", err)
	}
	v.reservation.Store(record)
	return nil
}

// followReservations runs until ctx is cancelled.
func (v *Viewer) followReservations(ctx context.Context) {
	for ctx.Err() == nil {
		if v.reservation.Load() != nil && v.attendCeremony(ctx) {
			if err := v.SetReservation(false); err != nil {
				v.config.Logger.Warn("could not remove a used reservation", "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-v.reservationChanged:
		}
	}
}

// attendCeremony stands in for a player, from ahead of the start until after the first segment.
// It reports whether the reservation is used up or outdated.
func (v *Viewer) attendCeremony(ctx context.Context) bool {
	lead := minConnectionLead + v.config.Host.RandomDuration(maxConnectionLead-minConnectionLead)
	isOutdated := false
	for remaining := v.config.Host.RandomDuration(departurePeriod); v.reservation.Load() != nil; {
		ceremony, isKnown := v.describeCeremony()
		// A saved catalog may predate a postponement, and a confirmation may precede the server's catalog.
		wasOutdated := isOutdated
		isOutdated = isKnown && !ceremony.IsReserved && v.config.IsCatalogConfirmed()
		if wasOutdated && isOutdated || remaining < 0 {
			return true
		}
		timeUntilStart := time.Unix(ceremony.Start, 0).Sub(v.config.Host.WallTime())
		if ceremony.IsReserved && timeUntilStart <= lead {
			v.KeepWatching()
			if timeUntilStart <= 0 && v.hasProgrammeStarted() {
				remaining -= maintenanceInterval
			}
		}
		if !wait.Sleep(ctx, maintenanceInterval) {
			break
		}
	}
	return false
}

func (v *Viewer) hasProgrammeStarted() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	s := v.session
	return s.hasJoinedLocked() && s.hasOutcome && !s.follower.Stream.IsRehearsal && !s.newest.IsPadding()
}
