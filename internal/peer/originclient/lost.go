package originclient

import "slices"

// setLost records whether the origin is unreachable or lacks the pack. One that is only slow to grant is failing, but not lost.
func (l *link) setLost(isLost bool) {
	if l.isLost.Swap(isLost) != isLost {
		l.supplyChanged.Notify()
	}
}

// markLost also passes the member's needs to the next origin.
func (l *link) markLost() {
	l.setLost(true)
	l.setFailing(true)
}

func (c *client) hasLostEveryOrigin() bool {
	return !slices.ContainsFunc(c.links, func(l *link) bool { return !l.isLost.Load() })
}
