// Package swap decides what a peer may send to one partner.
//
// A pair shares one log of swaps, numbered from 1, that outlives connections
// and restarts. A swap is two transfers, one in each direction. Each side sends its
// transfers in log order, under two limits that depend only on what it has itself received and verified:
//
//   - Pair balance: a transfer may start only if the pieces started then exceed the
//     pieces received whole by at most MaxBalance.
//   - Credit window: the bytes sent exceed the bytes received by at most one block
//     plus an eighth of what the partner has ever delivered. The extra pieces of an
//     uneven swap stop counting as sent once the donor has its piece. They add their
//     size to the recipient's window, and at least that of the piece which it sends.
//     Padding that the partner has omitted does not count as received.
//
// Both limits are positions in the log, not running totals, so repeating a transfer
// after a failure uses no further credit. A ledger that has lost a receipt only lowers
// the limits. A transfer starts only when both ledgers record its agreement, so
// either record alone bounds both balances.
//
// The package does no I/O and is not safe for concurrent use. Its caller
// persists what Session.TakeCheckpoint returns and reports back with
// Session.CommitCheckpoint; until then the session releases neither the requests nor the
// blocks that depend on that record.
package swap

import (
	"encoding/binary"
	"fmt"
	"math"

	"pollen/internal/protocol/wire"
)

const (
	// MaxBalance is the number of pieces that a peer may send a partner beyond
	// those it has received from that partner.
	MaxBalance = 2
	// MaxOpen is the number of pieces that a peer may request from a partner
	// beyond those it has received.
	MaxOpen = 64

	// CreditDivisor is the number of delivered bytes that add one byte to the credit window.
	CreditDivisor = 8

	recordVersion = 3
	// donorRecordVersion appends a PackKey of packKeySize bytes. It is never sent.
	donorRecordVersion = 4
	packKeySize        = 8
	// newcomerRecordVersion has each RetainedFragment and then a record of another version. It is never sent.
	newcomerRecordVersion = 5

	maxCounter   = 1 << 56
	maxPieceSize = 1 << 30
)

// The bits of a record's flags field.
const (
	flagBanned = 1 << iota
	flagAbandoned
)

// Swap is one entry of a pair's log, as one side sees it.
type Swap struct {
	Content wire.ContentID
	// PieceSize is the content's nominal piece size in bytes.
	PieceSize     int
	DownloadPiece wire.PieceID
	// UploadPiece is known only once the swap is agreed.
	UploadPiece wire.PieceID
}

// Account is one side's record of a pair. The zero value describes a new peer.
type Account struct {
	// log holds the swaps numbered pruned+1 and up. Those above agreed are this
	// side's unanswered requests.
	log    []Swap
	pruned uint64
	agreed uint64
	// retained is stored only while the log has an entry swap.
	retained []RetainedFragment

	received     uint64 // last swap whose DownloadPiece arrived whole and verified
	acknowledged uint64 // last swap whose UploadPiece the partner durably received
	started      uint64 // last swap of whose UploadPiece any byte may have been sent

	deliveredBytes int64
	// The extra pieces of the pair's uneven swap, in either direction.
	donatedBytes, receivedDonationBytes int64
	donationPack                        PackKey // of donatedBytes

	// What each side sent in swaps that can no longer be settled, or as extra pieces.
	// While lostPieces is zero, lostBytes is the partner's padding debt (padding.go).
	lostPieces        uint64
	lostBytes         int64
	partnerLostPieces uint64

	banned bool
	// abandoned asks the next session to write off the open swaps, because this
	// side has lost the piece of an unacknowledged upload.
	abandoned bool

	// lossCount is this ledger's count of losses when the partner last agreed and delivered a piece in one
	// session. Nothing less brings a stale record up to date: a partner can detect its own loss at any earlier step.
	lossCount uint32
	// The position that the partner stated in the last session, with its tag.
	partnerPosition wire.LedgerPosition
	partnerTag      uint64
	// stale is set during Open if the record may lack swaps. It is not stored.
	stale bool
}

// Banned reports whether the partner has ever sent invalid data.
func (a *Account) Banned() bool { return a.banned }

// Settled reports whether both transfers of every agreed swap are known to have
// arrived.
func (a *Account) Settled() bool { return a.received == a.agreed && a.acknowledged == a.agreed }

// HasWriteOff reports whether a write-off has reduced either side's limits.
func (a *Account) HasWriteOff() bool { return a.lostPieces+a.partnerLostPieces > 0 }

// Unsettled returns the swaps that are unacknowledged, outstanding or both.
func (a *Account) Unsettled() []Swap { return a.log }

// Unacknowledged returns the agreed swaps whose UploadPiece the partner may still ask for.
func (a *Account) Unacknowledged() []Swap { return a.log[a.acknowledged-a.pruned : a.agreed-a.pruned] }

// Outstanding returns the swaps whose DownloadPiece is requested and not yet received.
func (a *Account) Outstanding() []Swap { return a.log[a.received-a.pruned:] }

// Unanswered returns this side's requests that have no known answer. The partner may
// have answered them, with any piece that this side held at the time.
func (a *Account) Unanswered() []Swap { return a.log[a.agreed-a.pruned:] }

// lastRequested returns the number of this side's last request.
func (a *Account) lastRequested() uint64 { return a.pruned + uint64(len(a.log)) }

func (a *Account) getEntry(sequence uint64) *Swap { return &a.log[sequence-a.pruned-1] }

// sumSizes returns the nominal bytes of the retained swaps up to sequence.
func (a *Account) sumSizes(sequence uint64) (total int64) {
	for _, entry := range a.log[:sequence-a.pruned] {
		total += int64(entry.PieceSize)
	}
	return total
}

func (a *Account) creditWindow() int64 {
	return wire.BlockSize + a.deliveredBytes/CreditDivisor + a.receivedDonationBytes
}

// availableCredit returns the bytes that this side may send ahead in a settled pair.
func (a *Account) availableCredit() int64 { return a.creditWindow() - a.lostBytes }

// computeRecipientCredit returns what the recipient of an uneven swap may send beyond availableCredit, with pieces of pieceSize bytes.
// The donor's balance is at MaxBalance, so the recipient must send a whole piece first, even one that is larger than its extra pieces were.
func (a *Account) computeRecipientCredit(pieceSize int) int64 {
	if a.receivedDonationBytes == 0 || a.lostPieces > 0 {
		return 0
	}
	return max(0, int64(pieceSize)-a.receivedDonationBytes)
}

// acknowledgeReceipt records the partner's durable receipt counter.
func (a *Account) acknowledgeReceipt(sequence uint64) {
	for a.acknowledged < min(sequence, a.agreed) {
		a.acknowledged++
		if a.getEntry(a.acknowledged).UploadPiece == NoPiece {
			a.partnerLostPieces = min(a.partnerLostPieces+1, MaxBalance)
		}
	}
	a.pruneLog()
}

// withdrawRequests discards this side's unanswered requests and returns them.
func (a *Account) withdrawRequests() []Swap {
	withdrawn := a.Unanswered()
	a.log = a.log[:a.agreed-a.pruned]
	for _, entry := range withdrawn {
		if entry.DownloadPiece == NoPiece {
			a.donatedBytes -= int64(entry.PieceSize)
		}
	}
	return withdrawn
}

// pruneLog discards the swaps that both sides have received.
func (a *Account) pruneLog() {
	pruned := min(a.received, a.acknowledged)
	a.log = append(a.log[:0], a.log[pruned-a.pruned:]...)
	a.pruned = pruned
}

// Encode returns the record that the ledger stores.
func (a *Account) Encode() []byte {
	var flags uint64
	if a.banned {
		flags |= flagBanned
	}
	if a.abandoned {
		flags |= flagAbandoned
	}
	record := wire.AppendUvarints(make([]byte, 0, 64+20*len(a.log)),
		recordVersion, a.agreed, a.received, a.acknowledged, a.started, uint64(a.deliveredBytes),
		a.lostPieces, uint64(a.lostBytes), a.partnerLostPieces, flags, uint64(len(a.log)))
	for _, entry := range a.log {
		record = wire.AppendUvarints(record,
			uint64(entry.Content), uint64(entry.PieceSize), uint64(entry.DownloadPiece), uint64(entry.UploadPiece))
	}
	record = wire.AppendUvarints(record, uint64(a.lossCount), a.partnerPosition.Run, a.partnerPosition.Sequence, a.partnerTag,
		uint64(a.donatedBytes), uint64(a.receivedDonationBytes))
	if a.DonationPack() != UnknownPack {
		record[0] = donorRecordVersion
		record = binary.LittleEndian.AppendUint64(record, uint64(a.donationPack))
	}
	return a.prependFragments(record)
}

// SplitRecord divides a stored record into its DonationPack and the part that a Handshake carries.
func SplitRecord(record []byte) (donationPack PackKey, stated []byte) {
	_, record = cutFragments(record)
	if end := len(record) - packKeySize; end > 0 && record[0] == donorRecordVersion {
		return PackKey(binary.LittleEndian.Uint64(record[end:])), append([]byte{recordVersion}, record[1:end]...)
	}
	return UnknownPack, record
}

// DecodeAccount parses and validates a record. An empty one is a new peer's.
func DecodeAccount(record []byte) (Account, error) {
	var a Account
	if len(record) == 0 {
		return a, nil
	}
	a.retained, _ = cutFragments(record)
	a.donationPack, record = SplitRecord(record)
	cursor := wire.NewCursor(record)
	version := cursor.ReadUvarint(math.MaxUint64)
	if version != recordVersion {
		return a, fmt.Errorf("account record has version %d, expected %d", version, recordVersion)
	}
	a.agreed = cursor.ReadUvarint(maxCounter)
	a.received = cursor.ReadUvarint(a.agreed)
	a.acknowledged = cursor.ReadUvarint(a.agreed)
	a.started = cursor.ReadUvarint(a.agreed)
	a.pruned = min(a.received, a.acknowledged)
	a.deliveredBytes = int64(cursor.ReadUvarint(maxCounter))
	a.lostPieces = cursor.ReadUvarint(MaxBalance)
	a.lostBytes = int64(cursor.ReadUvarint(maxCounter))
	a.partnerLostPieces = cursor.ReadUvarint(MaxBalance)
	flags := cursor.ReadUvarint(flagBanned | flagAbandoned)
	a.banned, a.abandoned = flags&flagBanned != 0, flags&flagAbandoned != 0
	a.log = make([]Swap, cursor.ReadUvarint(2*MaxOpen))
	for index := range a.log {
		a.log[index] = Swap{
			Content:       wire.ContentID(cursor.ReadUvarint(math.MaxUint64)),
			PieceSize:     int(cursor.ReadUvarint(maxPieceSize)),
			DownloadPiece: wire.PieceID(cursor.ReadUvarint(math.MaxUint64)),
			UploadPiece:   wire.PieceID(cursor.ReadUvarint(math.MaxUint64)),
		}
	}
	a.lossCount = uint32(cursor.ReadUvarint(math.MaxUint32))
	a.partnerPosition = cursor.ReadLedgerPosition()
	a.partnerTag = cursor.ReadUvarint(math.MaxUint64)
	a.donatedBytes, a.receivedDonationBytes = int64(cursor.ReadUvarint(maxCounter)), int64(cursor.ReadUvarint(maxCounter))
	if err := cursor.Finish(); err != nil {
		return Account{}, fmt.Errorf("account record: %w", err)
	}
	if a.lastRequested() < a.agreed || a.lastRequested() > a.received+MaxOpen {
		return Account{}, fmt.Errorf("account record lists swaps up to %d with %d agreed and %d received",
			a.lastRequested(), a.agreed, a.received)
	}
	return a, nil
}
