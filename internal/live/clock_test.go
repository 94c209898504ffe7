package live

import (
	"testing"
	"time"

	"pgregory.net/rapid"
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
			clock.AddSample(1, readStreamTime(stampedAt), sentAt, now)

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
	clock.AddSample(1, 0, 0, roundTrip)
	clock.AddSample(1, time.Minute+pause, time.Minute, time.Minute+roundTrip)
	if actual, expected := clock.ToStreamTime(time.Minute+roundTrip), time.Minute+pause; actual < expected {
		t.Errorf("stream time = %v, expected at least %v", actual, expected)
	}
}
