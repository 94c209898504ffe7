package superseed

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

// unreadableRetryInterval is how long a piece that failed verification is not dealt.
const unreadableRetryInterval = 5 * time.Second

// pieceDeck is the swarm-wide permutation of the pieces and what has been dealt of it.
type pieceDeck struct {
	permutation []int32 // file table first
	share       []int32 // this origin's part of permutation
	// firstCopyIndex is at or before the first undealt piece of share.
	firstCopyIndex int
	// cycleIndex walks permutation repeatedly, for first pieces after the first copy.
	cycleIndex int

	undealt   *bitmap.Bitmap // of this origin's share
	lost      *bitmap.Bitmap // dealt, and to be dealt again
	delivered *bitmap.Bitmap
	suspended *bitmap.Bitmap // the pieces of unreadable

	unreadable    []unreadablePiece // by retry time
	lastDeals     []pieceDeal
	dealCount     uint64
	lastFirstCopy time.Time // when an undealt or lost piece was last dealt
}

type pieceDeal struct {
	number  uint64
	time    time.Time
	member  identity.MemberID
	wasLost bool
}

type unreadablePiece struct {
	piece     int
	retryTime time.Time
}

func newPieceDeck(config DealerConfig) *pieceDeck {
	pieceCount := config.PieceCount
	deck := &pieceDeck{
		permutation: buildPermutation(config),
		undealt:     bitmap.New(pieceCount), suspended: bitmap.New(pieceCount),
		lastDeals: make([]pieceDeal, pieceCount),
	}
	start, end := 0, pieceCount
	if config.ShareEnd > 0 {
		start = int(math.Round(config.ShareStart * float64(pieceCount)))
		end = int(math.Round(config.ShareEnd * float64(pieceCount)))
	}
	deck.share, deck.cycleIndex = deck.permutation[start:end], start
	deck.restartFirstCopy()
	if config.Delivered != nil {
		for piece := range config.Delivered.All() {
			deck.skipPiece(piece)
		}
	}
	return deck
}

func (p *pieceDeck) restartFirstCopy() {
	p.firstCopyIndex, p.lost, p.delivered = 0, bitmap.New(len(p.permutation)), bitmap.New(len(p.permutation))
	for _, piece := range p.share {
		if !p.suspended.Has(int(piece)) {
			p.undealt.Set(int(piece))
		}
	}
}

// skipPiece leaves a piece that the swarm already has out of the first copy.
func (p *pieceDeck) skipPiece(piece int) {
	p.undealt.Clear(piece)
	p.delivered.Set(piece)
}

func buildPermutation(config DealerConfig) []int32 {
	permutation := make([]int32, config.PieceCount)
	for piece := range permutation {
		permutation[piece] = int32(piece)
	}
	data := permutation[config.TablePieceCount:]
	rand.New(rand.NewPCG(config.Seed, 0)).Shuffle(len(data), func(i, j int) { data[i], data[j] = data[j], data[i] })
	return permutation
}

// hasPending reports whether the swarm is known to lack a piece.
func (p *pieceDeck) hasPending() bool { return p.undealt.Count()+p.lost.Count() > 0 }

func (p *pieceDeck) isPending(piece int) bool { return p.undealt.Has(piece) || p.lost.Has(piece) }

// drawPending returns a piece that the swarm lacks, one of preferred if
// possible. hasPending must be true.
func (p *pieceDeck) drawPending(preferred []int) int {
	if p.lost.Count() > 0 {
		return p.lost.FindNext(p.lost.Len() - 1)
	}
	if index := slices.IndexFunc(preferred, p.undealt.Has); index >= 0 {
		return preferred[index]
	}
	for !p.undealt.Has(int(p.share[p.firstCopyIndex])) {
		p.firstCopyIndex++
	}
	return int(p.share[p.firstCopyIndex])
}

// drawAny returns a piece for an empty member. Consecutive calls return
// distinct pieces, so that their recipients can trade with each other.
func (p *pieceDeck) drawAny() (piece int, ok bool) {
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

// isDealable reports whether piece, which may come from the network, exists and is readable.
func (p *pieceDeck) isDealable(piece int) bool {
	return piece >= 0 && piece < len(p.permutation) && !p.suspended.Has(piece)
}

func (p *pieceDeck) markDealt(now time.Time, piece int, member identity.MemberID) {
	p.dealCount++
	p.lastDeals[piece] = pieceDeal{p.dealCount, now, member, p.lost.Has(piece)}
	if p.isPending(piece) {
		p.undealt.Clear(piece)
		p.lost.Clear(piece)
		p.lastFirstCopy = now
	}
}

// returnPiece has piece dealt again unless another member received it.
func (p *pieceDeck) returnPiece(piece int) {
	if !p.delivered.Has(piece) && !p.suspended.Has(piece) {
		p.lost.Set(piece)
	}
}

func (p *pieceDeck) markUnreadable(now time.Time, piece int) {
	if p.suspended.Set(piece) {
		p.lost.Clear(piece)
		p.unreadable = append(p.unreadable, unreadablePiece{piece, now.Add(unreadableRetryInterval)})
	}
}

func (p *pieceDeck) retryUnreadable(now time.Time) {
	for ; len(p.unreadable) > 0 && !now.Before(p.unreadable[0].retryTime); p.unreadable = p.unreadable[1:] {
		p.suspended.Clear(p.unreadable[0].piece)
		p.returnPiece(p.unreadable[0].piece)
	}
}
