package bitmap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
)

// The first byte of an encoding names its format. A new layout takes a new value.
const (
	// formatDense is followed by one bit per index, least significant bit first.
	formatDense byte = 1 + iota
	// formatSetGaps is followed by one uvarint per set index: the number of indexes skipped before it.
	formatSetGaps
	// formatMissingGaps is formatSetGaps applied to the indexes that are not set.
	formatMissingGaps
)

const wordBytes = WordBits / 8

// ErrMalformed is wrapped by every error that Decode returns.
var ErrMalformed = errors.New("malformed bitmap")

// MaxEncodedSize returns the largest size in bytes of an encoded Bitmap of the given length.
func MaxEncodedSize(length int) int { return 1 + (length+7)/8 }

// Encode returns at most MaxEncodedSize(Len()) bytes; an empty or full Bitmap takes one.
// The length is not encoded: the decoder knows it from the manifest.
func (b *Bitmap) Encode() []byte {
	denseSize := MaxEncodedSize(b.length)
	format, indexes, indexCount := formatSetGaps, b.All(), b.count
	if missingCount := b.length - b.count; missingCount < b.count {
		format, indexes, indexCount = formatMissingGaps, b.Missing(), missingCount
	}
	if indexCount < denseSize {
		if data := appendGaps([]byte{format}, indexes); len(data) < denseSize {
			return data
		}
	}
	data := append(make([]byte, 0, 1+len(b.words)*wordBytes), formatDense)
	for _, word := range b.words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return data[:denseSize]
}

func appendGaps(data []byte, indexes iter.Seq[int]) []byte {
	nextIndex := 0
	for index := range indexes {
		data = binary.AppendUvarint(data, uint64(index-nextIndex))
		nextIndex = index + 1
	}
	return data
}

// Decode parses untrusted data as a Bitmap of the given trusted length. It refuses data longer
// than MaxEncodedSize(length), allocates length/8 bytes and does not retain data.
func Decode(data []byte, length int) (*Bitmap, error) {
	if len(data) == 0 || len(data) > MaxEncodedSize(length) {
		return nil, fmt.Errorf("%w: %d bytes, expected 1 to %d", ErrMalformed, len(data), MaxEncodedSize(length))
	}
	decoded := New(length)
	var err error
	switch format, body := data[0], data[1:]; format {
	case formatDense:
		err = decoded.decodeDense(body)
	case formatSetGaps:
		err = decoded.decodeGaps(body)
	case formatMissingGaps:
		err = decoded.decodeGaps(body)
		decoded.invert()
	default:
		err = fmt.Errorf("unknown format %d", format)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return decoded, nil
}

func (b *Bitmap) decodeDense(body []byte) error {
	if expectedSize := MaxEncodedSize(b.length) - 1; len(body) != expectedSize {
		return fmt.Errorf("dense body has %d bytes, expected %d", len(body), expectedSize)
	}
	for wordIndex := range b.words {
		var padded [wordBytes]byte
		copy(padded[:], body[wordIndex*wordBytes:])
		word := binary.LittleEndian.Uint64(padded[:])
		if word&^b.getValidMask(wordIndex) != 0 {
			return fmt.Errorf("a bit is set at or above length %d", b.length)
		}
		b.SetWord(wordIndex, word)
	}
	return nil
}

func (b *Bitmap) decodeGaps(body []byte) error {
	for index := 0; len(body) > 0; index++ {
		gap, size := binary.Uvarint(body)
		if size <= 0 || gap >= uint64(b.length-index) {
			return fmt.Errorf("the gap at index %d is truncated or exceeds length %d", index, b.length)
		}
		index += int(gap)
		b.Set(index)
		body = body[size:]
	}
	return nil
}
