package indexheap

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHeapAgreesWithAMap(t *testing.T) {
	type element struct {
		key      int
		position Position
	}
	queue := New(func(left, right *element) bool { return left.key < right.key }, func(e *element) *Position { return &e.position })
	if actual := queue.Peek(); actual != nil {
		t.Fatalf("Peek of an empty heap: actual %v, expected nil", actual)
	}
	random, elements, keys := rand.New(rand.NewPCG(1, 2)), make([]element, 20), map[*element]int{}
	for step := range 5000 {
		changed := &elements[random.IntN(len(elements))]
		if random.IntN(2) == 0 {
			queue.Remove(changed)
			delete(keys, changed)
		} else {
			changed.key = random.IntN(100)
			queue.Put(changed)
			keys[changed] = changed.key
		}
		expected := slices.Sorted(maps.Values(keys))
		if queue.Len() != len(expected) || len(expected) > 0 && queue.Peek().key != expected[0] {
			t.Fatalf("step %d: actual length %d and least %v, expected keys %v", step, queue.Len(), queue.Peek(), expected)
		}
	}
}
