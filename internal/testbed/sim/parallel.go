package sim

import (
	"runtime"
	"sync"
	"sync/atomic"

	"pollen/internal/peer/picker"
)

// chunkSize is the number of items that a goroutine takes at a time in a parallel phase.
const chunkSize = 64

// visitChunks divides items among all cores and returns when every chunk has been visited.
func visitChunks[T any](items []T, visit func(chunk []T)) {
	var takenCount atomic.Int64
	visitRemaining := func() {
		for {
			start := int(takenCount.Add(chunkSize)) - chunkSize
			if start >= len(items) {
				return
			}
			visit(items[start:min(start+chunkSize, len(items))])
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(items)/chunkSize) - 1 {
		workers.Go(visitRemaining)
	}
	visitRemaining()
	workers.Wait()
}

// visitActive calls visit for every active member, in parallel. visit may write only the member's
// own state, and only the parts that no other call of the same phase reads.
func (s *swarm) visitActive(visit func(*member)) {
	visitChunks(s.active, func(members []*member) {
		for _, m := range members {
			visit(m)
		}
	})
}

// choiceBuffers is one goroutine's memory for choosing pieces.
type choiceBuffers struct {
	samples   [2]picker.PieceSample // one for each end of a pair
	selection []picker.PieceWord
	// possibleCounts estimates the candidates of each sample in the whole pack.
	possibleCounts [2]int
}

// bufferPool reuses choiceBuffers across goroutines.
type bufferPool struct{ pool sync.Pool }

func (p *bufferPool) takeBuffers() *choiceBuffers {
	if buffers, ok := p.pool.Get().(*choiceBuffers); ok {
		return buffers
	}
	return new(choiceBuffers)
}

func (p *bufferPool) returnBuffers(buffers *choiceBuffers) { p.pool.Put(buffers) }
