package network

import (
	"math/rand/v2"
	"time"

	"pollen/internal/scenario"
)

// burstTimeout is the idle time after which a path's next loss is independent
// of its last. Without it, one burst would span a sender's retransmission timeouts.
const burstTimeout = 100 * time.Millisecond

// pathState draws the losses and delays of one direction of one path. Times
// are offsets from any fixed instant.
type pathState struct {
	delay time.Duration
	scenario.Impairment

	wasLost bool
	// wasLost affects the next packet if that arrives before correlationEnd.
	correlationEnd time.Duration
	lastDue        time.Duration
}

// drawLoss reports whether the next packet is dropped. Bursts follow the Gilbert
// model: a two-state Markov chain whose stationary loss rate is Loss.
func (p *pathState) drawLoss(now time.Duration, random *rand.Rand) bool {
	probability := p.Loss
	if p.LossBurst > 0 && now < p.correlationEnd {
		probability = p.Loss / (1 - p.Loss) / p.LossBurst
		if p.wasLost {
			probability = 1 - 1/p.LossBurst
		}
	}
	p.wasLost, p.correlationEnd = random.Float64() < probability, now+burstTimeout
	return p.wasLost
}

// drawDueTime returns the delivery time of a packet that arrives now. Like the
// queue that causes it, jitter does not reorder packets: the results strictly increase.
func (p *pathState) drawDueTime(now time.Duration, random *rand.Rand) time.Duration {
	p.lastDue = max(p.lastDue+1, now+p.delay+time.Duration(random.Float64()*float64(p.Jitter)/2))
	return p.lastDue
}
