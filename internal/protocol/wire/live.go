package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// LiveContent identifies every live stream of an operator. Chunk sequence
// numbers never repeat, so a pair can settle a swap of an earlier stream.
const LiveContent ContentID = 1

// The messages about a live stream between the feed, an origin and a viewer.
// docs/design/live.md describes them.
const (
	typeLiveProbe = firstLiveType + iota
	typeLiveStatus
	typeLiveDemand
	typeLivePiece
	typeLiveReceipt
	typeLiveUplinkTest
)

// MaxLiveChunkSize limits the data of one chunk, in bytes.
const MaxLiveChunkSize = 8 << 20

// MaxUplinkTestSize limits the filler that an origin takes on one connection, in bytes.
const MaxUplinkTestSize = 4 << 20

const maxLiveProofBytes = 1 << 10

func init() {
	register[LiveProbe](64)
	register[LiveStatus](2 << 10)
	register[LiveDemand](512)
	register[LivePiece](2*binary.MaxVarintLen64 + maxLiveProofBytes + BlockSize)
	register[LiveReceipt](64)
	register[LiveUplinkTest](BlockSize + 64)
}

// LiveProbe asks for a LiveStatus. A viewer opens its session with one, and so does a
// broadcaster that only observes the stream.
type LiveProbe struct{}

// Type implements Message.
func (*LiveProbe) Type() Type { return typeLiveProbe }

// LiveStatus answers a LiveProbe, or reports that a stream has started, advanced or ended.
// The feed opens its control connection with one.
type LiveStatus struct {
	// Stream is an encoded live.Stream, or empty if there is none.
	Stream []byte `cbor:"1,keyasint,omitempty"`
	// IsReply reports that Time was read after the probe arrived.
	IsReply bool `cbor:"2,keyasint,omitempty"`
	// Time is an upper bound on the stream clock.
	Time time.Duration `cbor:"3,keyasint,omitempty"`
	// Ranges, for a viewer, has the latest segments in ascending order, so that it can count
	// those of which it received nothing.
	Ranges []SegmentRange `cbor:"7,keyasint,omitempty"`
	// Announcement, between a broadcaster and an origin, is the newest that the sender has.
	Announcement *Document `cbor:"9,keyasint,omitempty"`
	// AnnouncementAge, from an origin, is the time since it received Announcement, or zero if
	// that was before its start.
	AnnouncementAge time.Duration `cbor:"12,keyasint,omitempty"`
	// FeedIdleTime, from an origin, is the time since it completed a chunk. A viewer gets it only
	// while the origin lacks the chunks of a stream whose end the feed has not signed.
	FeedIdleTime time.Duration `cbor:"10,keyasint,omitempty"`
	// AudienceSize, in a reply to a viewer, is the number of the origin's viewers divided by its share, or zero if unknown.
	AudienceSize int `cbor:"13,keyasint,omitempty"`
	// LastJumpTime, in a reply, is the stream time of the last sign that a clock upstream paused.
	LastJumpTime time.Duration `cbor:"8,keyasint,omitempty"`
	// HasClockJumped is an origin's notice that its clock or the feed's has paused or
	// stepped, so that the Time of its earlier replies may be wrong.
	HasClockJumped bool `cbor:"6,keyasint,omitempty"`
	// IsKeyRevoked is set in a server's only message to a broadcaster whose key is revoked.
	IsKeyRevoked bool `cbor:"11,keyasint,omitempty"`
	// IsPaddingOnly, in a broadcaster's first message, reports that its encoder has delivered nothing yet.
	// PreviousEpoch is then that of its own last run.
	IsPaddingOnly bool   `cbor:"90,keyasint,omitempty"`
	PreviousEpoch uint64 `cbor:"91,keyasint,omitempty"`
	// IsPaddingRefused is an origin's answer to IsPaddingOnly while another broadcaster publishes segments.
	IsPaddingRefused bool `cbor:"92,keyasint,omitempty"`
}

// Type implements Message.
func (*LiveStatus) Type() Type { return typeLiveStatus }

// SegmentRange maps the segment numbers from FirstSegment to below NextSegment, which are of one epoch,
// to consecutive segments of one run of an encoder.
type SegmentRange struct {
	FirstSegment uint64 `cbor:"1,keyasint"`
	NextSegment  uint64 `cbor:"2,keyasint"`
	// EncoderRun names the run. It is zero if unknown.
	EncoderRun uint32 `cbor:"90,keyasint,omitempty"`
	// FirstMediaSequence is the encoder's number for FirstSegment.
	FirstMediaSequence uint64 `cbor:"91,keyasint,omitempty"`
	// LostCount segments at the start were lost before the feed could publish them, and have no chunk.
	LostCount uint64 `cbor:"92,keyasint,omitempty"`
	// EarlierCount numbers of the epoch precede FirstSegment. RestartCount is the number of changes of
	// EncoderRun in the epoch up to this range, plus one if the stream or its encoder had segments before the epoch. Both
	// stand for the earlier ranges, which a list may have dropped.
	EarlierCount uint64 `cbor:"140,keyasint,omitempty"`
	RestartCount uint32 `cbor:"141,keyasint,omitempty"`
}

// Epoch returns the first segment number of the range's epoch.
func (r SegmentRange) Epoch() uint64 { return r.FirstSegment - min(r.FirstSegment, r.EarlierCount) }

// MediaSequence returns the encoder's number for segment.
func (r SegmentRange) MediaSequence(segment uint64) uint64 {
	return r.FirstMediaSequence + segment - r.FirstSegment
}

// LiveDemand replaces a viewer's previous demand. policy.Demand documents the fields.
type LiveDemand struct {
	Count     int    `cbor:"1,keyasint,omitempty"`
	Sequence  uint64 `cbor:"2,keyasint,omitempty"`
	Excluded  []byte `cbor:"3,keyasint,omitempty"`
	Rendition uint8  `cbor:"4,keyasint,omitempty"`
}

// Type implements Message.
func (*LiveDemand) Type() Type { return typeLiveDemand }

// LivePiece is a piece that the feed uploads, or that an origin seeds or grants.
type LivePiece struct {
	Piece PieceID
	Proof []byte
	Data  []byte
}

// Type implements Message.
func (*LivePiece) Type() Type { return typeLivePiece }

func (m *LivePiece) appendPayload(buffer []byte) []byte {
	buffer = AppendUvarints(buffer, uint64(m.Piece), uint64(len(m.Proof)))
	return append(append(buffer, m.Proof...), m.Data...)
}

func (m *LivePiece) parsePayload(payload *Cursor) {
	m.Piece = PieceID(payload.ReadUvarint(math.MaxUint64))
	m.Proof = payload.ReadBytes(int(payload.ReadUvarint(maxLiveProofBytes)))
	m.Data = payload.ReadBytes(payload.Len())
}

// LiveReceipt acknowledges one LivePiece, or the feed's reply to a LiveProbe.
type LiveReceipt struct{}

// Type implements Message.
func (*LiveReceipt) Type() Type { return typeLiveReceipt }

// LiveUplinkTest measures a member's upload speed, on a connection of its own. An origin
// answers one without Filler with a LiveReceipt.
type LiveUplinkTest struct {
	Filler []byte `cbor:"1,keyasint,omitempty"`
}

// Type implements Message.
func (*LiveUplinkTest) Type() Type { return typeLiveUplinkTest }
