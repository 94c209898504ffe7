package changelog

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"pollen/internal/platform/parallel"
)

const (
	// maxReadCount limits the entries that are read at once.
	maxReadCount = 16
	// PollsPerReload is how many polls with Load a reader makes for each Reload.
	PollsPerReload = 10
)

// Load returns the chain in storage, or nil if it has none. The result has every entry whose Append returned
// before the call, and a missing entry before the last one is an error.
//
// With known, an earlier result for storage, it is a poll of one read, which takes no notice of lost entries. A writer must use Reload.
func Load(ctx context.Context, storage Storage, operatorKey ed25519.PublicKey, known *Chain) (*Chain, error) {
	reader := storageReader{storage, operatorKey}
	chain, err := reader.readChain(ctx, known)
	if err != nil || known != nil {
		return chain, err
	}
	requiredCount, err := reader.countEntries(ctx, chain)
	if err != nil {
		return nil, err
	}
	return reader.requireEntries(ctx, chain, requiredCount)
}

// Reload has the result of Load without known, but reads only the last entry of known again unless storage has lost that.
func Reload(ctx context.Context, storage Storage, operatorKey ed25519.PublicKey, known *Chain) (chain *Chain, err error) {
	if known == nil {
		return Load(ctx, storage, operatorKey, nil)
	}
	var reads errgroup.Group
	var hasHead bool
	var requiredCount uint32
	reader := storageReader{storage, operatorKey}
	reads.Go(func() (err error) { hasHead, err = HasHead(ctx, storage, known); return err })
	reads.Go(func() (err error) { requiredCount, err = reader.countEntries(ctx, known); return err })
	reads.Go(func() (err error) { chain, err = reader.readChain(ctx, known); return err })
	if err = reads.Wait(); err == nil && hasHead {
		chain, err = reader.requireEntries(ctx, chain, requiredCount)
	}
	if errors.Is(err, ErrInvalid) || err == nil && !hasHead { // The storage may have another branch, or a summary of the entries that it lacks.
		return Load(ctx, storage, operatorKey, nil)
	}
	return chain, err
}

// HasHead reports whether storage has the last entry of chain. If not, it has lost entries or holds another branch, and nothing may be appended to chain there.
func HasHead(ctx context.Context, storage Storage, chain *Chain) (bool, error) {
	head := chain.getHeadEntry()
	stored, err := storage.Read(ctx, formatEntryName(head.Header.Position.Index), MaxEntrySize)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return bytes.Equal(stored, head.encoded), err
}

type storageReader struct {
	storage     Storage
	operatorKey ed25519.PublicKey
}

// getNextIndex returns the index of the entry that is to follow c, which may be nil.
func (c *Chain) getNextIndex() uint32 {
	if c == nil {
		return 0
	}
	return c.Head().Position.Index + 1
}

// countEntries returns the index after the last entry in the storage, or 0 if no entry follows known.
func (r storageReader) countEntries(ctx context.Context, known *Chain) (uint32, error) {
	names, err := r.storage.ListAfter(ctx, entryDirectory, formatEntryName(known.Head().Position.Index))
	for _, name := range slices.Backward(names) {
		if index, isEntry := parseEntryName(name); isEntry {
			return index + 1, err
		}
	}
	return 0, err
}

// requireEntries returns chain, extended to the requiredCount entries that countEntries has found. Those may have been created since chain was read.
func (r storageReader) requireEntries(ctx context.Context, chain *Chain, requiredCount uint32) (_ *Chain, err error) {
	if chain.getNextIndex() < requiredCount {
		chain, err = r.readChain(ctx, chain)
	}
	if err == nil && chain.getNextIndex() < requiredCount {
		return nil, fmt.Errorf("%w: %s is missing from %v, which has %s", ErrInvalid, formatEntryName(chain.getNextIndex()), r.storage, formatEntryName(requiredCount-1))
	}
	return chain, err
}

// readChain reads from known, or from the newest snapshot if that is nil, up to the first absent entry.
func (r storageReader) readChain(ctx context.Context, known *Chain) (*Chain, error) {
	// A poll of known takes one read. After a snapshot, more at once also show a gap.
	for chain, readCount := known, 1; ; readCount = maxReadCount {
		var err error
		if chain != nil {
			var isComplete bool
			if chain, isComplete, err = r.readChanges(ctx, chain, readCount); err != nil || isComplete {
				return chain, err
			}
		}
		newer, err := r.readNewestSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		if chain == nil && newer == nil {
			return newer, nil
		}
		if chain != nil && newer.Head().Position.Index <= chain.Head().Position.Index {
			return nil, fmt.Errorf("%w: the snapshot of entry %d is missing from %v", ErrInvalid, chain.Head().Position.Index+1, r.storage)
		}
		if chain, err = r.skipToSummary(ctx, newer); err != nil {
			return nil, err
		}
	}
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
