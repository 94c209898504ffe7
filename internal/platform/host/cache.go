package host

import (
	"os"
	"path/filepath"
)

// FindCacheDirectory returns Pollen's directory among the user's caches, which may not exist. It outlasts a reboot, and
// backups of files usually omit it. The result is empty for a user without one, and on a machine with a simulated file system.
func (h Host) FindCacheDirectory() string {
	directory, err := os.UserCacheDir()
	if err != nil || h.FileSystem != nil || h.VolatileFileSystem != nil {
		return ""
	}
	return filepath.Join(directory, "pollen")
}
