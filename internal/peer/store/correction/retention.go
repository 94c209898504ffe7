package correction

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
)

const (
	// RetentionPeriod is how long withdrawn and replaced data is kept, if space allows.
	RetentionPeriod    = 7 * 24 * time.Hour
	retiredFormat      = "pollen retired 1\n%d\n" // with the Unix time in seconds
	maxRetiredFileSize = 64
)

// retire durably starts the version's retention period, and then clears its Record.Owned. In the
// other order, a handover that is repeated after a crash would not find the files that stay.
func retire(v *layout.Version, now time.Time) error {
	if v.IsRetired() {
		return nil
	}
	if err := writeRetirementTime(v, now); err != nil {
		return err
	}
	stored, found, err := pieces.ReadRecord(v)
	if !found {
		return err
	}
	return pieces.CreateRecord(v, stored)
}

func writeRetirementTime(v *layout.Version, now time.Time) error {
	return disk.ReplaceFile(v, v.GetStatePath(layout.RetiredFileName), fmt.Appendf(nil, retiredFormat, now.Unix()), 0o600)
}

// CheckExpiry reports whether the retention period has ended. It restarts the period if
// the stored time is unreadable or in the future.
func CheckExpiry(v *layout.Version, now time.Time) (isExpired bool, err error) {
	contents, err := disk.ReadFile(v, v.GetStatePath(layout.RetiredFileName), maxRetiredFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var seconds int64
	_, err = fmt.Sscanf(string(contents), retiredFormat, &seconds)
	age := now.Sub(time.Unix(seconds, 0))
	if err != nil || age < 0 {
		return false, writeRetirementTime(v, now)
	}
	return age >= RetentionPeriod, nil
}

// RetainFile moves a file of a superseded version from its final to its partial path, or deletes it if that needs a copy which does not fit.
func RetainFile(file edits.DeliveredFile) error {
	l := file.Layout
	err := file.Checked.MoveTo(l.FS, l.GetPartialPath(file.Index), l.GetPermissions(file.Index))
	if disk.IsFull(err) {
		return file.Checked.Remove(l.FS)
	}
	return err
}
