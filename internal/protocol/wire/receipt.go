package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

const (
	// MaxPeriodCount is the most periods that a Report has for one pack.
	MaxPeriodCount = 8
	// MaxTakedownIDCount limits the Period.TakedownIDs of one Report together. It allows every takedown in the last period of each pack.
	MaxTakedownIDCount = (1 + maxOtherPackCount) * bitmap.MaxMaskLength
	// MaxPeriodAge limits Period.Age.
	MaxPeriodAge = 10 * time.Second

	maxReportPeriodCount = MaxPeriodCount * (1 + maxOtherPackCount)
	maxReceiptProofBytes = 200
	maxReceiptBytes      = 32 + maxReceiptProofBytes
	maxPeriodBytes       = 110 + maxReceiptBytes
	receiptDomain        = "receipt/1"
)

func init() {
	register[Receipts](32 + maxReportPeriodCount*(5+maxReceiptBytes))
}

// Period is a time throughout which a member had one version of a pack, or lacked it. No time in it is of the
// member's wall clock. The period began no later than Receipt.Time, and ended no earlier than LastTime.
type Period struct {
	// ID is random.
	ID uint32 `cbor:"1,keyasint"`
	// Pack is the catalog.Pack.Key.
	Pack    uint32 `cbor:"2,keyasint,omitempty"`
	Version uint64 `cbor:"3,keyasint,omitempty"`
	// Content is that of Version if the member had it, and 0 if it lacked it.
	Content ContentID `cbor:"4,keyasint,omitempty"`
	// TakedownIDs names the takedowns whose files the member lacked, although it had Content.
	TakedownIDs []uint32 `cbor:"5,keyasint,omitempty"`
	// Receipt is zero until a coordinator has read a report with this period.
	Receipt Receipt `cbor:"6,keyasint,omitzero"`
	// LastTime is a Receipts.TimeMilli plus the member's uptime since then, in Unix seconds, or 0.
	LastTime int64 `cbor:"7,keyasint,omitempty"`
	// CatalogSequence is that of the member's catalog when it first observed the period.
	CatalogSequence uint64 `cbor:"8,keyasint,omitempty"`
	// CheckedSequence is set only without Content. It is the Base().Sequence of the member's last catalog under which it had the file table,
	// had imported its existing files and applied each takedown that is due by the deadline, and still lacked a file.
	CheckedSequence uint64 `cbor:"9,keyasint,omitempty"`
	// NoTableTime is set only without Content. It is the last LastTime at which the member lacked the file table, and so every file that is new in Version.
	NoTableTime int64 `cbor:"10,keyasint,omitempty"`
	// IsOwnReceipt is set only in a StatusRow, if the sending coordinator has signed Receipt for this period. Its reader then need not verify that.
	IsOwnReceipt bool `cbor:"11,keyasint,omitempty"`
	// Age is the member's uptime from its first observation of the period until this report. It is set only for
	// a completion close to the deadline that lacks its receipt, which the coordinator then dates that much earlier.
	Age time.Duration `cbor:"12,keyasint,omitempty"`
	// FormerMember, unless it is 0, is the invitation that last ran in the member's state directory before its own.
	FormerMember identity.MemberID `cbor:"13,keyasint,omitempty"`
	// FollowsLoss is set only without Content. The member lacks none of the files that it lacked throughout the period before.
	FollowsLoss bool `cbor:"14,keyasint,omitempty"`
}

// Receipt states when a coordinator first read a Period, less its Age.
type Receipt struct {
	// Time is the coordinator's clock in Unix seconds. CatalogSequence is that of its catalog then, or 0 if Time precedes the second of the reading.
	Time            int64  `cbor:"1,keyasint,omitempty"`
	CatalogSequence uint64 `cbor:"2,keyasint,omitempty"`
	// Proof is the coordinator's signature. Only a period with Content has one.
	Proof []byte `cbor:"3,keyasint,omitempty"`
}

// Receipts precedes RegisterResponse, answers a Report that has periods without a receipt, and
// from time to time repeats the coordinator's clock.
type Receipts struct {
	// TimeMilli is in Unix milliseconds.
	TimeMilli int64 `cbor:"1,keyasint"`
	// ByPeriod is by Period.ID.
	ByPeriod map[uint32]Receipt `cbor:"2,keyasint,omitempty"`
}

// Type implements Message.
func (*Receipts) Type() Type { return typeReceipts }

// CountTakedownIDs returns the total length of the TakedownIDs of periods.
func CountTakedownIDs(periods []Period) (count int) {
	for _, period := range periods {
		count += len(period.TakedownIDs)
	}
	return count
}

// LacksReceipt reports whether p awaits its Receipt.
func (p Period) LacksReceipt() bool { return p.Receipt.Time == 0 }

// HasAge reports whether p states its Age.
func (p Period) HasAge() bool { return p.Age > 0 }

// IssueReceipt returns the receipt of member for p at the Unix time now.
func (p Period) IssueReceipt(coordinator *identity.Identity, member identity.MemberID, now int64, catalogSequence uint64) Receipt {
	if p.Receipt = (Receipt{Time: now, CatalogSequence: catalogSequence}); p.Content != 0 {
		p.Receipt.Proof = coordinator.Sign(receiptDomain, p.computeDigest(member))
	}
	return p.Receipt
}

// VerifyReceipt returns an error unless a coordinator of the operator has signed p.Receipt for member and p.
func (p Period) VerifyReceipt(operatorKey ed25519.PublicKey, member identity.MemberID) error {
	digest, err := identity.VerifyRole(operatorKey, identity.RoleCoordinator, receiptDomain, p.Receipt.Proof)
	if err == nil && !bytes.Equal(digest, p.computeDigest(member)) {
		return fmt.Errorf("%w: the receipt is not that of member %d for content %d at time %d", ErrMalformed, member, p.Content, p.Receipt.Time)
	}
	return err
}

// HasSameStatement reports whether a signature for p also covers other.
func (p Period) HasSameStatement(other Period) bool {
	return p.Pack == other.Pack && p.Version == other.Version && p.Content == other.Content && slices.Equal(p.TakedownIDs, other.TakedownIDs) &&
		p.Receipt.Time == other.Receipt.Time && p.Receipt.CatalogSequence == other.Receipt.CatalogSequence
}

func (p Period) computeDigest(member identity.MemberID) []byte {
	data := AppendUvarints(nil, uint64(member), uint64(p.Pack), p.Version, uint64(p.Content), uint64(p.Receipt.Time), p.Receipt.CatalogSequence)
	for _, id := range p.TakedownIDs {
		data = AppendUvarints(data, uint64(id))
	}
	digest := sha256.Sum256(data)
	return digest[:]
}

func (p Period) isOutOfRange() bool {
	return len(p.Receipt.Proof) > maxReceiptProofBytes || min(p.Receipt.Time, p.LastTime) < 0 || p.Age < 0 || p.Age > MaxPeriodAge
}
