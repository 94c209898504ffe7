package policy

import (
	"container/heap"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
)

const (
	// The largest share of the budget that grants take. The pre-roll gets more,
	// because every viewer needs a first piece then.
	grantShare        = 0.5
	preRollGrantShare = 0.8
	// chunksPerAllowedGrant is the rate at which a viewer's allowance grows.
	chunksPerAllowedGrant = 8
	// maxRehearsalViewerCount is the audience that seeds and shared grants can supply
	// without any trade.
	maxRehearsalViewerCount = 4
)

// liveGrants queues the demands. The origin cannot verify them, so it serves the
// viewer that will have cost least, and all viewers beyond their allowance share
// two copies of each chunk. Neither a liar nor a slow uplink then delays others.
type liveGrants struct {
	queue      liveGrantQueue
	nextOrder  uint64
	bucket     pieceBucket
	chunkCount int
	allowance  int
	// sharedCount is what remains, until the next chunk, for viewers beyond allowance.
	sharedCount int
}

func (g *liveGrants) addChunk(info ChunkInfo) {
	g.chunkCount++
	g.allowance = info.DataPieceCount/2 + g.chunkCount/chunksPerAllowedGrant
	g.sharedCount = 2 * info.DataPieceCount
}

func (g *liveGrants) setDemand(viewer *seededViewer, demand Demand) {
	viewer.demand = demand
	switch isQueued := viewer.queueIndex >= 0; {
	case isQueued && demand.Count > 0:
		heap.Fix(&g.queue, viewer.queueIndex)
	case isQueued:
		heap.Remove(&g.queue, viewer.queueIndex)
	case demand.Count > 0:
		viewer.queueOrder = g.nextOrder
		g.nextOrder++
		heap.Push(&g.queue, viewer)
	}
}

func (s *Seeder) assignGrant(now time.Duration) (Assignment, bool) {
	g, share := &s.grants, grantShare
	if s.chunks[len(s.chunks)-1].IsPadding {
		share = preRollGrantShare
	}
	g.bucket.addTokens(now, share*s.pieceRate, s.parameters.ChunkDuration/8)
	for g.bucket.tokens >= 1 && len(g.queue) > 0 {
		viewer := g.queue[0]
		isBeyondAllowance := viewer.countCost() > g.allowance
		if isBeyondAllowance && g.sharedCount <= 0 {
			break
		}
		if !s.canReceive(now, viewer) {
			heap.Pop(&g.queue)
			continue
		}
		piece, ok := s.chooseGrant(viewer.demand)
		if !ok {
			g.setDemand(viewer, Demand{})
			continue
		}
		if isBeyondAllowance {
			g.sharedCount--
		}
		g.bucket.tokens--
		viewer.grantedCount++
		viewer.demand.Count--
		g.setDemand(viewer, viewer.demand)
		return s.recordAssignment(now, viewer, Assignment{Piece: piece, IsGrant: true}), true
	}
	return Assignment{}, false
}

// chooseGrant returns false if the demand is expired, too costly or impossible.
func (s *Seeder) chooseGrant(demand Demand) (Piece, bool) {
	if demand.Sequence == 0 {
		newest := s.chunks[len(s.chunks)-1]
		return Piece{newest.Sequence, s.random.IntN(2 * newest.DataPieceCount)}, true
	}
	position := slices.IndexFunc(s.chunks, func(chunk *seededChunk) bool { return chunk.Sequence == demand.Sequence })
	if position < 0 {
		return Piece{}, false
	}
	dataPieceCount := s.chunks[position].DataPieceCount
	// A viewer that has not traded for half of a chunk is too slow or a free rider.
	isTooCostly := 2*demand.Count > dataPieceCount && len(s.ring) > maxRehearsalViewerCount
	all := bitmap.NewFull(2 * dataPieceCount)
	if isTooCostly || countUnclaimed(all, demand.Claimed) == 0 {
		return Piece{}, false
	}
	index := chooseUnclaimed(s.random, all, demand.Claimed)
	demand.Claimed.Set(index)
	return Piece{demand.Sequence, index}, true
}

// countCost returns the pieces that the viewer will have been granted once its
// demand is met.
func (v *seededViewer) countCost() int { return v.grantedCount + v.demand.Count }

// liveGrantQueue implements heap.Interface: least cost first, then first come.
type liveGrantQueue []*seededViewer

func (q liveGrantQueue) Len() int { return len(q) }

func (q liveGrantQueue) Less(i, j int) bool {
	if a, b := q[i].countCost(), q[j].countCost(); a != b {
		return a < b
	}
	return q[i].queueOrder < q[j].queueOrder
}

func (q liveGrantQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = i, j
}

func (q *liveGrantQueue) Push(element any) {
	viewer, _ := element.(*seededViewer)
	viewer.queueIndex = len(*q)
	*q = append(*q, viewer)
}

func (q *liveGrantQueue) Pop() any {
	viewer := (*q)[len(*q)-1]
	*q, viewer.queueIndex = (*q)[:len(*q)-1], -1
	return viewer
}
