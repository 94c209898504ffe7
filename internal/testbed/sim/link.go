package sim

import (
	"math"
	"slices"
	"time"

	"pollen/internal/peer/partners"
	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

// supersededPiece replaces, in a queue, a piece that an origin has granted since the swap was agreed.
const supersededPiece = -1

// pair is a connection between two members.
type pair struct {
	ends [2]link
	// byteLimit is the number of bytes each way after which one of the members defects.
	byteLimit float64
	roundTrip time.Duration
	// lossRate is the most bytes per second that congestion control reaches under the path's loss.
	lossRate float64
	// readyAt is when the handshake and the setup of the queued swaps have finished.
	readyAt time.Duration
	// stalledFor is how long no byte could flow because of a fault or a defection.
	stalledFor time.Duration
	// isDrained is set if the pair could not agree as many swaps as its rate allows.
	isDrained bool
	barter    *barter // nil unless the pair makes entry swaps
	// The pair is swarm.pairsByColor[color][index]. Pairs of one color have no member in common.
	color, index int
}

// link is one member's end of a pair. Both transfers of a swap progress at the same rate, so the two
// ends compute equal counts and offsets independently and need no lock.
type link struct {
	*pair
	owner, partner *member
	reverse        *link
	record         *partners.Partner

	// rateOffer is the owner's fair share in the last step, and grant its allocation, in bytes per second.
	rateOffer, grant float64
	partnerIndex     int
	// weight multiplies the owner's fair share.
	weight float64

	// queue holds the pieces that the owner takes in the agreed swaps, oldest first.
	queue []int32
	// receivedBytes includes partialBytes, the received part of the oldest queued piece.
	receivedBytes, partialBytes float64
	// recordedBytes is the part of receivedBytes that recordDelivery has seen.
	recordedBytes float64
}

// edge repeats two fields of a link, so that a serial phase can search them without cache misses.
type edge struct {
	partner *member
	color   int
}

// connectPair creates a pair whose handshake ends at readyAt.
func (s *swarm) connectPair(dialer, listener *member, readyAt time.Duration) {
	p := &pair{
		byteLimit: min(dialer.behavior.byteLimit, listener.behavior.byteLimit),
		roundTrip: computeRoundTrip(dialer, listener), readyAt: readyAt,
	}
	p.lossRate = lossWindowBytes / math.Sqrt(max(dialer.loss, listener.loss)) / p.roundTrip.Seconds()
	members := [2]*member{dialer, listener}
	p.color = s.findFreeColor(members)
	for side, owner := range members {
		end, partner := &p.ends[side], members[1-side]
		*end = link{pair: p, owner: owner, partner: partner, reverse: &p.ends[1-side], record: owner.partners.Add(toTime(s.now)), weight: 1}
		end.record.SetReachability(partner.route.Reachability)
		end.record.SetScarcePath(owner.route.HasScarcePath(partner.route))
		if owner.route.HasScarcePath(partner.route) || partner.capacity > expediteRatio*owner.capacity {
			end.weight = expeditedWeight
		}
		end.rateOffer, end.partnerIndex = owner.fairShare, partner.index
		owner.links, owner.holders = append(owner.links, end), append(owner.holders, partner.announced.Words())
		owner.edges = append(owner.edges, edge{partner, p.color})
		owner.mayDropPartner = true
	}
	p.index = len(s.pairsByColor[p.color])
	s.pairsByColor[p.color] = append(s.pairsByColor[p.color], p)
	s.counters.connections++
}

func (s *swarm) findFreeColor(members [2]*member) int {
	isUsed := make([]bool, len(s.pairsByColor)+1)
	for _, m := range members {
		for _, e := range m.edges {
			isUsed[e.color] = true
		}
	}
	color := slices.Index(isUsed, false)
	if color == len(s.pairsByColor) {
		s.pairsByColor = append(s.pairsByColor, nil)
	}
	return color
}

// disconnectPair removes p. Its agreed swaps are abandoned, and the bytes of a half-done swap are lost.
func (s *swarm) disconnectPair(p *pair) {
	if p.barter != nil {
		s.cancelBarter(p.barter)
	}
	for side := range p.ends {
		end, owner := &p.ends[side], p.ends[side].owner
		s.recordDelivery(end)
		for _, piece := range end.queue {
			owner.heldOrReserved.Clear(int(piece))
		}
		index := slices.Index(owner.links, end)
		owner.links, owner.holders = slices.Delete(owner.links, index, index+1), slices.Delete(owner.holders, index, index+1)
		owner.edges = slices.Delete(owner.edges, index, index+1)
		owner.partners.Remove(end.record)
	}
	pairs := s.pairsByColor[p.color]
	last := pairs[len(pairs)-1]
	pairs[p.index], last.index = last, p.index
	s.pairsByColor[p.color] = slices.Delete(pairs, len(pairs)-1, len(pairs))
	if p.ends[0].partialBytes > 0 {
		s.counters.halfDoneSwaps++
	}
}

// supersedeSwap reports whether a swap of m awaits piece. That swap will run and yield nothing.
func (m *member) supersedeSwap(piece int) bool {
	for _, l := range m.links {
		if index := slices.Index(l.queue, int32(piece)); index >= 0 {
			l.queue[index] = supersededPiece
			return true
		}
	}
	return false
}

// computeRateLimit returns the most bytes per second that the owner would send to the partner.
func (l *link) computeRateLimit() float64 { return min(l.weight*l.owner.fairShare, l.owner.capacity) }

// isBlocked reports whether a fault or a defection keeps bytes from flowing.
func (l *link) isBlocked() bool {
	return l.receivedBytes >= l.byteLimit || !l.owner.canTradeWith(l.partner)
}

// computeWindowLimit returns the most bytes that the pair can exchange in duration. The bytes in
// flight are bounded by the credit window, which grows exponentially, by the pair balance and by loss.
func (l *link) computeWindowLimit(duration time.Duration, pieceSize float64) float64 {
	tripCount := 2 * float64(duration) / float64(l.roundTrip)
	// A piece is credited only when whole, so on average half a piece of the balance is unusable.
	balanceWindow := (swap.MaxBalance - 0.5) * pieceSize
	steadyLimit := min(tripCount*balanceWindow, l.lossRate*duration.Seconds())
	creditWindow := wire.BlockSize + l.receivedBytes/swap.CreditDivisor
	if creditWindow >= balanceWindow {
		return steadyLimit
	}
	return min(steadyLimit, swap.CreditDivisor*creditWindow*math.Expm1(tripCount/swap.CreditDivisor))
}
