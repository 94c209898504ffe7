//go:build !linux

package host

import "os"

// listVolatileDirectories returns a directory on the system volume, because there is none in memory.
func listVolatileDirectories() []string { return []string{os.TempDir()} }
