package policy

import (
	"cmp"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/indexheap"
)

const (
	// The largest share of the budget that grants take. The pre-roll gets more,
	// because every viewer needs a first piece then.
	grantShare        = 0.5
	preRollGrantShare = 0.8
	// chunksPerAllowedGrant is the rate at which a viewer's allowance grows.
	chunksPerAllowedGrant = 8
	// maxSmallAudienceSize is the audience that seeds and shared grants can serve
	// without any trade.
	maxSmallAudienceSize = 4
)

// grantScheduler queues the demands. The origin cannot verify them, so it serves the
// viewer with the lowest countCost, and all viewers beyond their allowance share
// two copies of each chunk. A false demand or a slow uplink then delays no other viewer.
type grantScheduler struct {
	queue      *indexheap.Heap[*seededViewer]
	nextOrder  uint64
	bucket     pieceBucket
	chunkCount int
	allowance  int
	// sharedCount is what remains, until the next chunk, for viewers beyond allowance.
	sharedCount int
}

func (g *grantScheduler) addChunk(info live.ChunkInfo) {
	g.chunkCount++
	g.allowance = info.DataPieceCount/2 + g.chunkCount/chunksPerAllowedGrant
	g.sharedCount = 2 * info.DataPieceCount
}

func (g *grantScheduler) setDemand(viewer *seededViewer, demand Demand) {
	viewer.demand = demand
	if demand.Count <= 0 {
		g.queue.Remove(viewer)
		return
	}
	if viewer.queuePosition == 0 {
		viewer.queueOrder = g.nextOrder
		g.nextOrder++
	}
	g.queue.Put(viewer)
}

func (s *Seeder) assignGrant(now time.Duration) (Assignment, bool) {
	g, share := &s.grants, grantShare
	if s.chunks[len(s.chunks)-1].IsPadding {
		share = preRollGrantShare
	}
	g.bucket.addTokens(now, share*s.pieceRate, s.parameters.ChunkDuration/8)
	for g.bucket.tokens >= 1 && g.queue.Len() > 0 {
		viewer := g.queue.Peek()
		isBeyondAllowance := viewer.countCost() > g.allowance
		if isBeyondAllowance && g.sharedCount <= 0 {
			break
		}
		if !s.canReceive(now, viewer) {
			g.queue.Remove(viewer)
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
func (s *Seeder) chooseGrant(demand Demand) (live.Piece, bool) {
	if demand.Sequence == 0 {
		newest := s.chunks[len(s.chunks)-1]
		return live.Piece{Sequence: newest.Sequence, Index: newest.order[s.random.IntN(len(newest.order))]}, true
	}
	position, isFound := s.findChunk(demand.Sequence)
	if !isFound {
		return live.Piece{}, false
	}
	chunk := s.chunks[position]
	// A viewer that has not traded for half of a chunk is too slow or a free rider.
	isTooCostly := 2*demand.Count > chunk.DataPieceCount && len(s.ring) > maxSmallAudienceSize
	if isTooCostly || countEligible(chunk.available, demand.Excluded) == 0 {
		return live.Piece{}, false
	}
	index := chooseEligible(s.random, chunk.available, demand.Excluded)
	demand.Excluded.Set(index)
	return live.Piece{Sequence: demand.Sequence, Index: index}, true
}

// countCost returns the pieces that the viewer will have been granted once its
// demand is met.
func (v *seededViewer) countCost() int { return v.grantedCount + v.demand.Count }

// newGrantQueue orders the viewers by countCost, and then by the arrival of their demands.
func newGrantQueue() *indexheap.Heap[*seededViewer] {
	return indexheap.New(func(left, right *seededViewer) bool {
		return cmp.Or(cmp.Compare(left.countCost(), right.countCost()), cmp.Compare(left.queueOrder, right.queueOrder)) < 0
	}, func(viewer *seededViewer) *indexheap.Position { return &viewer.queuePosition })
}
