package changelog

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
)

// countingStorage counts reads.
type countingStorage struct {
	Storage
	readCount atomic.Int64
}

func (s *countingStorage) Read(ctx context.Context, name string, sizeLimit int64) ([]byte, error) {
	s.readCount.Add(1)
	return s.Storage.Read(ctx, name, sizeLimit)
}

// writeLongLog stores the longest chain that NeedsSnapshot allows, after ancestorCount entries. Those are never read, so only their IDs exist.
func writeLongLog(t testing.TB, keys *Keys, ancestorCount, stateSize int) (Directory, *Chain) {
	storage := newDirectory(t)
	chain := signText(t, keys, nil, "0", func(draft *Draft) {
		draft.Position.Index, draft.Payload.Personal = uint32(ancestorCount), make([]byte, stateSize)
		for range ancestorCount {
			draft.mergedIDs = append(draft.mergedIDs, ID(rand.Uint64()))
		}
	})
	if err := storeEntry(t.Context(), storage, chain, chain.getHeadEntry()); err != nil {
		t.Fatal(err)
	}
	for !chain.NeedsSnapshot(Payload{}) {
		chain = appendText(t, storage, keys, chain, "change")
	}
	return storage, chain
}

func TestLoadReadsBoundedNumberOfObjects(t *testing.T) {
	keys := newKeys(t)
	directory, chain := writeLongLog(t, keys, 100_000, 1)
	storage := &countingStorage{Storage: directory}
	loaded := loadChain(t, storage, keys, nil)
	if readCount, limit := storage.readCount.Swap(0), int64(2+snapshotChangeCount+maxReadCount); readCount > limit || !loaded.Includes(chain) {
		t.Errorf("loaded %v in %d reads, expected %v in at most %d", loaded.Head().Position, readCount, chain.Head().Position, limit)
	}
	if polled := loadChain(t, storage, keys, loaded); polled != loaded || storage.readCount.Load() != 1 {
		t.Errorf("a poll took %d reads, expected 1 and the same chain", storage.readCount.Load())
	}
}

// BenchmarkLoadMillionEntries has 40 bytes of state for each entry.
func BenchmarkLoadMillionEntries(b *testing.B) {
	keys := newKeys(b)
	storage, _ := writeLongLog(b, keys, 1_000_000, 40_000_000)
	for b.Loop() {
		if _, err := loadChain(b, storage, keys, nil).ReadRecords(keys, nil); err != nil {
			b.Fatal(err)
		}
	}
}
