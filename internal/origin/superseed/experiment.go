package superseed

import (
	"os"
	"slices"
	"strconv"
	"time"
)

func readKnob(name string) float64 {
	value, _ := strconv.ParseFloat(os.Getenv(name), 64)
	return value
}

var knobWeight, knobResend = readKnob("WEIGHT"), readKnob("RESEND")

type handover struct {
	r     *recipient
	piece int
}

func (s *Seeder) resendEndangered(now time.Time) {
	replies, pieceCount := s.sample.replies, s.config.PieceCount
	if knobResend == 0 || len(replies) == 0 || len(s.handovers) > 0 {
		return
	}
	first := slices.IndexFunc(replies, func(reply sampleReply) bool {
		return float64(pieceCount-reply.held.Count()) > 2*knobResend*float64(pieceCount)
	})
	if float64(pieceCount-replies[0].held.Count()) > knobResend*float64(pieceCount) || first < 0 {
		return
	}
	lasting, total := replies[first:], 0
	for _, reply := range lasting {
		total += reply.held.Count()
	}
	if total < 3*pieceCount {
		return
	}
	for piece := range pieceCount {
		if !slices.ContainsFunc(lasting, func(reply sampleReply) bool {
			return reply.held.Has(piece) || slices.Contains(reply.respondent.outstanding, piece) || s.seedQueue.lastAssignments[piece].member == reply.respondent.member
		}) {
			s.handovers = append(s.handovers, handover{lasting[s.random.IntN(len(lasting))].respondent, piece})
		}
	}
}
