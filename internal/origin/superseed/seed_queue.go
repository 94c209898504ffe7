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
	share       []int32 // this origin's part of permutation, in the order of assignment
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
		unassigned:  bitmap.New(pieceCount), omitted: bitmap.New(pieceCount), suspended: bitmap.New(pieceCount),
		withdrawn: bitmap.New(pieceCount), lastAssignments: make([]pieceAssignment, pieceCount),
	}
	start, end := 0, pieceCount
	if config.ShareEnd > 0 {
		start = int(math.Round(config.ShareStart * float64(pieceCount)))
		end = int(math.Round(config.ShareEnd * float64(pieceCount)))
	}
	q.share, q.cycleIndex = q.permutation[start:end], start
	if ranks := config.PieceRanks; ranks != nil {
		// Members can finish a file only once all of it has been assigned.
		q.share = slices.SortedFunc(slices.Values(q.share), func(a, b int32) int { return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(a, b)) })
	}
	q.restartSeeding()
	if config.Delivered != nil {
		for piece := range config.Delivered.All() {
			q.skipPiece(piece)
		}
	}
	return q
}

func (q *seedQueue) restartSeeding() {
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
