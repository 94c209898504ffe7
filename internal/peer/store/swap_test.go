package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/peer/swap"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const partnerMember = 1

// trader is a swap session, a ledger and a store on one crashable disk.
type trader struct {
	*member
	fileSystem *disktest.FS
	partner    *trader
	ledger     *ledger.Ledger
	session    *swap.Session
	inbox      []wire.Message
	incoming   []byte

	// The test's own observations, which survive crashes.
	announced       []int
	given, received map[[2]uint64]bool // by sequence and piece
}

// pair runs two traders one action at a time, in a seeded order.
type pair struct {
	traders [2]*trader
	random  *rand.Rand
}

func publishSwapPack(t *testing.T, pieceCount int) *testPack {
	const pieceSize = 2 * wire.BlockSize
	files := map[string][]byte{"a": generateBytes("a", 100), "b": generateBytes("b", pieceCount*pieceSize-100)}
	return publishPack(t, files, manifest.BuildOptions{PieceSize: pieceSize})
}

// newPair gives both traders the file table and each every second piece.
func newPair(t *testing.T, source *testPack, seed uint64) *pair {
	p := &pair{random: rand.New(rand.NewPCG(seed, 0)), traders: [2]*trader{{}, {}}}
	for side, r := range p.traders {
		r.fileSystem, r.partner = disktest.New(), p.traders[1-side]
		r.given, r.received = map[[2]uint64]bool{}, map[[2]uint64]bool{}
		r.member = newMember(t, r.fileSystem, source)
		r.settings.OnHeld = func(pieces []int) { r.announced = append(r.announced, pieces...) }
		pieces := []int{0}
		for piece := 1 + side; piece < len(source.pieces); piece += 2 {
			pieces = append(pieces, piece)
		}
		requireSuccess(t, r.startProcess())
		requireSuccess(t, errors.Join(r.deliverPieces(0), r.deliverPieces(pieces...)))
	}
	return p
}

func (r *trader) startProcess() (err error) {
	if err := r.openStore(); err != nil {
		return err
	}
	if lost := slices.DeleteFunc(slices.Clone(r.announced), r.Held().Has); len(lost) > 0 {
		return fmt.Errorf("lost announced pieces %v", lost)
	}
	r.ledger, err = ledger.Open(r.fileSystem, filepath.Join(r.settings.StateDirectory, "ledger"))
	return err
}

func (r *trader) requestPiece() (bool, error) {
	for piece := range r.partner.Held().All() {
		isAwaited := slices.ContainsFunc(r.session.Outstanding(), func(s swap.Swap) bool { return int(s.DownloadPiece) == piece })
		if !r.accepted.Has(piece) && !isAwaited && len(r.session.Outstanding()) < 4 {
			r.session.RequestPiece(swap.Swap{Content: 1, PieceSize: r.settings.Header.PieceSize, DownloadPiece: wire.PieceID(piece)})
			return true, nil
		}
	}
	return false, nil
}

func (r *trader) commitCheckpoint() (bool, error) {
	checkpoint, exists := r.session.TakeCheckpoint()
	if !exists {
		return false, nil
	}
	if checkpoint.Record != nil {
		r.ledger.Put(partnerMember, checkpoint.Record)
	}
	if err := r.ledger.Sync(); err != nil {
		return false, err
	}
	r.partner.inbox = append(r.partner.inbox, r.session.CommitCheckpoint(checkpoint)...)
	return true, nil
}

func (r *trader) sendBlock() (bool, error) {
	position, allowed := r.session.NextBlock()
	if !allowed {
		return false, nil
	}
	_, data, err := r.ReadPiece(int(position.UploadPiece), nil)
	if err != nil {
		return false, err
	}
	r.session.MarkSent(position.Offset+wire.BlockSize == len(data))
	r.partner.inbox = append(r.partner.inbox,
		&wire.Block{Sequence: position.Sequence, Index: position.Offset / wire.BlockSize, Data: data[position.Offset:][:wire.BlockSize]})
	r.given[[2]uint64{position.Sequence, uint64(position.UploadPiece)}] = true
	if len(r.given) > len(r.received)+2 {
		return false, fmt.Errorf("gave %d pieces and received %d", len(r.given), len(r.received))
	}
	return true, nil
}

func (r *trader) receiveMessage() (received bool, err error) {
	if len(r.inbox) == 0 {
		return false, nil
	}
	switch message := r.inbox[0].(type) {
	case *wire.Confirm:
		err = r.session.HandleConfirm(message)
	case *wire.Request:
		_, _, err = r.session.HandleRequest(message)
	case *wire.Block:
		err = r.receiveBlock(message)
	}
	r.inbox = r.inbox[1:]
	return true, err
}

func (r *trader) receiveBlock(block *wire.Block) error {
	position, err := r.session.ExpectBlock(block)
	if err != nil {
		return err
	}
	r.incoming = append(r.incoming[:position.Offset], block.Data...)
	isWhole := len(r.incoming) == position.PieceSize
	r.session.MarkReceived(len(block.Data), isWhole)
	if !isWhole {
		return nil
	}
	r.received[[2]uint64{position.Sequence, uint64(position.DownloadPiece)}] = true
	return r.WritePiece(int(position.DownloadPiece), r.source.proofs[position.DownloadPiece], r.incoming)
}

func (r *trader) commitStore() (bool, error) { return len(r.pending) > 0, r.Flush() }

// openSessions makes both accounts durable, as before a Handshake, and opens the sessions.
func (p *pair) openSessions() (err error) {
	var accounts [2]swap.Account
	for side, r := range p.traders {
		if r.session != nil {
			r.ledger.Put(partnerMember, r.session.Encode())
		}
		r.session, r.inbox = nil, nil
		if err := r.ledger.Sync(); err != nil {
			return err
		}
		if accounts[side], err = swap.DecodeAccount(r.ledger.Get(partnerMember)); err != nil {
			return err
		}
	}
	for side, r := range p.traders {
		if r.session, err = swap.Open(swap.Statement{Account: accounts[side]}, swap.Statement{Account: accounts[1-side]}); err != nil {
			return err
		}
	}
	return nil
}

// runAction runs one randomly chosen action that has work, if there is one.
func (p *pair) runAction() (bool, error) {
	actions := []func(*trader) (bool, error){
		(*trader).requestPiece, (*trader).commitCheckpoint, (*trader).sendBlock, (*trader).receiveMessage, (*trader).commitStore,
	}
	for _, choice := range p.random.Perm(2 * len(actions)) {
		if progressed, err := actions[choice/2](p.traders[choice%2]); progressed || err != nil {
			return true, err
		}
	}
	return false, nil
}

// runConnection trades until nothing is left, a disk crashes or shouldStop is true.
func (p *pair) runConnection(shouldStop func(actionCount int) bool) (interrupted bool, err error) {
	interrupted, err = true, p.openSessions()
	for count := 0; interrupted && err == nil && !shouldStop(count); count++ {
		interrupted, err = p.runAction()
	}
	if errors.Is(err, disktest.ErrCrashed) {
		err = nil
	}
	return interrupted, err
}

func (p *pair) cutPower(sides ...int) (err error) {
	for _, side := range sides {
		p.traders[side].fileSystem.LosePower([]*rand.Rand{nil, p.random}[p.random.IntN(2)])
		p.traders[side].session = nil
		err = errors.Join(err, p.traders[side].startProcess())
	}
	return err
}

// finishTrading checks that the pair trades until one side lacks nothing. The
// other may have paid for pieces that it lost before they were held.
func (p *pair) finishTrading() error {
	if _, err := p.runConnection(func(int) bool { return false }); err != nil {
		return err
	}
	a, b := p.traders[0], p.traders[1]
	if len(a.given) != len(a.received) || len(b.given) != len(b.received) || a.Status().State != Complete && b.Status().State != Complete {
		return fmt.Errorf("stalled after giving %d and %d pieces, with %+v and %+v", len(a.given), len(b.given), a.Status(), b.Status())
	}
	return errors.Join(a.checkHeldPieces(), b.checkHeldPieces())
}

func TestSwapSurvivesACrashAtEveryBoundary(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	source := publishSwapPack(t, 8)
	for name, test := range map[string]struct {
		atWrite bool
		sides   []int
	}{
		"write of one side": {true, []int{0}}, "write of one side, both crash": {true, []int{1, 0}},
		"message, first crashes": {false, []int{0}}, "message, second crashes": {false, []int{1}}, "message, both crash": {false, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seed := uint64(len(name))
			for boundary, interrupted := 1, true; interrupted; boundary++ {
				p := newPair(t, source, seed)
				if test.atWrite {
					p.traders[test.sides[0]].fileSystem.CrashAt(boundary)
				}
				var err error
				interrupted, err = p.runConnection(func(count int) bool { return !test.atWrite && count == boundary })
				if err := errors.Join(err, p.cutPower(test.sides...), p.finishTrading()); err != nil {
					t.Fatalf("seed %d, boundary %d: %v", seed, boundary, err)
				}
				if !interrupted {
					t.Logf("%d crash points", boundary-1)
				}
			}
		})
	}
}

func TestPairStillTradesAfterFiftyCrashesMidSwap(t *testing.T) {
	skipIfShort(t)
	p := newPair(t, publishSwapPack(t, 300), 1)
	isMidSwap := func(actionCount int) bool {
		return actionCount > 20 && len(p.traders[0].given) > len(p.traders[1].received)
	}
	for crash := range 50 {
		interrupted, err := p.runConnection(isMidSwap)
		if err := errors.Join(err, p.cutPower(0, 1)); err != nil || !interrupted {
			t.Fatalf("crash %d: mid-swap = %v, error = %v", crash, interrupted, err)
		}
	}
	requireSuccess(t, p.finishTrading())
}
