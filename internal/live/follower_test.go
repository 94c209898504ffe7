package live

import (
	"errors"
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

func TestFollowerUsesANewEpochOnlyWithItsClock(t *testing.T) {
	var follower Follower
	stream := newTestStream(4_000)
	exchangeProbe := func(now, streamTime time.Duration) {
		t.Helper()
		if isDue, err := follower.PollProbe(now); !isDue {
			t.Fatalf("no probe at %v: %v", now, err)
		}
		if effect, err := follower.HandleStatus(now, &wire.LiveStatus{Stream: stream.Encode(), IsReply: true, Time: streamTime}); !effect.IsUpdated {
			t.Fatalf("the reply at %v was ignored: %v", now, err)
		}
		if actual := follower.Clock.ToStreamTime(now); actual != streamTime {
			t.Errorf("stream time %v, expected %v", actual, streamTime)
		}
	}
	exchangeProbe(time.Second, time.Hour)
	earlier := stream
	stream.Epoch, stream.NextSegment, stream.NextSequence = 200, 200, 200
	if effect, err := follower.HandleStatus(2*time.Second, &wire.LiveStatus{Stream: stream.Encode()}); effect.IsUpdated || err != nil {
		t.Errorf("an epoch without a sample gave %+v, %v", effect, err)
	}
	exchangeProbe(2*time.Second, 0)
	if _, err := follower.HandleStatus(3*time.Second, &wire.LiveStatus{Stream: earlier.Encode()}); err == nil {
		t.Error("accepted an older epoch")
	}
	if isDue, _ := follower.PollProbe(time.Hour); !isDue {
		t.Error("no probe after an hour of suspend")
	}
	if _, err := follower.PollProbe(time.Hour + 2*minReplyTimeout); !errors.Is(err, errProbeTimeout) {
		t.Errorf("unanswered probe: error %v, expected a timeout", err)
	}
}

func TestFollowerProbesAgainOnceARestartedOriginHasTheStream(t *testing.T) {
	follower := Follower{Stream: newTestStream(4_000)}
	for _, status := range []*wire.LiveStatus{{IsReply: true}, {Stream: follower.Stream.Encode()}} {
		_, pollErr := follower.PollProbe(0)
		_, statusErr := follower.HandleStatus(0, status)
		if err := errors.Join(pollErr, statusErr); err != nil {
			t.Fatal(err)
		}
	}
	if isDue, err := follower.PollProbe(0); !isDue {
		t.Errorf("no probe is due (error %v), expected one", err)
	}
}

func TestFollowerKeepsTheConnectionToASaturatedOrigin(t *testing.T) {
	const replyDelay = 10 * time.Second
	var follower Follower
	var replyAt time.Duration
	for now := time.Second; now < 5*time.Minute; now += time.Second {
		if now == replyAt {
			if _, err := follower.HandleStatus(now, &wire.LiveStatus{Stream: newTestStream(4_000).Encode(), IsReply: true, Time: now}); err != nil {
				t.Fatal(err)
			}
		}
		if isDue, err := follower.PollProbe(now); err != nil {
			t.Fatalf("at %v, with every reply delayed by %v: %v", now, replyDelay, err)
		} else if isDue {
			replyAt = now + replyDelay
		}
	}
}

// The origin pauses from 6 s to 13 s and answers a probe before it notices that. The feed then pauses for about
// as long, so no later sample shows the age of a chunk that was published at 8 s.
func TestSampleFromAPausedOriginMakesChunksBeforeTheNextJumpUnreliable(t *testing.T) {
	for _, sampleTimes := range [][]int{{1}, {1, 14}, {14}} {
		var follower Follower
		stream := newTestStream(4_000)
		exchangeProbe := func(now, streamTime, lastJumpTime time.Duration) {
			follower.RequestSample()
			_, pollErr := follower.PollProbe(now)
			_, statusErr := follower.HandleStatus(now, &wire.LiveStatus{Stream: stream.Encode(), IsReply: true, Time: streamTime, LastJumpTime: lastJumpTime})
			if err := errors.Join(pollErr, statusErr); err != nil {
				t.Fatal(err)
			}
		}
		for _, seconds := range sampleTimes {
			exchangeProbe(time.Duration(seconds)*time.Second, time.Duration(min(seconds, 7))*time.Second, 0)
			if seconds == 1 {
				follower.AddHeader(5*time.Second, &Header{Epoch: stream.Epoch, Published: 4 * time.Second})
			}
		}
		exchangeProbe(21*time.Second, 14*time.Second, 14*time.Second)
		earlier, later := &Header{Epoch: stream.Epoch, Published: 8 * time.Second}, &Header{Epoch: stream.Epoch, Published: 16 * time.Second}
		follower.AddHeader(23*time.Second, later)
		isLate := follower.Clock.ToLocalTime(earlier.Published) > earlier.Published
		if isReliable := follower.IsDeadlineReliable(earlier); isReliable == isLate || !follower.IsDeadlineReliable(later) {
			t.Errorf("samples at %v s: the earlier deadline is late %v and reliable %v; the later is reliable %v",
				sampleTimes, isLate, isReliable, follower.IsDeadlineReliable(later))
		}
	}
}
