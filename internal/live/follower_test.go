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
