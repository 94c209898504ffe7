// Package indexheap is a priority queue, on container/heap, whose elements can be
// reordered or removed in logarithmic time. It is not safe for concurrent use.
package indexheap

import "container/heap"

// Position is the field in which an element stores its index in one Heap, plus one.
// It is zero while the element is not in the Heap.
type Position int

// Heap is a min-heap.
type Heap[T any] struct{ array array[T] }

// New returns an empty Heap ordered by less. getPosition returns an element's field.
func New[T any](less func(left, right T) bool, getPosition func(T) *Position) *Heap[T] {
	return &Heap[T]{array[T]{less: less, getPosition: getPosition}}
}

// Len returns the number of elements.
func (h *Heap[T]) Len() int { return h.array.Len() }

// Peek returns the least element, or the zero value if there is none.
func (h *Heap[T]) Peek() (least T) {
	if h.Len() > 0 {
		least = h.array.elements[0]
	}
	return least
}

// Put inserts element, or restores the order after a change of its key.
func (h *Heap[T]) Put(element T) {
	if position := *h.array.getPosition(element); position > 0 {
		heap.Fix(&h.array, int(position)-1)
	} else {
		heap.Push(&h.array, element)
	}
}

// Remove removes element if it is in the Heap.
func (h *Heap[T]) Remove(element T) {
	if position := *h.array.getPosition(element); position > 0 {
		heap.Remove(&h.array, int(position)-1)
	}
}

// array implements heap.Interface.
type array[T any] struct {
	elements    []T
	less        func(left, right T) bool
	getPosition func(T) *Position
}

func (a *array[T]) Len() int           { return len(a.elements) }
func (a *array[T]) Less(i, j int) bool { return a.less(a.elements[i], a.elements[j]) }

func (a *array[T]) Swap(i, j int) {
	a.elements[i], a.elements[j] = a.elements[j], a.elements[i]
	*a.getPosition(a.elements[i]), *a.getPosition(a.elements[j]) = Position(i+1), Position(j+1)
}

func (a *array[T]) Push(value any) {
	element, _ := value.(T)
	a.elements = append(a.elements, element)
	*a.getPosition(element) = Position(len(a.elements))
}

func (a *array[T]) Pop() any {
	last := a.elements[len(a.elements)-1]
	a.elements, *a.getPosition(last) = a.elements[:len(a.elements)-1], 0
	return last
}
