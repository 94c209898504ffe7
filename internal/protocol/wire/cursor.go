package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

var errTruncated = errors.New("truncated field")

// Cursor reads the fields of a binary record in order. After the first error
// every read returns a zero value, so a caller checks once, with Finish.
type Cursor struct {
	data []byte
	err  error
}

// NewCursor returns a Cursor at the start of data.
func NewCursor(data []byte) *Cursor { return &Cursor{data: data} }

// ReadUvarint reads a variable-length integer that must not exceed limit.
func (c *Cursor) ReadUvarint(limit uint64) uint64 {
	value, length := binary.Uvarint(c.data)
	switch {
	case length <= 0:
		c.setError(errTruncated)
	case value > limit:
		c.setError(fmt.Errorf("value %d exceeds the limit of %d", value, limit))
	default:
		c.data = c.data[length:]
		return value
	}
	return 0
}

// ReadBytes returns the next length bytes without copying them.
func (c *Cursor) ReadBytes(length int) []byte {
	if length > len(c.data) {
		c.setError(errTruncated)
		return nil
	}
	field := c.data[:length:length]
	c.data = c.data[length:]
	return field
}

// Len returns the number of unread bytes. It is zero after an error.
func (c *Cursor) Len() int { return len(c.data) }

// Finish returns the first error, or an error if unread bytes remain.
func (c *Cursor) Finish() error {
	if len(c.data) > 0 {
		c.setError(fmt.Errorf("%d trailing bytes", len(c.data)))
	}
	return c.err
}

func (c *Cursor) setError(err error) {
	if c.err == nil {
		c.data, c.err = nil, err
	}
}

// AppendUvarints appends values in the encoding that ReadUvarint reads.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}
