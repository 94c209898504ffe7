package wire

import (
	"fmt"
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
)

// VerificationTimeout is how long a member trades with partners, any of which may prove
// a rollback, before it relies on a ledger that no coordinator could verify.
const VerificationTimeout = time.Minute

// ShortVerificationTimeout replaces it for a member that finds nobody else to trade with, or that
// restarts after every coordinator has stated its record.
const ShortVerificationTimeout = 5 * time.Second

// LedgerPosition identifies one durable state of a member's ledger.
type LedgerPosition struct {
	_ struct{} `cbor:",toarray"`
	// Run is a random number drawn by the process that wrote the state. A restored
	// ledger reuses sequence numbers, but never in the same run.
	Run uint64
	// Sequence counts the ledger's syncs in its low LedgerCounterBits, from 1. The bits above
	// have the ledger's ID, which its copies share. Releases up to 0.5.0 left those zero.
	Sequence uint64
}

// LedgerCounterBits is the width of the counter in LedgerPosition.Sequence.
const LedgerCounterBits = 40

// ReadLedgerPosition reads Run and Sequence as uvarints.
func (c *Cursor) ReadLedgerPosition() LedgerPosition {
	return LedgerPosition{Run: c.ReadUvarint(math.MaxUint64), Sequence: c.ReadUvarint(math.MaxUint64)}
}

// LedgerHistory lists the states through which a ledger has passed.
type LedgerHistory struct {
	// Runs holds the last position of each recent run, oldest first.
	Runs []LedgerPosition `cbor:"1,keyasint,omitempty"`
	// PrunedSequence is the last sequence number of the runs that are no longer listed.
	PrunedSequence uint64 `cbor:"2,keyasint,omitempty"`
	// LossCount is how often the ledger was found to lack an earlier state.
	LossCount uint32 `cbor:"3,keyasint,omitempty"`
	// Tag authenticates LastPosition to the ledger's owner.
	Tag uint64 `cbor:"4,keyasint,omitempty"`
}

// LastPosition returns the ledger's current position, or zero for an empty history.
func (h LedgerHistory) LastPosition() LedgerPosition {
	if len(h.Runs) == 0 {
		return LedgerPosition{}
	}
	return h.Runs[len(h.Runs)-1]
}

// Lacks reports whether the ledger certainly never passed through position. If
// the member once stated position, its ledger has since been wiped, rolled back or
// replaced by another device's.
func (h LedgerHistory) Lacks(position LedgerPosition) bool {
	ledgerID := position.Sequence >> LedgerCounterBits
	mayBePruned := position.Sequence <= h.PrunedSequence && (ledgerID == 0 || ledgerID == h.PrunedSequence>>LedgerCounterBits)
	return !mayBePruned && !h.Contains(position)
}

// Contains reports whether the ledger certainly passed through position. Every ledger starts at the zero position.
func (h LedgerHistory) Contains(position LedgerPosition) bool {
	return position.Sequence == 0 || slices.ContainsFunc(h.Runs, func(last LedgerPosition) bool {
		return last.Run == position.Run && last.Sequence >= position.Sequence
	})
}

// LedgerReport tells a coordinator the latest durable state of the sender's ledger.
type LedgerReport struct {
	Position LedgerPosition `cbor:"1,keyasint"`
	// LastChange is a position whose ledger has every swap that the sender's has, or is known
	// to lack. It is zero if there are none. While it differs from Position, the sender
	// reports a change without delay.
	LastChange LedgerPosition `cbor:"2,keyasint"`
	// KeepsRunning announces that the sender closes the connection without exiting.
	KeepsRunning bool `cbor:"3,keyasint,omitempty"`
	// IsQuery asks for the member's current DeviceRecord.
	IsQuery bool `cbor:"4,keyasint,omitempty"`
}

// DeviceRecord is what the coordinators remember about one member. As a message it
// tells the member what they know of its other processes.
type DeviceRecord struct {
	_      struct{} `cbor:",toarray"`
	Member identity.MemberID
	// Generation is the highest that any process of the member was given. Each gets
	// a higher one when it first registers, and whenever it registers after another process.
	Generation uint64
	// Position is the last one reported, by the process of PositionGeneration.
	Position           LedgerPosition
	PositionGeneration uint64
	// IsFinal is true if a coordinator saw that process close its connection. One that
	// was cut off may have traded on, far beyond Position.
	IsFinal bool
	// Takeover is zero unless the process of Generation answered a coordinator seconds ago.
	Takeover Takeover
	// LastChange is the one reported with Position.
	LastChange LedgerPosition
	// HasExited is true if that process has ended and all of its reports have arrived.
	HasExited bool
}

// Takeover proves that two processes of one member ran at the same time: one answered
// a RegisterResponse that already contained the other's generation.
type Takeover struct {
	_ struct{} `cbor:",toarray"`
	// FirstGeneration is that of the answering process, PreviousGeneration the one in the response.
	FirstGeneration, PreviousGeneration uint64
	// IsAnswer is true in the answer to LedgerReport.IsQuery. Any other DeviceRecord
	// message may have waited for a sleeping device until the process had ended.
	IsAnswer bool
}

// Replaces reports whether the process with these generations must stop. First
// generations never change, so two processes cannot replace each other.
func (t Takeover) Replaces(firstGeneration, generation uint64) bool {
	return generation != 0 && t.PreviousGeneration == generation && t.FirstGeneration > firstGeneration
}

// DevicePage carries records and requests from one coordinator to another. Its fields apply in this order.
type DevicePage struct {
	Records  []DeviceRecord  `cbor:"1,keyasint,omitempty"`
	Requests []DeviceRequest `cbor:"3,keyasint,omitempty"`
	// SyncedList, unless zero, is the checksum of a list of coordinators under which the sender has sent all records that the receiver keeps.
	SyncedList uint32 `cbor:"4,keyasint,omitempty"`
	// AnswerCount answers that many of the receiver's oldest requests of the kinds QueryDevice and SubscribeDevice.
	AnswerCount int `cbor:"5,keyasint,omitempty"`
	// SyncedCoordinators accompanies answers. It has a bit for each coordinator, in the sorted list of the last SyncedList, that has sent the sender all its records.
	SyncedCoordinators uint64 `cbor:"280,keyasint,omitempty"`
}

// Validate returns an error that wraps ErrMalformed for member 0 or an unknown kind of request.
func (m *DevicePage) Validate() error {
	for _, record := range m.Records {
		if record.Member == 0 {
			return fmt.Errorf("%w: a device record of member 0", ErrMalformed)
		}
	}
	for _, request := range m.Requests {
		if request.Member == 0 || request.Kind > ConfirmDeviceRelease {
			return fmt.Errorf("%w: a device request of kind %d for member %d", ErrMalformed, request.Kind, request.Member)
		}
	}
	return nil
}

// DeviceRequestKind says what a DeviceRequest asks for.
type DeviceRequestKind uint8

// The kinds of DeviceRequest.
const (
	QueryDevice          DeviceRequestKind = iota // the record, unless it has the stated checksum
	SubscribeDevice                               // that, and each later change until ReleaseDevice
	ReleaseDevice                                 // a confirmation that the receiver keeps the record
	ConfirmDeviceRelease                          // nothing; it is that confirmation
)

// DeviceRequest is about the record of Member. Checksum is that of the sender's copy.
type DeviceRequest struct {
	_        struct{} `cbor:",toarray"`
	Member   identity.MemberID
	Kind     DeviceRequestKind
	Checksum uint32
}

// Type implements Message.
func (*LedgerReport) Type() Type { return typeLedgerPosition }

// Type implements Message.
func (*DeviceRecord) Type() Type { return typeDeviceRecord }

// Type implements Message.
func (*DevicePage) Type() Type { return typeDevicePage }
