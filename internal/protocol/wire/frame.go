package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

const (
	frameHeaderBytes     = 4
	maxFramePayloadBytes = 1<<24 - 1

	// retainedBufferBytes is the largest buffer that a Decoder keeps between
	// frames. It fits a block with its proof.
	retainedBufferBytes = 32 << 10

	// extensionBytes is how far the fields of a later release may extend a CBOR
	// payload beyond its registered limit.
	extensionBytes = 1 << 10
	// maxArrayLength bounds the memory that a payload of one-byte elements decodes to.
	maxArrayLength = 4096
)

// DecMode fails only for an option that is out of range.
var cborDecoder, _ = cbor.DecOptions{MaxArrayElements: maxArrayLength}.DecMode()

// ErrMalformed reports input that no correct node sends.
var ErrMalformed = errors.New("malformed message")

// Append appends the frame of message to buffer.
func Append(buffer []byte, message Message) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, frameHeaderBytes)...)
	if encoder, ok := message.(binaryMessage); ok {
		buffer = encoder.appendPayload(buffer)
	} else {
		payload, err := cbor.Marshal(message)
		if err != nil {
			return buffer[:start], fmt.Errorf("encode %T: %w", message, err)
		}
		buffer = append(buffer, payload...)
	}
	length := len(buffer) - start - frameHeaderBytes
	if limit := registrations[message.Type()].maxPayloadBytes; length > limit {
		return buffer[:start], fmt.Errorf("encode %T: payload of %d bytes exceeds the limit of %d", message, length, limit)
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(message.Type())<<24|uint32(length))
	return buffer, nil
}

// Unknown replaces a message or a document that only a later release defines.
// It cannot be sent.
type Unknown struct {
	FrameType  Type
	FrameBytes int
}

// Type implements Message.
func (m *Unknown) Type() Type { return m.FrameType }

// Decoder reads frames. The zero value is ready to use. It is not safe for
// concurrent use.
type Decoder struct {
	// ReserveMemory, if not nil, is called before a payload that exceeds the retained
	// buffer is read, and its result when the read has ended.
	ReserveMemory func(byteCount int) (release func())

	header [frameHeaderBytes]byte
	buffer []byte
	block  Block
	cursor Cursor
}

// Decode reads exactly one frame from reader. A returned *Block, and the byte
// slices of any binary message, are valid only until the next call. It returns
// io.EOF only at a frame boundary.
func (d *Decoder) Decode(reader io.Reader) (Message, error) {
	if _, err := io.ReadFull(reader, d.header[:]); err != nil {
		return nil, err
	}
	messageType := Type(d.header[0])
	length := int(binary.BigEndian.Uint32(d.header[:]) & maxFramePayloadBytes)
	entry := registrations[messageType]
	if entry.newMessage == nil {
		return skipPayload(reader, messageType, length)
	}
	var message Message = &d.block
	if messageType != typeBlock {
		message = entry.newMessage()
	}
	limit := entry.maxPayloadBytes
	if _, isBinary := message.(binaryMessage); !isBinary {
		limit += extensionBytes
	}
	if length > limit {
		return nil, fmt.Errorf("%w: type %d has %d bytes, limit %d", ErrMalformed, messageType, length, limit)
	}
	payload, err := d.readPayload(reader, length)
	if err != nil {
		return nil, err
	}
	if err := d.parsePayload(message, payload); err != nil {
		return nil, fmt.Errorf("%w: %T: %w", ErrMalformed, message, err)
	}
	if document, ok := message.(*Document); ok && document.Kind >= DocumentKindCount {
		return &Unknown{messageType, frameHeaderBytes + length}, nil
	}
	return message, nil
}

// ReleaseBuffer frees the buffer that is kept between frames.
func (d *Decoder) ReleaseBuffer() { d.buffer, d.cursor = nil, Cursor{} }

// skipPayload discards the payload of an unregistered type in constant memory.
func skipPayload(reader io.Reader, messageType Type, length int) (Message, error) {
	if messageType == typeReserved {
		return nil, fmt.Errorf("%w: type %d is reserved", ErrMalformed, messageType)
	}
	if _, err := io.CopyN(io.Discard, reader, int64(length)); err != nil {
		return nil, convertEOF(err)
	}
	return &Unknown{messageType, frameHeaderBytes + length}, nil
}

// convertEOF translates the error of a read inside a frame.
func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// readPayload grows the buffer only as bytes arrive.
func (d *Decoder) readPayload(reader io.Reader, length int) ([]byte, error) {
	if length > retainedBufferBytes && d.ReserveMemory != nil {
		defer d.ReserveMemory(length)()
	}
	payload := d.buffer[:0]
	for len(payload) < length {
		offset := len(payload)
		step := min(length-offset, max(offset, retainedBufferBytes))
		payload = slices.Grow(payload, step)[:offset+step]
		if _, err := io.ReadFull(reader, payload[offset:]); err != nil {
			return nil, convertEOF(err)
		}
	}
	if cap(payload) <= retainedBufferBytes {
		d.buffer = payload
	}
	return payload, nil
}

func (d *Decoder) parsePayload(message Message, payload []byte) error {
	parser, ok := message.(binaryMessage)
	if !ok {
		err := cborDecoder.Unmarshal(payload, message)
		if relayed, ok := message.(relayedMessage); ok && err == nil {
			return relayed.checkFieldSizes()
		}
		return err
	}
	d.cursor = Cursor{data: payload}
	parser.parsePayload(&d.cursor)
	return d.cursor.Finish()
}
