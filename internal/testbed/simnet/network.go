// Package simnet is an IPv4 network in memory, for whole nodes under testing/synctest.
//
// Each Host has an uplink with a rate and a bounded queue, and optionally a NAT. TCP
// and UDP packets cross those uplinks, so retransmission, back pressure, resets and
// hole punching follow from the same rules as on a real network. Downlinks are unlimited.
//
// Loss, jitter and NAT ports are drawn from the seed. Everything is safe for concurrent
// use: one mutex guards a Network, and every unexported method requires it, unless its
// comment says otherwise. Calls block only on a sync.Cond, which synctest counts as idle.
package simnet

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/indexheap"
)

// Network connects hosts.
type Network struct {
	seed    uint64
	epoch   time.Time
	closed  chan struct{}
	running sync.WaitGroup

	mutex          sync.Mutex
	hosts          []*Host
	hostsByAddress map[netip.Addr]*Host
	lastAddress    netip.Addr
	socketCount    uint64
	events         *indexheap.Heap[*event]
	eventCount     uint64
	timer          *time.Timer // expires no later than the first event
	isDispatching  bool
}

// event is a function that the network calls at dueTime, with the mutex held.
type event struct {
	run      func()
	dueTime  time.Duration
	sequence uint64 // orders the events of one instant
	position indexheap.Position
}

func (e *event) isScheduled() bool { return e.position != 0 }

// New returns a network without hosts. The caller must Close it.
func New(seed uint64) *Network {
	isEarlier := func(left, right *event) bool {
		return cmp.Or(cmp.Compare(left.dueTime, right.dueTime), cmp.Compare(left.sequence, right.sequence)) < 0
	}
	n := &Network{
		seed:           seed,
		epoch:          time.Now(),
		closed:         make(chan struct{}),
		hostsByAddress: make(map[netip.Addr]*Host),
		lastAddress:    netip.MustParseAddr("198.18.0.0"), // RFC 2544 reserves this range for tests.
		events:         indexheap.New(isEarlier, func(e *event) *indexheap.Position { return &e.position }),
		timer:          time.NewTimer(0),
	}
	n.running.Go(func() {
		for {
			select {
			case <-n.timer.C:
				n.runWithMutex(n.dispatchEvents)
			case <-n.closed:
				return
			}
		}
	})
	return n
}

// Close stops all deliveries and timeouts. Call it once, after the last use of a socket.
func (n *Network) Close() {
	close(n.closed)
	n.running.Wait()
}

// Partition drops the packets between side and all other hosts. It replaces the previous partition.
func (n *Network) Partition(side ...*Host) {
	n.runWithMutex(func() {
		for _, host := range n.hosts {
			host.isPartitioned = slices.Contains(side, host)
		}
	})
}

// Heal ends the partition.
func (n *Network) Heal() { n.Partition() }

// runWithMutex acquires the mutex for the duration of action.
func (n *Network) runWithMutex(action func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	action()
}

func (n *Network) readClock() time.Duration { return time.Since(n.epoch) }

// scheduleEvent adds scheduled, or moves it if it is pending.
func (n *Network) scheduleEvent(scheduled *event, delay time.Duration) {
	n.eventCount++
	scheduled.dueTime, scheduled.sequence = n.readClock()+delay, n.eventCount
	n.events.Put(scheduled)
	if !n.isDispatching && n.events.Peek() == scheduled {
		n.timer.Reset(delay)
	}
}

func (n *Network) dispatchEvents() {
	n.isDispatching = true
	for now := n.readClock(); n.events.Len() > 0; {
		first := n.events.Peek()
		if first.dueTime > now {
			n.timer.Reset(first.dueTime - now)
			break
		}
		n.events.Remove(first)
		first.run()
	}
	n.isDispatching = false
}

// waitQueue holds the goroutines that are blocked in one direction of a socket.
type waitQueue struct {
	sync.Cond
	network  *Network
	deadline time.Time
	timeout  event
}

func (n *Network) newWaitQueue() *waitQueue {
	queue := &waitQueue{network: n}
	queue.L, queue.timeout.run = &n.mutex, queue.Broadcast
	return queue
}

// setDeadline acquires the mutex. It returns nil, for the methods of net.Conn.
func (q *waitQueue) setDeadline(deadline time.Time) error {
	q.network.runWithMutex(func() { q.deadline = deadline })
	q.Broadcast()
	return nil
}

func (q *waitQueue) isExpired() bool { return !q.deadline.IsZero() && time.Until(q.deadline) <= 0 }

// waitForChange returns after Broadcast or at the deadline.
func (q *waitQueue) waitForChange() {
	if !q.deadline.IsZero() {
		q.network.scheduleEvent(&q.timeout, time.Until(q.deadline))
	}
	q.Wait()
}
