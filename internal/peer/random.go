package peer

import (
	"math/rand/v2"
	"sync"
)

// lockedSource makes source safe for concurrent use.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

// Uint64 implements rand.Source.
func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}
