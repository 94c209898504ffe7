package changelog

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"pollen/internal/platform/wait"
)

// A write with an unknown outcome is repeated up to maxCreateCount times in all, createRetryInterval apart.
const (
	maxCreateCount      = 3
	createRetryInterval = 500 * time.Millisecond
)

// ErrConflict reports that another writer has created the entry first. Load the chain again, and repeat the command on it.
var ErrConflict = errors.New("another writer has extended the change log")

// Append signs draft, whose parent is the chain in storage, and stores it. After any error but
// ErrUnknownOutcome, the entry is not in the log. After a snapshot it tries DeleteOldSnapshots.
func Append(ctx context.Context, storage Storage, keys *Keys, draft *Draft) (*Chain, error) {
	chain, err := draft.Sign(keys)
	if err != nil {
		return nil, err
	}
	if err := storeEntry(ctx, storage, chain, chain.getHeadEntry()); err != nil {
		return nil, err
	}
	if draft.summary != nil {
		deleteOldHints(ctx, storage, draft.Position.Index)
	}
	return chain, nil
}

// FastForward stores the entries by which longer continues stored, the chain in storage. It reports false, and
// stores nothing, if longer lacks some of those or is of another branch: Draft.Merge then takes it in.
func FastForward(ctx context.Context, storage Storage, stored, longer *Chain) (bool, error) {
	sharedCount := longer.countSharedEntries(stored)
	if first := longer.entries[0]; sharedCount == 0 {
		isStart := stored == nil && first.Header.Position.Index == 0
		if !isStart && (stored == nil || stored.getHeadEntry().checkSuccessor(first) != nil) {
			return false, nil
		}
	}
	missing := longer.entries[sharedCount:]
	for offset, added := range missing { // In a gap, another writer could create an entry.
		if added.Header.Position.Index != stored.getNextIndex()+uint32(offset) {
			return false, nil
		}
	}
	for _, added := range missing {
		if err := storeEntry(ctx, storage, longer, added); err != nil {
			return false, err
		}
	}
	return true, nil
}

// Transfer stores the log of source in target, which must be empty or hold an earlier Transfer. No other writer may use target.
func Transfer(ctx context.Context, source, target Storage, operatorKey ed25519.PublicKey) error {
	chain, err := Load(ctx, source, operatorKey, nil)
	if err != nil || chain == nil {
		return err
	}
	stored, err := Load(ctx, target, operatorKey, nil)
	if err != nil {
		return err
	}
	sharedCount := chain.countSharedEntries(stored)
	if !chain.Includes(stored) {
		return fmt.Errorf("%v already has another change log, which ends with entry %v", target, stored.Head().Position)
	}
	for _, added := range chain.entries[sharedCount:] {
		if err := storeEntry(ctx, target, chain, added); err != nil {
			return err
		}
	}
	// Entry 0 tells a log that has lost its snapshot from an empty one.
	first, err := source.Read(ctx, formatEntryName(0), MaxEntrySize)
	if errors.Is(err, fs.ErrNotExist) { // An earlier Repair had no copy of it.
		return nil
	} else if err != nil {
		return err
	}
	return createObject(ctx, target, formatEntryName(0), first)
}

// storeEntry stores added, one of the entries of chain.
func storeEntry(ctx context.Context, storage Storage, chain *Chain, added *entry) error {
	if added.Snapshot != nil {
		if err := createObject(ctx, storage, formatSnapshotName(added), chain.snapshot.encoded); err != nil {
			//nolint:errorlint // Without its entry the snapshot has no effect, so the outcome is known.
			return fmt.Errorf("store the snapshot of entry %v, so nothing was changed: %v", added.Header.Position, err)
		}
	}
	if added.Summary != nil {
		if err := createObject(ctx, storage, formatHintName(added.Header.Position.Index), nil); err != nil {
			//nolint:errorlint // Without its entry the hint has no effect, so the outcome is known.
			return fmt.Errorf("store the hint of summary %v, so nothing was changed: %v", added.Header.Position, err)
		}
	}
	err := createObject(ctx, storage, formatEntryName(added.Header.Position.Index), added.encoded)
	if added.Snapshot != nil && err == nil {
		_ = DeleteOldSnapshots(ctx, storage, chain) // The next snapshot repeats it.
	} else if added.Snapshot != nil && errors.Is(err, ErrConflict) {
		_ = storage.Delete(ctx, formatSnapshotName(added)) // So does it for this one.
	}
	if err != nil {
		return fmt.Errorf("store entry %v: %w", added.Header.Position, err)
	}
	return nil
}

// createObject returns nil if name has data, and ErrConflict if it has other data. An absent name
// does not resolve a write without an answer, which may still arrive, so that write is repeated until the name exists.
func createObject(ctx context.Context, storage Storage, name string, data []byte) error {
	isUnknown := false
	for attemptCount := 1; ; attemptCount++ {
		err := storage.Create(ctx, name, data)
		isUnknown = isUnknown || errors.Is(err, ErrUnknownOutcome)
		if exists := errors.Is(err, fs.ErrExist); exists || err != nil && isUnknown {
			existing, readErr := storage.Read(ctx, name, MaxSnapshotSize)
			if readErr == nil && !bytes.Equal(existing, data) {
				return ErrConflict
			}
			if exists { // Only then is it known to be durable.
				err = readErr
			}
		}
		if err == nil || !isUnknown {
			return err
		}
		if attemptCount == maxCreateCount || !wait.Sleep(ctx, createRetryInterval) {
			if errors.Is(err, ErrUnknownOutcome) {
				return err
			}
			return fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
		}
	}
}

// DeleteOldSnapshots deletes the snapshots that precede that of chain, which is in storage. Once it
// has returned nil, storage has no personal data from before that snapshot.
func DeleteOldSnapshots(ctx context.Context, storage Storage, chain *Chain) error {
	names, err := storage.List(ctx, snapshotDirectory)
	owner := chain.entries[0]
	for _, name := range names {
		if index, isSnapshot := parseSnapshotName(name); isSnapshot && index <= owner.Header.Position.Index && name != formatSnapshotName(owner) {
			err = errors.Join(err, storage.Delete(ctx, name))
		}
	}
	if err != nil {
		return fmt.Errorf("delete the snapshots before entry %v: %w", owner.Header.Position, err)
	}
	return nil
}
