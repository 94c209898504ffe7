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
	if info.Rendition == 0 {
		g.chunkCount++
		g.allowance, g.sharedCount = g.chunkCount/chunksPerAllowedGrant, 0
	}
	g.allowance += info.DataPieceCount / 2
	g.sharedCount += 2 * info.DataPieceCount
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
	if s.findNewestBase().IsPadding {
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
		piece, ok := s.chooseGrant(viewer)
		if !ok {
			g.setDemand(viewer, Demand{})
			continue
		}
		if isBeyondAllowance {
			g.sharedCount--
		}
		g.bucket.tokens -= s.getPieceWeight(piece.Sequence)
		s.chargeAdmission(viewer, s.findNewestBase())
		viewer.grantedCount++
		viewer.demand.Count--
		g.setDemand(viewer, viewer.demand)
		return s.recordAssignment(now, viewer, Assignment{Piece: piece, IsGrant: true}), true
	}
	return Assignment{}, false
}

// chargeAdmission reserves the egress that follows a viewer's first piece of a pre-roll. Without that the control
// messages would queue, and viewers would repeat their signals and probes (journal/viewer-admission.md).
func (s *Seeder) chargeAdmission(viewer *seededViewer, chunk *seededChunk) {
	if chunk.HasEntryPieces && !viewer.isAdmitted {
		s.grants.bucket.tokens -= s.parameters.AdmissionWeight
	}
	viewer.isAdmitted = true
}

// chooseGrant returns false if the demand is expired, too costly or impossible.
func (s *Seeder) chooseGrant(viewer *seededViewer) (live.Piece, bool) {
	demand := viewer.demand
	if demand.Sequence == 0 {
		newest := s.findNewestBase()
		return live.Piece{Sequence: newest.Sequence, Index: newest.order[s.random.IntN(len(newest.order))]}, true
	}
	position, isFound := s.findChunk(demand.Sequence)
	if !isFound {
		return live.Piece{}, false
	}
	chunk := s.chunks[position]
	// A viewer that has not traded for half of a chunk is too slow or a free rider.
	// Half of its allowance is kept for the base, which has no fallback.
	isTooCostly := 2*demand.Count > chunk.DataPieceCount || chunk.Rendition > 0 && 2*viewer.countCost() > s.grants.allowance
	isSmallAudience := len(s.rings[chunk.Rendition].viewers) <= maxSmallAudienceSize
	if isTooCostly && !isSmallAudience || countEligible(chunk.available, demand.Excluded) == 0 {
		return live.Piece{}, false
	}
	index := chooseEligible(s.random, chunk.available, demand.Excluded)
	demand.Excluded.Set(index)
	return live.Piece{Sequence: demand.Sequence, Index: index}, true
}

// findNewestBase returns the oldest chunk if none is of the base rendition.
func (s *Seeder) findNewestBase() *seededChunk {
	index := len(s.chunks) - 1
	for index > 0 && s.chunks[index].Rendition > 0 {
		index--
	}
	return s.chunks[index]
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
