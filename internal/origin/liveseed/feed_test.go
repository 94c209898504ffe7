package liveseed

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// testSeeder is a running Seeder on a clock that the test sets.
type testSeeder struct {
	*testing.T
	authority *identity.Authority
	address   string
	now       atomic.Int64
}

func startSeeder(t *testing.T) *testSeeder {
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	s := &testSeeder{T: t, authority: identitytest.NewAuthority(t)}
	endpoint := coordinatortest.Listen(t, identitytest.NewServer(t, s.authority, identity.RoleOrigin), "127.0.0.1:0")
	s.address = endpoint.Address().String()
	seeder := New(Config{
		OperatorKey: s.authority.PublicKey(), Limiter: budget.NewLimiter(20e6, nil), Share: func() float64 { return 1 },
		Host:   host.Host{Clock: hosttest.LocalClock(func() time.Duration { return time.Duration(s.now.Load()) })},
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	tasks.Go(func() { _ = seeder.Run(t.Context()) })
	tasks.Go(func() {
		for conn, err := endpoint.Accept(t.Context()); err == nil; conn, err = endpoint.Accept(t.Context()) {
			tasks.Go(func() {
				if first, err := conn.Receive(); err == nil {
					_ = seeder.Serve(conn, first)
				}
			})
		}
	})
	return s
}

func (s *testSeeder) dialSeeder(client *identity.Identity) *transport.Conn {
	s.Helper()
	conn, err := coordinatortest.Listen(s, client, "127.0.0.1:0").DialServer(s.Context(), s.address, identity.RoleOrigin)
	if err == nil {
		err = conn.SetReadDeadline(time.Now().Add(coordinatortest.Timeout))
	}
	if err != nil {
		s.Fatal(err)
	}
	return conn
}

// exchangeMessages sends message and returns the next message received.
func (s *testSeeder) exchangeMessages(conn *transport.Conn, message wire.Message) wire.Message {
	s.Helper()
	if err := conn.Send(message); err != nil {
		s.Fatal(err)
	}
	reply, err := conn.Receive()
	if err != nil {
		s.Fatal(err)
	}
	return reply
}

func TestViewersLearnOfAClockJumpBeforeTheNextChunk(t *testing.T) {
	for name, test := range map[string]struct{ originElapsed, feedElapsed time.Duration }{
		"no pause":      {9 * time.Second, 9 * time.Second},
		"origin paused": {time.Second, 9 * time.Second},
		"feed paused":   {9 * time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSeeder(t)
			signer := identitytest.NewServer(t, s.authority, identity.RoleFeed)
			feed, viewer := s.dialSeeder(signer), s.dialSeeder(identitytest.NewMember(t, s.authority, 1))
			stream := live.Stream{Epoch: 100, NextSequence: 100, NextSegment: 100, Rate: 4_000, ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second}
			s.exchangeMessages(feed, &wire.LiveStatus{Stream: stream.Encode()})
			s.exchangeMessages(feed, &wire.LiveStatus{Stream: stream.Encode(), IsReply: true})
			s.exchangeMessages(viewer, &wire.LiveProbe{})

			s.now.Store(int64(test.originElapsed))
			chunk, err := live.SignChunk(signer, stream, live.Header{Epoch: 100, Sequence: 100, Segment: 100, Published: time.Second}, nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			if reply := s.exchangeMessages(feed, chunk.Message()); reply.Type() != new(wire.LiveProbe).Type() {
				t.Fatalf("the origin answered a chunk with %T, expected a probe", reply)
			}
			s.exchangeMessages(feed, &wire.LiveStatus{Stream: stream.Encode(), IsReply: true, Time: test.feedElapsed})
			first := s.exchangeMessages(viewer, &wire.LiveDemand{Count: 1})
			status, isStatus := first.(*wire.LiveStatus)
			if actual, expected := isStatus && status.HasClockJumped, test.originElapsed != test.feedElapsed; actual != expected {
				t.Errorf("the viewer's next message is a %T; notice of a jump: %v, expected %v", first, actual, expected)
			}
		})
	}
}

func TestChunkThatExpiresInAClockJumpDoesNotBlockAViewer(t *testing.T) {
	s := startSeeder(t)
	signer := identitytest.NewServer(t, s.authority, identity.RoleFeed)
	feed, viewer := s.dialSeeder(signer), s.dialSeeder(identitytest.NewMember(t, s.authority, 1))
	stream := live.Stream{Epoch: 100, NextSequence: 100, NextSegment: 100, Rate: 4_000, ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second}
	media := make([]byte, 2*policy.MaxUnacknowledgedCount*stream.PieceSize())
	s.exchangeMessages(feed, &wire.LiveStatus{Stream: stream.Encode()})
	s.exchangeMessages(feed, &wire.LiveStatus{Stream: stream.Encode(), IsReply: true})
	for index, published := range []time.Duration{0, time.Minute} { // The origin's clock stands still.
		number := 100 + uint64(index)
		chunk, err := live.SignChunk(signer, stream, live.Header{Epoch: 100, Sequence: number, Segment: number, Published: published}, nil, media)
		if err != nil {
			t.Fatal(err)
		}
		s.exchangeMessages(feed, chunk.Message())
		s.exchangeMessages(feed, &wire.LiveStatus{Stream: stream.Encode(), IsReply: true, Time: published})
	}
	s.now.Store(int64(time.Second))
	s.exchangeMessages(viewer, &wire.LiveProbe{})
	for receivedCount, expectedCount := 0, stream.CountDataPieces(len(media)); receivedCount < expectedCount; receivedCount++ {
		_, err := viewer.Receive()
		if err := errors.Join(err, viewer.Send(&wire.LiveReceipt{})); err != nil {
			t.Fatalf("received %d pieces, expected %d: %v", receivedCount, expectedCount, err)
		}
	}
}
