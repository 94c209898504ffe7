package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"pollen/internal/operator/config"
	"pollen/internal/platform/disk"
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
	bucketPath := filepath.Join(path, BucketFileName)
	text, err := config.ReadTextFile(bucketPath, maxBucketFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return changelog.Directory{FS: disk.OS{}, Path: filepath.Join(path, logDirectoryName)}, nil
	}
	if err != nil {
		return nil, err
	}
	var location bucket.Config
	if _, err := config.DecodeDocument(bucketPath, text, &location); err != nil {
		return nil, err
	}
	storage, err := bucket.New(location)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", bucketPath, err)
	}
	return storage, nil
}
