package coordinator

import (
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestProbeIgnoresTheShaperBurst(t *testing.T) {
	const expected = 2_500_000
	start := time.Now()
	probe := &probe{}
	for index := range 30 {
		probe.arrivals = append(probe.arrivals, start.Add(time.Duration(max(index-8, 0))*wire.ProbePaddingBytes*time.Second/expected))
	}
	if actual := probe.estimateRate(); actual < expected*0.99 || actual > expected*1.01 {
		t.Errorf("rate = %d, expected %d", actual, expected)
	}
}

func TestProbeOfASlowLinkOutlastsTheShaperBurst(t *testing.T) {
	const expected, burstCount = 20_000, 4
	start := time.Now()
	probe := &probe{}
	for index := 0; index == 0 || !probe.isDue(); index++ {
		probe.arrivals = append(probe.arrivals, start.Add(time.Duration(max(index-burstCount, 0))*wire.ProbePaddingBytes*time.Second/expected))
	}
	if actual := probe.estimateRate(); actual < expected*0.99 || actual > expected*1.01 {
		t.Errorf("rate = %d, expected %d", actual, expected)
	}
}

func TestProbeSizeFollowsThePackAndTheBudget(t *testing.T) {
	for _, test := range []struct {
		packBytes, budget     int64
		memberCount, expected int
	}{
		{48e9, 20e6, 120_000, 1 << 20}, {3.2e6, 20e6, 120_000, 100_000},
		{1e6, 20e6, 200, 0}, {96e6, 20e6, 3, 0}, {96e6, 1e5, 120_000, 0},
	} {
		header := &manifest.Header{TotalSize: test.packBytes, Deadline: time.Time{}.Add(time.Hour)}
		current := &catalog.Catalog{Manifest: header, Budget: test.budget, MemberCount: test.memberCount}
		if actual := computeProbeBytes(current); actual != test.expected {
			t.Errorf("%+v: actual %d bytes", test, actual)
		}
	}
}

func TestProbeIgnoresArrivalsFromARetransmissionOn(t *testing.T) {
	const expected, lostIndex, retransmissionDelay = 2_000_000, 60, 100 * time.Millisecond
	const interval = wire.ProbePaddingBytes * time.Second / expected
	for _, releasedCount := range []int{1, 50} {
		start, probe := time.Now(), &probe{}
		for index := range lostIndex {
			probe.arrivals = append(probe.arrivals, start.Add(time.Duration(index)*interval))
		}
		for range releasedCount {
			probe.arrivals = append(probe.arrivals, start.Add(lostIndex*interval+retransmissionDelay))
		}
		if actual := probe.estimateRate(); actual < expected*0.99 || actual > expected*1.01 {
			t.Errorf("releasedCount %d: rate = %d, expected %d", releasedCount, actual, expected)
		}
	}
}

func TestProbeIgnoresAPauseOfTheCoordinator(t *testing.T) {
	const expected, pause = 5_000_000, 100 * time.Millisecond
	const interval = wire.ProbePaddingBytes * time.Second / expected
	for pauseStart := interval / 2; pauseStart < 100*time.Millisecond; pauseStart += interval {
		start, probe := time.Now(), &probe{}
		for elapsed := time.Duration(0); !probe.isDue(); elapsed += interval {
			readTime := elapsed
			if elapsed > pauseStart {
				readTime = max(elapsed, pauseStart+pause)
			}
			probe.arrivals = append(probe.arrivals, start.Add(readTime))
		}
		if actual := probe.estimateRate(); actual < expected*0.9 || actual > expected*1.1 {
			t.Errorf("pause from %v: rate = %d, expected %d", pauseStart, actual, expected)
		}
	}
}
