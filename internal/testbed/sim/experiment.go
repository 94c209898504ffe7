package sim

import (
	"os"
	"slices"
	"strconv"

	"pollen/internal/peer/picker"
)

func readKnob(name string) float64 {
	value, _ := strconv.ParseFloat(os.Getenv(name), 64)
	return value
}

var (
	knobFinishing = readKnob("FINISHING") // share of the pack that a finishing partner lacks at most
	knobRatio     = max(readKnob("RATIO"), 1.5)
	knobFormer    = readKnob("FORMER")
	knobReserve   = readKnob("RESERVE") // share of the neediest partner's missing count
	knobCap       = readKnob("CAP")
	knobSlack     = readKnob("SLACK")
	knobAlways    = readKnob("ALWAYS")
	knobParity    = readKnob("PARITY")
	knobOutage    = readKnob("OUTAGE")
	knobRarest    = readKnob("RAREST")
)

func (s *swarm) countMissing(m *member) int {
	return s.pieceCount - s.parityCount - m.heldOrReserved.Count()
}

func (s *swarm) countUnheld(m *member) int { return s.pieceCount - s.parityCount - m.announced.Count() }

// reserveEndangered reserves pieces that only finishing partners hold.
func (s *swarm) reserveEndangered(l *link, buffers *choiceBuffers, pieceCount int) {
	m := l.owner
	isFinishing := func(other *member) bool {
		return float64(s.countUnheld(other)) <= knobFinishing*float64(s.pieceCount) && knobRatio*float64(s.countUnheld(other)) <= float64(s.countUnheld(m))
	}
	if knobFinishing == 0 || knobOutage > 0 && m.findPrimaryOrigin() != nil || !isFinishing(l.partner) {
		return
	}
	words := slices.Clone(l.partner.announced.Words())
	clearWords := func(other []uint64) {
		for index := range words {
			words[index] &^= other[index]
		}
	}
	clearWords(m.heldOrReserved.Words())
	for _, other := range m.links {
		if !isFinishing(other.partner) {
			clearWords(other.partner.announced.Words())
		}
	}
	if knobFormer > 0 {
		for _, other := range m.formerPartners {
			if other.isRunning && !isFinishing(other) {
				clearWords(other.announced.Words())
			}
		}
	}
	var sample picker.PieceSample
	for index, word := range words {
		if word != 0 {
			sample.Add(index, word)
		}
	}
	l.enqueuePieces(sample.SelectRarest(nil, pieceCount, m.holders, m.random))
}

// limitSwaps returns the number of swaps that the owner may agree with the partner.
func (s *swarm) limitSwaps(l *link) int {
	m := l.owner
	if knobReserve == 0 || knobAlways == 0 && m.findPrimaryOrigin() != nil {
		return 1 << 30
	}
	neediest := m.neediest
	if float64(max(s.countMissing(m), s.countUnheld(l.partner))) >= knobSlack*float64(neediest) {
		return 1 << 30
	}
	return s.countMissing(m) - int(min(knobReserve*float64(neediest), knobCap*float64(s.pieceCount)))
}

func (s *swarm) findNeediest() {
	if knobReserve == 0 {
		return
	}
	for _, m := range s.active {
		m.neediest = 0
		for _, l := range m.links {
			canSwap := len(l.queue) > 0
			for index, word := range l.partner.announced.Words() {
				canSwap = canSwap || word&^m.heldOrReserved.Words()[index] != 0
			}
			canGive := len(l.queue) > 0
			for index, word := range m.announced.Words() {
				canGive = canGive || word&^l.partner.heldOrReserved.Words()[index] != 0
			}
			if canSwap && canGive && !l.isBlocked() {
				m.neediest = max(m.neediest, s.countUnheld(l.partner))
			}
		}
	}
}
