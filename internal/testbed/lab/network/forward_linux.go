package network

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

const (
	// batchInterval is how long a busy forwarder sleeps between passes, so that
	// it is not woken for each frame.
	batchInterval = 200 * time.Microsecond
	// The limits of one pass, in frames. Reading has precedence: it costs a sixth
	// as much, and a frame's delay starts only when it is read.
	maxReadCount, maxWriteCount = 4096, 16
	// cancellationInterval is the longest time between two checks of the context.
	cancellationInterval = 50 * time.Millisecond
	// maxHeldBytes limits the memory of one forwarder's frames. It drops frames beyond that.
	maxHeldBytes = 256 << 20
	// forwarderNiceness makes forwarding precede other programs, as the kernel's own does.
	forwarderNiceness = -15
)

// forwarder serves one queue of the delay line. One goroutine owns it.
type forwarder struct {
	line       *delayLine
	descriptor int // non-blocking
	start      time.Time
	random     *rand.Rand
	paths      map[[2]scenario.Node]*pathState

	buffer    frame
	pool      framePool
	held      frameHeap
	heldBytes int
	// lastEmpty is the last time at which the kernel's queue was known to be empty.
	lastEmpty time.Duration
	counters  report.EmulatorCounters
}

type heldFrame struct {
	frame frame
	due   time.Duration
	// readDelay is the longest that the frame can have waited in the kernel's queue.
	readDelay time.Duration
}

func (f *forwarder) forwardFrames(ctx context.Context) error {
	defer raiseThreadPriority()()
	f.lastEmpty = time.Since(f.start)
	for ctx.Err() == nil {
		readCount, readErr := f.readFrames()
		writeCount, writeErr := f.writeDueFrames()
		if err := errors.Join(readErr, writeErr); err != nil {
			return err
		}
		if readCount == maxReadCount || writeCount == maxWriteCount {
			continue
		}
		if err := f.waitForWork(readCount+writeCount > 0); err != nil && !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("wait for frames: %w", err)
		}
	}
	return nil
}

// raiseThreadPriority runs the calling goroutine at forwarderNiceness until it calls
// restore. Without root it has no effect, and only the reported lateness can differ.
func raiseThreadPriority() (restore func()) {
	runtime.LockOSThread()
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil || unix.Setpriority(unix.PRIO_PROCESS, 0, forwarderNiceness) != nil {
		return runtime.UnlockOSThread
	}
	return func() {
		// The system call returns 20 minus the niceness.
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority)
		runtime.UnlockOSThread()
	}
}

func (f *forwarder) waitForWork(isBusy bool) error {
	if isBusy {
		return unix.Nanosleep(new(unix.NsecToTimespec(int64(batchInterval))), nil)
	}
	timeout := cancellationInterval
	if len(f.held) > 0 {
		timeout = min(timeout, max(0, f.held[0].due-time.Since(f.start)))
	}
	_, err := unix.Ppoll([]unix.PollFd{{Fd: int32(f.descriptor), Events: unix.POLLIN}}, new(unix.NsecToTimespec(int64(timeout))), nil)
	f.lastEmpty = time.Since(f.start)
	return err
}

func (f *forwarder) readFrames() (count int, _ error) {
	for ; count < maxReadCount; count++ {
		length, err := unix.Read(f.descriptor, f.buffer)
		now := time.Since(f.start)
		if errors.Is(err, unix.EAGAIN) {
			f.lastEmpty = now
			break
		} else if err != nil {
			return count, fmt.Errorf("read a frame: %w", err)
		}
		f.admitFrame(f.buffer[:length], now)
	}
	return count, nil
}

// admitFrame draws a loss for each segment, and holds each run of remaining segments as one frame.
func (f *forwarder) admitFrame(received frame, now time.Duration) {
	source, destination := received.getEndpoints()
	sender, receiver := f.line.topology.findNode(source), f.line.topology.findNode(destination)
	if !f.line.paths.isConnected(sender, receiver, now) {
		return
	}
	key := [2]scenario.Node{sender, receiver}
	path := f.paths[key]
	if path == nil {
		path = f.line.paths.newPathState(sender, receiver, now)
		f.paths[key] = path
	}
	segmentCount, first := received.countSegments(), 0
	holdRun := func(end int) {
		if first < end {
			f.holdSegments(received, first, end, heldFrame{due: path.drawDueTime(now, f.random), readDelay: now - f.lastEmpty})
		}
		first = end + 1
	}
	f.counters.Packets += int64(segmentCount)
	for index := range segmentCount {
		if path.Loss > 0 && path.drawLoss(now, f.random) {
			f.counters.LostPackets++
			holdRun(index)
		}
	}
	holdRun(segmentCount)
}

func (f *forwarder) holdSegments(received frame, first, end int, held heldFrame) {
	if f.heldBytes >= maxHeldBytes {
		f.counters.OverloadDrops++
		return
	}
	held.frame = received.copySegments(first, end, &f.pool)
	f.heldBytes += cap(held.frame)
	heap.Push(&f.held, &held)
}

func (f *forwarder) writeDueFrames() (count int, _ error) {
	for ; count < maxWriteCount && len(f.held) > 0; count++ {
		lateness := time.Since(f.start) - f.held[0].due
		if lateness < 0 {
			break
		}
		held := heap.Pop(&f.held).(*heldFrame)
		if _, err := unix.Write(f.descriptor, held.frame); err != nil {
			return count, fmt.Errorf("write a frame of %d bytes: %w", len(held.frame), err)
		}
		f.counters.AddLateness(held.readDelay + lateness)
		f.heldBytes -= cap(held.frame)
		f.pool.releaseFrame(held.frame)
	}
	return count, nil
}

// frameHeap implements heap.Interface, with the earliest due time first.
type frameHeap []*heldFrame

func (h *frameHeap) Len() int           { return len(*h) }
func (h *frameHeap) Less(i, j int) bool { return (*h)[i].due < (*h)[j].due }
func (h *frameHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *frameHeap) Push(held any)      { *h = append(*h, held.(*heldFrame)) }

func (h *frameHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
