package revision

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// windowSize is the least match that a delta copies. Every match of twice that length is found, unless its bytes repeat in the base.
const windowSize = 16

// ErrDamaged reports a delta that does not fit its base or exceeds the size limit.
var ErrDamaged = errors.New("the delta does not fit its base")

// EncodeDelta returns the instructions that turn base into target. Each is a varint count of literal
// bytes, those bytes, and the varint length and offset of a part of base.
func EncodeDelta(base, target []byte) (delta []byte) {
	offsets := make(map[[windowSize]byte]int, len(base)/windowSize)
	for offset := len(base)/windowSize*windowSize - windowSize; offset >= 0; offset -= windowSize {
		offsets[[windowSize]byte(base[offset:])] = offset
	}
	appendInstruction := func(literal []byte, length, offset int) {
		delta = append(binary.AppendUvarint(delta, uint64(len(literal))), literal...)
		delta = binary.AppendUvarint(binary.AppendUvarint(delta, uint64(length)), uint64(offset))
	}
	// Since the last match, literalStart in target has corresponded to matchEnd in base.
	literalStart, matchEnd := 0, 0
	for start := 0; start+windowSize <= len(target); {
		window, offset, isFound := target[start:][:windowSize], matchEnd+start-literalStart, true
		if !bytes.HasPrefix(base[min(offset, len(base)):], window) {
			offset, isFound = offsets[[windowSize]byte(window)]
		}
		if !isFound {
			start++
			continue
		}
		for start > literalStart && offset > 0 && target[start-1] == base[offset-1] {
			start, offset = start-1, offset-1
		}
		length := 0
		for start+length < len(target) && offset+length < len(base) && target[start+length] == base[offset+length] {
			length++
		}
		appendInstruction(target[literalStart:start], length, offset)
		start, literalStart, matchEnd = start+length, start+length, offset+length
	}
	appendInstruction(target[literalStart:], 0, 0)
	return delta
}

// ApplyDelta reverses EncodeDelta, for a target of at most maxSize bytes. Only the target's signature shows that base was the right one.
func ApplyDelta(base, delta []byte, maxSize int) (target []byte, err error) {
	readCount := func(limit int) int {
		value, size := binary.Uvarint(delta)
		if size <= 0 || value > uint64(limit) {
			delta, err = nil, ErrDamaged
			return 0
		}
		delta = delta[size:]
		return int(value)
	}
	for len(delta) > 0 {
		literalSize := readCount(maxSize - len(target))
		if literalSize > len(delta) {
			return nil, ErrDamaged
		}
		target, delta = append(target, delta[:literalSize]...), delta[literalSize:]
		length := readCount(min(len(base), maxSize-len(target)))
		target = append(target, base[readCount(len(base)-length):][:length]...)
	}
	return target, err
}
