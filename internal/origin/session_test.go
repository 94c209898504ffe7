package origin

import (
	"bytes"
	"math"
	"testing"
	"time"

	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// Each step of a script is one byte, whose lowest bit selects one of two members and
// whose other bits select an operation.
const (
	operationSend        = iota // the frame that follows the byte
	operationReceive            // waits for one reply
	operationAcknowledge        // the last granted piece
	operationDuplicate          // acknowledges it as a duplicate
	operationReconnect          // leaves the previous connection open
	operationClose
	operationSample // has the origin start an availability sample, if any could be due
	operationCount

	maxScriptSteps = 48
	// replyWaitTime only paces a script; no result depends on it.
	replyWaitTime = 2 * time.Millisecond
)

// scriptedMember sends a fuzzer's messages to an origin.
type scriptedMember struct {
	*fixture
	endpoint  *transport.Endpoint
	conn      *transport.Conn
	grants    chan int // of conn; a grant is dropped if it is full
	lastGrant int
}

// openConnection returns a function that closes the new connection and waits for its reader.
func (m *scriptedMember) openConnection() (stop func()) {
	conn, err := m.endpoint.Dial(m.Context(), m.directory.Catalog().Origins[0].Address)
	m.checkError(err)
	grants, done := make(chan int, maxScriptSteps), make(chan struct{})
	m.conn, m.grants = conn, grants
	go func() {
		defer close(done)
		piece := -1
		for reply, err := conn.Receive(); err == nil; reply, err = conn.Receive() {
			switch reply := reply.(type) {
			case *wire.PackGrant:
				piece = reply.Piece
			case *wire.Block: // A piece of the fixture is one block.
				if err := m.source.Header().VerifyPiece(piece, reply.Proof, reply.Data); err != nil {
					m.Errorf("granted piece %d: %v", piece, err)
				}
				select {
				case grants <- piece:
				default:
				}
			}
		}
	}()
	return func() { closeConnection(conn); <-done }
}

// runOperation ignores a failure to send, since the origin may close the connection.
func (m *scriptedMember) runOperation(operation byte, script *bytes.Reader, d *distribution) {
	switch operation {
	case operationSend:
		message, err := new(wire.Decoder).Decode(script)
		if _, isUnknown := message.(*wire.Unknown); err != nil || isUnknown {
			return
		}
		if demand, ok := message.(*wire.PackDemand); ok {
			demand.Content ^= d.content // so that zero is the current pack
		}
		_ = m.conn.Send(message)
	case operationReceive:
		select {
		case m.lastGrant = <-m.grants:
		case <-time.After(replyWaitTime):
		}
	case operationAcknowledge, operationDuplicate:
		_ = m.conn.Send(&wire.PackReceipt{Piece: m.lastGrant, IsDuplicate: operation == operationDuplicate})
	case operationClose:
		closeConnection(m.conn)
	case operationSample:
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.superSeeder.StartSample(time.Now().Add(time.Hour))
	}
}

// encodeScript encodes a sequence of operations and messages of the first member.
func encodeScript(f *fixture, steps ...any) (script []byte) {
	for _, step := range steps {
		switch step := step.(type) {
		case int:
			script = append(script, byte(step<<1))
		case wire.Message:
			var err error
			script, err = wire.Append(append(script, operationSend), step)
			f.checkError(err)
		}
	}
	return script
}

// Whatever two members send, the origin sends only valid pieces, frees their
// sessions, and still delivers the whole pack to a third member.
func FuzzMessageSequence(fuzz *testing.F) {
	shared := newFixture(fuzz, 1<<17, "10GB/s", 1)
	empty := &wire.PackDemand{IsEmpty: true, MissingCount: shared.source.Header().PieceCount()}
	full := &wire.Holdings{Data: bitmap.NewFull(empty.MissingCount).Encode()}
	starved := &wire.PackDemand{IsStarved: true, UploadRate: math.MaxInt64, MissingCount: math.MaxInt, Shortfall: math.MaxInt, Candidates: []int{-1, 3, 3, 1 << 30}}
	negative := &wire.PackDemand{IsStarved: true, UploadRate: math.MinInt64, MissingCount: math.MinInt, Shortfall: math.MinInt, Candidates: []int{0}}
	firstCopy := []any{empty}
	for range empty.MissingCount {
		firstCopy = append(firstCopy, operationReceive, operationAcknowledge)
	}
	fuzz.Add(encodeScript(shared, append(firstCopy, starved, operationReceive, negative, operationSample, full, operationReceive)...))
	fuzz.Add(encodeScript(shared, empty, operationReceive, operationDuplicate, operationReceive, operationSample, full, operationReconnect, starved))
	fuzz.Add(encodeScript(shared, negative, operationReceive, operationAcknowledge, operationAcknowledge, operationClose, operationReconnect, full))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		f := &fixture{TB: t, directory: shared.directory, source: shared.source}
		server, _ := f.startOrigin(Config{StateDirectory: t.TempDir()})
		d := f.findDistribution(server)
		runScript(f, d, bytes.NewReader(encoded))
		f.waitUntil("every session and transfer has ended", func() bool {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			return len(d.sessions) == 0 && d.sendingCount == 0 && !d.superSeeder.HasDemand()
		})
		f.waitUntil("another member is complete", f.startMember(3, nil, originclient.Demand{IsStarved: true}).isComplete)
	})
}

func runScript(f *fixture, d *distribution, script *bytes.Reader) {
	members := []*scriptedMember{{fixture: f, endpoint: f.openEndpoint(1)}, {fixture: f, endpoint: f.openEndpoint(2)}}
	for range maxScriptSteps {
		step, err := script.ReadByte()
		if err != nil {
			return
		}
		member, operation := members[step&1], step>>1%operationCount
		if member.conn == nil || operation == operationReconnect {
			defer member.openConnection()()
		}
		member.runOperation(operation, script, d)
	}
}
