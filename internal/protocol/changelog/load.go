package changelog

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"pollen/internal/platform/parallel"
)

// maxReadCount limits the entries that are read at once.
const maxReadCount = 16

// Load returns the chain in storage, or nil if it has none. The result has every entry whose Append returned
// before the call. known, which may be nil, is an earlier result for storage, and is not read again.
func Load(ctx context.Context, storage Storage, operatorKey ed25519.PublicKey, known *Chain) (*Chain, error) {
	reader := storageReader{storage, operatorKey}
	// A poll of known takes one read. After a snapshot, more at once also show a gap.
	for chain, readCount := known, 1; ; readCount = maxReadCount {
		var err error
		if chain != nil {
			var isComplete bool
			if chain, isComplete, err = reader.readChanges(ctx, chain, readCount); err != nil || isComplete {
				return chain, err
			}
		}
		newer, err := reader.readNewestSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		if chain == nil && newer == nil {
			return newer, nil
		}
		if chain != nil && newer.Head().Position.Index <= chain.Head().Position.Index {
			return nil, fmt.Errorf("%w: the snapshot of entry %d is missing from %v", ErrInvalid, chain.Head().Position.Index+1, storage)
		}
		if chain, err = reader.skipToSummary(ctx, newer); err != nil {
			return nil, err
		}
	}
}

type storageReader struct {
	storage     Storage
	operatorKey ed25519.PublicKey
}

// readEntry returns fs.ErrNotExist for an absent entry.
func (r storageReader) readEntry(ctx context.Context, index uint32) (*entry, error) {
	encoded, err := r.storage.Read(ctx, formatEntryName(index), MaxEntrySize)
	if err != nil {
		return nil, err
	}
	decoded, err := decodeEntry(r.operatorKey, encoded)
	if err == nil && decoded.Header.Position.Index != index {
		err = fmt.Errorf("%w: it has index %d", ErrInvalid, decoded.Header.Position.Index)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s in %v: %w", formatEntryName(index), r.storage, err)
	}
	return decoded, nil
}

// readChanges extends chain up to the last entry or, if isComplete is false, up to the next snapshot. It first reads readCount entries at once.
func (r storageReader) readChanges(ctx context.Context, chain *Chain, readCount int) (_ *Chain, isComplete bool, err error) {
	for ; ; readCount = min(4*readCount, maxReadCount) {
		entries, first := make([]*entry, readCount), chain.Head().Position.Index+1
		err := parallel.Run(readCount, readCount, func(_, offset int) (err error) {
			if entries[offset], err = r.readEntry(ctx, first+uint32(offset)); errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return nil, false, err
		}
		end := slices.IndexFunc(entries, func(read *entry) bool { return read == nil || read.Snapshot != nil })
		if end < 0 {
			end = readCount
		}
		if chain, err = chain.extend(entries[:end]...); err != nil {
			return nil, false, fmt.Errorf("read %v: %w", r.storage, err)
		}
		if end == readCount {
			continue
		}
		if entries[end] != nil || !slices.ContainsFunc(entries[end:], func(read *entry) bool { return read != nil }) {
			return chain, entries[end] == nil, nil
		}
		// A later entry exists, so this one was created during the reads, or is lost.
		if _, err := r.readEntry(ctx, first+uint32(end)); errors.Is(err, fs.ErrNotExist) {
			return nil, false, fmt.Errorf("%w: %s is missing from %v", ErrInvalid, formatEntryName(first+uint32(end)), r.storage)
		}
	}
}

// readNewestSnapshot returns the chain that ends with the last snapshot, or nil for an empty log.
func (r storageReader) readNewestSnapshot(ctx context.Context) (chain *Chain, err error) {
	var previousNames []string
	for isRetry := false; ; isRetry = true {
		names, err := r.storage.List(ctx, snapshotDirectory)
		if err != nil {
			return nil, err
		}
		if chain, err = r.readListedSnapshot(ctx, names); !errors.Is(err, fs.ErrNotExist) {
			return chain, err
		}
		// A writer may have replaced the snapshot, or started the log, since the listing.
		if _, err := r.readEntry(ctx, 0); errors.Is(err, fs.ErrNotExist) {
			return nil, ctx.Err()
		} else if err != nil {
			return nil, err
		}
		if isRetry && slices.Equal(names, previousNames) {
			return nil, fmt.Errorf("%w: %v has entries but no snapshot", ErrInvalid, r.storage)
		}
		previousNames = names
	}
}

// readListedSnapshot skips the snapshots of writers that did not create their entry. It returns fs.ErrNotExist if none is left.
func (r storageReader) readListedSnapshot(ctx context.Context, names []string) (*Chain, error) {
	for _, name := range slices.Backward(names) {
		index, isSnapshot := parseSnapshotName(name)
		if !isSnapshot {
			continue
		}
		owner, err := r.readEntry(ctx, index)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if owner.Snapshot == nil || formatSnapshotName(owner) != name {
			continue
		}
		encoded, err := r.storage.Read(ctx, name, MaxSnapshotSize)
		if err != nil {
			return nil, err
		}
		chain, err := newChain(r.operatorKey, owner, encoded)
		if err != nil {
			return nil, fmt.Errorf("read %s in %v: %w", name, r.storage, err)
		}
		return chain, nil
	}
	return nil, fs.ErrNotExist
}
