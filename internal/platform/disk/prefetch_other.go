//go:build !linux

package disk

// SupportsPrefetch reports whether Prefetch has an effect on this system.
const SupportsPrefetch = false

// Prefetch does nothing.
func Prefetch(File, int64, int64) {}
