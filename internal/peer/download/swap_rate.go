package download

import "pollen/internal/peer/demand"

// ReadLastSwapRate returns the rate of swaps at the last one, or zero if there was none.
func (d *Download) ReadLastSwapRate() (rate demand.SwapRate) {
	d.applyEvent(func() { rate = d.swarm.swapMeter.ReadLastRate(d.GetHeader()) })
	return rate
}
