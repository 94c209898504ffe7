package download

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"pollen/internal/peer/picker"
)

func knob(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("PLAY_"+name), 64); err == nil {
		return parsed
	}
	return value
}

var (
	kMode      = knob("MODE", 3) // 0 none, 1 whole film rarest first, 2 sequential, 3 window
	kLow       = knob("LOW", 20)
	kMaxBand   = knob("BAND", 60)
	kOpen      = knob("OPEN", 0)
	kDepth     = knob("DEPTH", 0)
	kRound     = knob("ROUND", 0)
	kRefuse    = knob("REFUSE", 0)
	kHedge     = knob("HEDGE", 0)
	kExpedite  = knob("EXPEDITE", 0)
	kSpareFilm = knob("SPAREFILM", 0)
	kRelax     = knob("RELAX", 0)
	kPackScale = knob("PACKSCALE", 1)
	kStrict    = knob("STRICT", 0)
	kCoop      = knob("COOP", 0)
	kClaim     = knob("CLAIM", 0)
	kNear      = knob("NEAR", 0)
	kNarrow    = knob("NARROW", 0)
	kSearch    = knob("SEARCH", 0)
	kRetry     = knob("RETRY", 0)
)

// playPlan is what a round knows about the position with the shortest buffer.
type playPlan struct {
	// rest is empty unless a piece after a position is not held. It starts at the first such piece.
	rest picker.PieceRange
	// window has the next pieces to request.
	window picker.PieceRange
	// bufferTime is how long the uplink would take for the held pieces between the position and rest.
	bufferTime time.Duration
	isLow      bool
	openCount  int
	headSince  time.Time
	hedged     map[int]time.Time
}

func (s *swarm) countPieces(seconds float64) int {
	return max(1, int(seconds*s.buildParameters().UploadRate)/s.config.Header.PieceSize)
}

func (s *swarm) planPlayback(now time.Time) {
	old := s.play
	s.play = playPlan{hedged: old.hedged, headSince: now}
	if s.play.hedged == nil {
		s.play.hedged = map[int]time.Time{}
	}
	if s.config.ListPositions == nil || kMode == 0 {
		return
	}
	bufferCount := 0
	for _, position := range s.config.ListPositions() {
		rest := picker.PieceRange{First: s.picker.FindUnheld(position), End: position.End}
		if !rest.IsEmpty() && (s.play.rest.IsEmpty() || rest.First-position.First < bufferCount) {
			s.play.rest, bufferCount = rest, rest.First-position.First
		}
	}
	if s.play.rest.IsEmpty() {
		return
	}
	if s.play.rest.First == old.rest.First {
		s.play.headSince = old.headSince
	}
	s.play.bufferTime = time.Duration(float64(bufferCount*s.config.Header.PieceSize) / s.buildParameters().UploadRate * float64(time.Second))
	s.play.isLow = bufferCount < s.countPieces(kLow)
	first := s.picker.FindMissing(s.play.rest)
	s.play.window = picker.PieceRange{First: first, End: min(first+min(max(bufferCount, s.countPieces(kLow)), s.countPieces(kMaxBand)), s.play.rest.End)}
	if kNarrow > 0 && s.play.isLow {
		s.play.window.End = min(s.play.window.End, first+s.countPieces(kNarrow))
	}
	if kMode < 3 {
		s.play.window = s.play.rest
	}
	if kRelax > 0 && bufferCount > s.countPieces(kRelax) {
		s.play.window, s.play.rest = picker.PieceRange{}, picker.PieceRange{}
	}
	for _, p := range s.partners {
		s.play.openCount += min(len(p.urgentPieces), p.stats.OpenCount)
	}
}

func (d *Download) EstimatePlayRate() float64 {
	return 0.85 * d.snapshot.Load().readDownloadRate(time.Now())
}

func (p *partner) pickUrgent() (int, bool) {
	s := p.swarm
	if kNear > 0 && s.play.isLow {
		near := s.urgency.pieces
		near.End = min(near.End, near.First+s.countPieces(kNear))
		return s.picker.PickFirst(p.holdings, near)
	}
	if kMode == 2 && !s.play.rest.IsEmpty() || kMode == 3 && s.play.isLow {
		return s.picker.PickFirst(p.holdings, s.urgency.pieces)
	}
	return s.picker.PickInRange(p.holdings, s.urgency.pieces)
}

func (p *partner) pickHedge(now time.Time) (int, bool) {
	s := p.swarm
	head := s.play.rest.First
	if kHedge == 0 || !s.play.isLow || s.play.bufferTime.Seconds() > 2*kHedge || now.Sub(s.play.headSince).Seconds() < kHedge || now.Sub(s.play.hedged[head]).Seconds() < kHedge {
		return 0, false
	}
	if !s.picker.IsReserved(head) || !p.holdings.Has(head) || p.stats.OpenCount > 1 || p.hasRequested(head) {
		return 0, false
	}
	s.play.hedged[head] = now
	return head, true
}

func (p *partner) hasRequested(piece int) bool {
	for _, other := range p.urgentPieces {
		if other == piece {
			return true
		}
	}
	return false
}

func (p *partner) isQueueFull() bool {
	s := p.swarm
	return s.play.isLow && (kDepth > 0 && float64(len(p.urgentPieces)) >= kDepth || kOpen > 0 && s.play.openCount >= s.countPieces(kOpen) && (len(p.urgentPieces) > 0 || kStrict > 0))
}

// hasNextPiece reports whether the partner owes one of the next pieces.
func (p *partner) hasNextPiece() bool {
	for _, piece := range p.urgentPieces {
		if first := p.swarm.play.rest.First; piece >= first && piece < first+p.swarm.countPieces(kExpedite) {
			return true
		}
	}
	return false
}

var kDebug = knob("DEBUG", 0)

func (s *swarm) debugPlayback(now time.Time) {
	if kDebug == 0 || s.play.rest.IsEmpty() || now.Unix() == s.debugTime {
		return
	}
	s.debugTime = now.Unix()
	text := ""
	for _, p := range s.partners {
		if p.holdings != nil && (p.isSupplier || p.stats.OpenCount > 0) {
			mark := ""
			if p.hasRequested(s.play.rest.First) {
				mark = "*"
			}
			if p.isPartnerWaiting {
				mark += "w"
			}
			text += fmt.Sprintf(" %d%s:o%d/u%d/p%d/n%d", p.stats.Member, mark, p.stats.OpenCount, len(p.urgentPieces), s.picker.CountPickable(p.holdings, s.play.window), p.holdings.NeededCount())
		}
	}
	fmt.Printf("DBG m%d t%d head %d miss %d buf %.0f util %.2f partners %d search %v spare %d |%s\n", s.config.Member, now.Unix()%86400, s.play.rest.First, s.play.window.First, s.play.bufferTime.Seconds(), s.config.Uplink.Utilization(), len(s.partners), s.IsSearching(), s.urgency.spareCount, text)
}
