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

// testFeed is a feed's control connection and one connection for pieces.
type testFeed struct {
	*testSeeder
	signer          *identity.Identity
	control, pieces *transport.Conn
	stream          live.Stream
}

// connectFeed returns a feed whose clock the origin has sampled at time zero.
func (s *testSeeder) connectFeed() *testFeed {
	signer := identitytest.NewServer(s, s.authority, identity.RoleFeed)
	stream := live.Stream{Epoch: 100, NextSequence: 100, NextSegment: 100, Rate: 4_000, ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second}
	f := &testFeed{s, signer, s.dialSeeder(signer), s.dialSeeder(signer), stream}
	s.exchangeMessages(f.control, &wire.LiveStatus{Stream: stream.Encode()})
	if _, err := f.control.Receive(); err != nil {
		s.Fatal(err)
	}
	s.exchangeMessages(f.control, &wire.LiveStatus{Stream: stream.Encode(), IsReply: true})
	return f
}

// deliverChunk uploads a whole chunk, and only then lets the origin sample the clock.
func (f *testFeed) deliverChunk(media []byte, published, sampled time.Duration) {
	header := live.Header{Epoch: 100, Sequence: f.stream.NextSequence, Segment: f.stream.NextSegment, Published: published}
	chunk, err := live.SignChunk(f.signer, f.stream, header, live.Payload{Media: media})
	if err != nil {
		f.Fatal(err)
	}
	for index := range chunk.DataPieceCount {
		piece, err := chunk.ReadPiece(index)
		if err != nil {
			f.Fatal(err)
		}
		f.exchangeMessages(f.pieces, piece)
	}
	f.stream.NextSequence, f.stream.NextSegment = chunk.Sequence+1, chunk.NextSegment()
	if reply := f.exchangeMessages(f.control, &wire.LiveStatus{Stream: f.stream.Encode()}); reply.Type() != new(wire.LiveProbe).Type() {
		f.Fatalf("the origin answered a notice with %T, expected a probe", reply)
	}
	f.exchangeMessages(f.control, &wire.LiveStatus{Stream: f.stream.Encode(), IsReply: true, Time: sampled})
}

func TestViewersLearnOfAClockJumpBeforeTheNextChunk(t *testing.T) {
	for name, test := range map[string]struct{ originElapsed, feedElapsed time.Duration }{
		"no pause":      {9 * time.Second, 9 * time.Second},
		"origin paused": {time.Second, 9 * time.Second},
		"feed paused":   {9 * time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSeeder(t)
			feed, viewer := s.connectFeed(), s.dialSeeder(identitytest.NewMember(t, s.authority, 1))
			s.exchangeMessages(viewer, &wire.LiveProbe{})

			s.now.Store(int64(test.originElapsed))
			feed.deliverChunk(nil, time.Second, test.feedElapsed)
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
	feed, viewer := s.connectFeed(), s.dialSeeder(identitytest.NewMember(t, s.authority, 1))
	stream := feed.stream
	media := make([]byte, 2*policy.MaxUnacknowledgedCount*stream.PieceSize())
	for _, published := range []time.Duration{0, time.Minute} { // The origin's clock stands still.
		feed.deliverChunk(media, published, published)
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
