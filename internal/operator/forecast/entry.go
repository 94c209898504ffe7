package forecast

import (
	"time"

	"pollen/internal/protocol/merkle"
)

const (
	// admissionBytes is the servers' egress for a member until its entry swaps have ended. superseed.JoinBytes includes it.
	admissionBytes = 20_000
	// fragmentTime is that of the two swaps that bring one fragment of each piece.
	fragmentTime = 400 * time.Millisecond
)

// assignSeeds is assignFirstPieces for members that barter.
func (m *model) assignSeeds() (byteCount float64) {
	var queueEnd time.Duration
	for index := range m.estimates {
		e := &m.estimates[index]
		queueEnd = min(max(queueEnd, e.start)+m.computeEmissionTime(m.weight*admissionBytes), m.Deadline)
		e.firstPiece = min(queueEnd+time.Duration(m.PieceSize/merkle.FragmentSize)*fragmentTime, m.Deadline)
	}
	return min(float64(m.PackSize), m.BudgetRate*originEfficiency*m.Deadline.Seconds())
}
