package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/migrations/operatorfiles"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
)

const (
	checkpointFileName = "checkpoint"
	// checkpointFormatVersion 1 had a catalog instead of an entry.
	checkpointFormatVersion = 2
)

// ErrCopied reports a directory whose original may have signed more since the copy.
var ErrCopied = errors.New("the operator directory is a copy or a restored backup")

// checkpoint names the last entry that this directory has signed. Its file ends with that file's own
// disk.ReadFileID, which no copy shares. So a restored backup is detected without asking any other node.
type checkpoint struct {
	FormatVersion int             `cbor:"1,keyasint"`
	Entry         changelog.Stamp `cbor:"3,keyasint"`
}

// writeCheckpoint appends the ID after the rename, which changes it on FAT.
func (d *Directory) writeCheckpoint(entry changelog.Stamp) error {
	path := d.getPath(PrivateDirectoryName, checkpointFileName)
	encoded, err := cbor.Marshal(checkpoint{checkpointFormatVersion, entry})
	if err != nil {
		return fmt.Errorf("encode checkpoint: %w", err)
	}
	if !d.isLogLocal() {
		return disk.WriteFile(d.getPath(PrivateDirectoryName, bucketCheckpointFileName), encoded, 0o600)
	}
	defer disk.EmptyOnceReplaced(path)()
	if err := disk.WriteFile(path, encoded, 0o600); err != nil {
		return err
	}
	fileID, err := disk.ReadFileID(path)
	if err != nil {
		return err
	}
	file, err := disk.OS{}.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(disk.WriteAndSync(file, []byte(fileID), int64(len(encoded))), file.Close())
}

// IsCopy reports whether a local log is a copy or a restored backup, or returns fs.ErrNotExist without a checkpoint.
// A checkpoint without a file ID is from an interrupted command, not a copy.
func (d *Directory) IsCopy() (bool, error) {
	if !d.isLogLocal() {
		return false, nil
	}
	path := d.getPath(PrivateDirectoryName, checkpointFileName)
	encoded, err := disk.ReadFile(disk.OS{}, path, 2*catalog.MaxSize)
	if err != nil {
		return false, err
	}
	var saved checkpoint
	savedID, err := cbor.UnmarshalFirst(encoded, &saved)
	if err == nil && saved.FormatVersion > checkpointFormatVersion {
		err = fmt.Errorf("format version is %d, expected at most %d", saved.FormatVersion, checkpointFormatVersion)
	}
	if err != nil {
		return false, fmt.Errorf("%s is damaged; \"pollen recover\" replaces it: %w", path, err)
	}
	isOriginal, err := disk.HasFileID(path, string(savedID))
	lacksEntry := saved.Entry != changelog.Stamp{} && !d.own.Load().Chain.IncludesEntry(saved.Entry)
	return lacksEntry || len(savedID) > 0 && !isOriginal, err
}

// checkOriginal returns an error if the log may have lost its last entries. For a local log it wraps ErrCopied.
func (d *Directory) checkOriginal() error {
	if !d.isLogLocal() {
		return d.checkBucketKeptEntries()
	}
	isCopy, err := d.IsCopy()
	if own := d.own.Load(); errors.Is(err, fs.ErrNotExist) {
		isCopy, err = own.Chain != nil || own.Catalog == nil || operatorfiles.NeedsCheckpoint(own.Catalog), nil
	}
	if err != nil || !isCopy {
		return err
	}
	return fmt.Errorf("%w, so signing could reuse a number or undo a revocation; run \"pollen recover %s\", with --moved if no other copy has signed since",
		ErrCopied, d.Path)
}
