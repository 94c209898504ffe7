package layout

import (
	"errors"
	"fmt"
	"path/filepath"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/embargo"
)

const (
	keysFileName = "embargo-keys"
	keysMagic    = "pollen keys 1\n"
	keysFormat   = 1
)

// GetKeysPath returns the path of the pack's released embargo keys.
func (l Location) GetKeysPath() string { return filepath.Join(l.GetPackDirectory(), keysFileName) }

// ReadEmbargoKeys returns the keys with which every table of the pack is decoded. A damaged key
// belongs to no file, and store.addEmbargoKeys then stores the right one again.
func (l Location) ReadEmbargoKeys() (keys []embargo.Key, err error) {
	data, err := disk.ReadFile(l, l.GetKeysPath(), embargo.MaxKeySetSize)
	var format int
	if _, scanErr := fmt.Sscanf(string(data), "pollen keys %d\n", &format); scanErr == nil && format > keysFormat {
		return nil, fmt.Errorf("%s has format %d, expected %d; use the release of Pollen that wrote it", l.GetKeysPath(), format, keysFormat)
	}
	for data = data[min(len(data), len(keysMagic)):]; len(data) >= embargo.KeySize; data = data[embargo.KeySize:] {
		keys = append(keys, embargo.Key(data))
	}
	if errors.Is(err, disk.ErrTooLarge) {
		return nil, nil
	}
	return keys, fileio.IgnoreNotExist(err)
}

// WriteEmbargoKeys durably replaces the keys, and evicts the layouts that were decoded without them.
func (l Location) WriteEmbargoKeys(keys []embargo.Key) error {
	data := []byte(keysMagic)
	for _, key := range keys {
		data = append(data, key[:]...)
	}
	l.Cache.clearLayouts()
	return space.WriteWithReserve(l, l.StateDirectory, func() error { return disk.ReplaceFile(l, l.GetKeysPath(), data, 0o600) })
}
