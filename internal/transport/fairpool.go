package transport

import (
	"container/list"
	"sync"

	"pollen/internal/platform/indexheap"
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
	ranking    *indexheap.Heap[*poolOwner[K]]
}

type poolOwner[K comparable] struct {
	key      K
	usedSize int
	leases   list.List // of *lease, oldest first
	position indexheap.Position
}

type lease struct {
	size     int
	sequence uint64
	evict    func()
	element  *list.Element // nil once removed
}

func newFairPool[K comparable](capacity int) *fairPool[K] {
	ranking := indexheap.New((*poolOwner[K]).isEvictedBefore, func(owner *poolOwner[K]) *indexheap.Position { return &owner.position })
	return &fairPool[K]{capacity: capacity, ranking: ranking, owners: make(map[K]*poolOwner[K])}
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
	victim := p.ranking.Peek().getOldestLease()
	p.removeLeaseLocked(p.ranking.Peek(), victim)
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
	p.ranking.Put(owner)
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
		p.ranking.Put(owner)
	} else {
		p.ranking.Remove(owner)
		delete(p.owners, owner.key)
	}
}

func (o *poolOwner[K]) getOldestLease() *lease { return o.leases.Front().Value.(*lease) }

// isEvictedBefore orders owners by descending usedSize, then by their oldest lease.
func (o *poolOwner[K]) isEvictedBefore(other *poolOwner[K]) bool {
	if o.usedSize != other.usedSize {
		return o.usedSize > other.usedSize
	}
	return o.getOldestLease().sequence < other.getOldestLease().sequence
}
