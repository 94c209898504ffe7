package live

import (
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"pollen/internal/platform/host/hosttest"
)

func drawDuration(t *rapid.T, limit time.Duration, label string) time.Duration {
	return time.Duration(rapid.Int64Range(0, int64(limit)).Draw(t, label))
}

func TestClockNeverStatesALateDeadline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		offset := drawDuration(t, 48*time.Hour, "offset") - 24*time.Hour
		drift := rapid.Float64Range(-1e-4, 1e-4).Draw(t, "drift")
		readStreamTime := func(local time.Duration) time.Duration { return offset + local + time.Duration(drift*float64(local)) }
		var clock Clock
		var now time.Duration
		for range 8 {
			sentAt := now + drawDuration(t, time.Hour, "pause")
			stampedAt := sentAt + time.Microsecond + drawDuration(t, 3*time.Second, "probe delay")
			now = stampedAt + drawDuration(t, 3*time.Second, "reply delay")
			clock.AddSample(readStreamTime(stampedAt), sentAt, now)

			deadline := now + drawDuration(t, time.Minute, "deadline")
			earliness := deadline - clock.ToLocalTime(readStreamTime(deadline))
			if limit := stampedAt - sentAt + 25*time.Millisecond; earliness < 0 || earliness > limit {
				t.Fatalf("the deadline is %v early, expected 0 to %v", earliness, limit)
			}
		}
	})
}

func TestClockThatFellBehindIsCorrectedByTheNextSample(t *testing.T) {
	const roundTrip, pause = 10 * time.Millisecond, time.Second
	var clock Clock
	clock.AddSample(0, 0, roundTrip)
	clock.AddSample(time.Minute+pause, time.Minute, time.Minute+roundTrip)
	if actual, expected := clock.ToStreamTime(time.Minute+roundTrip), time.Minute+pause; actual < expected {
		t.Errorf("stream time = %v, expected at least %v", actual, expected)
	}
}

func TestSamplesAroundAPublicationBoundItWhicheverClockJumps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const start, end = time.Hour, time.Hour + 2*time.Minute + time.Second
		jumpAt, publishedAt := start+drawDuration(t, time.Minute, "jump time"), start+drawDuration(t, time.Minute, "publication")
		pause, isFeedPaused := drawDuration(t, time.Minute, "pause"), rapid.Bool().Draw(t, "feed is paused")
		readClock := func(now time.Duration, isPaused bool) time.Duration {
			if isPaused {
				return now - min(max(0, now-jumpAt), pause)
			}
			return now
		}
		var clock Clock
		for _, now := range []time.Duration{start, end} {
			clock.AddSample(readClock(now, isFeedPaused), readClock(now, !isFeedPaused), readClock(now, !isFeedPaused))
		}
		actualAge := readClock(end, !isFeedPaused) - clock.ToLocalTime(readClock(publishedAt, isFeedPaused))
		if expectedAge := end - publishedAt; actualAge < expectedAge-clockTolerance {
			t.Fatalf("the chunk's age is %v, expected at least %v", actualAge, expectedAge)
		}
	})
}

func TestPauseDetectorComparesLocalTimeWithTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector PauseDetector
		var lostTime, schedulingDelay time.Duration
		start := time.Now()
		readLocalTime := func() time.Duration {
			time.Sleep(schedulingDelay)
			defer time.Sleep(schedulingDelay)
			return time.Since(start) - lostTime
		}
		for index, step := range []struct{ pause, schedulingDelay time.Duration }{{}, {0, time.Second}, {}, {time.Second, 0}, {}} {
			lostTime, schedulingDelay = lostTime+step.pause, step.schedulingDelay
			if actual, expected := detector.MeasurePause(hosttest.LocalClock(readLocalTime)), step.pause; actual != expected {
				t.Errorf("step %d (%+v): actual %v, expected %v", index, step, actual, expected)
			}
		}
	})
}

func TestShortPausesAddUpButSlewDoesNot(t *testing.T) {
	const stepCount, runTime = 10_000, 30 * time.Millisecond
	for _, test := range []struct{ gain, minTotal, maxTotal time.Duration }{
		{10 * time.Millisecond, 99 * time.Second, 100 * time.Second}, {runTime / 2000, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var detector PauseDetector
			var localTime, total time.Duration
			for range stepCount + 1 {
				total += detector.MeasurePause(hosttest.LocalClock(func() time.Duration { return localTime }))
				time.Sleep(runTime + test.gain)
				localTime += runTime
			}
			if total < test.minTotal || total > test.maxTotal {
				t.Errorf("%+v: reported %v in all", test, total)
			}
		})
	}
}

func TestSampleDuringAPauseOfTheFeedAgesNoLaterChunk(t *testing.T) {
	const second = time.Second
	var clock Clock
	clock.AddSample(0, 0, 0)
	clock.AddSample(60*second, 60*second, 60*second) // The origin extrapolates the stopped clock.
	clock.AddSample(41*second, 61*second, 61*second)
	if actual, expected := clock.ToLocalTime(45*second), 65*second; expected-actual > clockTolerance {
		t.Errorf("publication at local time %v, expected %v", actual, expected)
	}
}
