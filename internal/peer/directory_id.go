package peer

import (
	"encoding/json"
	"math/rand/v2"
	"path/filepath"

	"pollen/internal/platform/disk"
)

const (
	directoryIDFileName    = "directory-id.json"
	directoryIDFileVersion = 1
	maxDirectoryIDFileSize = 4 << 10
)

type directoryIDFile struct {
	Format int    `json:"format"`
	ID     uint64 `json:"id"`
	// FileID is that of the file itself, and differs for a copy.
	FileID string `json:"file_id"`
}

// loadDirectoryID returns wire.Report.DirectoryID. A copy of stateDirectory gets a new one, because the original
// may still have the files. It is 0 after an error, and on a file system that cannot identify a copy.
func loadDirectoryID(fileSystem disk.FS, stateDirectory string) (uint64, error) {
	path := filepath.Join(stateDirectory, directoryIDFileName)
	var file directoryIDFile
	data, err := disk.ReadFile(fileSystem, path, maxDirectoryIDFileSize)
	if err == nil && json.Unmarshal(data, &file) == nil && file.Format == directoryIDFileVersion {
		if isOriginal, err := disk.HasFileID(path, file.FileID); err == nil && isOriginal {
			return file.ID, nil
		}
	}
	file = directoryIDFile{Format: directoryIDFileVersion, ID: rand.Uint64()}
	if file.FileID, err = disk.ReadReplacementID(fileSystem, path, 0o600); err != nil || file.FileID == "" {
		return 0, err
	}
	if data, err = json.Marshal(file); err == nil {
		err = disk.ReplaceFile(fileSystem, path, data, 0o600)
	}
	if err != nil {
		return 0, err
	}
	return file.ID, nil
}
