package swap

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/wire"
)

// modelPeer is one side of a pair, with the test's own count of its balance.
type modelPeer struct {
	*Session
	partner *modelPeer
	records [][]byte // every durable record, oldest first
	inbox   []wire.Message

	given, taken map[wire.PieceID]bool
	lostUpTo     wire.PieceID // this piece and all earlier ones cannot be read
}

// modelPair runs random actions. No piece is requested twice.
type modelPair struct {
	peers     [2]*modelPeer
	random    *rand.Rand
	lastPiece wire.PieceID
}

func newModelPair(t *testing.T, seed uint64) *modelPair {
	pair := &modelPair{peers: [2]*modelPeer{{}, {}}, random: rand.New(rand.NewPCG(seed, 0))}
	pair.peers[0].Session, pair.peers[1].Session = openTrustedPair(t)
	for side, peer := range pair.peers {
		peer.partner, peer.records = pair.peers[1-side], [][]byte{peer.Encode()}
		peer.given, peer.taken = map[wire.PieceID]bool{}, map[wire.PieceID]bool{}
	}
	return pair
}

func (p *modelPeer) lastRecord() []byte { return p.records[len(p.records)-1] }

func (m *modelPair) runAction(peer *modelPeer) error {
	switch action := m.random.IntN(10); {
	case action == 0 && len(peer.Awaited()) < 4:
		m.lastPiece++
		peer.RequestPiece(Swap{Content: 1, PieceSize: testPieceSize, Take: m.lastPiece})
	case action <= 2:
		if checkpoint, ok := peer.TakeCheckpoint(); ok {
			if checkpoint.Record != nil {
				peer.records = append(peer.records, checkpoint.Record)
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

func sendModelBlock(peer *modelPeer) {
	switch position, ok := peer.NextBlock(); {
	case !ok:
	case position.Give <= peer.lostUpTo:
		peer.MarkPieceLost()
	default:
		peer.MarkSent(position.Offset+wire.BlockSize == testPieceSize)
		peer.partner.inbox = append(peer.partner.inbox, &wire.Block{Sequence: position.Sequence, Index: position.Offset / wire.BlockSize})
		peer.given[position.Give] = true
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
		p.taken[position.Take] = true
	}
	return err
}

// rollBack discards up to recordCount records. A half whose agreement never reached the
// partner's ledger may then be in neither, which is the limit stated in docs/protocol.md.
func (p *modelPeer) rollBack(t *testing.T, recordCount int) {
	p.records = p.records[:max(1, len(p.records)-recordCount)]
	recorded := map[wire.PieceID]bool{}
	for _, record := range slices.Concat(p.records, p.partner.records) {
		account, err := DecodeAccount(record)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range account.log[:account.agreed-account.pruned] {
			recorded[entry.Take], recorded[entry.Give] = true, true
		}
	}
	maps.DeleteFunc(p.given, func(piece wire.PieceID, _ bool) bool { return !recorded[piece] })
}

// runSession opens a session and ends it, on each side by a crash or a disconnection.
// It returns the highest balance, and false if the pair is exhausted.
func (m *modelPair) runSession(t *testing.T) (maxBalance int, opened bool) {
	var errs [2]error
	for side, peer := range m.peers {
		peer.Session, errs[side] = openSession(t, peer.lastRecord(), peer.partner.lastRecord())
		peer.inbox = nil
	}
	if errors.Is(errors.Join(errs[:]...), ErrExhausted) {
		return 0, false
	}
	for range m.random.IntN(150) {
		peer := m.peers[m.random.IntN(2)]
		if err := m.runAction(peer); err != nil {
			t.Fatal(err)
		}
		maxBalance = max(maxBalance, len(peer.given)-len(peer.taken), len(peer.partner.given)-len(peer.partner.taken))
		if peer.TryAbandon() {
			break
		}
	}
	for _, peer := range m.peers {
		if hasCrashed := m.random.IntN(2) == 0; !hasCrashed {
			peer.records = append(peer.records, peer.Encode())
		}
	}
	return maxBalance, true
}

func TestPairBoundHoldsUnderRandomFaults(t *testing.T) {
	for seed := range uint64(4000) {
		pair := newModelPair(t, seed)
		hasRollbacks := seed%2 == 1
		hasLostState := false
		for sessionIndex := range 20 {
			maxBalance, opened := pair.runSession(t)
			if maxBalance > 2 || !opened && !hasLostState {
				t.Fatalf("seed %d, session %d: balance %d, opened %v, expected at most 2 and true", seed, sessionIndex, maxBalance, opened)
			}
			switch fault := pair.random.IntN(10); {
			case fault < 2:
				pair.peers[fault].lostUpTo, hasLostState = pair.lastPiece, true
			case fault == 2 && hasRollbacks:
				pair.peers[0].rollBack(t, pair.random.IntN(12))
				hasLostState = true
			}
		}
	}
}
