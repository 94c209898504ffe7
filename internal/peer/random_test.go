package peer

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"pollen/internal/protocol/identity/identitytest"
)

// Without a lock the race detector fails this test.
func TestSharedRandomGeneratorIsSafeForConcurrentUse(t *testing.T) {
	const goroutineCount, drawCount = 4, 100
	invitation := identitytest.NewAuthority(t).Invite(1, []string{"127.0.0.1:1"})
	p, err := New(Config{Invitation: invitation, OutputDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	values := make([]uint64, goroutineCount*drawCount)
	var group sync.WaitGroup
	for chunk := range slices.Chunk(values, drawCount) {
		group.Go(func() {
			for index := range chunk {
				chunk[index] = p.random.Uint64()
				runtime.Gosched()
			}
		})
	}
	group.Wait()
	slices.Sort(values)
	if actual := len(slices.Compact(values)); actual != len(values) {
		t.Errorf("actual %d distinct values, expected %d", actual, len(values))
	}
	if err := p.closeResources(); err != nil {
		t.Error(err)
	}
}
