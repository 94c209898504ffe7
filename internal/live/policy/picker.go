package policy

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/live"
	"pollen/internal/protocol/bitmap"
)

const latencySampleCount = 16

// Picker is one viewer's policy: which pieces to request and when, which
// partners to keep, and what to ask of the origin. Advance sets the time for all
// other methods.
type Picker struct {
	parameters Parameters
	random     *rand.Rand
	now        time.Duration

	chunks       []*chunkState // unexpired, newest first
	choice       renditionChoice
	reservations []pieceReservation // oldest first
	pendingCount int                // reservations that are not overdue
	// latency is the smoothed time from a request to its piece.
	latency time.Duration
	// lastRecentPieceAt omits the pieces of older chunks, which few partners accept as payment.
	lastRecentPieceAt time.Duration
	announcement      *Announcement // nil if out of date

	// backlogCount is the upload backlog plus the pieces picked since it was stated.
	backlogCount     int
	lastIdleUplinkAt time.Duration

	partners []*Partner
	// trustedCount omits the inbound partners that have delivered nothing, so that
	// free riders cannot displace the partners that the viewer chooses.
	trustedCount  int
	lastRetiredAt time.Duration
	dialLimiter   *rate.Limiter
	// fullTargetAt is the time until which entryPartnerShare applies.
	fullTargetAt time.Duration

	demand   Demand
	demandAt time.Duration
	// lastShortageAt is when the partners last left the viewer short of pieces.
	lastShortageAt time.Duration
	// hasReceivedPiece includes a piece that was of no use.
	hasReceivedPiece bool
}

type chunkState struct {
	live.ChunkInfo
	held *bitmap.Bitmap
	// excluded has the pieces that must not be requested: the held and the reserved ones.
	excluded *bitmap.Bitmap
	// snapshot is an immutable copy of held, or nil if out of date.
	snapshot     *bitmap.Bitmap
	pendingCount int

	proposalQuota, answerQuota int
	// isJudged is set once the chunk has counted for or against its rendition.
	isJudged bool
}

// pieceReservation keeps a requested piece from being requested from another partner.
type pieceReservation struct {
	piece      live.Piece
	partner    *Partner // nil for a resumed swap
	reservedAt time.Duration
	isOverdue  bool
}

// NewPicker returns a picker that has not joined a stream.
func NewPicker(random *rand.Rand) *Picker {
	return &Picker{random: random, dialLimiter: rate.NewLimiter(0, math.MaxInt32)} // It is still full after Join lowers the burst.
}

// Join starts trading the chunks from firstSequence on. Chunks that were added
// earlier stay until they expire.
func (p *Picker) Join(parameters Parameters, firstSequence uint64) {
	hasSameRenditions := slices.Equal(parameters.Renditions, p.parameters.Renditions)
	p.parameters, p.announcement = parameters, nil
	if !hasSameRenditions {
		p.chooseFirstRendition()
	}
	p.choice.FirstSequence = firstSequence
	p.dialLimiter.SetLimitAt(p.getTime(), rate.Every(parameters.DialInterval))
	p.dialLimiter.SetBurstAt(p.getTime(), parameters.TargetPartnerCount/2)
	p.ForgetDemand()
}

// SetBacklog states, once a round, how many partners' pieces wait for the uplink.
// An estimated rate would not do: a viewer that kept to a low one would never correct it.
func (p *Picker) SetBacklog(count int) {
	p.backlogCount = count
	if count == 0 {
		p.lastIdleUplinkAt = p.now
	}
}

// Advance moves the time forward, which raises quotas and expires chunks.
func (p *Picker) Advance(now time.Duration) {
	p.now = now
	p.chunks = slices.DeleteFunc(p.chunks, func(chunk *chunkState) bool {
		p.updateQuotas(chunk)
		return p.expireChunk(chunk.ChunkInfo)
	})
	p.updateRendition()
	for index := range p.reservations {
		reservation := &p.reservations[index]
		if !reservation.isOverdue && now-reservation.reservedAt >= p.computeOverdueTimeout(reservation.piece) {
			p.countReservation(reservation, -1)
			reservation.isOverdue = true
			p.countReservation(reservation, 1)
		}
	}
}

// computeOverdueTimeout is shorter after the ramp, so that several failed partners in a row still leave time for another.
func (p *Picker) computeOverdueTimeout(piece live.Piece) time.Duration {
	timeout := p.parameters.OverdueTimeout
	if chunk := p.findChunk(piece.Sequence); chunk != nil && p.now-chunk.Published > p.parameters.Ramp {
		timeout /= 2
	}
	return max(timeout, 2*p.latency)
}

func (p *Picker) getTime() time.Time { return time.Unix(0, int64(p.now)) }

// IsActive reports whether the viewer holds a piece of an unexpired chunk.
func (p *Picker) IsActive() bool { return len(p.chunks) > 0 }

// OldestSequence returns the lowest chunk that is, or may still be, traded.
func (p *Picker) OldestSequence() uint64 {
	if len(p.chunks) == 0 {
		return p.choice.FirstSequence
	}
	return min(p.choice.FirstSequence, p.chunks[len(p.chunks)-1].Sequence)
}

// MarkHeld records a stored piece of the chunk that info describes, and ends its
// reservation, if any. It reports whether this piece made the chunk decodable.
func (p *Picker) MarkHeld(info live.ChunkInfo, index int) bool {
	p.hasReceivedPiece = true
	if reservation := p.removeReservation(live.Piece{Sequence: info.Sequence, Index: index}); reservation.partner != nil {
		reservation.partner.recordDelivery()
		p.latency += (p.now - reservation.reservedAt - p.latency) / latencySampleCount
	}
	chunk := p.findOrAddChunk(info)
	if chunk == nil || !chunk.held.Set(index) {
		return false
	}
	chunk.excluded.Set(index)
	chunk.Published = min(chunk.Published, info.Published) // The viewer's clock may have been corrected.
	chunk.snapshot, p.announcement = nil, nil
	if p.now-chunk.Published < p.parameters.getSuccessorAge() {
		p.lastRecentPieceAt = p.now
	}
	return chunk.held.Count() == chunk.DataPieceCount
}

// MarkDecoded records that every piece of a chunk is held.
func (p *Picker) MarkDecoded(sequence uint64) {
	if chunk := p.findChunk(sequence); chunk != nil {
		full := bitmap.NewFull(chunk.held.Len())
		chunk.held, chunk.excluded, chunk.snapshot, p.announcement = full, full, nil, nil
	}
}

// Holds reports whether piece is held and unexpired.
func (p *Picker) Holds(piece live.Piece) bool {
	chunk := p.findChunk(piece.Sequence)
	return chunk != nil && chunk.held.Has(piece.Index)
}

// Reserve marks the piece of a resumed swap as requested. It returns false if the
// piece is not needed.
func (p *Picker) Reserve(piece live.Piece) bool {
	chunk := p.findChunk(piece.Sequence)
	if chunk == nil || piece.Index >= chunk.excluded.Len() || chunk.excluded.Has(piece.Index) {
		return false
	}
	p.addReservation(piece, nil)
	return true
}

// Release cancels the reservation of piece, if any. It is also called for a piece that arrived and was discarded.
func (p *Picker) Release(piece live.Piece) {
	p.hasReceivedPiece = true
	p.removeReservation(piece)
}

func (p *Picker) findChunk(sequence uint64) *chunkState {
	for _, chunk := range p.chunks {
		if chunk.Sequence == sequence {
			return chunk
		}
	}
	return nil
}

// findOrAddChunk returns nil for a chunk that is too old or of another rendition.
func (p *Picker) findOrAddChunk(info live.ChunkInfo) *chunkState {
	if chunk := p.findChunk(info.Sequence); chunk != nil || !p.choice.includes(info.Sequence, info.Rendition) || p.expireChunk(info) {
		return chunk
	}
	chunk := &chunkState{ChunkInfo: info, held: bitmap.New(info.PieceCount), excluded: bitmap.New(info.PieceCount)}
	for _, reservation := range p.reservations {
		if reservation.piece.Sequence == info.Sequence {
			chunk.countReservation(&reservation, 1)
		}
	}
	if spread := p.parameters.DialSpread; info.HasEntryPieces && spread > p.parameters.ChunkDuration {
		p.fullTargetAt = p.now + 2*p.parameters.ChunkDuration + time.Duration(p.random.Int64N(int64(spread)))
	}
	p.updateQuotas(chunk)
	p.chunks = append(p.chunks, chunk)
	slices.SortFunc(p.chunks, func(a, b *chunkState) int { return cmp.Compare(b.Sequence, a.Sequence) })
	return chunk
}

// expireChunk reports whether a chunk is past its deadline, and then excludes it
// and all earlier ones for good.
func (p *Picker) expireChunk(info live.ChunkInfo) bool {
	if p.now-info.Published <= p.parameters.Deadline {
		return false
	}
	p.choice.FirstSequence, p.announcement = max(p.choice.FirstSequence, info.Sequence+1), nil
	return true
}

func (p *Picker) updateQuotas(chunk *chunkState) {
	chunk.proposalQuota, chunk.answerQuota = 0, 0
	if age := p.now - chunk.Published; age < p.parameters.RequestCutoff {
		if !chunk.IsLast && (len(p.chunks) == 0 || p.chunks[0].Sequence-uint64(p.chunks[0].Rendition) <= chunk.Sequence) {
			age = p.parameters.slowAge(age)
		}
		age += p.latency // The quota applies when a piece arrives.
		chunk.proposalQuota = p.parameters.computeQuota(chunk.DataPieceCount, age, false)
		chunk.answerQuota = p.parameters.computeQuota(chunk.DataPieceCount, age, true)
	}
}

func (p *Picker) addReservation(piece live.Piece, partner *Partner) {
	reservation := pieceReservation{piece: piece, partner: partner, reservedAt: p.now}
	p.reservations = append(p.reservations, reservation)
	p.countReservation(&reservation, 1)
}

// removeReservation returns the zero value if piece is not reserved.
func (p *Picker) removeReservation(piece live.Piece) pieceReservation {
	for index, reservation := range p.reservations {
		if reservation.piece == piece {
			p.reservations = slices.Delete(p.reservations, index, index+1)
			p.countReservation(&reservation, -1)
			return reservation
		}
	}
	return pieceReservation{}
}

// countReservation adds (delta 1) or removes (delta -1) a reservation in every
// value that is derived from p.reservations.
func (p *Picker) countReservation(reservation *pieceReservation, delta int) {
	if !reservation.isOverdue {
		p.pendingCount += delta
	} else if reservation.partner != nil {
		reservation.partner.overdueCount += delta
	}
	if chunk := p.findChunk(reservation.piece.Sequence); chunk != nil {
		chunk.countReservation(reservation, delta)
	}
}

func (c *chunkState) countReservation(reservation *pieceReservation, delta int) {
	index := reservation.piece.Index
	if index >= c.excluded.Len() {
		return // A partner announced a piece that does not exist.
	}
	if !reservation.isOverdue {
		c.pendingCount += delta
	}
	if delta > 0 {
		c.excluded.Set(index)
	} else if !c.held.Has(index) {
		c.excluded.Clear(index)
	}
}

// countExpected returns the number of pieces that are held or should arrive soon.
func (c *chunkState) countExpected() int { return c.held.Count() + c.pendingCount }
