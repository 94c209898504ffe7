package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog"
)

// bucketCheckpointFileName has a checkpoint without a file ID, because any copy of a directory may write to its bucket.
const (
	bucketCheckpointFileName = "bucket.checkpoint"
	maxBucketCheckpointSize  = 1 << 10
)

// checkBucketKeptEntries returns an error if neither the bucket nor a server has the last entry that this directory has signed.
func (d *Directory) checkBucketKeptEntries() error {
	path := d.getPath(PrivateDirectoryName, bucketCheckpointFileName)
	encoded, err := disk.ReadFile(disk.OS{}, path, maxBucketCheckpointSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var saved checkpoint
	if err == nil {
		err = cbor.Unmarshal(encoded, &saved)
	}
	if err == nil && saved.FormatVersion != checkpointFormatVersion {
		err = fmt.Errorf("format version is %d, expected %d", saved.FormatVersion, checkpointFormatVersion)
	}
	if err != nil {
		return fmt.Errorf("%s is damaged; \"pollen recover\" replaces it: %w", path, err)
	}
	if slices.ContainsFunc(d.Log.ListBranches(), func(branch *changelog.Chain) bool { return branch.Contains(saved.Entry.ID) }) {
		return nil
	}
	return fmt.Errorf("%v has lost entry %v, which this directory has signed, so signing could reuse a number or undo a revocation; start the servers, and run \"pollen recover %s\"",
		d.storage, saved.Entry.Position, d.Path)
}
