package policy

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/indexheap"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

const (
	// extraSeedFactor/k of the viewers get a seed beyond the 2k distinct pieces, which
	// shortens the path to the farthest viewer. A lower k means fewer swaps a second,
	// so each seed reaches fewer viewers in time.
	extraSeedFactor = 3
	// Extra seeds precede handshakes and packs, so they take at most extraSeedShare of what the distinct pieces and the viewers'
	// control traffic leave. That is viewerControlRate bytes per second for each: probes, reports and renewals.
	extraSeedShare    = 0.5
	viewerControlRate = 12
	// MaxUnacknowledgedCount limits the pieces in flight to one viewer.
	MaxUnacknowledgedCount = 16
)

// Assignment is one piece for the origin to send.
type Assignment struct {
	Member  identity.MemberID
	Piece   live.Piece
	IsGrant bool
	// IsExtra marks a seed beyond the distinct pieces of its chunk.
	IsExtra bool
}

// Seeder is an origin's policy for one stream. It seeds every piece of each
// chunk once, to the viewers in turn, and grants further pieces on demand.
type Seeder struct {
	parameters Parameters
	random     *rand.Rand
	pieceRate  float64
	share      float64
	bucket     pieceBucket

	chunks  []*seededChunk // unexpired, oldest first
	viewers map[identity.MemberID]*seededViewer
	rings   [live.MaxRenditionCount]viewerRing
	grants  grantScheduler
}

type seededChunk struct {
	live.ChunkInfo
	// order lists the pieces of available in the order in which they are seeded.
	order      []int
	available  *bitmap.Bitmap
	seedCount  int
	sentCounts map[identity.MemberID]int
}

// seededViewer outlives a connection, so that reconnecting resets no count.
type seededViewer struct {
	member              identity.MemberID
	rendition           int // beside the base
	unacknowledgedCount int
	lastProgressAt      time.Duration

	// isAdmitted reports that it has been assigned a piece.
	isAdmitted    bool
	grantedCount  int
	demand        Demand
	queuePosition indexheap.Position
	queueOrder    uint64
}

// NewSeeder returns a seeder without viewers or budget.
func NewSeeder(parameters Parameters, random *rand.Rand) *Seeder {
	return &Seeder{
		parameters: parameters, random: random, viewers: map[identity.MemberID]*seededViewer{},
		grants: grantScheduler{queue: newGrantQueue()},
	}
}

// ComputePieceRate returns the argument of SetBudget for refillRate bytes per second. Seeds
// precede all other egress, so they leave a part of any spare budget to handshakes and
// introductions, which would otherwise wait until a whole chunk is out.
func ComputePieceRate(stream live.Stream, refillRate, share float64) float64 {
	seedingRate := share * stream.ComputeSeedingRate(stream.ListRates())
	controlRate := min(seedingRate/8, max(0, refillRate-seedingRate)/2)
	return (refillRate - controlRate) / stream.PieceCost()
}

// SetBudget states the origin's budget in pieces of the base rendition, and its share of the budget of all origins.
func (s *Seeder) SetBudget(piecesPerSecond, share float64) {
	s.pieceRate, s.share = piecesPerSecond, share
}

// AddChunk makes every piece of a chunk available. Their order is random, so that several
// origins start with different pieces.
func (s *Seeder) AddChunk(info live.ChunkInfo) {
	s.AddPieces(info, s.random.Perm(info.PieceCount))
}

// AddPieces makes at least one piece of a chunk available.
func (s *Seeder) AddPieces(info live.ChunkInfo, indexes []int) {
	position, isFound := s.findChunk(info.Sequence)
	if !isFound {
		added := &seededChunk{ChunkInfo: info, available: bitmap.New(info.PieceCount), sentCounts: map[identity.MemberID]int{}}
		s.chunks = slices.Insert(s.chunks, position, added)
		s.grants.addChunk(info)
	}
	chunk := s.chunks[position]
	for _, index := range indexes {
		if chunk.available.Set(index) {
			chunk.order = append(chunk.order, index)
		}
	}
}

func (s *Seeder) findChunk(sequence uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(s.chunks, sequence, func(chunk *seededChunk, sequence uint64) int { return cmp.Compare(chunk.Sequence, sequence) })
}

// AddViewer makes member eligible for pieces, if it is not already.
func (s *Seeder) AddViewer(member identity.MemberID) {
	viewer := s.viewers[member]
	if viewer == nil {
		viewer = &seededViewer{member: member}
		s.viewers[member] = viewer
	}
	s.rings[0].addViewer(viewer, s.random)
}

// RemoveViewer forgets member's connection and demand.
func (s *Seeder) RemoveViewer(member identity.MemberID) {
	viewer := s.findViewer(member)
	if viewer == nil {
		return
	}
	s.SetDemand(member, Demand{})
	s.rings[0].removeViewer(viewer)
	viewer.unacknowledgedCount = 0
}

// SetDemand replaces member's demand and takes ownership of demand.Excluded.
func (s *Seeder) SetDemand(member identity.MemberID, demand Demand) {
	viewer := s.findViewer(member)
	if viewer == nil {
		return
	}
	if viewer.rendition > 0 && viewer.rendition != demand.Rendition {
		s.rings[viewer.rendition].removeViewer(viewer)
	}
	viewer.rendition = demand.Rendition
	s.rings[viewer.rendition].addViewer(viewer, s.random)
	s.grants.setDemand(viewer, demand)
}

// Acknowledge records that member has received one piece.
func (s *Seeder) Acknowledge(now time.Duration, member identity.MemberID) {
	if viewer := s.findViewer(member); viewer != nil && viewer.unacknowledgedCount > 0 {
		viewer.unacknowledgedCount--
		viewer.lastProgressAt = now
		s.grants.setDemand(viewer, viewer.demand) // It left the queue if it could not receive.
	}
}

// Next returns the next piece to send, or false if there is no need or no budget.
func (s *Seeder) Next(now time.Duration) (Assignment, bool) {
	if !s.canAssign(now) {
		return Assignment{}, false
	}
	first, second := s.assignGrant, func(now time.Duration) (Assignment, bool) { return s.assignSeed(now, extraSeedShare) }
	if s.isSeedingBehind(now) {
		first, second = second, first
	}
	if assignment, ok := first(now); ok {
		return assignment, true
	}
	return second(now)
}

// NextSeed is Next without grants and extra seeds.
func (s *Seeder) NextSeed(now time.Duration) (Assignment, bool) {
	if !s.canAssign(now) {
		return Assignment{}, false
	}
	return s.assignSeed(now, 0)
}

// canAssign expires chunks and adds budget, and reports whether both remain.
func (s *Seeder) canAssign(now time.Duration) bool {
	s.chunks = slices.DeleteFunc(s.chunks, func(chunk *seededChunk) bool {
		return now-chunk.Published >= s.parameters.RequestCutoff
	})
	s.bucket.addTokens(now, s.pieceRate, s.parameters.ChunkDuration/32)
	return len(s.chunks) > 0 && s.bucket.tokens >= 1
}

func (s *Seeder) findViewer(member identity.MemberID) *seededViewer {
	if viewer := s.viewers[member]; s.rings[0].contains(viewer) {
		return viewer
	}
	return nil
}

// isSeedingBehind reports whether this origin has sent less of its share of the newest
// chunk than an even pace requires. Grants get the rest of the budget as evenly.
func (s *Seeder) isSeedingBehind(now time.Duration) bool {
	newest := s.chunks[len(s.chunks)-1]
	elapsedShare := min(1, float64(now-newest.Published)/float64(s.parameters.ChunkDuration))
	return float64(newest.seedCount) < elapsedShare*s.share*float64(newest.PieceCount)
}

// chooseSeededChunk returns the chunk of which the smallest share is out, or nil. A chunk
// that an outage has delayed comes last, because it may be too late to spread. Extra seeds may take extraShare of the spare budget.
func (s *Seeder) chooseSeededChunk(now time.Duration, extraShare float64, isBlocked [live.MaxRenditionCount]bool) (best *seededChunk) {
	isDelayed := func(chunk *seededChunk) bool { return now-chunk.Published > s.parameters.ChunkDuration*3/2 }
	spareRate := max(0, s.pieceRate-s.share*s.parameters.SeedingRate-float64(len(s.rings[0].viewers))*s.parameters.ViewerControlRate)
	extraBudget := extraShare * spareRate * s.parameters.ChunkDuration.Seconds() / float64(max(1, len(s.parameters.Renditions)))
	for _, chunk := range slices.Backward(s.chunks) {
		viewerCount := len(s.rings[chunk.Rendition].viewers)
		extraCount := min(extraSeedFactor*viewerCount/chunk.DataPieceCount, int(extraBudget/s.getRenditionWeight(chunk.Sequence)))
		if chunk.HasEntryPieces && s.grants.bucket.tokens < 0 {
			extraCount = 0 // They would admit viewers faster than the budget allows.
		}
		awaitsPieces := chunk.seedCount >= len(chunk.order) && len(chunk.order) < chunk.PieceCount
		if awaitsPieces || isBlocked[chunk.Rendition] || chunk.seedCount >= min(chunk.PieceCount+extraCount, viewerCount*chunk.DataPieceCount) ||
			isDelayed(chunk) && (best != nil || chunk.seedCount >= chunk.PieceCount) {
			continue
		}
		if best == nil || chunk.seedCount*best.DataPieceCount <= best.seedCount*chunk.DataPieceCount {
			best = chunk
		}
	}
	return best
}

func (s *Seeder) assignSeed(now time.Duration, extraShare float64) (Assignment, bool) {
	for isBlocked := [live.MaxRenditionCount]bool{}; ; {
		chunk := s.chooseSeededChunk(now, extraShare, isBlocked)
		if chunk == nil {
			return Assignment{}, false
		}
		viewer := s.rings[chunk.Rendition].takeNext(func(viewer *seededViewer) bool {
			return s.canReceive(now, viewer) && chunk.sentCounts[viewer.member] < chunk.DataPieceCount
		})
		if viewer != nil {
			piece := live.Piece{Sequence: chunk.Sequence, Index: chunk.order[chunk.seedCount%len(chunk.order)]}
			s.chargeAdmission(viewer, chunk)
			chunk.seedCount++
			chunk.sentCounts[viewer.member]++
			return s.recordAssignment(now, viewer, Assignment{Piece: piece, IsExtra: chunk.seedCount > chunk.PieceCount}), true
		}
		isBlocked[chunk.Rendition] = true
	}
}

func (s *Seeder) getPieceWeight(sequence uint64) float64 {
	if position, isFound := s.findChunk(sequence); isFound && s.chunks[position].HasEntryPieces {
		return s.parameters.EntryPieceWeight
	}
	return s.getRenditionWeight(sequence)
}

func (s *Seeder) getRenditionWeight(sequence uint64) float64 {
	if rendition := s.parameters.findRendition(sequence); rendition > 0 {
		return s.parameters.Renditions[rendition].PieceWeight
	}
	return 1
}

// canReceive is false for a viewer that has stopped acknowledging, because a seed
// sent to it would be lost to the swarm.
func (s *Seeder) canReceive(now time.Duration, viewer *seededViewer) bool {
	return viewer.unacknowledgedCount == 0 ||
		viewer.unacknowledgedCount < MaxUnacknowledgedCount && now-viewer.lastProgressAt < s.parameters.OverdueTimeout
}

func (s *Seeder) recordAssignment(now time.Duration, viewer *seededViewer, assignment Assignment) Assignment {
	s.bucket.tokens -= s.getPieceWeight(assignment.Piece.Sequence)
	viewer.unacknowledgedCount++
	if viewer.unacknowledgedCount == 1 {
		viewer.lastProgressAt = now
	}
	assignment.Member = viewer.member
	return assignment
}

// pieceBucket is a token bucket in pieces. The zero value is empty. Unlike rate.Limiter,
// it has a fractional burst and applies a new rate to the time since the last call.
type pieceBucket struct {
	tokens    float64
	updatedAt time.Duration
}

// addTokens adds piecesPerSecond tokens a second, up to those of burstDuration, or two.
func (b *pieceBucket) addTokens(now time.Duration, piecesPerSecond float64, burstDuration time.Duration) {
	b.tokens = min(b.tokens+piecesPerSecond*(now-b.updatedAt).Seconds(), max(piecesPerSecond*burstDuration.Seconds(), 2))
	b.updatedAt = now
}
