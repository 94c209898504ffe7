//go:build !linux

package disk

// OpenVolume returns nil. On macOS and Windows, WriteBack already lets the files of a commit share one flush.
func OpenVolume(FS, string) Volume { return nil }
