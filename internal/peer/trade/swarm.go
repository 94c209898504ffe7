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
	// Info returns values that never change for this swarm.
	Info() SwarmInfo
	Storage
	Policy
}

// SwarmInfo identifies a swarm and its unit of trade.
type SwarmInfo struct {
	Content wire.ContentID
	// PieceSize is the nominal size in bytes. A piece may be shorter.
	PieceSize int
	// IsUrgent gives the swarm priority over the others, for partners and for the uplink.
	IsUrgent bool
	// IsPreferred gives the swarm priority for partners over those that are neither urgent nor preferred, while the pair has something to swap.
	IsPreferred bool
}

// Storage moves a swarm's pieces. The engine calls it from many goroutines,
// without holding a lock, so it may block on I/O.
//
// A pair settles an interrupted swap by sending the same pieces again, however
// late. Every method must therefore accept a piece that is expired or already
// held.
type Storage interface {
	// ReadPiece returns a piece and its proof, which stay valid while the
	// caller owns buffer. The length of buffer is SwarmInfo.PieceSize. An error other
	// than ErrPieceLost ends the session and leaves its swaps open for a later one.
	ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error)
	// VerifyProof checks the proof of a piece. An error bans the partner. The
	// verifier may keep proof until the piece is whole.
	VerifyProof(piece wire.PieceID, proof []byte) (BlockVerifier, error)
	// WritePiece stores a verified piece and keeps neither slice. On success it
	// takes over the piece's reservation; on error the engine releases it.
	WritePiece(piece wire.PieceID, proof, data []byte) error
}

// BlockVerifier checks the blocks of one piece.
type BlockVerifier interface {
	// Length returns the size of the piece in bytes.
	Length() int
	VerifyBlock(blockIndex int, data []byte) error
}

// Policy makes a swarm's decisions. The engine owns its state and that of every Partner:
// it calls their methods and the submitted events one at a time, so they need no lock. A
// method must not block, and may call no engine method but Wake, Submit and IsOverloaded.
type Policy interface {
	// PlanRound is called at the start of every round.
	PlanRound(now time.Time) RoundConfig
	// AddPartner admits a member for new swaps, or returns nil to refuse it.
	AddPartner(now time.Time, stats *PartnerStats) Partner
	// Holds reports whether the peer may agree to upload piece.
	Holds(piece wire.PieceID) bool
	// Reserve marks a piece of a resumed swap as in flight. It returns false if
	// the piece is not needed or already reserved.
	Reserve(piece wire.PieceID) bool
	// Release cancels a reservation made by Reserve or Partner.Pick.
	Release(piece wire.PieceID)
}

// DeferringPolicy is a Policy that avoids requesting a piece which an absent partner owes.
type DeferringPolicy interface {
	// DeferPiece reports a piece of an interrupted swap. If the pair meets again, it
	// is transferred and paid for even if this peer holds it by then.
	DeferPiece(now time.Time, piece wire.PieceID)
}

// OwingPolicy is a Policy that can fetch a piece again which it has lost while a partner is owed it.
type OwingPolicy interface {
	// IsAwaited reports whether piece is such a one. The pair has no session until it is back.
	IsAwaited(piece wire.PieceID) bool
}

// RoundConfig is what a swarm asks of the engine until the next round.
type RoundConfig struct {
	// FreeSlots is the number of additional partners to connect to.
	FreeSlots int
	// RoundInterval is the shortest time between rounds. A round causes at
	// most one ledger sync, so it trades the latency of agreement against CPU.
	RoundInterval time.Duration
	// PollInterval is the longest time between rounds when nothing happens.
	PollInterval time.Duration
	// RetryInterval is the pause in requests to a partner that rejected one. It
	// doubles with each consecutive rejection, up to MaxRetryInterval if that is set.
	RetryInterval, MaxRetryInterval time.Duration
	// RedialInterval is the pause before connecting to a former partner again.
	RedialInterval time.Duration
	// StallTimeout drops a partner whose next block or answer is outstanding for this long.
	StallTimeout time.Duration
	// CanSparePairs is set by an urgent swarm whose partners supply all that it needs. The packs may then have some of its pairs.
	CanSparePairs bool
}

// NewSettlementConfig returns the RoundConfig of a swarm whose sessions only settle open swaps.
func NewSettlementConfig() RoundConfig {
	return RoundConfig{RoundInterval: time.Second, PollInterval: 30 * time.Second, RedialInterval: time.Second, StallTimeout: 10 * time.Second}
}

// Partner is a swarm's state for one session.
type Partner interface {
	// Announce returns the holdings update to send this round, or nil. The
	// engine takes ownership of the slice and never modifies it.
	Announce() []byte
	// ApplyAnnouncement applies the partner's update without keeping data. An
	// error ends the session.
	ApplyAnnouncement(data []byte) error
	// Pick reserves the piece to download in the next swap. isAnswer is true if the
	// partner has already requested its piece of that swap. A round calls Pick until
	// it returns false, which also rejects any unanswered request.
	Pick(now time.Time, isAnswer bool) (wire.PieceID, bool)
	// ShouldDrain reports whether the session should agree nothing more, finish its
	// swaps and end. If so, the engine calls Remove.
	ShouldDrain(now time.Time) bool
	// Remove is called once, when the session stops agreeing swaps for any
	// reason. No other method is called afterwards.
	Remove()
}

// PartnerStats describes one session. The engine updates it at the start of each round
// and after each request. A Policy may keep the pointer, and only reads through it.
type PartnerStats struct {
	Member identity.MemberID
	// IsInbound is true if the member asked for the session.
	IsInbound bool
	// IsOftenRefused is the member's unverified claim in wire.Handshake.
	IsOftenRefused bool
	// IsNewPair is true until the pair's first swap is requested.
	IsNewPair bool
	// IsRejecting is true from the member's rejection of a request until it agrees another.
	IsRejecting bool
	// UploadRate is the unverified rate that the member advertises, in bytes per second, or zero.
	UploadRate float64
	// OpenCount is the number of pieces requested and not yet received.
	OpenCount int
	// UnsentCount is the number of pieces that this side has yet to write if
	// every request is agreed.
	UnsentCount int
	// ReceivedBytes is the verified payload received in this session.
	ReceivedBytes int64
	// AgreementDelay is the smoothed time from a request to the partner's confirmation, which includes a sync on each side.
	AgreementDelay time.Duration
}
