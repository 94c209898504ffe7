package superseed

import "pollen/internal/protocol/identity"

// GrantReason says why the origin gives a piece. A lower value is served first.
type GrantReason uint8

// The reasons for a Grant.
const (
	GrantBootstrap GrantReason = iota // the member holds nothing to trade with
	GrantSeeding                      // the swarm does not have the piece
	GrantRescue                       // no partner can swap with the member
	GrantAssist                       // the member would narrowly miss the deadline
	GrantMatched                      // swaps leave the member's uplink idle, and it has uploaded as much to the origin

	GrantReasonCount
)

// GrantOutcome says what became of a Grant.
type GrantOutcome uint8

// The outcomes of a Grant.
const (
	GrantDelivered  GrantOutcome = iota
	GrantDuplicate               // the member already had the piece
	GrantUnreadable              // the origin's source is damaged
)

// Grant is one piece that the origin gives to one member.
type Grant struct {
	Member identity.MemberID
	Piece  int
	Reason GrantReason
	// IsMatched is set if the member has uploaded as many bytes for it, which GrantRescue can require too.
	IsMatched bool
	// IsRelayed marks a GrantAssist that another origin has counted.
	IsRelayed bool
	// EndsDemand is set on the last grant for the member's latest Demand.
	EndsDemand bool
}

// IsUnmatched reports whether g counts against what its member gets without an upload. Assist has its own limit.
func (g Grant) IsUnmatched() bool {
	return g.Reason == GrantSeeding || g.Reason == GrantRescue && !g.IsMatched
}

// Demand is a member's request to the origin. Only ConfirmedShortfall is verified.
// A Demand replaces the member's previous one and is used up by its grants; the
// zero value only offers to receive pieces of the initial seeding.
type Demand struct {
	// UploadRate is in bytes per second, zero if unknown.
	UploadRate int64
	// MissingCount is the number of pieces that the member lacks.
	MissingCount int
	// IsEmpty asks for a bootstrap piece.
	IsEmpty bool
	// IsBartering replaces IsEmpty while the member tries entry swaps.
	IsBartering bool
	// HasEarlierVersion with IsEmpty means that the member awaits the file table to learn what it keeps.
	HasEarlierVersion bool
	// IsStarved asks for rescue. It is ignored during initial seeding, and must be repeated afterwards.
	IsStarved bool
	// IsOwing makes Candidates the member's next pieces of the first copy.
	IsOwing bool
	// NeedsOnlyTable means that the member will leave once it has the file table. It gets no part of the first copy,
	// and its rescue, also during initial seeding, has the reduced rate.
	NeedsOnlyTable bool
	// Shortfall is the number of pieces of deadline assist that it asks for.
	Shortfall int
	// ConfirmedShortfall is that of the member's wire.ShortfallTicket, which does not allow for assist so far.
	ConfirmedShortfall int
	// Lag is the number of pieces of matched rescue that it asks for. SlowLag and DeadlineLag are the more urgent parts (demand.Lag).
	Lag, SlowLag, DeadlineLag int
	// IsAtRisk states that swaps would not bring those pieces by the deadline either.
	IsAtRisk bool
	// Candidates are the member's rarest missing pieces, as many as
	// grants.ChooseCandidateCount says. Rescue and assist choose among them. The
	// Seeder takes ownership.
	Candidates []int
}
