package sim

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"pollen/internal/peer/picker"
)

// chunkSize is the number of items that a goroutine takes at a time in a parallel phase.
const chunkSize = 32

// visitPhases divides the items of each phase among all cores, and starts a phase when the previous one has ended.
// The workers spin between phases, most of which are shorter than the time that it takes to wake a thread.
func visitPhases[T any](phases [][]T, visit func(phase int, chunk []T)) {
	type task struct {
		phase, earlierCount int // earlierCount tasks belong to earlier phases
		items               []T
	}
	var tasks []task
	widestCount := 0
	for phase, items := range phases {
		earlierCount := len(tasks)
		for chunk := range slices.Chunk(items, chunkSize) {
			tasks = append(tasks, task{phase, earlierCount, chunk})
		}
		widestCount = max(widestCount, len(items)/chunkSize)
	}
	var takenCount, finishedCount atomic.Int64
	visitRemaining := func() {
		for index := int(takenCount.Add(1)) - 1; index < len(tasks); index = int(takenCount.Add(1)) - 1 {
			for int(finishedCount.Load()) < tasks[index].earlierCount {
				runtime.Gosched()
			}
			visit(tasks[index].phase, tasks[index].items)
			finishedCount.Add(1)
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), widestCount) - 1 {
		workers.Go(visitRemaining)
	}
	visitRemaining()
	workers.Wait()
}

// visitActive calls visit for every active member, in parallel. visit may write only the member's
// own state, and only the parts that no other call of the same phase reads.
func (s *swarm) visitActive(visit func(*member)) {
	s.visitActiveRepeatedly(1, func(m *member, _ int) { visit(m) })
}

// visitActiveRepeatedly is passCount calls of visitActive.
func (s *swarm) visitActiveRepeatedly(passCount int, visit func(m *member, pass int)) {
	visitPhases(slices.Repeat([][]*member{s.active}, passCount), func(pass int, members []*member) {
		for _, m := range members {
			visit(m, pass)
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
