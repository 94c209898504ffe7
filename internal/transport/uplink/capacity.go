package uplink

// IsMeasured reports whether Rate is the uplink's capacity or the user's limit. Otherwise the
// uplink has never been saturated, and Rate is only a lower bound.
func (p *Pacer) IsMeasured() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.limit > 0 || p.model.confirmedRate > 0 || p.model.queueStart.delay > 0
}
