package superseed

import (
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
	share       []int32 // this origin's part of permutation
	// firstCopyIndex is at or before the first unassigned piece of share.
	firstCopyIndex int
	// cycleIndex walks permutation repeatedly, for first pieces after the first copy.
	cycleIndex int

	unassigned *bitmap.Bitmap // of this origin's share
	lost       *bitmap.Bitmap // assigned, and to be assigned again
	delivered  *bitmap.Bitmap
	suspended  *bitmap.Bitmap // the pieces of unreadable

	unreadable      []unreadablePiece // by retry time
	lastAssignments []pieceAssignment
	assignmentCount uint64
	lastFirstCopy   time.Time // when an unassigned or lost piece was last assigned
}

type pieceAssignment struct {
	number  uint64
	time    time.Time
	member  identity.MemberID
	wasLost bool
}

type unreadablePiece struct {
	piece     int
	retryTime time.Time
}

func newSeedQueue(config Config) *seedQueue {
	pieceCount := config.PieceCount
	seedQueue := &seedQueue{
		permutation: buildPermutation(config),
		unassigned:  bitmap.New(pieceCount), suspended: bitmap.New(pieceCount),
		lastAssignments: make([]pieceAssignment, pieceCount),
	}
	start, end := 0, pieceCount
	if config.ShareEnd > 0 {
		start = int(math.Round(config.ShareStart * float64(pieceCount)))
		end = int(math.Round(config.ShareEnd * float64(pieceCount)))
	}
	seedQueue.share, seedQueue.cycleIndex = seedQueue.permutation[start:end], start
	seedQueue.restartFirstCopy()
	if config.Delivered != nil {
		for piece := range config.Delivered.All() {
			seedQueue.skipPiece(piece)
		}
	}
	return seedQueue
}

func (p *seedQueue) restartFirstCopy() {
	p.firstCopyIndex, p.lost, p.delivered = 0, bitmap.New(len(p.permutation)), bitmap.New(len(p.permutation))
	for _, piece := range p.share {
		if !p.suspended.Has(int(piece)) {
			p.unassigned.Set(int(piece))
		}
	}
}

// skipPiece leaves a piece that the swarm already has out of the first copy.
func (p *seedQueue) skipPiece(piece int) {
	p.unassigned.Clear(piece)
	p.delivered.Set(piece)
}

func buildPermutation(config Config) []int32 {
	permutation := make([]int32, config.PieceCount)
	for piece := range permutation {
		permutation[piece] = int32(piece)
	}
	data := permutation[config.TablePieceCount:]
	rand.New(rand.NewPCG(config.Seed, 0)).Shuffle(len(data), func(i, j int) { data[i], data[j] = data[j], data[i] })
	return permutation
}

// hasPending reports whether the swarm is known to lack a piece.
func (p *seedQueue) hasPending() bool { return p.unassigned.Count()+p.lost.Count() > 0 }

func (p *seedQueue) isPending(piece int) bool { return p.unassigned.Has(piece) || p.lost.Has(piece) }

// drawPending returns a piece that the swarm lacks, one of preferred if
// possible. hasPending must be true.
func (p *seedQueue) drawPending(preferred []int) int {
	if p.lost.Count() > 0 {
		return p.lost.FindNext(p.lost.Len() - 1)
	}
	if index := slices.IndexFunc(preferred, p.unassigned.Has); index >= 0 {
		return preferred[index]
	}
	for !p.unassigned.Has(int(p.share[p.firstCopyIndex])) {
		p.firstCopyIndex++
	}
	return int(p.share[p.firstCopyIndex])
}

// drawAny returns a piece for an empty member. Consecutive calls return
// distinct pieces, so that their recipients can trade with each other.
func (p *seedQueue) drawAny() (piece int, ok bool) {
	if p.hasPending() {
		return p.drawPending(nil), true
	}
	for range p.permutation {
		piece = int(p.permutation[p.cycleIndex%len(p.permutation)])
		if p.cycleIndex++; !p.suspended.Has(piece) {
			return piece, true
		}
	}
	return 0, false
}

// isAssignable reports whether piece, which may come from the network, exists and is readable.
func (p *seedQueue) isAssignable(piece int) bool {
	return piece >= 0 && piece < len(p.permutation) && !p.suspended.Has(piece)
}

func (p *seedQueue) markAssigned(now time.Time, piece int, member identity.MemberID) {
	p.assignmentCount++
	p.lastAssignments[piece] = pieceAssignment{p.assignmentCount, now, member, p.lost.Has(piece)}
	if p.isPending(piece) {
		p.unassigned.Clear(piece)
		p.lost.Clear(piece)
		p.lastFirstCopy = now
	}
}

// returnPiece has piece assigned again unless another member received it.
func (p *seedQueue) returnPiece(piece int) {
	if !p.delivered.Has(piece) && !p.suspended.Has(piece) {
		p.lost.Set(piece)
	}
}

func (p *seedQueue) markUnreadable(now time.Time, piece int) {
	if p.suspended.Set(piece) {
		p.lost.Clear(piece)
		p.unreadable = append(p.unreadable, unreadablePiece{piece, now.Add(unreadableRetryInterval)})
	}
}

func (p *seedQueue) retryUnreadable(now time.Time) {
	for ; len(p.unreadable) > 0 && !now.Before(p.unreadable[0].retryTime); p.unreadable = p.unreadable[1:] {
		p.suspended.Clear(p.unreadable[0].piece)
		p.returnPiece(p.unreadable[0].piece)
	}
}
