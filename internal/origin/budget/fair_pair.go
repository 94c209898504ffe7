package budget

// fairPair is two adjacent priorities of which neither may starve the other. While both wait, second gets weight bytes for each byte of first.
type fairPair struct {
	first, second Priority
	weight        int
	// credit is positive while second has had less than its share, in bytes.
	credit int
}

// A link between servers carries heartbeats, which must not wait for the answers to all members, but also whole tables.
// Members trade only once they have their patch, and a newcomer must not wait for all patches.
func newFairPairs() [2]fairPair {
	return [2]fairPair{{first: ServerLink, second: Control, weight: 1}, {first: Pack, second: Patch, weight: 3}}
}

// yieldsLocked reports whether priority is the first of a pair whose second waits and is due.
func (l *Limiter) yieldsLocked(priority Priority) bool {
	for _, pair := range l.fairPairs {
		if pair.first == priority {
			return pair.credit > 0 && len(l.waiters[pair.second]) > 0
		}
	}
	return false
}

// chargePairLocked counts an admitted write. Neither side saves credit for more than one write while the other sends alone.
func (l *Limiter) chargePairLocked(priority Priority, byteCount int) {
	maxBytes := computeWriteSize(l.bucket.limits)
	for index := range l.fairPairs {
		switch pair := &l.fairPairs[index]; priority {
		case pair.first:
			pair.credit = min(pair.credit+pair.weight*byteCount, pair.weight*maxBytes)
		case pair.second:
			pair.credit = max(pair.credit-byteCount, -maxBytes)
		}
	}
}
