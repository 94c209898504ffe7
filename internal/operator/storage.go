package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/textfile"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/changelog/bucket"
)

// BucketFileName, if an operator directory has it, says which bucket holds the change log. It may have credentials.
const BucketFileName = "bucket.toml"

const (
	logDirectoryName  = "log"
	maxBucketFileSize = 64 << 10
)

// OpenStorage returns the storage of the change log of the operator directory at path: the bucket that
// it names, or else a changelog.Directory inside it. It sends no request.
func OpenStorage(path string) (changelog.Storage, error) {
	location, err := readBucketFile(path)
	if err != nil {
		return nil, err
	}
	if location == nil {
		return newLocalStorage(path), nil
	}
	storage, err := bucket.New(*location)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(path, BucketFileName), err)
	}
	return storage, nil
}

// newLocalStorage returns the storage inside the operator directory at path.
func newLocalStorage(path string) changelog.Directory {
	return changelog.Directory{FS: disk.OS{}, Path: filepath.Join(path, logDirectoryName), SuccessorPath: filepath.Join(path, BucketFileName)}
}

// checkNotMoved returns an error if another process has moved the log to a bucket since d was opened.
func (d *Directory) checkNotMoved() error {
	if local, isLocal := d.storage.(changelog.Directory); isLocal && local.CheckNotMoved() != nil {
		return fmt.Errorf("%w while this process ran; start it again", changelog.ErrMoved)
	}
	return nil
}

// readBucketFile returns nil if the operator directory at path has no BucketFileName.
func readBucketFile(path string) (location *bucket.Config, err error) {
	bucketPath := filepath.Join(path, BucketFileName)
	text, err := textfile.ReadFile(bucketPath, maxBucketFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return location, nil
	}
	if location = new(bucket.Config); err == nil {
		_, err = textfile.DecodeDocument(bucketPath, text, location)
	}
	return location, err
}
