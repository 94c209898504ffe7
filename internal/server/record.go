package server

import (
	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
)

const (
	recordFormatVersion = 1
	maxRecordSize       = 1 << 20
)

// versionedRecord is a file in a state directory without which the server can run.
type versionedRecord[T any] struct {
	FormatVersion int `cbor:"1,keyasint"`
	Value         T   `cbor:"2,keyasint"`
}

// loadRecord returns the zero value for a file that is missing, damaged or of another version.
func loadRecord[T any](fileSystem disk.FS, path string) (value T) {
	var record versionedRecord[T]
	if encoded, err := disk.ReadFile(fileSystem, path, maxRecordSize); err != nil || cbor.Unmarshal(encoded, &record) != nil || record.FormatVersion != recordFormatVersion {
		return value
	}
	return record.Value
}

func storeRecord[T any](fileSystem disk.FS, path string, value T) error {
	encoded, err := cbor.Marshal(versionedRecord[T]{recordFormatVersion, value})
	if err != nil {
		return err
	}
	return disk.ReplaceFile(fileSystem, path, encoded, 0o644)
}
