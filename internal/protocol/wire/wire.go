// Package wire defines the messages that Pollen nodes exchange and their
// framing.
//
// A frame is a one-byte type, a three-byte big-endian payload length and the
// payload. The messages that are sent for every swap have a hand-written binary
// payload. All others are CBOR maps with integer keys, so a later version can
// add a field without breaking an earlier one. It can also add a message, a
// document kind or an enum value that an earlier one may ignore. Any other
// change raises Version.
//
// Decoding never panics and allocates in proportion to the bytes that have
// arrived, never to the length in the frame header.
package wire

import (
	"fmt"
	"math"
)

const (
	// Version numbers the wire format. Nodes of different versions exchange no frames.
	Version = 4
	// Protocol is the ALPN name of Version.
	Protocol = "pollen/4"
)

// ContentID identifies one version of a pack or one live stream.
type ContentID uint64

// PieceID identifies a piece within its content. For a pack it is the piece
// index.
type PieceID uint64

// PackIndex returns the piece index, or an index outside any pack if id is too large.
func (id PieceID) PackIndex() int { return int(min(id, math.MaxInt32)) }

// Type is the first byte of a frame.
type Type uint8

// Each protocol numbers its messages within its own range.
const (
	firstPeerType    Type = 1
	firstControlType Type = 32
	firstOriginType  Type = 64
	firstLiveType    Type = 96
)

// Message is implemented by a pointer to each message struct.
type Message interface {
	Type() Type
}

// binaryMessage is a Message with a hand-written payload instead of CBOR.
// parsePayload overwrites every field and may keep slices of payload.
type binaryMessage interface {
	Message
	appendPayload(buffer []byte) []byte
	parsePayload(payload *Cursor)
}

// relayedMessage is a Message whose fields the receiver passes on to a third node. The decoder allows
// more than a message's limit and a relay adds fields, so without limits on the fields themselves the
// relay's encoder could fail, which ends the connection to the third node instead of the sender's.
type relayedMessage interface {
	Message
	checkFieldSizes() error
}

// registration tells the decoder how to handle one Type.
type registration struct {
	newMessage      func() Message
	maxPayloadBytes int
}

// registrations is written only during package initialization.
var registrations [256]registration

// register declares a message and the largest payload that it may have.
func register[M any, P interface {
	*M
	Message
}](maxPayloadBytes int) {
	messageType := P(new(M)).Type()
	if registrations[messageType].newMessage != nil || maxPayloadBytes > maxFramePayloadBytes {
		panic(fmt.Sprintf("wire: type %d is registered twice or exceeds the frame size", messageType))
	}
	registrations[messageType] = registration{func() Message { return P(new(M)) }, maxPayloadBytes}
}
