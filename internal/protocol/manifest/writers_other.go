//go:build !linux

package manifest

// isOpenForWriting is false, because only Linux has leases. Timestamps show an active writer.
func isOpenForWriting(string) bool { return false }
