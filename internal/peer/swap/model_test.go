package swap

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/protocol/wire"
)

var modelSeedCount = flag.Int("model-seeds", 4000, "number of histories without uneven swaps in each model test, and of those with them")

// modelLedger is one durable state of a ledger.
type modelLedger struct {
	record  []byte
	history wire.LedgerHistory
}

// modelPeer is one side of a pair, with the test's own count of its balance.
type modelPeer struct {
	*Session
	partner *modelPeer
	// ledger is the current durable state, and backups has every state that there ever was.
	ledger  *modelLedger
	backups []*modelLedger
	run     uint64
	// hasUndetectedLoss is set from a loss until detectLoss.
	hasUndetectedLoss bool
	inbox             []wire.Message

	given, taken map[wire.PieceID]bool
	lostUpTo     wire.PieceID // this piece and all earlier ones cannot be read
}

// modelPair runs random actions. No piece is requested twice.
type modelPair struct {
	peers        [2]*modelPeer
	random       *rand.Rand
	lastPiece    wire.PieceID
	requestDepth int
	// donor is set in the first unevenSessionCount sessions.
	donor              *modelPeer
	unevenSessionCount int
}

func newModelPair(t *testing.T, seed uint64) *modelPair {
	pair := &modelPair{peers: [2]*modelPeer{{}, {}}, random: rand.New(rand.NewPCG(seed, 0))}
	pair.requestDepth = 1 + pair.random.IntN(4)
	pair.peers[0].Session, pair.peers[1].Session = openTrustedPair(t)
	if seed >= uint64(*modelSeedCount) {
		pair.unevenSessionCount = 1 + pair.random.IntN(10)
		if areStrangers := seed%4 < 2; areStrangers {
			pair.peers[0].Session, pair.peers[1].Session = openPair(t, nil, nil)
		}
	}
	for side, peer := range pair.peers {
		peer.partner, peer.ledger = pair.peers[1-side], &modelLedger{}
		peer.syncRecord(peer.Encode())
		peer.given, peer.taken = map[wire.PieceID]bool{}, map[wire.PieceID]bool{}
	}
	return pair
}

func (p *modelPeer) syncRecord(record []byte) {
	history := p.ledger.history
	history.Runs = append(slices.Clip(history.Runs), wire.LedgerPosition{Run: p.run, Sequence: history.LastPosition().Sequence + 1})
	p.ledger = &modelLedger{record, history}
	p.backups = append(p.backups, p.ledger)
}

// restartWith starts a new process on ledger. If isDetected, a coordinator knows the previous process's last position.
func (p *modelPeer) restartWith(ledger modelLedger, isDetected bool) {
	isLoss := ledger.history.Lacks(p.ledger.history.LastPosition())
	p.hasUndetectedLoss = p.hasUndetectedLoss || isLoss
	p.ledger = &ledger
	p.run++
	if isDetected && isLoss {
		p.detectLoss()
	} else {
		p.syncRecord(ledger.record)
	}
}

// detectLoss durably counts the losses that were undetected so far.
func (p *modelPeer) detectLoss() {
	if p.hasUndetectedLoss {
		p.syncRecord(p.ledger.record)
		p.ledger.history.LossCount++
		p.hasUndetectedLoss = false
	}
}

func (l *modelLedger) decodeStatement(t *testing.T) Statement {
	account, err := DecodeAccount(l.record)
	if err != nil {
		t.Fatal(err)
	}
	return Statement{Account: account, History: l.history}
}

func (m *modelPair) runAction(peer *modelPeer) error {
	switch action := m.random.IntN(10); {
	case action == 0 && m.donor != nil:
		m.requestUnevenSwap(peer)
	case action == 0 && len(peer.Outstanding()) < m.requestDepth:
		peer.RequestPiece(m.drawProposal())
	case action <= 2:
		checkpoint, ok := peer.TakeCheckpoint()
		if ok {
			if checkpoint.Record != nil {
				peer.syncRecord(checkpoint.Record)
			}
			peer.partner.inbox = append(peer.partner.inbox, peer.CommitCheckpoint(checkpoint)...)
		}
	case action <= 5:
		sendModelBlock(peer)
	case len(peer.inbox) > 0:
		return peer.receiveMessage()
	}
	return nil
}

func (m *modelPair) drawProposal() Swap {
	m.lastPiece++
	return Swap{Content: 1, PieceSize: testPieceSize, DownloadPiece: m.lastPiece}
}

func (m *modelPair) requestUnevenSwap(peer *modelPeer) {
	switch {
	case peer == m.donor && peer.CanDonate():
		peer.RequestUnevenSwap(m.drawProposal(), NewPackKey(0))
	case peer.HasUnevenOffer() && m.random.IntN(4) == 0:
		peer.RejectOffers()
	case peer.HasUnevenOffer():
		for range 1 + ExtraPieceCount {
			peer.RequestPiece(m.drawProposal())
		}
	}
}

func sendModelBlock(peer *modelPeer) {
	switch position, ok := peer.NextBlock(); {
	case !ok:
	case position.UploadPiece <= peer.lostUpTo:
		peer.MarkPieceLost()
	default:
		peer.MarkSent(position.Offset+wire.BlockSize == testPieceSize)
		peer.partner.inbox = append(peer.partner.inbox, &wire.Block{Sequence: position.Sequence, Index: position.Offset / wire.BlockSize})
		peer.given[position.UploadPiece] = true
	}
}

func (p *modelPeer) receiveMessage() error {
	message := p.inbox[0]
	p.inbox = p.inbox[1:]
	block, isBlock := message.(*wire.Block)
	if !isBlock {
		return handleControl(p.Session, message)
	}
	position, err := p.ExpectBlock(block)
	isLast := position.Offset+wire.BlockSize == testPieceSize
	p.MarkReceived(wire.BlockSize, isLast)
	if isLast {
		p.taken[position.DownloadPiece] = true
	}
	return err
}

// runSession opens a session and ends it, on each side by a crash or a disconnection.
// It returns the highest balance, or why the pair was refused.
func (m *modelPair) runSession(t *testing.T) (maxBalance int, refusal error) {
	if m.donor = nil; m.unevenSessionCount > 0 {
		m.donor = m.peers[m.random.IntN(2)]
		m.unevenSessionCount--
	}
	for _, peer := range m.peers {
		session, err := Open(peer.ledger.decodeStatement(t), peer.partner.ledger.decodeStatement(t))
		if err == nil {
			err = session.CheckLimits(testPieceSize)
		}
		if err != nil {
			return 0, err
		}
		peer.Session, peer.inbox = session, nil
	}
	for range m.random.IntN(1 + m.random.IntN(300)) {
		peer := m.peers[m.random.IntN(2)]
		if err := m.runAction(peer); err != nil {
			t.Fatal(err)
		}
		maxBalance = max(maxBalance, len(peer.given)-len(peer.taken))
		if peer.TryAbandon() {
			break
		}
	}
	for _, peer := range m.peers {
		if hasCrashed := m.random.IntN(2) == 0; hasCrashed {
			peer.restartWith(*peer.ledger, true)
		} else if peer.ledger.record != nil {
			peer.syncRecord(peer.Encode())
		}
	}
	return maxBalance, nil
}

// drawLostLedger returns what a wipe, a rollback or a move to another device leaves peer with.
func (m *modelPair) drawLostLedger(peer *modelPeer) modelLedger {
	switch m.random.IntN(4) {
	case 0:
		return modelLedger{}
	case 1: // This may be a state that an earlier loss discarded.
		return *peer.backups[m.random.IntN(len(peer.backups))]
	default:
		return *peer.backups[max(0, len(peer.backups)-1-m.random.IntN(8))]
	}
}

// checkPairBound runs seeded histories. Between sessions a peer may lose its pieces, and loseLedger may be called.
func checkPairBound(t *testing.T, loseLedger func(*modelPair)) {
	t.Parallel()
	for seed := range 2 * uint64(*modelSeedCount) {
		pair, hasLostState := newModelPair(t, seed), false
		for sessionIndex := range 20 {
			maxBalance, refusal := pair.runSession(t)
			if maxBalance > 2 || refusal != nil && !hasLostState {
				t.Fatalf("seed %d, session %d: balance %d, refusal %v, expected at most 2 and none", seed, sessionIndex, maxBalance, refusal)
			}
			switch fault := pair.random.IntN(10); {
			case fault < 2 && seed%3 != 0:
				pair.peers[fault].lostUpTo, hasLostState = pair.lastPiece, true
			case fault > 6 && seed%3 != 1:
				loseLedger(pair)
				hasLostState = true
			}
		}
	}
}

func TestPairBoundHoldsThroughDetectedLossesOnBothSides(t *testing.T) {
	checkPairBound(t, func(pair *modelPair) {
		peer := pair.peers[pair.random.IntN(2)]
		peer.restartWith(pair.drawLostLedger(peer), true)
	})
}

func TestPairBoundHoldsThroughUndetectedLossesOnOneSide(t *testing.T) {
	checkPairBound(t, func(pair *modelPair) {
		peer := pair.peers[0]
		peer.restartWith(pair.drawLostLedger(peer), false)
	})
}
