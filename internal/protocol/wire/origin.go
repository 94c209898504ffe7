package wire

import "time"

// The messages between a member and an origin about a pack. A granted piece
// travels as Block messages, and an availability sample is answered with Holdings.
// docs/design/origin.md describes their order.
const (
	typePackDemand = firstOriginType + iota
	typePackStatus
	typePackGrant
	typePackReceipt
	typePackHoldingsRequest
	typePackRelease

	typePackUploadRequest Type = 150
	typePackUpload        Type = 151
)

// MaxUploadConnections is how many connections can carry a member's upload to one origin, that of its session included.
const MaxUploadConnections = 16

func init() {
	register[PackDemand](4 << 10)
	register[PackStatus](64)
	register[PackGrant](64)
	register[PackReceipt](64)
	register[PackHoldingsRequest](64)
	register[PackRelease](64)
	register[PackUploadRequest](64)
	register[PackUpload](64)
}

// PackDemand opens a session with an origin, and later replaces the member's
// previous demand. superseed.Demand documents the fields.
type PackDemand struct {
	Content      ContentID `cbor:"1,keyasint"`
	UploadRate   int64     `cbor:"2,keyasint,omitempty"`
	MissingCount int       `cbor:"3,keyasint,omitempty"`
	IsEmpty      bool      `cbor:"4,keyasint,omitempty"`
	IsStarved    bool      `cbor:"5,keyasint,omitempty"`
	Shortfall    int       `cbor:"6,keyasint,omitempty"`
	Candidates   []int     `cbor:"7,keyasint,omitempty"`
	// Ticket accompanies a Shortfall.
	Ticket      ShortfallTicket `cbor:"8,keyasint,omitzero"`
	Lag         int             `cbor:"150,keyasint,omitempty"`
	DeadlineLag int             `cbor:"151,keyasint,omitempty"`
	SlowLag     int             `cbor:"152,keyasint,omitempty"`
	IsAtRisk    bool            `cbor:"153,keyasint,omitempty"`
	// IsDelta asks for a DeltaOffer before each PackGrant.
	IsDelta bool `cbor:"190,keyasint,omitempty"`
	// IsBartering replaces IsEmpty while the member tries entry swaps.
	IsBartering bool `cbor:"238,keyasint,omitempty"`
	// NeedsOnlyTable, with IsStarved, asks for the file table of a pack that the member does not trade yet.
	NeedsOnlyTable bool `cbor:"224,keyasint,omitempty"`
	// IsOwing, with IsStarved, says that the member owes Candidates to partners and has lost them.
	IsOwing bool `cbor:"9,keyasint,omitempty"`
	// CanOmitPadding allows a PackGrant with an OmittedSize.
	CanOmitPadding bool `cbor:"20,keyasint,omitempty"`
}

// Type implements Message.
func (*PackDemand) Type() Type { return typePackDemand }

// HasNeed reports whether the member asks for a piece.
func (m *PackDemand) HasNeed() bool { return m.IsEmpty || m.IsStarved || m.Shortfall > 0 || m.Lag > 0 }

// NeedsCandidates reports whether the member has to name the pieces that it asks for.
func (m *PackDemand) NeedsCandidates() bool { return m.IsStarved || m.Shortfall > 0 || m.Lag > 0 }

// PackStatus answers the first PackDemand, and is repeated after RepeatDelay or when IsSeeding, IsDamaged or TakedownTime changes.
type PackStatus struct {
	// IsSeeding reports that the origin is assigning the first copy.
	IsSeeding bool `cbor:"1,keyasint,omitempty"`
	// UpdateInterval is the least time between demands that only report a changed
	// upload rate. Acknowledging each one costs the origin a packet.
	UpdateInterval time.Duration `cbor:"2,keyasint,omitempty"`
	// Rate is this origin's budget in bytes per second. It differs from the
	// catalog's if the operator gave another on the command line.
	Rate int64 `cbor:"3,keyasint,omitempty"`
	// IsSwarmLarge reports that the member need not offer itself to the other origins.
	IsSwarmLarge bool `cbor:"4,keyasint,omitempty"`
	// QueueTime is how long the budget takes for the members that wait for a piece.
	QueueTime time.Duration `cbor:"5,keyasint,omitempty"`
	// IsDamaged reports that the origin cannot read some pieces, so the member
	// should ask the next origin too.
	IsDamaged bool `cbor:"6,keyasint,omitempty"`
	// TakedownTime is the latest time, in Unix seconds, of a scheduled takedown for which the origin withholds pieces of this pack.
	TakedownTime int64 `cbor:"7,keyasint,omitempty"`
	// HasBudgetFlag reports that Rate does not follow the catalog's budget.
	HasBudgetFlag bool `cbor:"8,keyasint,omitempty"`
	// RepeatDelay is the time until the origin repeats its status, or zero if it will not. A member that gets none has lost the origin.
	RepeatDelay time.Duration `cbor:"170,keyasint,omitempty"`
	// IsRepetition marks a status that has only RepeatDelay. It answers no demand.
	IsRepetition bool `cbor:"171,keyasint,omitempty"`
}

// Type implements Message.
func (*PackStatus) Type() Type { return typePackStatus }

// PackGrant precedes the blocks of a piece.
type PackGrant struct {
	Piece int `cbor:"1,keyasint"`
	// EndsDemand reports that a member that still has a need must repeat it.
	EndsDemand bool `cbor:"2,keyasint,omitempty"`
	// IsMatchedRescue reports that the piece counts against the operator's limit of matched rescue.
	IsMatchedRescue bool `cbor:"150,keyasint,omitempty"`
	// OmittedSize is the number of zeros at the end of the piece that its blocks leave out.
	OmittedSize int `cbor:"20,keyasint,omitempty"`
}

// Type implements Message.
func (*PackGrant) Type() Type { return typePackGrant }

// PackReceipt reports that a granted piece is verified and stored.
type PackReceipt struct {
	Piece int `cbor:"1,keyasint"`
	// IsDuplicate reports that the member already had the piece.
	IsDuplicate bool `cbor:"2,keyasint,omitempty"`
	// SkippedCount is the number of consecutive pieces, from Piece on, that the member skips.
	SkippedCount int `cbor:"3,keyasint,omitempty"`
	// The member has moved the pieces in [PreferredFirst, PreferredEnd) to the front.
	PreferredFirst int `cbor:"4,keyasint,omitempty"`
	PreferredEnd   int `cbor:"5,keyasint,omitempty"`
}

// Type implements Message.
func (*PackReceipt) Type() Type { return typePackReceipt }

// PackUploadRequest asks for the upload that matches the pieces of a demand. The member sends Block messages with any data.
type PackUploadRequest struct {
	// TotalBytes counts that data from the start of the session.
	TotalBytes int64 `cbor:"1,keyasint"`
}

// Type implements Message.
func (*PackUploadRequest) Type() Type { return typePackUploadRequest }

// PackUpload opens a further connection for the Block messages that the member's session for Content is asked for.
type PackUpload struct {
	Content ContentID `cbor:"1,keyasint"`
}

// Type implements Message.
func (*PackUpload) Type() Type { return typePackUpload }

// PackHoldingsRequest asks for a Holdings message with the member's encoded bitmap.
type PackHoldingsRequest struct{}

// Type implements Message.
func (*PackHoldingsRequest) Type() Type { return typePackHoldingsRequest }

// PackRelease ends a session. The member connects again only when it has a
// need, and not before RetryAfter has passed.
type PackRelease struct {
	RetryAfter time.Duration `cbor:"1,keyasint,omitempty"`
	// LacksContent reports that the origin does not have the demanded content.
	LacksContent bool `cbor:"2,keyasint,omitempty"`
}

// Type implements Message.
func (*PackRelease) Type() Type { return typePackRelease }
