package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/uplink"
)

func newBlock(index int) *wire.Block {
	return &wire.Block{Index: index, Data: bytes.Repeat([]byte{byte(index)}, wire.BlockSize)}
}

func TestBothEndsAreAuthenticated(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, initiated, accepted *Conn) {
		if initiated.Remote().Member != 2 || accepted.Remote().Member != 1 {
			t.Errorf("remote members are %d and %d, expected 2 and 1", initiated.Remote().Member, accepted.Remote().Member)
		}
		expectDelivery(t, accepted, initiated)
		expectDelivery(t, initiated, accepted)
	})
}

func TestCloseDeliversSentBlocksDespiteUnreadInput(t *testing.T) {
	const blockCount = 200
	runOnEachPath(t, func(t *testing.T, initiated, accepted *Conn) {
		requireNoError(t, accepted.Send(newBlock(0)))
		var sender errgroup.Group
		sender.Go(func() (err error) {
			for index := 0; index < blockCount && err == nil; index += 2 {
				err = initiated.Send(newBlock(index), newBlock(index+1))
			}
			return errors.Join(err, initiated.Close())
		})
		for index := range blockCount {
			message, err := accepted.Receive()
			if block, ok := message.(*wire.Block); !ok || block.Index != index || !bytes.Equal(block.Data, newBlock(index).Data) {
				t.Fatalf("block %d is missing or differs: %v", index, err)
			}
		}
		if _, err := accepted.Receive(); !errors.Is(err, io.EOF) {
			t.Errorf("Receive after the last block = %v, expected EOF", err)
		}
		requireNoError(t, sender.Wait())
	})
}

func TestCloseUnblocksSendAndReceive(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, initiated, _ *Conn) {
		results := make(chan error)
		go func() {
			_, err := initiated.Receive()
			results <- err
		}()
		go func() { results <- sendUntilError(initiated, newBlock(0)) }()
		time.AfterFunc(200*time.Millisecond, initiated.shutDown)
		for range 2 {
			if err := <-results; !errors.Is(err, net.ErrClosed) {
				t.Errorf("error = %v, expected net.ErrClosed", err)
			}
		}
	})
}

func sendUntilError(conn *Conn, messages ...wire.Message) (err error) {
	for err == nil {
		err = conn.Send(messages...)
	}
	return err
}

func TestReadDeadline(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, initiated, _ *Conn) {
		requireNoError(t, initiated.SetReadDeadline(time.Now().Add(time.Millisecond)))
		if _, err := initiated.Receive(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("Receive() error = %v, expected os.ErrDeadlineExceeded", err)
		}
	})
}

func TestControlMessagesOvertakeAPacedBlock(t *testing.T) {
	members := startMembers(t, wire.Public, wire.Public)
	initiated, accepted := connectMembers(t, members[0], members[1])
	members[0].Uplink().SetLimit(1)
	expectDelivery(t, initiated, accepted) // It uses up the limit for minutes.
	result := make(chan error)
	go func() { result <- initiated.Send(&wire.Reject{}, newBlock(0)) }()
	if message, err := accepted.Receive(); err != nil || isBlock(message) {
		t.Fatalf("Receive() = %T, %v; expected the message before the block", message, err)
	}
	expectDelivery(t, initiated, accepted)
	initiated.shutDown()
	if err := <-result; !errors.Is(err, net.ErrClosed) {
		t.Errorf("Send of the paced block = %v, expected net.ErrClosed", err)
	}
}

func TestAdmittedBlocksDoNotWaitAgain(t *testing.T) {
	members := startMembers(t, wire.Public, wire.Public)
	initiated, accepted := connectMembers(t, members[0], members[1])
	members[0].Uplink().SetLimit(1) // The admission uses it up for hours.
	unsent, err := initiated.Admit([]wire.Message{newBlock(0)})
	requireNoError(t, err)
	if !initiated.flow.IsBacklogged() {
		t.Error("Admit did not charge the block")
	}
	defer time.AfterFunc(time.Minute, initiated.shutDown).Stop()
	requireNoError(t, initiated.Send(unsent...))
	if message, err := accepted.Receive(); err != nil || !isBlock(message) {
		t.Errorf("Receive() = %T, %v; expected the block", message, err)
	}
}

// countingMeter wraps a single connection.
type countingMeter struct {
	net.Conn
	writeCount, byteCount atomic.Int64
}

func (m *countingMeter) WrapTCP(socket host.TCPSocket) net.Conn {
	m.Conn = socket
	return m
}

func (*countingMeter) ChargeDatagram(int) bool { return false }

func (*countingMeter) ChargeAhead(int) bool { return false }

func (m *countingMeter) Write(data []byte) (int, error) {
	m.writeCount.Add(1)
	m.byteCount.Add(int64(len(data)))
	return m.Conn.Write(data)
}

func TestMeterSeesEveryByteAndOneWritePerSend(t *testing.T) {
	t.Parallel()
	authority, meter := identitytest.NewAuthority(t), new(countingMeter)
	origin := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleOrigin), Meter: meter})
	member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)})
	_, accepted := dialEndpoint(t, member, origin)
	meter.writeCount.Store(0)
	requireNoError(t, accepted.Send(newBlock(0), newBlock(1)))
	if actual := meter.writeCount.Load(); actual != 1 {
		t.Errorf("Send made %d writes, expected 1", actual)
	}
	if actual := meter.byteCount.Load(); actual != origin.SentBytes() || actual < 2*wire.BlockSize+500 {
		t.Errorf("the meter saw %d of %d bytes, expected two blocks and the handshake", actual, origin.SentBytes())
	}
}

func TestUploadLimitCoversTheAcknowledgementsOfAnOrigin(t *testing.T) {
	t.Parallel()
	const limit, blockCount, acknowledgementBytesPerBlock = 25_000, 64, 6 * 66
	authority := identitytest.NewAuthority(t)
	origin := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleOrigin)})
	member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)})
	initiated, accepted := dialEndpoint(t, member, origin)
	member.Uplink().SetLimit(limit)
	start := time.Now()
	for index := range blockCount {
		requireNoError(t, accepted.Send(newBlock(index)))
		_, err := initiated.Receive()
		requireNoError(t, err)
	}
	if actual := blockCount * acknowledgementBytesPerBlock / time.Since(start).Seconds(); actual > limit {
		t.Errorf("actual %.0f B/s of acknowledgements, expected at most %d", actual, limit)
	}
}

// recordedStream replays bytes from a partner.
type recordedStream struct {
	stream
	input io.Reader
}

func (s recordedStream) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }

func FuzzReceive(f *testing.F) {
	frame, err := wire.Append(make([]byte, feedbackFrameBytes), &wire.Request{Sequence: 1})
	requireNoError(f, err)
	f.Add(frame)
	endpoint := &Endpoint{config: Config{Identity: identitytest.NewMember(f, identitytest.NewAuthority(f), 1)}}
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := &Conn{
			endpoint: endpoint, stream: recordedStream{input: bytes.NewReader(data)},
			remote: identity.Remote{Role: identity.RoleMember}, flow: uplink.NewPacer().NewFlow(true),
		}
		conn.reader.conn = conn
		for range len(data) + 1 {
			if _, err := conn.Receive(); err != nil {
				return
			}
		}
		t.Errorf("received more messages than the %d bytes of input", len(data))
	})
}

func BenchmarkBlockTransfer(b *testing.B) {
	for _, path := range []string{"dial", "punch"} {
		b.Run(path, func(b *testing.B) {
			members := startMembers(b, paths[path]...)
			initiated, accepted := connectMembers(b, members[0], members[1])
			batch := make([]wire.Message, 16)
			for index := range batch {
				batch[index] = newBlock(index)
			}
			go func() { _ = sendUntilError(initiated, batch...) }()
			b.SetBytes(wire.BlockSize)
			b.ReportAllocs()
			for b.Loop() {
				if _, err := accepted.Receive(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
