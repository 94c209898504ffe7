//go:build unix

package ui

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
)

// Another directory at the same path has another lock file, as a drive has after it was mounted again.
func TestProfileIsLockedAgainAfterItsDriveReturns(t *testing.T) {
	profile := filepath.Join(t.TempDir(), "profile")
	synctest.Test(t, func(t *testing.T) {
		lock, _, err := lockProfile(t.Context(), Config{ProfileDirectory: profile})
		requireSuccess(t, errors.Join(err, os.Rename(profile, profile+"-unplugged")))
		defer lock.Close()
		time.Sleep(time.Minute)
		requireSuccess(t, os.Mkdir(profile, 0o700))
		time.Sleep(time.Minute)
		if _, err := disk.LockExistingDirectory(disk.OS{}, profile); !errors.Is(err, disk.ErrLocked) {
			t.Errorf("a second lock returned %v, expected %v", err, disk.ErrLocked)
		}
	})
}
