package bufferpool

import "testing"

func TestGetReturnsAnEmptyBufferOfSufficientCapacity(t *testing.T) {
	Put(nil)
	for range 3 { // Later rounds get the grown buffers of earlier ones.
		for _, byteCount := range []int{0, 1, minCapacity, minCapacity + 1, 2 * minCapacity, 66_000, 1 << 20} {
			buffer := Get(byteCount)
			if len(*buffer) != 0 || cap(*buffer) < byteCount || cap(*buffer) >= 4*max(byteCount, minCapacity) {
				t.Errorf("Get(%d) has length %d and capacity %d", byteCount, len(*buffer), cap(*buffer))
			}
			*buffer = append(*buffer, make([]byte, cap(*buffer)+1)...)
			Put(buffer)
		}
	}
}
