package disk

import (
	"math"
	"sync"
)

const (
	// reservedDescriptorCount covers the standard streams, the runtime, locks,
	// listeners and state files.
	reservedDescriptorCount = 32
	// descriptorShareDivisor leaves most other descriptors to sockets.
	descriptorShareDivisor = 4
)

// LimitOpenFiles lowers count, the number of files that one task would keep open, to
// its share of the process's descriptor limit. That share is at least 1.
func LimitOpenFiles(count int) int {
	return min(count, max(1, (DescriptorLimit()-reservedDescriptorCount)/descriptorShareDivisor))
}

// OpenFileLimiter makes concurrent users of files wait for their share of the
// descriptor limit. The zero value is ready for use.
type OpenFileLimiter struct {
	once  sync.Once
	slots chan struct{}
}

// Acquire waits until the caller may open one file.
func (l *OpenFileLimiter) Acquire() {
	l.once.Do(func() { l.slots = make(chan struct{}, LimitOpenFiles(math.MaxInt)) })
	l.slots <- struct{}{}
}

// Release undoes Acquire.
func (l *OpenFileLimiter) Release() { <-l.slots }
