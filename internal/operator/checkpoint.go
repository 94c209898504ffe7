package operator

import (
	"errors"
	"fmt"
	"os"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
)

const checkpointFormatVersion = 1

// checkpoint is the last catalog that this directory signed. Its file ends with
// that file's own disk.ReadFileID, which no copy shares. So readCheckpoint detects
// a restored backup without asking any other node.
type checkpoint struct {
	FormatVersion int    `cbor:"1,keyasint"`
	Catalog       []byte `cbor:"2,keyasint"`
}

// writeCheckpoint appends the ID after the rename, which changes it on FAT.
func (d *Directory) writeCheckpoint(signed *catalog.Catalog) error {
	path := d.getPath(PrivateDirectoryName, checkpointFileName)
	encoded, err := cbor.Marshal(checkpoint{checkpointFormatVersion, signed.Signed()})
	if err != nil {
		return fmt.Errorf("encode checkpoint: %w", err)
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

// AdoptCheckpoint adds to Catalogs the change of a command that was interrupted after it had signed.
// The next signature includes that change, so a command must plan with it.
func (d *Directory) AdoptCheckpoint() {
	if lastSigned, _, err := d.readCheckpoint(); err == nil { // checkNewestLocked reports a failure.
		d.Catalogs.Add(lastSigned)
	}
}

// readCheckpoint gives fs.ErrNotExist for a directory from a release without
// checkpoints. A file without an ID is from an interrupted command, not a copy.
func (d *Directory) readCheckpoint() (signed *catalog.Catalog, isCopy bool, err error) {
	path := d.getPath(PrivateDirectoryName, checkpointFileName)
	encoded, err := disk.ReadFile(disk.OS{}, path, 2*catalog.MaxSize)
	if err != nil {
		return nil, false, err
	}
	var saved checkpoint
	savedID, err := cbor.UnmarshalFirst(encoded, &saved)
	if err == nil && saved.FormatVersion != checkpointFormatVersion {
		err = fmt.Errorf("format version is %d, expected %d", saved.FormatVersion, checkpointFormatVersion)
	}
	if err == nil {
		signed, err = d.Catalogs.Decode(saved.Catalog)
	}
	if err != nil {
		return nil, false, fmt.Errorf("%s is damaged; \"pollen recover\" replaces it: %w", path, err)
	}
	isOriginal, err := disk.HasFileID(path, string(savedID))
	return signed, len(savedID) > 0 && !isOriginal, err
}
