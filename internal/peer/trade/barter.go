package trade

import (
	"fmt"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/wire"
)

// BarteringPartner is a Partner whose session can make entry swaps, of one fragment for one.
type BarteringPartner interface {
	// IsBartering reports whether PickFragment replaces Pick.
	IsBartering() bool
	// PickFragment returns the next swap. It is called only while no download is outstanding.
	// offer is the partner's request, or swap.NoPiece. Nothing is reserved.
	PickFragment(now time.Time, offer wire.PieceID) (_ EntrySwap, ok bool)
}

// EntrySwap is a result of BarteringPartner.PickFragment.
type EntrySwap struct {
	Download wire.PieceID
	// Upload is nil unless this side is the newcomer.
	Upload *swap.RetainedFragment
	// Storage has both fragments during this session.
	Storage Storage
}

// fragmentSwarm is a Swarm with the Storage of one session's fragments.
type fragmentSwarm struct {
	Storage
	Policy
	info SwarmInfo
}

// Info implements Swarm.
func (f fragmentSwarm) Info() SwarmInfo { return f.info }

// requestFragmentLocked requests or answers one entry swap. The next depends on the fragment that this one brings.
func (s *session) requestFragmentLocked(now time.Time, partner BarteringPartner) {
	offer, isAnswer := s.swaps.Offer()
	if !isAnswer {
		offer = swap.NoPiece
	}
	if !s.swaps.CanRequest() || len(s.swaps.Outstanding()) > 0 || isAnswer && !offer.IsFragment() {
		return
	}
	picked, ok := partner.PickFragment(now, offer)
	if !ok {
		return
	}
	s.fragments = newFragmentSwarm(picked.Storage, s.swarm)
	info := s.fragments.info
	requested, isAgreed := s.swaps.RequestPiece(swap.Swap{Content: info.Content, PieceSize: info.PieceSize, DownloadPiece: picked.Download})
	if picked.Upload != nil {
		s.swaps.RetainFragment(*picked.Upload)
	}
	s.traceRequestLocked(requested, isAgreed)
}

func (e *Engine) recordFragmentsLocked(record []byte) {
	if _, hasFragments := swap.StripFragments(record); hasFragments {
		e.fragmentTime = time.Now()
	}
}

// DiscardFragments removes the retained fragments from the ledger's records, if the last was stored at least minAge ago.
// It reports whether the file may still have their bytes. Their swaps can then be settled only from whole pieces.
func (e *Engine) DiscardFragments(minAge time.Duration) (needsCompaction bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.fragmentTime.IsZero() || time.Since(e.fragmentTime) < minAge {
		return false
	}
	for member := range e.unsettledMembers {
		if stripped, hadFragments := swap.StripFragments(e.config.Ledger.Get(member)); hadFragments {
			e.config.Ledger.Put(member, stripped)
		}
	}
	e.fragmentTime = time.Time{}
	return true
}

func newFragmentSwarm(storage Storage, pieces *swarmState) *swarmState {
	info := SwarmInfo{Content: pieces.info.Content, PieceSize: merkle.FragmentSize}
	return &swarmState{Swarm: fragmentSwarm{storage, pieces.Swarm, info}, info: info}
}

// findSourceLocked returns the swarm that stores piece of content.
func (s *session) findSourceLocked(content wire.ContentID, piece wire.PieceID) (*swarmState, error) {
	if piece.IsFragment() && s.fragments != nil {
		return s.fragments, nil
	}
	source, err := s.engine.findSwarmLocked(content)
	if err != nil || !piece.IsFragment() {
		return source, err
	}
	// Only a new pair barters, so a session without its own entry swaps has resumed this one.
	retained, _ := s.swaps.FindRetainedFragment(piece)
	return newFragmentSwarm(resumedFragments{source, retained}, source), nil
}

// resumedFragments is the Storage of one transfer of an entry swap that an earlier session agreed. Its barter has ended.
type resumedFragments struct {
	pieces   *swarmState
	retained merkle.Fragment // empty unless this side was the newcomer
}

// ReadPiece implements Storage.
func (r resumedFragments) ReadPiece(id wire.PieceID, _ []byte) (proof, data []byte, err error) {
	if r.retained.Data != nil {
		return r.retained.Proof, r.retained.Data, nil
	}
	piece, index := id.SplitFragment()
	if proof, data, err = r.pieces.ReadPiece(wire.PieceID(piece), make([]byte, r.pieces.info.PieceSize)); err != nil {
		return nil, nil, err
	}
	if index >= len(data)/wire.BlockSize*(wire.BlockSize/merkle.FragmentSize) {
		return nil, nil, fmt.Errorf("%w: piece %d has no fragment %d", swap.ErrProtocol, piece, index)
	}
	fragment := merkle.CutResumedFragment(proof, data, index)
	return fragment.Proof, fragment.Data, nil
}

// VerifyProof implements Storage.
func (r resumedFragments) VerifyProof(id wire.PieceID, proof []byte) (BlockVerifier, error) {
	piece, index := id.SplitFragment()
	fragmentProof, pieceProof := merkle.SplitResumedProof(proof, index)
	verifier, err := r.pieces.VerifyProof(wire.PieceID(piece), pieceProof)
	if err != nil {
		return nil, err
	}
	return FragmentVerifier(func(data []byte) error {
		return verifier.(packVerifier).VerifyResumedFragment(index, fragmentProof, data)
	}), nil
}

// packVerifier is the BlockVerifier of every swarm whose partners barter.
type packVerifier interface {
	VerifyResumedFragment(index int, fragmentProof, data []byte) error
}

// WritePiece discards the fragment: receiving it has already lowered the pair balance.
func (resumedFragments) WritePiece(wire.PieceID, []byte, []byte) error { return nil }

// FragmentVerifier is the BlockVerifier of a fragment, which is one block.
type FragmentVerifier func(data []byte) error

// Length implements BlockVerifier.
func (FragmentVerifier) Length() int { return merkle.FragmentSize }

// VerifyBlock implements BlockVerifier.
func (verify FragmentVerifier) VerifyBlock(_ int, data []byte) error { return verify(data) }
