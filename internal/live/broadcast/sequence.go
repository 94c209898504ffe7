package broadcast

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/disk"
)

const (
	sequenceFileName   = "sequence"
	sequenceFileFormat = "pollen feed 1\nnext %d\n"
	// epochOrigin is 2025-01-01 in Unix time. Counting from it keeps the HLS media
	// sequence within the 31 bits that some players allow.
	epochOrigin = 1_735_689_600
)

// chooseEpoch returns a number above every sequence number used before. The saved
// number guarantees that whatever the wall clock says; the wall clock does so for a
// feed that has moved to another machine.
func chooseEpoch(fileSystem disk.FS, stateDirectory string, now time.Time) (uint64, error) {
	var saved uint64
	path := filepath.Join(stateDirectory, sequenceFileName)
	text, err := disk.ReadFile(fileSystem, path, 64)
	if err == nil {
		if _, err := fmt.Sscanf(string(text), sequenceFileFormat, &saved); err != nil || saved > live.MaxSequence/2 {
			return 0, fmt.Errorf("%s is damaged; check the system clock and delete the file", path)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	return max(saved, uint64(max(1, now.Unix()-epochOrigin))), nil
}

func saveNextSequence(fileSystem disk.FS, stateDirectory string, sequence uint64) error {
	return disk.ReplaceFile(fileSystem, filepath.Join(stateDirectory, sequenceFileName), fmt.Appendf(nil, sequenceFileFormat, sequence), 0o600)
}
