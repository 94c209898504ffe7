package disk

import (
	"io/fs"
	"time"
)

// On Windows a scanner, an indexer or a backup program that has a file open keeps it from being written or replaced.
const (
	sharingTimeout       = 2 * time.Second
	sharingRetryInterval = 20 * time.Millisecond
)

// retryWhileShared repeats call for up to sharingTimeout while IsSharingViolation holds for its error. It is for
// Pollen's own state files, which no other program keeps open for long.
func retryWhileShared(call func() error) error {
	err := call()
	if !IsSharingViolation(err) {
		return err
	}
	for deadline := time.Now().Add(sharingTimeout); IsSharingViolation(err) && time.Now().Before(deadline); err = call() {
		time.Sleep(sharingRetryInterval)
	}
	return err
}

// OpenStateFile is FS.OpenFile, but waits for up to sharingTimeout while another program has the file open.
func OpenStateFile(fileSystem FS, path string, flag int, permissions fs.FileMode) (file File, err error) {
	err = retryWhileShared(func() (err error) {
		file, err = fileSystem.OpenFile(path, flag, permissions)
		return err
	})
	return file, err
}
