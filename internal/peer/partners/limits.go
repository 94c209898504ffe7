package partners

import (
	"time"

	"pollen/internal/peer/swap"
)

// unproductiveBackoffFactor multiplies the redial delay after an unproductive session.
const unproductiveBackoffFactor = 16

// ComputeRedialDelay returns how long a former partner is not dialed. A session is
// unproductive if the next one is likely to fail in the same way. That delay is a
// multiple of stallTimeout, or stalling partners could alternate in reserving a piece.
func ComputeRedialDelay(redialInterval, stallTimeout time.Duration, isUnproductive bool) time.Duration {
	if isUnproductive {
		return unproductiveBackoffFactor * max(redialInterval, stallTimeout)
	}
	return redialInterval
}

// ComputeRequestDepth returns the number of open swaps that keeps a pair busy at rate
// bytes per second: the one being sent, plus twice those that finish while the next ones
// are being agreed. More would only reserve pieces at a partner that may be slow.
// hasSpareUplink adds one, which lets the rate grow.
func ComputeRequestDepth(rate float64, agreementDelay, round time.Duration, pieceSize int, hasSpareUplink bool) int {
	leadTime := agreementDelay + 2*round
	depth := 1 + int(2*rate*leadTime.Seconds()/float64(pieceSize))
	if hasSpareUplink {
		depth++
	}
	return max(depth, swap.MaxBalance)
}
