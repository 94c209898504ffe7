//go:build !linux

package disk

// HasWriter returns false. macOS has no leases for programs, and on Windows a copy locks its target.
func HasWriter(FS, string) bool { return false }
