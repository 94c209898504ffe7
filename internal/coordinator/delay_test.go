package coordinator

import (
	"errors"
	"io"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/wire"
)

func TestEstimatedDelayNeverExceedsTheActualOne(t *testing.T) {
	for name, uptimes := range map[string][]int64{
		"equal rates": {1, 60_001, 120_001}, "slow sender": {1, 59_971, 119_941}, "unknown": {0, 0, 0}, "out of range": {5, math.MaxInt64, math.MinInt64, 1},
	} {
		var estimator delayEstimator
		for index, uptimeMilli := range uptimes {
			if actual := estimator.estimateDelay(time.Unix(60*int64(index), 0), uptimeMilli); actual != 0 {
				t.Errorf("%s: actual delay %s of message %d, expected 0", name, actual, index)
			}
		}
	}
}

func TestPauseOfEveryClockIsNoDelay(t *testing.T) {
	for name, test := range map[string]struct {
		following []wire.Message
		expected  time.Duration
	}{
		"pause":           {[]wire.Message{&wire.RouteUpdate{}, &wire.Uptime{Milli: 40_001}}, 0},
		"delay":           {[]wire.Message{&wire.RouteUpdate{}, &wire.Uptime{Milli: 60_001}}, 20 * time.Second},
		"pause and delay": {[]wire.Message{&wire.Uptime{Milli: 45_001}, &wire.RouteUpdate{}}, 5 * time.Second},
		"out of range":    {[]wire.Message{&wire.RouteUpdate{}, &wire.Uptime{Milli: math.MinInt64}}, 0},
	} {
		t.Run(name, func(t *testing.T) { expectDelay(t, test.expected, test.following...) })
	}
}

// This is an expected failure. The sender was paused for 20 s, and exits before it answers.
func TestKnownIssuePauseBeforeAnExitCountsAsDelay(t *testing.T) {
	expectDelay(t, 20*time.Second, &wire.RouteUpdate{})
}

// expectDelay receives a second report after 60 s, which states that 40 s have passed. following must have one RouteUpdate.
func expectDelay(t *testing.T, expected time.Duration, following ...wire.Message) {
	synctest.Test(t, func(t *testing.T) {
		messages := append([]wire.Message{&wire.Report{UptimeMilli: 1}, &wire.Report{UptimeMilli: 40_001}}, following...)
		receiver := timedReceiver{requestUptime: func() {}, delay: new(delayEstimator), receive: func() (message wire.Message, _ error) {
			if len(messages) == 0 {
				return nil, io.EOF
			}
			message, messages = messages[0], messages[1:]
			return message, nil
		}}
		_, _ = receiver.receiveMessage()
		time.Sleep(time.Minute)
		_, err := receiver.receiveMessage()
		if actual := time.Since(receiver.delay.sendTime).Round(time.Second); actual != expected || err != nil {
			t.Errorf("actual delay %s and error %v, expected %s", actual, err, expected)
		}
		next, _ := receiver.receiveMessage()
		_, isExpected := next.(*wire.RouteUpdate)
		if _, err := receiver.receiveMessage(); !isExpected || !errors.Is(err, io.EOF) {
			t.Errorf("actual %T and error %v, expected the RouteUpdate and then io.EOF", next, err)
		}
	})
}
