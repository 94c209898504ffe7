package broadcast

import (
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/policy"
)

const (
	latencySampleCount = 8
	// minWindow is the least number of pieces that may be on their way.
	minWindow = 4
	// A latency beyond lossLatencyFactor times the lowest is taken for congestion, not for loss.
	lossLatencyFactor = 3
)

// uploadQueue decides which piece to send to one origin next. It performs no I/O, and its
// times are on the stream clock.
//
// Any k pieces restore a chunk, so a piece that a loss has delayed is not awaited: another
// is sent in its place. A chunk that could no longer reach the viewers is skipped.
type uploadQueue struct {
	random *rand.Rand
	// maxAge is the age at which a chunk is no longer useful to the origin.
	maxAge       time.Duration
	uploads      []*upload // unfinished, oldest first
	nextSequence uint64
	// latency is the smoothed time from sending a piece to its receipt.
	latency, minLatency time.Duration
	// activeAt is the time at which a piece was last sent or acknowledged.
	activeAt time.Duration
	// window limits the pieces on their way. Too many connections on a narrow link all time out.
	window float64
	// pieceIntervals has the mean time per piece of each rendition's chunk with the latest receipt.
	pieceIntervals [live.MaxRenditionCount]time.Duration
}

// upload is the progress of one chunk.
type upload struct {
	*live.Chunk
	unsentIndexes []int
	sendTimes     map[int]time.Duration // by index, until the receipt
	receiptCount  int
	startedAt     time.Duration
}

// transfer is one piece on its way.
type transfer struct {
	*upload
	index int
}

func newUploadQueue(stream live.Stream, random *rand.Rand) *uploadQueue {
	return &uploadQueue{random: random, maxAge: policy.NewParameters(stream).Ramp, latency: stream.ChunkDuration / 8, minLatency: stream.Deadline, window: 2 * minWindow}
}

// addChunks queues those of recent, which is ascending, that are new and still useful.
func (q *uploadQueue) addChunks(now time.Duration, recent []*live.Chunk) {
	for _, chunk := range recent {
		if chunk.Sequence >= q.nextSequence && now-chunk.Published < q.maxAge {
			// The order is random, so that several origins start with different pieces.
			q.uploads = append(q.uploads, &upload{Chunk: chunk, unsentIndexes: q.random.Perm(chunk.PieceCount), sendTimes: map[int]time.Duration{}})
		}
		q.nextSequence = max(q.nextSequence, chunk.Sequence+1)
	}
}

// skipLateChunks removes and returns the chunks that are too old, and those that would be
// too old when complete and would delay a newer one.
func (q *uploadQueue) skipLateChunks(now time.Duration) (skipped []*upload) {
	for _, entry := range q.uploads {
		age := now - entry.Published
		if !entry.hasStarted() && entry.Published < q.uploads[len(q.uploads)-1].Published {
			age += time.Duration(entry.DataPieceCount) * q.pieceIntervals[entry.Rendition()] * 5 / 4
		}
		if age > q.maxAge {
			skipped = append(skipped, entry)
		}
	}
	q.uploads = slices.DeleteFunc(q.uploads, func(entry *upload) bool { return slices.Contains(skipped, entry) })
	return skipped
}

// measureLag returns the age of the oldest unfinished chunk.
func (q *uploadQueue) measureLag(now time.Duration) time.Duration {
	if len(q.uploads) == 0 {
		return 0
	}
	return now - q.uploads[0].Published
}

// startTransfer prefers the lower renditions, and then the older chunks. It returns false if
// enough pieces of every chunk are on their way, unless their receipts have stopped.
func (q *uploadQueue) startTransfer(now time.Duration) (transfer, bool) {
	overdueBefore, pendingCount := now-2*q.latency, 0
	for _, entry := range q.uploads {
		pendingCount += entry.countPending(overdueBefore)
	}
	candidates := slices.SortedStableFunc(slices.Values(q.uploads), func(a, b *upload) int { return a.Rendition() - b.Rendition() })
	candidates = slices.DeleteFunc(candidates, func(entry *upload) bool { return len(entry.unsentIndexes) == 0 })
	incompleteIndex := slices.IndexFunc(candidates, func(entry *upload) bool {
		return entry.receiptCount+entry.countPending(overdueBefore) < entry.DataPieceCount
	})
	// latency includes a queue that has drained by the end of a chunk, so a loss among the last
	// pieces would leave the link idle for long before they are overdue.
	isLinkIdle := now-q.activeAt > q.minLatency
	if pendingCount >= int(q.window) || len(candidates) == 0 || incompleteIndex < 0 && !isLinkIdle {
		return transfer{}, false
	}
	entry := candidates[max(0, incompleteIndex)]
	if !entry.hasStarted() {
		entry.startedAt = now
	}
	index := entry.unsentIndexes[0]
	entry.unsentIndexes, entry.sendTimes[index], q.activeAt = entry.unsentIndexes[1:], now, now
	return transfer{entry, index}, true
}

// finishTransfer records the receipt of a piece, or the failure of its connection.
func (q *uploadQueue) finishTransfer(now time.Duration, finished transfer, isReceived bool) {
	sentAt := finished.sendTimes[finished.index]
	delete(finished.sendTimes, finished.index)
	if !isReceived {
		finished.unsentIndexes = append(finished.unsentIndexes, finished.index)
		return
	}
	q.recordLatency(now - sentAt)
	q.activeAt = now
	finished.receiptCount++
	if finished.receiptCount <= finished.DataPieceCount {
		q.pieceIntervals[finished.Rendition()] = (now - finished.startedAt) / time.Duration(max(finished.receiptCount, int(q.window)))
	}
	if finished.receiptCount == finished.DataPieceCount {
		q.uploads = slices.DeleteFunc(q.uploads, func(entry *upload) bool { return entry == finished.upload })
	}
}

func (q *uploadQueue) recordLatency(latency time.Duration) {
	const windowStep = 0.25
	q.latency += (latency - q.latency) / latencySampleCount
	q.minLatency = min(q.minLatency, latency)
	if q.latency > max(lossLatencyFactor*q.minLatency, q.maxAge/16) {
		q.window = max(q.window-windowStep, minWindow)
	} else {
		q.window = min(q.window+windowStep, maxPieceConnections)
	}
}

func (u *upload) hasStarted() bool { return len(u.unsentIndexes) < u.PieceCount }

// countPending returns the number of pieces on their way that were sent after overdueBefore.
func (u *upload) countPending(overdueBefore time.Duration) (count int) {
	for _, sentAt := range u.sendTimes {
		if sentAt >= overdueBefore {
			count++
		}
	}
	return count
}
