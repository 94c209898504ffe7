//go:build !linux

package disk

// ReadBirthTime returns zero. Copies preserve that time on macOS, and Info.Changed has it on Windows.
func ReadBirthTime(FS, string) int64 { return 0 }

// HasWriter returns false. macOS has no leases for programs, and on Windows a copy locks its target.
func HasWriter(FS, string) bool { return false }
