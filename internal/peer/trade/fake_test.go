package trade

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

const (
	testPieceSize    = 2*wire.BlockSize + 100
	testSendDelay    = time.Millisecond
	testStallTimeout = 3 * time.Second
	connBufferLength = 4096 // frames
)

// testLedger is a ledger on an in-memory disk that a test can delay, restore and wipe.
type testLedger struct {
	*ledger.Ledger
	t              testing.TB
	fileSystem     *disktest.FS
	firstSyncDelay time.Duration
	hasSynced      atomic.Bool
	syncDelay      atomic.Int64 // in nanoseconds
}

const ledgerPath = "/ledger"

// reopenAfterPowerLoss discards the unsynced records.
func (l *testLedger) reopenAfterPowerLoss() {
	l.fileSystem.LosePower(nil)
	var err error
	l.Ledger, err = ledger.Open(l.fileSystem, ledgerPath)
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *testLedger) Sync() error {
	if !l.hasSynced.Swap(true) {
		time.Sleep(l.firstSyncDelay)
	}
	time.Sleep(time.Duration(l.syncDelay.Load()))
	return l.Ledger.Sync()
}

// saveBackup copies the file. The node must be stopped when restore is called.
func (l *testLedger) saveBackup() (restore func()) {
	contents, err := disk.ReadFile(l.fileSystem, ledgerPath, 1<<20)
	return func() {
		if err := errors.Join(err, disk.ReplaceFile(l.fileSystem, ledgerPath, contents, 0o600)); err != nil {
			l.t.Fatal(err)
		}
	}
}

// memorySwarm trades up to 256 pieces, each filled with its own index.
type memorySwarm struct {
	info              SwarmInfo
	mutex             sync.Mutex
	held, reserved    map[wire.PieceID]bool
	roundCount        atomic.Int64
	extraStallTimeout atomic.Int64 // a time.Duration
}

func newMemorySwarm(info SwarmInfo, firstPiece, pieceCount int) *memorySwarm {
	swarm := &memorySwarm{info: info, held: map[wire.PieceID]bool{}, reserved: map[wire.PieceID]bool{}}
	swarm.addPieces(firstPiece, pieceCount)
	return swarm
}

// addPieces must not be called while an engine runs.
func (m *memorySwarm) addPieces(firstPiece, pieceCount int) {
	for offset := range pieceCount {
		m.held[wire.PieceID(firstPiece+offset)] = true
	}
}

func (m *memorySwarm) Info() SwarmInfo { return m.info }

func (m *memorySwarm) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	return []byte("proof"), bytes.Repeat([]byte{byte(piece)}, len(buffer)), nil
}

func (m *memorySwarm) VerifyProof(piece wire.PieceID, _ []byte) (BlockVerifier, error) {
	return fillVerifier(piece), nil
}

func (m *memorySwarm) WritePiece(piece wire.PieceID, _, _ []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.held[piece] = true
	delete(m.reserved, piece)
	return nil
}

func (m *memorySwarm) PlanRound(time.Time) RoundConfig {
	m.roundCount.Add(1)
	return RoundConfig{
		RoundInterval: time.Millisecond, PollInterval: time.Second, RetryInterval: time.Second,
		RedialInterval: time.Second, StallTimeout: testStallTimeout + time.Duration(m.extraStallTimeout.Load()),
	}
}

func (m *memorySwarm) AddPartner(_ time.Time, stats *PartnerStats) Partner {
	return &memoryPartner{swarm: m, stats: stats}
}

func (m *memorySwarm) Holds(piece wire.PieceID) bool {
	return slices.Contains(m.listHeld(), byte(piece))
}

func (m *memorySwarm) Reserve(piece wire.PieceID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.held[piece] || m.reserved[piece] {
		return false
	}
	m.reserved[piece] = true
	return true
}

func (m *memorySwarm) Release(piece wire.PieceID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.reserved, piece)
}

func (m *memorySwarm) listHeld() (pieces []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for piece := range m.held {
		pieces = append(pieces, byte(piece))
	}
	return pieces
}

func (m *memorySwarm) countReserved() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.reserved)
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
	swarm          *memorySwarm
	stats          *PartnerStats
	holdings       []byte
	announcedCount int
}

func (p *memoryPartner) Announce() []byte {
	held := p.swarm.listHeld()
	if len(held) == p.announcedCount {
		return nil
	}
	p.announcedCount = len(held)
	return held
}

func (p *memoryPartner) ApplyAnnouncement(data []byte) error {
	p.holdings = slices.Clone(data)
	return nil
}

func (p *memoryPartner) Pick(_ time.Time, isAnswer bool) (wire.PieceID, bool) {
	requestDepth := 4
	if p.swarm.info.IsUrgent {
		requestDepth = 2 // as in a live stream
	}
	for _, piece := range p.holdings {
		if (isAnswer || p.stats.OpenCount < requestDepth) && p.swarm.Reserve(wire.PieceID(piece)) {
			return wire.PieceID(piece), true
		}
	}
	return 0, false
}

func (p *memoryPartner) ShouldDrain(time.Time) bool { return false }

func (p *memoryPartner) Remove() {}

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

func (c *memoryConn) Establish(SwarmInfo, func(wire.Message)) func() { return func() {} }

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
		select {
		case c.outbound <- frame:
		case <-c.closed.Done():
		}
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
type passiveNetwork struct {
	Network
	uploadRate float64
}

func (n passiveNetwork) UploadRate() float64 { return n.uploadRate }

// testNode is an engine that a test can crash and restart.
type testNode struct {
	*Engine
	member       identity.MemberID
	ledger       *testLedger
	pack         *memorySwarm
	isUnverified bool
	uploadRate   float64 // read at a start
	intercept    func(*wire.Block) bool

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func startNode(t testing.TB, member identity.MemberID, pack *memorySwarm) *testNode {
	node := &testNode{member: member, ledger: &testLedger{t: t, fileSystem: disktest.New()}, pack: pack}
	node.start()
	t.Cleanup(node.crash)
	return node
}

func (n *testNode) start() {
	n.ledger.reopenAfterPowerLoss()
	n.Engine = NewEngine(Config{
		Self: n.member, Ledger: n.ledger, IsLedgerVerified: func() bool { return !n.isUnverified },
		Network: passiveNetwork{uploadRate: n.uploadRate}, Random: rand.New(rand.NewPCG(uint64(n.member), 0)), Logger: slog.New(slog.DiscardHandler),
	})
	n.AddSwarm(n.pack)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.goroutines.Go(func() { n.Run(n.ctx) })
}

func (n *testNode) crash() {
	n.cancel()
	n.goroutines.Wait()
}

// acceptConn starts serving a new connection from member and returns member's end.
func (n *testNode) acceptConn(member identity.MemberID) *memoryConn {
	return n.runConn(member, func(conn Conn) { n.Serve(n.ctx, conn) })
}

func (n *testNode) runConn(member identity.MemberID, run func(Conn)) *memoryConn {
	forward, backward := make(chan []byte, connBufferLength), make(chan []byte, connBufferLength)
	closed, closeConn := context.WithCancel(context.Background())
	served := &memoryConn{member: member, inbound: forward, outbound: backward, closed: closed, close: closeConn, intercept: n.intercept}
	n.goroutines.Go(func() { run(served) })
	return &memoryConn{member: n.member, inbound: backward, outbound: forward, closed: closed, close: closeConn}
}

func (n *testNode) connectTo(responder *testNode, content wire.ContentID) {
	conn := responder.acceptConn(n.member)
	conn.intercept = n.intercept
	s, swarm := n.newSession(conn), n.swarms[content]
	n.goroutines.Go(func() { s.run(n.ctx, func() error { return s.initiateHandshake(swarm) }) })
}

func (n *testNode) countSessions() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.sessions)
}
