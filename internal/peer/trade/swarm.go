package trade

import (
	"errors"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// ErrPieceLost is the error of Storage.ReadPiece for a piece that will never be
// readable again. The pair then writes off its open swaps.
var ErrPieceLost = errors.New("the piece is permanently lost")

// Swarm is one content that the engine trades: a version of the pack or a
// live stream.
type Swarm interface {
	// Terms returns values that never change for this swarm.
	Terms() Terms
	Storage
	Policy
}

// Terms identifies a swarm and its unit of trade.
type Terms struct {
	Content wire.ContentID
	// PieceSize is the nominal size in bytes. A piece may be shorter.
	PieceSize int
	// Urgent swarms take a partner, and the uplink, from the others.
	Urgent bool
}

// Storage moves a swarm's pieces. The engine calls it from many goroutines,
// without holding a lock, so it may block on I/O.
//
// A pair settles an interrupted swap by sending the same pieces again, however
// late. Every method must therefore accept a piece that is expired or already
// held.
type Storage interface {
	// ReadPiece returns a piece and its proof, which stay valid while the
	// caller owns buffer. The length of buffer is Terms.PieceSize. An error other
	// than ErrPieceLost ends the session and leaves its swaps open for a later one.
	ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error)
	// VerifyProof checks the proof of a piece. An error bans the partner. The
	// verifier may keep proof until the piece is whole.
	VerifyProof(piece wire.PieceID, proof []byte) (BlockVerifier, error)
	// WritePiece stores a verified piece and keeps neither slice. On success it
	// takes over the piece's reservation; on error the engine releases it.
	WritePiece(piece wire.PieceID, proof, data []byte) error
}

// VolatileStorage is a Storage that offers pieces before they are durable, so a
// loss of power can cause a write-off. A second one could exhaust a pair, so the
// engine syncs the pieces in each round while a pair with a write-off trades them.
type VolatileStorage interface {
	// SyncPieces makes every written piece durable.
	SyncPieces() error
}

// BlockVerifier checks the blocks of one piece.
type BlockVerifier interface {
	// Length returns the size of the piece in bytes.
	Length() int
	VerifyBlock(blockIndex int, data []byte) error
}

// Policy makes a swarm's decisions. The engine calls it, and every Partner,
// while holding its own lock: a method must not block, and the only engine
// method that it may call is Wake.
type Policy interface {
	// Plan is called at the start of every round.
	Plan(now time.Time) Plan
	// AddPartner admits a member for new swaps, or returns false to refuse it.
	AddPartner(now time.Time, candidate Candidate) (Partner, bool)
	// Holds reports whether the peer may agree to give piece.
	Holds(piece wire.PieceID) bool
	// Reserve marks a piece of a resumed swap as in flight. It returns false if
	// the piece is not needed or already reserved.
	Reserve(piece wire.PieceID) bool
	// Release cancels a reservation made by Reserve or Partner.Pick.
	Release(piece wire.PieceID)
}

// Plan is what a swarm asks of the engine until the next round.
type Plan struct {
	// FreeSlots is the number of additional partners to connect to.
	FreeSlots int
	// RoundInterval is the shortest time between rounds. A round syncs the
	// ledger at most once, so it trades the latency of agreement against CPU.
	RoundInterval time.Duration
	// PollInterval is the longest time between rounds when nothing happens.
	PollInterval time.Duration
	// RetryInterval is the pause in requests to a partner that declined one. It
	// doubles with each consecutive decline, up to MaxRetryInterval if that is set.
	RetryInterval, MaxRetryInterval time.Duration
	// RedialInterval is the pause before connecting to a former partner again.
	RedialInterval time.Duration
	// StallTimeout drops a partner that owes a block or an answer for this long.
	StallTimeout time.Duration
}

// SettlementPlan returns the Plan of a swarm whose sessions only settle open swaps.
func SettlementPlan() Plan {
	return Plan{RoundInterval: time.Second, PollInterval: 30 * time.Second, RedialInterval: time.Second, StallTimeout: 10 * time.Second}
}

// Candidate describes a member whose handshake has completed.
type Candidate struct {
	Member identity.MemberID
	// Inbound is true if the member asked for the session.
	Inbound bool
	// UploadRate is the member's unverified claim in bytes per second, or zero.
	UploadRate float64
}

// Partner is a swarm's state for one session.
type Partner interface {
	// Announce returns the holdings update to send this round, or nil. The
	// engine takes ownership of the slice and never modifies it.
	Announce(now time.Time) []byte
	// ApplyAnnouncement applies the partner's update without keeping data. An
	// error ends the session.
	ApplyAnnouncement(now time.Time, data []byte) error
	// Pick reserves the piece to take in the next swap. A round calls it until
	// it returns false, which also declines any unanswered request.
	Pick(now time.Time, load Load) (wire.PieceID, bool)
	// ShouldRetire is called once a round, before any partner's Pick. After it
	// returns true the session agrees nothing more, finishes its swaps and ends.
	ShouldRetire(now time.Time, load Load) bool
	// Remove is called once, when the session stops agreeing swaps for any
	// reason. No other method is called afterwards.
	Remove(now time.Time)
}

// Load describes the swaps of one session.
type Load struct {
	// Answering is true if the partner has requested a piece and awaits a
	// request in return.
	Answering bool
	// OpenCount is the number of pieces requested and not yet received.
	OpenCount int
	// UnsentCount is the number of pieces that this side has yet to write if
	// every request is agreed.
	UnsentCount int
	// ReceivedBytes is the verified payload received in this session.
	ReceivedBytes int64
	// AgreementDelay is the smoothed time from a request to its answer.
	AgreementDelay time.Duration
}
