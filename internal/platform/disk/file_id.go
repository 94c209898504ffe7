package disk

import (
	"io/fs"
	"os"
)

// ReadReplacementID returns the ReadFileID that path has after the next ReplaceFile, so that the file can
// contain its own ID. It creates that call's temporary file. The ID is empty unless fileSystem is OS.
func ReadReplacementID(fileSystem FS, path string, permissions fs.FileMode) (string, error) {
	if _, hasFileIDs := fileSystem.(OS); !hasFileIDs {
		return "", nil
	}
	if err := os.WriteFile(path+".tmp", nil, permissions); err != nil {
		return "", err
	}
	return ReadFileID(path + ".tmp")
}
