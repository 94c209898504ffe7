// Package bufferpool lends byte slices to all connections of a process, so that an idle
// connection holds none. It is safe for concurrent use.
package bufferpool

import (
	"math/bits"
	"sync"
)

// minCapacity is that of size class 0, and each class doubles it. The eighth above a power
// of two leaves room for the headers of a power of two of payload.
const minCapacity = 2<<10 + 2<<10/8

var pools [bits.UintSize]sync.Pool

// Get returns an empty buffer with a capacity of at least byteCount.
func Get(byteCount int) *[]byte {
	class := bits.Len(uint(max(byteCount-1, 0) / minCapacity))
	if buffer, ok := pools[class].Get().(*[]byte); ok {
		return buffer
	}
	return new(make([]byte, 0, minCapacity<<class))
}

// Put takes back a buffer of Get, which the caller may have grown. It accepts nil.
func Put(buffer *[]byte) {
	if buffer != nil {
		*buffer = (*buffer)[:0]
		pools[bits.Len(uint(cap(*buffer)/minCapacity))-1].Put(buffer)
	}
}
