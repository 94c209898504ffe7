package trade

import (
	"bytes"
	"io/fs"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

// A fuzz script is a list of steps. Each is an operation and two arguments.
const (
	connectWithMirroredAccount = iota
	connectWithFuzzedAccount
	sendHoldings
	sendRequest
	sendReject
	sendClose
	sendBlock
	sendCorruptBlock
	sendPiece
	completeSwaps
	advanceClock
	restartEngine
	acceptDonation
	offerDonation

	operationCount

	stepBytes    = 3
	maxStepCount = 64
	// The engine starts with the pieces below firstPartnerPiece.
	firstPartnerPiece = 100
)

var fuzzInfo = SwarmInfo{Content: 3, PieceSize: testPieceSize}

// strictSwarm cannot read a piece that it lacks. It fails like a live stream for an odd
// piece, and like a pack for an even one.
type strictSwarm struct{ *memorySwarm }

func (m strictSwarm) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	switch {
	case piece <= math.MaxUint8 && m.Holds(piece):
		return m.memorySwarm.ReadPiece(piece, buffer)
	case piece%2 == 1:
		return nil, nil, ErrPieceLost
	default:
		return nil, nil, fs.ErrNotExist
	}
}

// scriptedPartner plays member 2, and records what crosses the connection.
type scriptedPartner struct {
	t     *testing.T
	node  *testNode
	swarm strictSwarm
	conn  *memoryConn

	takenBySequence   map[uint64]wire.PieceID // the engine's requests
	givenBySequence   map[uint64]wire.PieceID // the script's requests
	lastSequence      uint64                  // of the script's last request
	confirmedSequence uint64                  // of the engine's last Confirm
	// The pieces that the script has requested, sent to the end, and received any block of.
	requested, delivered, obtained map[wire.PieceID]bool
}

func (p *scriptedPartner) runStep(operation, first, second byte, fuzzedAccount []byte) {
	switch operation % operationCount {
	case connectWithMirroredAccount:
		p.openSession(p.mirrorAccount(uint64(first), uint64(min(first, second))), wire.LedgerHistory{})
	case connectWithFuzzedAccount:
		position := wire.LedgerPosition{Run: uint64(first % 4), Sequence: uint64(second)}
		p.openSession(fuzzedAccount, wire.LedgerHistory{Runs: []wire.LedgerPosition{position}, LossCount: uint32(first / 64)})
	case sendHoldings:
		var pieces []byte
		for offset := range second {
			pieces = append(pieces, first+offset)
		}
		p.sendMessage(&wire.Holdings{Data: pieces})
	case sendRequest:
		p.requestPiece(uint64(first), wire.PieceID(second), 0)
	case sendReject:
		p.sendMessage(&wire.Reject{Sequence: uint64(first)})
	case sendClose:
		p.sendMessage(&wire.Close{Received: uint64(first)})
	case sendBlock:
		p.deliverBlocks(uint64(first), int(second%3))
	case sendCorruptBlock:
		p.sendMessage(&wire.Block{Sequence: uint64(first), Data: append(make([]byte, int(second)<<6+63), 1)})
	case sendPiece:
		p.deliverBlocks(uint64(first), 0, 1, 2)
	case completeSwaps:
		for range first % 32 {
			p.requestPiece(p.lastSequence+1, wire.PieceID(p.lastSequence), p.lastSequence)
			p.deliverBlocks(p.lastSequence, 0, 1, 2)
		}
	case advanceClock:
		p.receiveFor(time.Duration(first) << (second % 12) * time.Millisecond)
	case restartEngine:
		p.node.crash()
		p.node.start()
		p.node.AddSwarm(p.swarm)
	case acceptDonation:
		p.closeSession()
		p.conn = p.node.runConn(2, func(conn Conn) { _ = p.node.Donate(p.node.ctx, conn, fuzzInfo.Content, newTestCap(math.MaxInt64)) })
		p.sendMessage(&wire.Handshake{Content: fuzzInfo.Content, Account: p.mirrorAccount(uint64(first), uint64(first))})
	case offerDonation:
		p.closeSession()
		p.conn, p.requested[wire.PieceID(second)] = p.node.acceptConn(2), true
		p.sendMessage(&wire.Handshake{Content: fuzzInfo.Content, IsUneven: true})
		p.runStep(sendHoldings, firstPartnerPiece, 100, nil)
		p.sendMessage(&wire.Request{Sequence: uint64(first), Piece: wire.PieceID(second), IsUneven: true})
	}
}

// mirrorAccount encodes an account that claims agreed swaps, of which settled are complete.
func (p *scriptedPartner) mirrorAccount(agreed, settled uint64) []byte {
	record := wire.AppendUvarints(nil, 3, agreed, settled, settled, settled, 0, 0, 0, 0, 0, agreed-settled)
	for sequence := settled + 1; sequence <= agreed; sequence++ {
		record = wire.AppendUvarints(record, uint64(fuzzInfo.Content), testPieceSize, uint64(p.givenBySequence[sequence]), uint64(p.takenBySequence[sequence]))
	}
	return append(record, make([]byte, 6)...) // no loss, position, tag or donation
}

func (p *scriptedPartner) closeSession() {
	if p.conn != nil {
		p.conn.close()
		p.receiveFor(testSendDelay)
	}
}

func (p *scriptedPartner) openSession(account []byte, history wire.LedgerHistory) {
	p.closeSession()
	if stated, err := swap.DecodeAccount(account); err == nil {
		for _, entry := range stated.Outstanding() {
			p.requested[entry.DownloadPiece] = true
		}
	}
	p.conn = p.node.acceptConn(2)
	p.sendMessage(&wire.Handshake{Content: fuzzInfo.Content, Account: account, History: history})
}

func (p *scriptedPartner) requestPiece(sequence uint64, piece wire.PieceID, received uint64) {
	p.lastSequence, p.givenBySequence[sequence], p.requested[piece] = sequence, piece, true
	p.sendMessage(&wire.Request{Sequence: sequence, Piece: piece, Received: received})
	if p.confirmedSequence >= sequence {
		p.sendMessage(&wire.Confirm{Sequence: sequence})
	}
}

func (p *scriptedPartner) deliverBlocks(sequence uint64, indexes ...int) {
	piece := p.takenBySequence[sequence]
	blocks := slices.Collect(slices.Chunk(bytes.Repeat([]byte{byte(piece)}, testPieceSize), wire.BlockSize))
	for _, index := range indexes {
		if index == len(blocks)-1 && p.conn.closed.Err() == nil {
			p.delivered[piece] = true
		}
		p.sendMessage(&wire.Block{Sequence: sequence, Index: index, Data: blocks[index]})
	}
}

func (p *scriptedPartner) sendMessage(message wire.Message) {
	_ = p.conn.Send(message) // The engine may have closed the connection.
	p.receiveFor(5 * testSendDelay)
}

// receiveFor checks the trade rule and the pair bound on everything that the engine has sent.
func (p *scriptedPartner) receiveFor(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
	for len(p.conn.inbound) > 0 {
		message, err := p.conn.Receive()
		if err != nil {
			p.t.Fatal(err)
		}
		switch message := message.(type) {
		case *wire.Request:
			p.takenBySequence[message.Sequence] = message.Piece
		case *wire.Confirm:
			p.confirmedSequence = message.Sequence
		case *wire.Block:
			piece := wire.PieceID(message.Data[0])
			if _, isSwap := p.takenBySequence[message.Sequence]; !isSwap || !p.requested[piece] {
				p.t.Fatalf("the engine sent piece %d in swap %d, expected a requested piece in an agreed swap", piece, message.Sequence)
			}
			p.obtained[piece] = true
		}
	}
	if balance := len(p.obtained) - len(p.delivered); balance > swap.MaxBalance {
		p.t.Fatalf("the pair balance is %d, expected at most %d", balance, swap.MaxBalance)
	}
}

func runScript(t *testing.T, script, fuzzedAccount []byte) *scriptedPartner {
	p := &scriptedPartner{
		t: t, node: startNode(t, 1, newMemorySwarm(packInfo, 0, 0)), swarm: strictSwarm{newMemorySwarm(fuzzInfo, 0, firstPartnerPiece)},
		takenBySequence: map[uint64]wire.PieceID{}, givenBySequence: map[uint64]wire.PieceID{},
		requested: map[wire.PieceID]bool{}, delivered: map[wire.PieceID]bool{}, obtained: map[wire.PieceID]bool{},
	}
	p.node.AddSwarm(p.swarm)
	p.openSession(nil, wire.LedgerHistory{})
	p.runStep(sendHoldings, firstPartnerPiece, 100, nil)
	for step := range slices.Chunk(script[:min(len(script)/stepBytes, maxStepCount)*stepBytes], stepBytes) {
		p.runStep(step[0], step[1], step[2], fuzzedAccount)
	}
	p.conn.close()
	p.receiveFor(time.Second)
	for _, piece := range p.swarm.listHeld() {
		if piece >= firstPartnerPiece && !p.delivered[wire.PieceID(piece)] {
			t.Errorf("the engine holds piece %d, which it never received", piece)
		}
	}
	expectEqual(t, "sessions", p.node.countSessions(), 0)
	expectEqual(t, "reservations", p.swarm.countReserved(), 0)
	return p
}

// defectionScript obtains the full credit window, and then requests without delivering.
var defectionScript = []byte{completeSwaps, 20, 0, sendRequest, 21, 51, sendRequest, 22, 52, sendRequest, 23, 53}

func TestFuzzScriptReachesThePairBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		partner := runScript(t, defectionScript, nil)
		expectEqual(t, "delivered pieces", len(partner.delivered), 20)
		expectEqual(t, "obtained pieces", len(partner.obtained), 22)
	})
}

// donationScript takes part in an uneven swap, and then asks for another as a new peer.
var donationScript = []byte{
	acceptDonation, 0, 0, sendHoldings, 100, 100, sendRequest, 1, 1, sendRequest, 2, 2, sendRequest, 3, 3, sendPiece, 1, 0,
	acceptDonation, 0, 0, sendHoldings, 100, 100, sendRequest, 4, 4, sendRequest, 5, 5, sendRequest, 6, 6,
}

func TestRecipientThatDeniesADonationGetsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectEqual(t, "obtained pieces", len(runScript(t, donationScript, nil).obtained), 3)
	})
}

func FuzzEngineMessages(f *testing.F) {
	for _, script := range [][]byte{
		{sendRequest, 1, 5, sendBlock, 1, 0, restartEngine, 0, 0, connectWithMirroredAccount, 1, 0, sendPiece, 1, 0, sendClose, 1, 0},
		{sendReject, 1, 0, advanceClock, 200, 4, sendRequest, 1, 200, sendRequest, 1, 5, sendCorruptBlock, 1, 255},
		donationScript,
		{offerDonation, 1, 5, sendPiece, 1, 0, sendPiece, 2, 0, restartEngine, 0, 0, offerDonation, 4, 6},
		slices.Concat(defectionScript, []byte{connectWithMirroredAccount, 23, 20, sendPiece, 21, 0}),
		slices.Concat(defectionScript, []byte{restartEngine, 0, 0, connectWithFuzzedAccount, 0, 0, sendHoldings, 150, 50, sendRequest, 25, 60}),
	} {
		f.Add(script, new(swap.Account).Encode())
	}
	f.Fuzz(func(t *testing.T, script, fuzzedAccount []byte) {
		synctest.Test(t, func(t *testing.T) { runScript(t, script, fuzzedAccount) })
	})
}
