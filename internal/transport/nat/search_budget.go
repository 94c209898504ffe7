package nat

import (
	"sync"

	"pollen/internal/transport/nat/entries"
)

// minPartialSearchEntries is the size below which a search is not cut to fit the free
// entries. Its chance grows with the square of its size, so waiting gains more.
const minPartialSearchEntries = 128

// searchBudget divides the free router entries among concurrent searches.
type searchBudget struct {
	entries  *entries.Limiter
	maxCount int

	mutex         sync.Mutex
	reservedCount int
	isDisabled    bool
}

// SetPortSearch sets whether the member starts and answers port searches. The default is true.
func (t *Traversal) SetPortSearch(isEnabled bool) {
	t.searches.mutex.Lock()
	defer t.searches.mutex.Unlock()
	t.searches.isDisabled = !isEnabled
}

// CanSearch reports whether a call of Search would have enough router entries now.
func (t *Traversal) CanSearch() bool {
	t.searches.mutex.Lock()
	defer t.searches.mutex.Unlock()
	return t.searches.countGrantLocked(t.location.Load().allocation.countSearchEntries()) > 0
}

// reserveEntries returns how many of requestedCount entries a search may create until release is called.
func (b *searchBudget) reserveEntries(requestedCount int) (grantedCount int, release func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	grantedCount = b.countGrantLocked(requestedCount)
	b.reservedCount += grantedCount
	return grantedCount, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.reservedCount -= grantedCount
	}
}

func (b *searchBudget) countGrantLocked(requestedCount int) int {
	freeCount := min(b.entries.CountFree(entries.Search), b.maxCount) - b.reservedCount
	if b.isDisabled || freeCount < min(requestedCount, minPartialSearchEntries, b.maxCount) {
		return 0
	}
	return min(requestedCount, freeCount)
}
