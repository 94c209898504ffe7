package superseed

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

// unreadableRetryInterval is how long a piece that failed verification is not assigned.
const unreadableRetryInterval = 5 * time.Second

// seedQueue is the swarm-wide permutation of the pieces and what has been assigned of it.
type seedQueue struct {
	permutation []int32 // file table first
	// share is this origin's part of permutation, in the order of assignment. listedShare is that by Config.ShareStart and Config.ShareEnd.
	share, listedShare []int32
	// seedingIndex is at or before the first unassigned piece of share.
	seedingIndex int
	// cycleIndex walks permutation repeatedly, for bootstrap pieces after initial seeding.
	cycleIndex int

	unassigned *bitmap.Bitmap // of this origin's share
	lost       *bitmap.Bitmap // assigned, and to be assigned again
	omitted    *bitmap.Bitmap // taken from unassigned, because every active member skips them
	delivered  *bitmap.Bitmap
	withdrawn  *bitmap.Bitmap // by a takedown
	suspended  *bitmap.Bitmap // the pieces of unreadable

	unreadable           []unreadablePiece // by retry time
	lastAssignments      []pieceAssignment
	assignmentCount      uint64
	lastSeedingTime      time.Time // when an unassigned or lost piece was last assigned
	hasReturnedInherited bool
}

type pieceAssignment struct {
	number uint64
	time   time.Time
	member identity.MemberID
}

type unreadablePiece struct {
	piece     int
	retryTime time.Time
}

func newSeedQueue(config Config) *seedQueue {
	pieceCount := config.PieceCount
	q := &seedQueue{
		permutation: buildPermutation(config),
		omitted:     bitmap.New(pieceCount), suspended: bitmap.New(pieceCount),
		withdrawn: bitmap.New(pieceCount), lastAssignments: make([]pieceAssignment, pieceCount),
	}
	start, end := config.findShareRange()
	q.listedShare, q.cycleIndex = sortByRank(q.permutation[start:end], config.PieceRanks), start
	share := q.listedShare
	if config.OwnPieces != nil {
		share = sortByRank(slices.DeleteFunc(slices.Clone(q.permutation), func(piece int32) bool { return !config.OwnPieces.Has(int(piece)) }), config.PieceRanks)
	}
	q.restartSeeding(share)
	if config.Delivered != nil {
		for piece := range config.Delivered.All() {
			q.skipPiece(piece)
		}
	}
	return q
}

// findShareRange returns the indexes in the permutation that ShareStart and ShareEnd select.
func (c *Config) findShareRange() (start, end int) {
	if c.ShareEnd <= 0 {
		return 0, c.PieceCount
	}
	return int(math.Round(c.ShareStart * float64(c.PieceCount))), int(math.Round(c.ShareEnd * float64(c.PieceCount)))
}

// ListShare returns the pieces that ShareStart and ShareEnd select.
func (c *Config) ListShare() *bitmap.Bitmap {
	pieces := bitmap.New(c.PieceCount)
	start, end := c.findShareRange()
	for _, piece := range buildPermutation(*c)[start:end] {
		pieces.Set(int(piece))
	}
	return pieces
}

// sortByRank returns pieces itself if ranks is nil. Members can finish a file only once all of it has been assigned.
func sortByRank(pieces []int32, ranks []uint8) []int32 {
	if ranks == nil {
		return pieces
	}
	return slices.SortedFunc(slices.Values(pieces), func(a, b int32) int { return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(a, b)) })
}

func (q *seedQueue) restartSeeding(share []int32) {
	q.share, q.unassigned = share, bitmap.New(len(q.permutation))
	q.seedingIndex, q.lost, q.delivered = 0, bitmap.New(len(q.permutation)), bitmap.New(len(q.permutation))
	for _, piece := range q.share {
		if q.isAssignable(int(piece)) {
			q.unassigned.Set(int(piece))
		}
	}
}

// skipPiece leaves a piece that the swarm already has out of initial seeding.
func (q *seedQueue) skipPiece(piece int) {
	q.unassigned.Clear(piece)
	q.delivered.Set(piece)
}

func (q *seedQueue) omitPiece(piece int) {
	if q.unassigned.Has(piece) {
		q.omitted.Set(piece)
	}
	q.unassigned.Clear(piece)
	q.lost.Clear(piece)
}

// restoreOmitted returns the omitted pieces outside skipped to initial seeding.
func (q *seedQueue) restoreOmitted(skipped pieceRange) {
	if q.omitted.Count() == 0 {
		return
	}
	for piece := range q.omitted.Clone().All() {
		if piece < skipped.first || piece >= skipped.end {
			q.omitted.Clear(piece)
			q.unassigned.Set(piece)
			q.seedingIndex = 0
		}
	}
}

func buildPermutation(config Config) []int32 {
	permutation := make([]int32, config.PieceCount)
	for piece := range permutation {
		permutation[piece] = int32(piece)
	}
	data := permutation[config.TablePieceCount:]
	rand.New(rand.NewPCG(config.Seed, 0)).Shuffle(len(data), func(i, j int) { data[i], data[j] = data[j], data[i] })
	if config.GetPieceHash != nil && config.computeShare() < 1 {
		slices.SortStableFunc(data, func(a, b int32) int { return cmp.Compare(config.GetPieceHash(int(a)), config.GetPieceHash(int(b))) })
	}
	return permutation
}

// hasPending reports whether the swarm is known to lack a piece.
func (q *seedQueue) hasPending() bool { return q.unassigned.Count()+q.lost.Count() > 0 }

func (q *seedQueue) isPending(piece int) bool { return q.unassigned.Has(piece) || q.lost.Has(piece) }

// selectPending returns a piece that the swarm lacks. hasPending must be true.
func (q *seedQueue) selectPending() int {
	if q.lost.Count() > 0 {
		return q.lost.FindNext(q.lost.Len() - 1)
	}
	for !q.unassigned.Has(int(q.share[q.seedingIndex])) {
		q.seedingIndex++
	}
	return int(q.share[q.seedingIndex])
}

// selectAny returns a piece for an empty member. Consecutive calls return
// distinct pieces, so that their recipients can trade with each other.
// After initial seeding it returns none below firstPiece.
func (q *seedQueue) selectAny(firstPiece int) (piece int, ok bool) {
	if q.hasPending() {
		return q.selectPending(), true
	}
	for range q.permutation {
		piece = int(q.permutation[q.cycleIndex%len(q.permutation)])
		q.cycleIndex++
		if piece >= firstPiece && q.isAssignable(piece) {
			return piece, true
		}
	}
	return 0, false
}

// isAssignable reports whether piece, which may come from the network, exists, is readable and is not withdrawn.
func (q *seedQueue) isAssignable(piece int) bool {
	return piece >= 0 && piece < len(q.permutation) && !q.suspended.Has(piece) && !q.withdrawn.Has(piece)
}

func (q *seedQueue) recordAssignment(now time.Time, piece int, member identity.MemberID) {
	q.assignmentCount++
	q.lastAssignments[piece] = pieceAssignment{q.assignmentCount, now, member}
}

func (q *seedQueue) markAssigned(now time.Time, piece int, member identity.MemberID) {
	q.recordAssignment(now, piece, member)
	q.omitted.Clear(piece)
	if q.isPending(piece) {
		q.unassigned.Clear(piece)
		q.lost.Clear(piece)
		q.lastSeedingTime = now
	}
}

// returnPiece has piece assigned again unless another member received it.
func (q *seedQueue) returnPiece(piece int) {
	if !q.delivered.Has(piece) && q.isAssignable(piece) {
		q.lost.Set(piece)
	}
}

// returnInheritedPieces has those of the first pieceCount assigned that count as delivered only because an earlier
// version had equal ones. A member keeps no piece of a file table, since it has no proof for it.
func (q *seedQueue) returnInheritedPieces(pieceCount int) {
	if q.hasReturnedInherited {
		return
	}
	q.hasReturnedInherited = true
	for piece := range pieceCount {
		if q.lastAssignments[piece].number == 0 && q.delivered.Clear(piece) {
			q.returnPiece(piece)
		}
	}
}

func (q *seedQueue) markUnreadable(now time.Time, piece int) {
	if q.suspended.Set(piece) {
		q.lost.Clear(piece)
		q.unreadable = append(q.unreadable, unreadablePiece{piece, now.Add(unreadableRetryInterval)})
	}
}

func (q *seedQueue) retryUnreadable(now time.Time) {
	for ; len(q.unreadable) > 0 && !now.Before(q.unreadable[0].retryTime); q.unreadable = q.unreadable[1:] {
		q.suspended.Clear(q.unreadable[0].piece)
		q.returnPiece(q.unreadable[0].piece)
	}
}
