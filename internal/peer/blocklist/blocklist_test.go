package blocklist

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/wire"
)

const pieceLength = 1<<20 + 100

func generatePiece(seed int) []byte {
	data := make([]byte, pieceLength)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

func appendPiece(list *List, seed int) {
	for block := range slices.Chunk(generatePiece(seed), wire.BlockSize) {
		list.AppendCopy(block)
		clear(block)
	}
}

// fillLists concurrently stores one and a half times the memory limit. List i holds generatePiece(i).
func fillLists(pool *Pool) []List {
	lists := slices.Repeat([]List{{Pool: pool}}, 12)
	var group sync.WaitGroup
	for index := range lists {
		group.Go(func() { appendPiece(&lists[index], index) })
	}
	group.Wait()
	return lists
}

func expectPiece(t *testing.T, list *List, seed int) {
	t.Helper()
	if actual, err := list.MoveTo(nil); err != nil || !bytes.Equal(actual, generatePiece(seed)) {
		t.Errorf("piece %d: %d bytes and error %v, expected the appended blocks", seed, len(actual), err)
	}
}

func TestBlocksBeyondTheMemoryLimitUseATemporaryFile(t *testing.T) {
	pool := NewPool(disk.OS{}, filepath.Join(t.TempDir(), "blocks"))
	lists := fillLists(pool)
	if actual := pool.memoryBlockCount.Load(); actual != maxMemoryBlockCount {
		t.Errorf("actual %d blocks in memory, expected %d", actual, maxMemoryBlockCount)
	}
	slotCount := pool.slotCount
	for index := range lists {
		expectPiece(t, &lists[index], index)
		appendPiece(&lists[index], 100+index)
	}
	if pool.slotCount != slotCount {
		t.Errorf("actual %d slots, expected that the first %d are reused", pool.slotCount, slotCount)
	}
	for index := range lists {
		expectPiece(t, &lists[index], 100+index)
	}
	if _, err := os.Stat(pool.path); !errors.Is(err, fs.ErrNotExist) || pool.memoryBlockCount.Load() != 0 {
		t.Errorf("Stat = %v with %d blocks in memory, expected no file and no block", err, pool.memoryBlockCount.Load())
	}
}

func TestBlocksStayInMemoryWithoutAFile(t *testing.T) {
	for _, pool := range []*Pool{nil, NewPool(disk.OS{}, filepath.Join(t.TempDir(), "absent", "blocks"))} {
		for index, list := range fillLists(pool) {
			expectPiece(t, &list, index)
		}
	}
}

func TestADamagedFileYieldsNoPiece(t *testing.T) {
	pool := NewPool(disk.OS{}, filepath.Join(t.TempDir(), "blocks"))
	pool.memoryBlockCount.Store(maxMemoryBlockCount)
	list := List{Pool: pool}
	appendPiece(&list, 0)
	if _, err := pool.file.WriteAt([]byte("damage"), pieceLength/2); err != nil {
		t.Fatal(err)
	}
	if _, err := list.MoveTo(nil); !errors.Is(err, errChecksum) || pool.slotCount != 0 {
		t.Errorf("error %v with %d slots, expected errChecksum and none", err, pool.slotCount)
	}
}
