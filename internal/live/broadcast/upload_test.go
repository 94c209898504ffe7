package broadcast

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/live/hls"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

const ceremonyRate = 3e6 / 8

func findLatestArrival(arrivals []arrival) time.Duration {
	return slices.MaxFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.age, b.age) }).age
}

func TestEveryChunkCrossesALossyLinkInTime(t *testing.T) {
	const segmentCount, loss = 20, 0.02
	t.Parallel()
	for _, uplinkRate := range []float64{5e6 / 8, 20e6 / 8} {
		runVenue(t, ceremonyRate, func(v *venue) {
			v.originHost.SetLink(simnet.Link{Loss: loss})
			v.connectViewer(v.recordArrivals)
			machine := v.addMachine(simnet.Link{UplinkBytesPerSecond: uplinkRate, Loss: loss})
			err := <-v.startBroadcaster(machine, v.newPattern(segmentCount), false).result
			log, arrivals := v.getResults()
			if err != nil || len(arrivals) != segmentCount || strings.Contains(log, "WARN") {
				v.Fatalf("%d of %d segments arrived, with error %v and log:\n%s", len(arrivals), segmentCount, err, log)
			}
			const paddingCount = 3
			age, copyCount := findLatestArrival(arrivals), float64(machine.SentBytes())/ceremonyRate/venueChunkDuration.Seconds()/(segmentCount+paddingCount)
			v.Logf("uplink %v bytes/s: the latest segment took %v; uploaded %.2f copies", uplinkRate, age, copyCount)
			if maxAge := 5 * time.Second; age > maxAge {
				v.Errorf("a segment took %v, expected at most %v", age, maxAge)
			}
		})
	}
}

func TestFeedOnASlowLinkSkipsChunksAndSaysSo(t *testing.T) {
	const segmentCount = 20
	t.Parallel()
	runVenue(t, ceremonyRate, func(v *venue) {
		v.connectViewer(v.recordArrivals)
		machine := v.addMachine(simnet.Link{})
		feed := v.startBroadcaster(machine, v.newPattern(segmentCount), false)
		time.Sleep(2 * venueChunkDuration)
		if alert := v.seeder.Totals().Alert; alert != "" {
			v.Errorf("alert %q for a healthy feed", alert)
		}
		machine.SetLink(simnet.Link{UplinkBytesPerSecond: 0.8 * ceremonyRate, Delay: 50 * time.Millisecond})
		time.Sleep(2 * venueChunkDuration)
		if log, _ := v.getResults(); !strings.Contains(log, "falling behind") || v.seeder.Totals().Alert == "" {
			v.Errorf("after two chunks the alert is %q, and the log:\n%s", v.seeder.Totals().Alert, log)
		}
		v.waitForExit(feed)
		log, arrivals := v.getResults()
		arrivals = slices.DeleteFunc(slices.Clone(arrivals), func(arrived arrival) bool { return arrived.age > 10*time.Second })
		if len(arrivals) < segmentCount/3 || !strings.Contains(log, "skipped a chunk") {
			v.Errorf("%d of %d segments arrived within 10s, expected a third or more and the rest skipped; log:\n%s", len(arrivals), segmentCount, log)
		}
	})
}

// delayedSource delivers its third segment late.
type delayedSource struct {
	*TestPattern
	delay time.Duration
}

func (s delayedSource) ReadSegment(ctx context.Context) (hls.SourceSegment, bool, error) {
	if s.nextIndex == 2 {
		defer time.Sleep(s.delay)
	}
	return s.TestPattern.ReadSegment(ctx)
}

func TestPaddingDelaysALateSegmentByAtMostAQuarterOfAChunk(t *testing.T) {
	for delay := 2 * time.Second; delay <= venueChunkDuration; delay += 700 * time.Millisecond {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			v.connectViewer(v.recordArrivals)
			v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), delayedSource{v.newPattern(4), delay}, false))
			_, arrivals := v.getResults()
			if actual, expected := arrivals[2].Published-arrivals[1].Published, delay+venueChunkDuration*5/4; actual > expected {
				v.Errorf("a segment that was %v late followed after %v, expected at most %v", delay, actual, expected)
			}
		})
	}
}

func TestRestartedOriginStatesTheSegmentsOfAKilledFeed(t *testing.T) {
	const publishedCount = 3
	runVenue(t, ceremonyRate/10, func(v *venue) {
		feed := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(10), false)
		time.Sleep((1+publishedCount)*venueChunkDuration + time.Second/2)
		feed.kill()
		v.origin.kill()
		v.waitForExit(v.origin)
		v.originDisk.LosePower(nil)
		v.startOrigin()
		checkEpochs := func(epochs []wire.SegmentRange) {
			if len(epochs) != 1 || epochs[0].NextSegment-epochs[0].FirstSegment != publishedCount {
				v.Errorf("actual epochs %v, expected one of %d segments", epochs, publishedCount)
			}
		}
		v.waitForExit(v.connectViewer(func(_ *transport.Conn, reply *wire.LiveStatus) error { checkEpochs(reply.Ranges); return nil }))

		time.Sleep(10 * time.Minute)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if len(v.announced) != 1 {
			v.Fatalf("the coordinators got %d announcements, expected 1", len(v.announced))
		}
		checkEpochs(requireValue(verifyCheckpoint(identitytest.NewServer(v, v.authority, identity.RoleFeed), v.announced[0])).Ranges)
	})
}

func TestRestartedOriginVouchesForNoEarlierChunk(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		const restartTime = 20 * time.Second
		v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(20), false)
		time.Sleep(restartTime)
		v.origin.kill()
		v.waitForExit(v.origin)
		v.startOrigin()
		time.Sleep(2 * venueChunkDuration)
		var lastJumpTime time.Duration
		v.waitForExit(v.connectViewer(func(_ *transport.Conn, reply *wire.LiveStatus) error { lastJumpTime = reply.LastJumpTime; return nil }))
		if lastJumpTime < restartTime-time.Second {
			v.Errorf("LastJumpTime is %v, expected the origin's first sample after %v", lastJumpTime, restartTime)
		}
	})
}
