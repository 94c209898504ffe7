package broadcast

import (
	"math/rand/v2"
	"testing"
	"time"

	"pollen/internal/live"
)

func TestSparePieceIsSentWhenTheLastReceiptsStop(t *testing.T) {
	const dataPieceCount, minLatency, queuedLatency = 4, 130 * time.Millisecond, 500 * time.Millisecond
	stream := live.Stream{Rate: ceremonyRate, ChunkDuration: venueChunkDuration, Deadline: 3 * venueChunkDuration}
	queue := newUploadQueue(stream, rand.New(rand.NewPCG(1, 2)))
	queue.addChunks(0, []*live.Chunk{{Header: &live.Header{DataPieceCount: dataPieceCount, PieceCount: 2 * dataPieceCount}}})
	startTransfers := func(now time.Duration, expectedCount int) (started []transfer) {
		t.Helper()
		for next, ok := queue.startTransfer(now); ok; next, ok = queue.startTransfer(now) {
			started = append(started, next)
		}
		if len(started) != expectedCount {
			t.Fatalf("%d pieces were sent at %v, expected %d", len(started), now, expectedCount)
		}
		return started
	}
	sent := startTransfers(0, dataPieceCount)
	queue.finishTransfer(minLatency, sent[0], true)
	queue.finishTransfer(queuedLatency, sent[1], true)
	queue.finishTransfer(queuedLatency, sent[2], true)
	startTransfers(queuedLatency+minLatency, 0)
	spare := startTransfers(queuedLatency+minLatency+queuePollInterval, 1)
	queue.finishTransfer(time.Second, spare[0], true)
	startTransfers(2*time.Second, 0)
}
