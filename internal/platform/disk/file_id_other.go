//go:build !linux

package disk

// HasFileID reports whether the file at path is the one for which ReadFileID returned savedID.
func HasFileID(path, savedID string) (bool, error) {
	current, err := ReadFileID(path)
	return current == savedID, err
}

// ReadMountedFileID returns no value, because this system cannot tell a file from that on an image of its disk.
func ReadMountedFileID(string) string { return "" }
