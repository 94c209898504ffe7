package transport

import (
	"container/heap"
	"container/list"
	"sync"
)

// fairPool bounds a resource that remote nodes hold for as long as they like. Beyond
// its capacity it evicts the oldest lease of the owner that holds the most, so one
// owner may use all of the pool but cannot displace a smaller one. It is safe for
// concurrent use.
type fairPool[K comparable] struct {
	capacity int

	mutex      sync.Mutex
	usedSize   int
	leaseCount uint64 // since the start
	owners     map[K]*poolOwner[K]
	ranking    ownerHeap[K]
}

type poolOwner[K comparable] struct {
	key       K
	usedSize  int
	leases    list.List // of *lease, oldest first
	heapIndex int
}

type lease struct {
	size     int
	sequence uint64
	evict    func()
	element  *list.Element // nil once removed
}

func newFairPool[K comparable](capacity int) *fairPool[K] {
	return &fairPool[K]{capacity: capacity, owners: make(map[K]*poolOwner[K])}
}

// acquire leases size units to key. evict must free them, and is called at most
// once, with no lock held. release may be called repeatedly.
func (p *fairPool[K]) acquire(key K, size int, evict func()) (release func()) {
	added := &lease{size: size, evict: evict}
	owner := p.addLease(key, added)
	for p.evictAbove(p.capacity) {
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.removeLeaseLocked(owner, added)
	}
}

// evictAbove evicts one lease if more than size units are in use, and reports whether it did.
func (p *fairPool[K]) evictAbove(size int) bool {
	p.mutex.Lock()
	if p.usedSize <= size {
		p.mutex.Unlock()
		return false
	}
	victim := p.ranking[0].getOldestLease()
	p.removeLeaseLocked(p.ranking[0], victim)
	p.mutex.Unlock()
	victim.evict()
	return true
}

func (p *fairPool[K]) addLease(key K, added *lease) *poolOwner[K] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	owner, isKnown := p.owners[key]
	if !isKnown {
		owner = &poolOwner[K]{key: key}
		p.owners[key] = owner
	}
	p.leaseCount++
	added.sequence, added.element = p.leaseCount, owner.leases.PushBack(added)
	p.usedSize += added.size
	owner.usedSize += added.size
	if isKnown {
		heap.Fix(&p.ranking, owner.heapIndex)
	} else {
		heap.Push(&p.ranking, owner)
	}
	return owner
}

func (p *fairPool[K]) removeLeaseLocked(owner *poolOwner[K], removed *lease) {
	if removed.element == nil {
		return
	}
	owner.leases.Remove(removed.element)
	removed.element = nil
	p.usedSize -= removed.size
	owner.usedSize -= removed.size
	if owner.leases.Len() > 0 {
		heap.Fix(&p.ranking, owner.heapIndex)
	} else {
		heap.Remove(&p.ranking, owner.heapIndex)
		delete(p.owners, owner.key)
	}
}

func (o *poolOwner[K]) getOldestLease() *lease { return o.leases.Front().Value.(*lease) }

// ownerHeap implements heap.Interface. Its root is the owner of the next victim.
type ownerHeap[K comparable] []*poolOwner[K]

func (h ownerHeap[K]) Len() int { return len(h) }

func (h ownerHeap[K]) Less(i, j int) bool {
	if h[i].usedSize != h[j].usedSize {
		return h[i].usedSize > h[j].usedSize
	}
	return h[i].getOldestLease().sequence < h[j].getOldestLease().sequence
}

func (h ownerHeap[K]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *ownerHeap[K]) Push(value any) {
	owner := value.(*poolOwner[K])
	owner.heapIndex = len(*h)
	*h = append(*h, owner)
}

func (h *ownerHeap[K]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
