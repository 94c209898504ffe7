package wire

import (
	"net/netip"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

// The messages that find partners. docs/design/coordinator.md describes their order.
const (
	typeRegister = firstControlType + iota
	typeRegisterResponse
	typeDocument
	typeReport
	typeRouteUpdate
	typeProbe
	typeRateEstimate
	typeCandidateRequest
	typeCandidates
	typeSignal
	typePeerInfo
	typeShardSubscription
	typeShardUpdate
	typeStatusBatch
	typeUploadQuota
	typeLedgerPosition
	typeDeviceRecord
	typeDevicePage
	typeReceipts
)

const (
	// MaxCandidateCount is the most contacts in one Candidates message.
	MaxCandidateCount = 16
	// MaxFallbackCount is the most contacts in RegisterResponse.Fallback.
	MaxFallbackCount = 4
	// MaxExcludedCount is the most members in CandidateRequest.Excluded.
	MaxExcludedCount = 256
	// MaxShardSampleSize is the most entries in one ShardUpdate.
	MaxShardSampleSize = 512
	// MaxStatusBatchSize is the most rows in one StatusBatch.
	MaxStatusBatchSize = 64
	// MaxDevicePageSize is the most records in one DevicePage.
	MaxDevicePageSize = 1024
	// ProbePaddingBytes is the largest Probe.Padding; with its framing it fits half a TLS record.
	ProbePaddingBytes = 8000

	maxContactBytes = 128
	maxReportBytes  = 624 + maxUpdateStateBytes + 2*bitmap.MaxMaskLength/8 + (24+24)*maxOtherPackCount + maxReportPeriodCount*maxPeriodBytes + 5*MaxTakedownIDCount
	maxDeviceBytes  = 96
)

func init() {
	register[Register](128 + maxReportBytes)
	register[RegisterResponse](167 + 5*MaxPredecessorCount + maxAddressProofBytes + maxDeviceBytes + MaxFallbackCount*maxContactBytes)
	register[Report](maxReportBytes)
	register[RouteUpdate](maxContactBytes)
	register[Probe](ProbePaddingBytes + 1)
	register[RateEstimate](32)
	register[CandidateRequest](64 + 5*MaxExcludedCount)
	register[Candidates](32 + MaxCandidateCount*maxContactBytes)
	register[UploadQuota](32)
	register[LedgerReport](64)
	register[DeviceRecord](maxDeviceBytes)
	register[DevicePage](32 + MaxDevicePageSize*maxDeviceBytes)
	register[Signal](64 + maxAddressProofBytes + maxContactBytes)
	register[PeerInfo](64 + maxContactBytes)
	register[ShardSubscription](512)
	register[ShardUpdate](32 + MaxShardSampleSize*(maxContactBytes+41))
	register[StatusBatch](64 + MaxStatusBatchSize*(maxReportBytes+16))
}

// DocumentKind distinguishes the signed documents that every node passes on.
type DocumentKind uint8

const (
	// CatalogDocument is the operator's signed catalog.
	CatalogDocument DocumentKind = iota
	// StreamDocument is the signed announcement of a live stream.
	StreamDocument
	// KeysDocument is the embargo.KeySet of the embargoes that have ended.
	KeysDocument

	// DocumentKindCount is the number of valid DocumentKind values.
	DocumentKindCount = 3
)

// Versions holds the version of each kind of document that a node has, or 0.
type Versions [DocumentKindCount]uint64

// Register opens a member's session with a coordinator.
type Register struct {
	Versions Versions `cbor:"1,keyasint"`
	Report   Report   `cbor:"2,keyasint"`
	// HasLedger is false for a process that only fetches the catalog. It replaces no other.
	HasLedger bool `cbor:"3,keyasint,omitempty"`
	// Generation is that of the process's previous RegisterResponse, or zero.
	Generation uint64 `cbor:"4,keyasint,omitempty"`
	// ListenPort differs from the connection's source port outside Linux.
	ListenPort uint16 `cbor:"5,keyasint,omitempty"`
	// FirstGeneration is that of the process's first RegisterResponse, or zero.
	FirstGeneration uint64 `cbor:"6,keyasint,omitempty"`
	// AcceptsOffer allows a DocumentOffer as the answer, after which the member sends Register again.
	AcceptsOffer bool `cbor:"232,keyasint,omitempty"`
}

// RegisterResponse answers Register, after any Document that the member lacks.
type RegisterResponse struct {
	Versions Versions `cbor:"1,keyasint"`
	// ObservedAddress is the source address of the member's connection.
	ObservedAddress netip.AddrPort `cbor:"2,keyasint"`
	// ProbeBytes is how much padding the member may send to have its uplink measured.
	ProbeBytes int `cbor:"3,keyasint,omitempty"`
	// Fallback lists members to dial for the pack if no introduction follows.
	Fallback []Contact `cbor:"4,keyasint,omitempty"`
	// Generation is that of the registering process. Like Device, it is zero without Register.HasLedger.
	Generation uint64       `cbor:"5,keyasint,omitempty"`
	Device     DeviceRecord `cbor:"6,keyasint"`
	// IsDeviceUnknown is true if no coordinator that keeps the member's record could be asked. Device may then be empty or old.
	IsDeviceUnknown bool `cbor:"227,keyasint,omitempty"`
	// PositionInterval is the least time between two LedgerPosition messages that no Report accompanies.
	PositionInterval time.Duration `cbor:"7,keyasint,omitempty"`
	// MinReportInterval is the least time between two periodic reports.
	MinReportInterval time.Duration `cbor:"285,keyasint,omitempty"`
	// AddressProof certifies the IP address of ObservedAddress.
	AddressProof AddressProof `cbor:"8,keyasint,omitempty"`
	// Predecessors has up to MaxPredecessorCount of the members that this one has replaced.
	Predecessors []identity.MemberID `cbor:"120,keyasint,omitempty"`
	// IsSentinel makes the member one of the few that test the coordinator often, and return at once after a failure.
	IsSentinel bool `cbor:"232,keyasint,omitempty"`
}

// MaxPredecessorCount limits RegisterResponse.Predecessors.
const MaxPredecessorCount = 16

// RouteUpdate states how to connect to the sender. A coordinator introduces a
// member only after its first RouteUpdate.
type RouteUpdate struct {
	Route Route `cbor:"1,keyasint"`
}

// Probe is padding whose arrival times measure the sender's uplink. An empty
// Probe ends the measurement.
type Probe struct {
	Padding []byte
}

func (m *Probe) appendPayload(buffer []byte) []byte { return append(buffer, m.Padding...) }

func (m *Probe) parsePayload(payload *Cursor) { m.Padding = payload.ReadBytes(payload.Len()) }

// RateEstimate is the result of a probe, and tells the member to stop sending padding.
type RateEstimate struct {
	BytesPerSecond int64 `cbor:"1,keyasint"`
}

// CandidateRequest asks a coordinator for introductions, or a partner for its partners.
type CandidateRequest struct {
	Content ContentID `cbor:"1,keyasint"`
	Count   uint8     `cbor:"2,keyasint,omitempty"`
	// Excluded lists members that the sender would not connect to.
	Excluded []identity.MemberID `cbor:"3,keyasint,omitempty"`
}

// Candidates answers CandidateRequest.
type Candidates struct {
	Content  ContentID `cbor:"1,keyasint"`
	Contacts []Contact `cbor:"2,keyasint,omitempty"`
}

// UploadQuota tells a public member what percentage of its upload of Content to
// keep for restricted members. A coordinator sends it when the value has changed.
type UploadQuota struct {
	Content ContentID `cbor:"1,keyasint"`
	Percent uint8     `cbor:"2,keyasint,omitempty"`
	// MinProgress, up to FullProgress, is the least of the restricted members that it is for.
	MinProgress uint16 `cbor:"150,keyasint,omitempty"`
}

// Signal asks Target to dial or punch towards Source. It travels through a
// coordinator or a common partner, which fills in Source.
type Signal struct {
	Target identity.MemberID `cbor:"1,keyasint"`
	Source Contact           `cbor:"2,keyasint"`
	Search *PortSearch       `cbor:"3,keyasint,omitempty"`
}

// PeerInfo tells a partner the sender's contact and document versions. It is
// sent when a session starts and when either changes.
type PeerInfo struct {
	Contact  Contact  `cbor:"1,keyasint"`
	Versions Versions `cbor:"2,keyasint"`
}

// ShardSubscription opens the link between two coordinators; both send it.
type ShardSubscription struct {
	// Address is the sender's entry in the catalog.
	Address  string   `cbor:"1,keyasint"`
	Versions Versions `cbor:"2,keyasint"`
	// IncludeStatuses asks for StatusBatch messages, for the sender's dashboard.
	IncludeStatuses bool `cbor:"3,keyasint,omitempty"`
}

// Listing is a member together with the contents for which it accepts partners.
type Listing struct {
	_       struct{} `cbor:",toarray"`
	Contact Contact
	Pack    ContentID
	Stream  ContentID
	Build   ContentID
}

// ShardUpdate changes the subscriber's sample of the sender's members.
type ShardUpdate struct {
	Removed []identity.MemberID `cbor:"1,keyasint,omitempty"`
	Listed  []Listing           `cbor:"2,keyasint,omitempty"`
}

// StatusRow is the last report of one member.
type StatusRow struct {
	_            struct{} `cbor:",toarray"`
	Member       identity.MemberID
	Online       bool
	Reachability Reachability
	Report       Report
}

// StatusBatch carries rows that changed since the previous batch on the connection.
type StatusBatch struct {
	Rows []StatusRow `cbor:"1,keyasint,omitempty"`
	// Time is the sender's clock in Unix seconds. No later row has a receipt of the sender from before it.
	Time int64 `cbor:"40,keyasint,omitempty"`
	// IsFirst marks the first batch of a link or a process, and IsPartial one that further batches of the same Time follow.
	IsFirst   bool `cbor:"41,keyasint,omitempty"`
	IsPartial bool `cbor:"42,keyasint,omitempty"`
	// Joined has up to MaxDevicePageSize members of which the sender has a device record, in a batch without Rows.
	Joined []identity.MemberID `cbor:"226,keyasint,omitempty"`
	// Updates has up to MaxStatusBatchSize rows, in a batch without Rows.
	Updates []UpdateRow `cbor:"260,keyasint,omitempty"`
	// Record is set if IsFirst is, and the sender keeps its registrations on disk.
	Record RecordOrigin `cbor:"43,keyasint,omitzero"`
	// Registered has the generations of up to MaxDevicePageSize members that have registered with the sender, and whose
	// reports a restart has taken from it. Such batches are the first of a link, and have no Rows.
	Registered map[identity.MemberID]uint64 `cbor:"44,keyasint,omitempty"`
	// RunningSeconds is how long the sender had accepted members without an interruption at Time.
	RunningSeconds int64 `cbor:"45,keyasint,omitempty"`
	// IsRemoved means that the sender's catalog no longer listed it at Time.
	IsRemoved bool `cbor:"12,keyasint,omitempty"`
}

// RecordOrigin states since when a coordinator has a record of every member that has registered with it.
type RecordOrigin struct {
	// ID is random and not zero. It changes whenever a registration may have been lost.
	ID uint64 `cbor:"1,keyasint,omitempty"`
	// StartTime is when ID was drawn, in Unix seconds.
	StartTime int64 `cbor:"2,keyasint,omitempty"`
	// IsFirstStart means that the coordinator had never run before StartTime.
	IsFirstStart bool `cbor:"3,keyasint,omitempty"`
}

// Type implements Message.
func (*Register) Type() Type { return typeRegister }

// Type implements Message.
func (*RegisterResponse) Type() Type { return typeRegisterResponse }

// Type implements Message.
func (*Document) Type() Type { return typeDocument }

// Type implements Message.
func (*Report) Type() Type { return typeReport }

// Type implements Message.
func (*RouteUpdate) Type() Type { return typeRouteUpdate }

// Type implements Message.
func (*Probe) Type() Type { return typeProbe }

// Type implements Message.
func (*RateEstimate) Type() Type { return typeRateEstimate }

// Type implements Message.
func (*CandidateRequest) Type() Type { return typeCandidateRequest }

// Type implements Message.
func (*Candidates) Type() Type { return typeCandidates }

// Type implements Message.
func (*UploadQuota) Type() Type { return typeUploadQuota }

// Type implements Message.
func (*Signal) Type() Type { return typeSignal }

// Type implements Message.
func (*PeerInfo) Type() Type { return typePeerInfo }

// Type implements Message.
func (*ShardSubscription) Type() Type { return typeShardSubscription }

// Type implements Message.
func (*ShardUpdate) Type() Type { return typeShardUpdate }

// Type implements Message.
func (*StatusBatch) Type() Type { return typeStatusBatch }
