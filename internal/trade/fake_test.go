package trade

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/identity"
	"pollen/internal/wire"
)

const (
	testPieceSize    = 2*wire.BlockSize + 100
	testSendDelay    = time.Millisecond
	testStallTimeout = 3 * time.Second
)

// memoryLedger loses its unsynced records in a crash.
type memoryLedger struct {
	mutex            sync.Mutex
	current, durable map[identity.MemberID][]byte
	syncErr          error
	firstSyncDelay   time.Duration
	hasSynced        atomic.Bool
}

func (l *memoryLedger) Get(member identity.MemberID) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current[member]
}

func (l *memoryLedger) Put(member identity.MemberID, record []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.current[member] = record
}

func (l *memoryLedger) Members() []identity.MemberID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.current))
}

func (l *memoryLedger) Sync() error {
	if !l.hasSynced.Swap(true) {
		time.Sleep(l.firstSyncDelay)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.syncErr == nil {
		l.durable = maps.Clone(l.current)
	}
	return l.syncErr
}

// memoryMarket trades up to 256 pieces, each filled with its own index.
type memoryMarket struct {
	terms          Terms
	mutex          sync.Mutex
	held, reserved map[wire.PieceID]bool
}

func newMemoryMarket(terms Terms, firstPiece, pieceCount int) *memoryMarket {
	market := &memoryMarket{terms: terms, held: map[wire.PieceID]bool{}, reserved: map[wire.PieceID]bool{}}
	market.addPieces(firstPiece, pieceCount)
	return market
}

// addPieces must not be called while an engine runs.
func (m *memoryMarket) addPieces(firstPiece, pieceCount int) {
	for offset := range pieceCount {
		m.held[wire.PieceID(firstPiece+offset)] = true
	}
}

func (m *memoryMarket) Terms() Terms { return m.terms }

func (m *memoryMarket) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	return []byte("proof"), bytes.Repeat([]byte{byte(piece)}, len(buffer)), nil
}

func (m *memoryMarket) VerifyProof(piece wire.PieceID, _ []byte) (BlockVerifier, error) {
	return fillVerifier(piece), nil
}

func (m *memoryMarket) WritePiece(piece wire.PieceID, _, _ []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.held[piece] = true
	delete(m.reserved, piece)
	return nil
}

func (m *memoryMarket) Plan(time.Time) Plan {
	return Plan{
		RoundInterval: time.Millisecond, PollInterval: time.Second, RetryInterval: time.Second,
		RedialInterval: time.Second, StallTimeout: testStallTimeout,
	}
}

func (m *memoryMarket) AddPartner(time.Time, Candidate) (Partner, bool) {
	return &memoryPartner{market: m}, true
}

func (m *memoryMarket) Holds(piece wire.PieceID) bool {
	return slices.Contains(m.listHeld(), byte(piece))
}

func (m *memoryMarket) Reserve(piece wire.PieceID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.held[piece] || m.reserved[piece] {
		return false
	}
	m.reserved[piece] = true
	return true
}

func (m *memoryMarket) Release(piece wire.PieceID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.reserved, piece)
}

func (m *memoryMarket) listHeld() (pieces []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for piece := range m.held {
		pieces = append(pieces, byte(piece))
	}
	return pieces
}

func (m *memoryMarket) countReserved() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.reserved)
}

// volatileMarket loses its unsynced pieces, the initial ones included, in losePower.
type volatileMarket struct {
	*memoryMarket
	synced map[wire.PieceID]bool
}

func (m *volatileMarket) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	if !m.Holds(piece) {
		return nil, nil, ErrPieceLost
	}
	return m.memoryMarket.ReadPiece(piece, buffer)
}

func (m *volatileMarket) SyncPieces() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.synced = maps.Clone(m.held)
	return nil
}

func (m *volatileMarket) losePower() {
	clear(m.held)
	maps.Copy(m.held, m.synced)
}

type fillVerifier byte

func (fillVerifier) Length() int { return testPieceSize }

func (v fillVerifier) VerifyBlock(_ int, data []byte) error {
	if bytes.Count(data, []byte{byte(v)}) != len(data) {
		return errors.New("hash mismatch")
	}
	return nil
}

type memoryPartner struct {
	market         *memoryMarket
	holdings       []byte
	announcedCount int
}

func (p *memoryPartner) Announce(time.Time) []byte {
	held := p.market.listHeld()
	if len(held) == p.announcedCount {
		return nil
	}
	p.announcedCount = len(held)
	return held
}

func (p *memoryPartner) ApplyAnnouncement(_ time.Time, data []byte) error {
	p.holdings = slices.Clone(data)
	return nil
}

func (p *memoryPartner) Pick(_ time.Time, load Load) (wire.PieceID, bool) {
	requestDepth := 4
	if p.market.terms.Urgent {
		requestDepth = 2 // as in a live stream
	}
	for _, piece := range p.holdings {
		if (load.Answering || load.OpenCount < requestDepth) && p.market.Reserve(wire.PieceID(piece)) {
			return wire.PieceID(piece), true
		}
	}
	return 0, false
}

func (p *memoryPartner) ShouldRetire(time.Time, Load) bool { return false }

func (p *memoryPartner) Remove(time.Time) {}

// memoryConn is one end of a buffered connection. Frames sent before Close are
// still delivered.
type memoryConn struct {
	member            identity.MemberID
	inbound, outbound chan []byte
	closed            context.Context
	close             context.CancelFunc
	decoder           wire.Decoder
	// intercept may modify an outgoing block, or return false to discard it.
	intercept func(*wire.Block) bool
}

func (c *memoryConn) Member() identity.MemberID { return c.member }

func (c *memoryConn) Establish(Terms, func(wire.Message)) func() { return func() {} }

func (c *memoryConn) SetExpedited(bool) {}

func (c *memoryConn) Send(messages ...wire.Message) error {
	time.Sleep(testSendDelay)
	for _, message := range messages {
		if block, ok := message.(*wire.Block); ok && c.intercept != nil && !c.intercept(block) {
			continue
		}
		frame, err := wire.Append(nil, message)
		if err := errors.Join(err, c.closed.Err()); err != nil {
			return err
		}
		c.outbound <- frame
	}
	return nil
}

func (c *memoryConn) Receive() (wire.Message, error) {
	for {
		select {
		case frame := <-c.inbound:
			return c.decoder.Decode(bytes.NewReader(frame))
		case <-c.closed.Done():
			if len(c.inbound) == 0 {
				return nil, io.EOF
			}
		}
	}
}

func (c *memoryConn) Close() error {
	c.close()
	return nil
}

// passiveNetwork leaves it to the test to connect engines.
type passiveNetwork struct{ Network }

func (passiveNetwork) UploadRate() float64 { return 0 }

// testNode is an engine that a test can crash and restart.
type testNode struct {
	*Engine
	member    identity.MemberID
	ledger    *memoryLedger
	pack      *memoryMarket
	intercept func(*wire.Block) bool

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func (n *testNode) start() {
	n.ledger.current = map[identity.MemberID][]byte{}
	maps.Copy(n.ledger.current, n.ledger.durable)
	n.Engine = NewEngine(Config{Self: n.member, Ledger: n.ledger, Network: passiveNetwork{}, Logger: slog.New(slog.DiscardHandler)})
	n.AddMarket(n.pack)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.goroutines.Go(func() { n.Run(n.ctx) })
}

func (n *testNode) crash() {
	n.cancel()
	n.goroutines.Wait()
}

func (n *testNode) connectTo(responder *testNode, content wire.ContentID) {
	forward, backward := make(chan []byte, 4096), make(chan []byte, 4096)
	closed, closeConn := context.WithCancel(context.Background())
	s := n.newSession(&memoryConn{
		member: responder.member, inbound: backward, outbound: forward, closed: closed, close: closeConn, intercept: n.intercept,
	})
	market := n.markets[content]
	n.goroutines.Go(func() { s.run(n.ctx, func() error { return s.initiateHandshake(market) }) })
	responder.goroutines.Go(func() {
		responder.Serve(responder.ctx, &memoryConn{
			member: n.member, inbound: forward, outbound: backward, closed: closed, close: closeConn, intercept: responder.intercept,
		})
	})
}

func (n *testNode) countSessions() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.sessions)
}
