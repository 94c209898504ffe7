package changelog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"pollen/internal/platform/parallel"
)

// Repair stores each object of chain that storage lacks or has in a damaged form. It changes nothing,
// and returns ErrConflict, if storage has a valid entry of another branch at the index of one of chain.
func Repair(ctx context.Context, storage Storage, chain *Chain) error {
	reader, isIntact := storageReader{storage, chain.operatorKey}, make([]bool, len(chain.entries))
	damagedNames := make([]string, len(chain.entries))
	err := parallel.Run(maxReadCount, len(chain.entries), func(_, offset int) error {
		expected := chain.entries[offset]
		switch stored, err := reader.readEntry(ctx, expected.Header.Position.Index); {
		case errors.Is(err, ErrInvalid):
			damagedNames[offset] = formatEntryName(expected.Header.Position.Index)
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case stored.hash != expected.hash:
			return fmt.Errorf("%v has another entry %v: %w", storage, expected.Header.Position, ErrConflict)
		default:
			isIntact[offset] = expected.Snapshot == nil && expected.Summary == nil // Each of those has a second object.
		}
		return nil
	})
	if err != nil {
		return err
	}
	snapshotName := formatSnapshotName(chain.entries[0])
	if stored, err := storage.Read(ctx, snapshotName, MaxSnapshotSize); err == nil && !bytes.Equal(stored, chain.snapshot.encoded) {
		damagedNames = append(damagedNames, snapshotName)
	}
	for _, name := range slices.DeleteFunc(damagedNames, func(name string) bool { return name == "" }) {
		if err := storage.Delete(ctx, name); err != nil {
			return err
		}
	}
	for offset, missing := range chain.entries {
		if isIntact[offset] {
			continue
		}
		if err := storeEntry(ctx, storage, chain, missing); err != nil {
			return err
		}
	}
	return nil
}
