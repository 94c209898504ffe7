package changelog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"pollen/internal/platform/parallel"
)

const (
	// A summary is due after this many changes or bytes of delegates.
	summaryChangeCount = 64
	summaryChangesSize = 1 << 20
	// maxSummarizedSize limits the entries that one summary replaces, in bytes.
	maxSummarizedSize = 4 << 20
	// hintDirectory has an empty object for the newest summary, by which Load skips the entries that are replaced.
	hintDirectory = "summaries"
)

// summary marks a delegate's change that replaces the last changes of delegates in a chain, and adds nothing to them. A delegate can
// write no snapshot, so this keeps a chain short. The payload must give the same state after any part of the replaced changes.
type summary struct {
	// Base is the hash of the last entry that stays.
	Base Hash `cbor:"1,keyasint"`
	// KeptIndexes has the indexes of the changes that stay.
	KeptIndexes []uint32 `cbor:"2,keyasint,omitempty"`
	ReplacedIDs idList   `cbor:"3,keyasint"`
}

// findSummaryStart returns the index in c.entries from which a summary is due, or 0. Like a binary
// counter, it includes an earlier summary only if that is not much larger, so each change is rewritten a few times.
// It leaves overheadSize bytes of each summary out of that comparison.
func (c *Chain) findSummaryStart(overheadSize int) int {
	start, size := len(c.entries), 0
	for ; c.entries[start-1].Header.Delegate != nil; start-- {
		previous := c.entries[start-1]
		isDue := len(c.entries)-start >= summaryChangeCount || size >= summaryChangesSize
		previousSize := len(previous.encoded)
		if previous.Summary != nil {
			previousSize = max(previousSize-overheadSize, len(previous.Summary.ReplacedIDs)+len(previous.Sealed.Personal))
		}
		if size+previousSize > maxSummarizedSize || previous.Summary != nil && (!isDue || previousSize > 2*size) {
			break
		}
		size += previousSize
	}
	if count := len(c.entries) - start; count < summaryChangeCount && (size < summaryChangesSize || count < 2) {
		return 0
	}
	return start
}

// NeedsSummary reports whether a delegate should append a summary.
func (c *Chain) NeedsSummary() bool { return c != nil && c.findSummaryStart(0) > 0 }

// NewSummary returns nil unless a summary is due. The caller sets the draft's Payload to the effect of replaced.
// overheadSize is how many bytes of the public part each summary repeats, however little it replaces.
func (c *Chain) NewSummary(keys *Keys, overheadSize int) (draft *Draft, replaced []Record, err error) {
	start := c.findSummaryStart(overheadSize)
	if start == 0 {
		return draft, replaced, nil
	}
	if replaced, err = c.openEntries(keys, c.entries[start:]); err != nil {
		return nil, nil, err
	}
	draft = c.NewDraft()
	draft.summary = &summary{Base: c.entries[start-1].hash, ReplacedIDs: newIDList(appendEntryIDs(nil, c.entries[start:]))}
	for _, kept := range c.entries[1:start] {
		draft.summary.KeptIndexes = append(draft.summary.KeptIndexes, kept.Header.Position.Index)
	}
	return draft, replaced, nil
}

// removeSummarized returns entries up to the base of added, which is a summary.
func removeSummarized(entries []*entry, added *entry) ([]*entry, error) {
	baseIndex := slices.IndexFunc(entries, func(held *entry) bool { return held.hash == added.Summary.Base })
	isKept := func(held *entry) bool {
		return held.Header.Delegate == nil || !added.Summary.ReplacedIDs.contains(held.Header.ID)
	}
	isLater := added.Header.Position.Index > entries[len(entries)-1].Header.Position.Index
	if baseIndex < 0 || !isLater || added.Header.Delegate == nil || slices.ContainsFunc(entries[baseIndex+1:], isKept) {
		return nil, fmt.Errorf("%w: summary %v does not replace the end of its chain", ErrInvalid, added.Header.Position)
	}
	return slices.Clip(entries[:baseIndex+1]), entries[baseIndex].checkSigner(added)
}

func formatHintName(index uint32) string { return fmt.Sprintf("%s/%010d", hintDirectory, index) }

// deleteOldHints ignores errors, because the next summary repeats it.
func deleteOldHints(ctx context.Context, storage Storage, index uint32) {
	names, _ := storage.List(ctx, hintDirectory)
	for _, name := range names {
		if name < formatHintName(index) {
			_ = storage.Delete(ctx, name)
		}
	}
}

// skipToSummary returns chain, which has only its snapshot, up to the newest summary that follows that.
func (r storageReader) skipToSummary(ctx context.Context, chain *Chain) (*Chain, error) {
	if len(chain.Head().Delegates) == 0 {
		return chain, nil
	}
	names, err := r.storage.List(ctx, hintDirectory)
	for _, name := range slices.Backward(names) {
		var index uint32
		if _, err := fmt.Sscanf(name, hintDirectory+"/%d", &index); err != nil || index <= chain.Head().Position.Index {
			continue
		}
		// The hint precedes its entry, so its writer may have lost the race. The summary may also follow a newer snapshot.
		if skipped, err := r.readSummarized(ctx, chain, index); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrInvalid) {
			return skipped, err
		}
	}
	return chain, err
}

func (r storageReader) readSummarized(ctx context.Context, chain *Chain, index uint32) (*Chain, error) {
	last, err := r.readEntry(ctx, index)
	if err != nil {
		return nil, err
	}
	if last.Summary == nil || len(last.Summary.KeptIndexes) > MaxChangeCount {
		return nil, fs.ErrNotExist
	}
	entries := make([]*entry, len(last.Summary.KeptIndexes))
	err = parallel.Run(maxReadCount, len(entries), func(_, offset int) (err error) {
		entries[offset], err = r.readEntry(ctx, last.Summary.KeptIndexes[offset])
		return err
	})
	if err != nil {
		return nil, err
	}
	return chain.extend(append(entries, last)...)
}
