package swap

import (
	"errors"
	"fmt"
	"slices"

	"pollen/internal/protocol/wire"
)

// ErrProtocol reports a message that a correct partner cannot have sent.
var ErrProtocol = errors.New("swap protocol violation")

// Session is an Account together with the state of one connection.
type Session struct {
	Account

	// offers are the partner's unanswered requests, numbered from agreed+1.
	// Only one side has unanswered requests at a time.
	offers []wire.PieceID
	// deltaRequests has the IsDelta of the partner's requests, by their number modulo MaxOpen.
	deltaRequests [MaxOpen]bool
	// The OmittedSize of this side's requests and of the partner's, indexed in the same way.
	downloadOmissions, uploadOmissions [MaxOpen]int32
	// paddingSurplus is what this side has omitted beyond the partner's padding debt.
	paddingSurplus int64

	uncommitted   []wire.Message // wait for the next checkpoint
	dirty         bool           // the ledger lacks something that they depend on
	durableAgreed uint64
	// The last agreement that each side has stated to be in its ledger.
	confirmed, partnerConfirmed uint64
	resumed                     uint64 // last swap that was agreed before this session

	sent          uint64 // last swap whose UploadPiece needs no more blocks
	sendOffset    int
	receiveOffset int
	yielding      bool
	pieceLost     bool // the UploadPiece of swap sent+1 can never be read

	partner         Account // as reconciled when the session opened
	ledgerLossCount uint32  // the LossCount that this side stated

	hasDiscardedSwaps, isProvisional bool // see AwaitConfirmation
	closeQueued, closeReceived       bool
}

// Agreement is a swap at the moment that it became agreed.
type Agreement struct {
	Swap
	Sequence uint64
}

// Agreements returns the agreed swaps that the log still holds.
func (s *Session) Agreements() []Agreement {
	var agreements []Agreement
	for sequence := s.pruned + 1; sequence <= s.agreed; sequence++ {
		agreements = append(agreements, Agreement{*s.getEntry(sequence), sequence})
	}
	return agreements
}

// Offer returns the piece named by the partner's oldest unanswered request.
func (s *Session) Offer() (wire.PieceID, bool) {
	if len(s.offers) == 0 {
		return 0, false
	}
	return s.offers[0], true
}

// CanRequest reports whether RequestPiece may be called.
func (s *Session) CanRequest() bool { return !s.closeQueued && len(s.Outstanding()) < MaxOpen }

// RequestPiece asks for proposal.DownloadPiece in the next swap. The second result is true if
// that answers the partner's Offer and so agrees the swap.
func (s *Session) RequestPiece(proposal Swap) (Agreement, bool) {
	answering := len(s.offers) > 0
	if answering {
		proposal.UploadPiece, s.offers = s.offers[0], s.offers[1:]
		s.agreed++
	}
	requested := s.appendRequest(proposal, false)
	s.skipEmptyTransfers()
	return requested, answering
}

func (s *Session) appendRequest(proposal Swap, isUneven bool) Agreement {
	s.log = append(s.log, proposal)
	s.dirty, s.downloadOmissions[s.lastRequested()%MaxOpen] = true, 0
	s.uncommitted = append(s.uncommitted,
		&wire.Request{Sequence: s.lastRequested(), Piece: proposal.DownloadPiece, Received: s.received, IsUneven: isUneven})
	return Agreement{proposal, s.lastRequested()}
}

// RejectOffers refuses all of the partner's unanswered requests.
func (s *Session) RejectOffers() {
	if len(s.offers) > 0 {
		s.offers = nil
		s.uncommitted = append(s.uncommitted, &wire.Reject{Sequence: s.agreed + 1})
	}
}

// HandleRequest records the partner's request. The second result is true if it
// answers one of this side's requests and so agrees the swap.
func (s *Session) HandleRequest(request *wire.Request) (Agreement, bool, error) {
	expected := s.agreed + uint64(len(s.offers)) + 1
	if request.Sequence > expected {
		// The partner sent it before it saw a Reject that covers it.
		return Agreement{}, false, nil
	}
	if err := s.handleAcknowledgement(request.Received); err != nil {
		return Agreement{}, false, err
	}
	isAnswer := s.lastRequested() > s.agreed
	if request.Sequence < expected || request.Sequence > s.acknowledged+MaxOpen || s.closeReceived ||
		request.Piece == NoPiece || request.IsUneven && isAnswer || isAnswer && !s.hasSameUnit(request.Piece) {
		return Agreement{}, false, fmt.Errorf("%w: unexpected request for swap %d", ErrProtocol, request.Sequence)
	}
	s.deltaRequests[request.Sequence%MaxOpen] = request.IsDelta
	s.uploadOmissions[request.Sequence%MaxOpen] = int32(request.OmittedSize)
	if !isAnswer {
		s.offers = append(s.offers, request.Piece)
		if request.IsUneven {
			s.offers = append(s.offers, slices.Repeat([]wire.PieceID{NoPiece}, ExtraPieceCount)...)
		}
		return Agreement{}, false, nil
	}
	s.agreed++
	s.getEntry(s.agreed).UploadPiece = request.Piece
	s.dirty = true
	agreement := Agreement{*s.getEntry(s.agreed), s.agreed}
	s.skipEmptyTransfers()
	return agreement, true, nil
}

// HandleReject withdraws this side's unanswered requests and returns them. The
// slice is valid until the next call of any method.
func (s *Session) HandleReject(reject *wire.Reject) ([]Swap, error) {
	if reject.Sequence != s.agreed+1 || s.lastRequested() == s.agreed {
		return nil, fmt.Errorf("%w: rejection of swap %d, which is not requested", ErrProtocol, reject.Sequence)
	}
	return s.withdrawRequests(), nil
}

// HandleConfirm releases the transfers whose agreement the partner has recorded.
func (s *Session) HandleConfirm(confirm *wire.Confirm) error {
	if confirm.Sequence > s.agreed {
		return fmt.Errorf("%w: swap %d is confirmed but only %d are agreed", ErrProtocol, confirm.Sequence, s.agreed)
	}
	s.partnerConfirmed, s.isProvisional = max(s.partnerConfirmed, confirm.Sequence), false
	return nil
}

// QueueClose queues a Close, once, if no piece is outstanding.
func (s *Session) QueueClose() {
	if s.closeQueued || len(s.Outstanding()) > 0 {
		return
	}
	s.closeQueued = true
	s.dirty = s.dirty || s.agreed > 0
	s.uncommitted = append(s.uncommitted, &wire.Close{Received: s.received})
}

// HandleClose records that the partner requests nothing more.
func (s *Session) HandleClose(message *wire.Close) error {
	s.closeReceived = true
	return s.handleAcknowledgement(message.Received)
}

// CloseReceived reports whether the partner has sent Close.
func (s *Session) CloseReceived() bool { return s.closeReceived }

func (s *Session) handleAcknowledgement(sequence uint64) error {
	if sequence > s.sent {
		return fmt.Errorf("%w: swap %d is acknowledged but only %d are sent", ErrProtocol, sequence, s.sent)
	}
	s.acknowledgeReceipt(sequence)
	return nil
}

// BanPartner records that the partner sent invalid data.
func (s *Session) BanPartner() { s.banned, s.isProvisional = true, false }

// Checkpoint is a session's output that waits for a ledger sync.
type Checkpoint struct {
	// Record must be durable before CommitCheckpoint. It is nil if the ledger already has
	// everything that the checkpoint depends on.
	Record   []byte
	messages []wire.Message
	agreed   uint64
}

// TakeCheckpoint takes the pending output. It returns false if there is none.
// Checkpoints must be committed in order.
func (s *Session) TakeCheckpoint() (Checkpoint, bool) {
	if s.isProvisional || !s.dirty && len(s.uncommitted) == 0 {
		return Checkpoint{}, false
	}
	checkpoint := Checkpoint{messages: s.uncommitted, agreed: s.agreed}
	if s.dirty {
		// Any agreed transfer may start before the next record is written.
		worstCase := s.Account
		worstCase.started = s.agreed
		checkpoint.Record = worstCase.Encode()
	}
	s.uncommitted, s.dirty = nil, false
	return checkpoint, true
}

// CommitCheckpoint reports that a checkpoint is durable and returns the messages to send.
// They must precede every block that NextBlock allows from now on.
func (s *Session) CommitCheckpoint(checkpoint Checkpoint) []wire.Message {
	s.durableAgreed = checkpoint.agreed
	if checkpoint.agreed <= s.confirmed {
		return checkpoint.messages
	}
	s.confirmed = checkpoint.agreed
	return append(checkpoint.messages, &wire.Confirm{Sequence: s.confirmed})
}
