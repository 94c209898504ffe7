package broadcast

import (
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/live/viewer"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

func TestOriginClosesInvalidSessionsAndKeepsStreaming(t *testing.T) {
	s := startSwarm(t)
	v, pattern := s.startViewer(), newTestPattern(5)
	s.startFeed(pattern)
	s.waitUntil("a segment has played", func() bool { return v.Status().Live.OnTimeCount > 0 })

	member := identitytest.NewMember(t, requireValue(s.directory.LoadAuthority()), requireValue(roster.AddMembers(s.directory, 1))[0])
	offerStream := func(epoch uint64) []wire.Message {
		stream := live.Stream{Epoch: epoch, NextSegment: epoch, NextSequence: epoch, Rate: testRate, ChunkDuration: time.Second, Deadline: 3 * time.Second}
		return []wire.Message{&wire.LiveStatus{Stream: stream.Encode()}}
	}
	for name, session := range map[string]struct {
		client   *identity.Identity
		messages []wire.Message
	}{
		"member offers a stream": {member, offerStream(live.MaxSequence)},
		"feed of an older epoch": {requireValue(s.directory.LoadIdentity(identity.RoleFeed)), offerStream(1)},
		"negative demand":        {member, []wire.Message{&wire.LiveProbe{}, &wire.LiveDemand{Count: -1}}},
		"too many probes":        {member, slices.Repeat([]wire.Message{&wire.LiveProbe{}}, 100)},
	} {
		endpoint := requireValue(transport.Listen(transport.Config{Identity: session.client, Address: "127.0.0.1:0"}))
		conn := requireValue(endpoint.Dial(t.Context(), s.directory.Catalog().Origins[0].Address))
		err := errors.Join(conn.SetReadDeadline(time.Now().Add(testTimeout)), conn.Send(session.messages...))
		for err == nil {
			_, err = conn.Receive()
		}
		err = errors.Join(err, conn.Close(), endpoint.Close())
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the origin kept the connection open", name)
		}
	}
	s.checkRecordings(pattern, v)
}

func TestOriginStatesTheEndOfThePreviousEpoch(t *testing.T) {
	s := startSwarm(t)
	v := s.startViewer()
	s.playTwoEpochs(v)
	member := identitytest.NewMember(t, requireValue(s.directory.LoadAuthority()), requireValue(roster.AddMembers(s.directory, 1))[0])
	conn := requireValue(coordinatortest.Listen(t, member, "127.0.0.1:0").Dial(t.Context(), s.directory.Catalog().Origins[0].Address))
	if err := conn.Send(&wire.LiveProbe{}); err != nil {
		t.Fatal(err)
	}
	if reply, ok := requireValue(conn.Receive()).(*wire.LiveStatus); !ok || len(reply.Ranges) != 2 || reply.Ranges[0].NextSegment != reply.Ranges[0].FirstSegment+2 {
		t.Errorf("actual reply %+v, expected a previous epoch of 2 segments", reply)
	}
}

func TestFeedStatesWhenItsClockLastPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock hosttest.SteppedClock
		b := newBroadcaster(&feed{config: Config{Feed: identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleFeed), Host: host.Host{Clock: &clock}}})
		time.Sleep(5 * time.Second)
		clock.StepLocalTime(-2 * time.Second)
		for range 2 {
			reply, _ := b.describeStatus(true)
			if actual, expected := reply.LastJumpTime, 3*time.Second; actual != expected {
				t.Errorf("LastJumpTime: actual %v, expected %v", actual, expected)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestFeedRestartsAboveAnEpochThatOnlyTheMembersKnow(t *testing.T) {
	s := startSwarm(t)
	signer, epoch := requireValue(s.directory.LoadIdentity(identity.RoleFeed)), feedHistory{}.chooseEpoch(time.Now())+takeoverMargin
	earlier := live.Announcement{Stream: live.Stream{
		Epoch: epoch, NextSequence: epoch + 9, NextSegment: epoch, Rate: testRate, ChunkDuration: testChunkDuration, Deadline: testDeadline, IsEnded: true,
	}}
	document := metadata.SignStream(signer, earlier.Version(), earlier.Encode())
	if err := metadata.Announce(t.Context(), coordinatortest.Listen(t, signer, "127.0.0.1:0"), s.directory.Catalog().Coordinators, document); err != nil {
		t.Fatal(err)
	}
	v := s.startViewer()
	s.startFeed(newTestPattern(120))
	s.waitUntil("the viewer plays", func() bool { return v.Status().Live.State == viewer.StatePlaying })
}
