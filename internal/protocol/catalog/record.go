package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
)

const (
	recordFileName      = "catalogs"
	recordFormatVersion = 1
	maxRecordSize       = (2 + maxOrphanCount) * MaxSize
)

// record is the stored form of a server's Holder.
type record struct {
	FormatVersion int      `cbor:"1,keyasint"`
	Catalogs      [][]byte `cbor:"2,keyasint"`
	ReleasedKeys  []byte   `cbor:"3,keyasint,omitempty"`
}

// SaveRecord durably writes the held catalogs and released keys to stateDirectory.
func (h *Holder) SaveRecord(fileSystem disk.FS, stateDirectory string) error {
	saved := record{FormatVersion: recordFormatVersion, ReleasedKeys: h.ReleasedKeys().Signed()}
	for _, held := range h.List() {
		saved.Catalogs = append(saved.Catalogs, held.signed)
	}
	encoded, err := cbor.Marshal(saved)
	if err != nil {
		return fmt.Errorf("encode catalog record: %w", err)
	}
	return disk.ReplaceFile(fileSystem, filepath.Join(stateDirectory, recordFileName), encoded, 0o644)
}

// LoadRecord accepts the catalogs that SaveRecord wrote to stateDirectory, if any.
func (h *Holder) LoadRecord(fileSystem disk.FS, stateDirectory string) error {
	path := filepath.Join(stateDirectory, recordFileName)
	encoded, err := disk.ReadFile(fileSystem, path, maxRecordSize)
	if err == nil {
		err = h.acceptRecord(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load %s: %w", path, err)
	}
	return nil
}

func (h *Holder) acceptRecord(encoded []byte) error {
	var saved record
	if err := cbor.Unmarshal(encoded, &saved); err != nil {
		return err
	}
	if saved.FormatVersion != recordFormatVersion {
		return fmt.Errorf("format version is %d, expected %d", saved.FormatVersion, recordFormatVersion)
	}
	for _, signed := range saved.Catalogs {
		if _, err := h.Accept(signed); err != nil {
			return err
		}
	}
	return h.AcceptReleasedKeys(saved.ReleasedKeys)
}
