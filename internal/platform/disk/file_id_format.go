//go:build unix

package disk

import "fmt"

// formatDarwinFileID returns the inode number, or on FAT and exFAT the birth time in seconds. There macOS derives the
// number from the first cluster, so it changes when an empty file gets its data. It is built on every Unix for its test.
func formatDarwinFileID(fileSystemName string, inode uint64, birthSeconds int64) string {
	if fileSystemName == "msdos" || fileSystemName == "exfat" {
		return fmt.Sprint("born/", birthSeconds)
	}
	return fmt.Sprint(inode)
}
