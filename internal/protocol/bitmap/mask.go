package bitmap

import (
	"encoding/json"
	"fmt"
	"math/big"

	"github.com/fxamacker/cbor/v2"
)

// MaxMaskLength limits a decoded Mask, in bits.
const MaxMaskLength = 1024

// Mask is an immutable, comparable set of small indexes. In CBOR and JSON it is the unsigned integer
// with those bits, so a uint64 of an earlier release decodes to it. The zero value is empty.
type Mask struct {
	bigEndian string // without leading zeros
}

// NewMask returns the mask with indexes.
func NewMask(indexes ...int) Mask {
	var value big.Int
	for _, index := range indexes {
		value.SetBit(&value, index, 1)
	}
	return Mask{string(value.Bytes())}
}

// SelectIndexes returns the indexes of the entries for which isSelected is true.
func SelectIndexes[E any](entries []E, isSelected func(E) bool) Mask {
	var indexes []int
	for index, entry := range entries {
		if isSelected(entry) {
			indexes = append(indexes, index)
		}
	}
	return NewMask(indexes...)
}

// IsZero reports whether m is empty.
func (m Mask) IsZero() bool { return m.bigEndian == "" }

// Has reports whether m has index.
func (m Mask) Has(index int) bool {
	offset := len(m.bigEndian) - 1 - index/8
	return offset >= 0 && m.bigEndian[offset]>>(index%8)&1 == 1
}

// Len returns the highest index plus 1, or 0 for an empty mask.
func (m Mask) Len() int { return m.toInt().BitLen() }

// Union returns the indexes that m or other has.
func (m Mask) Union(other Mask) Mask {
	return Mask{string(new(big.Int).Or(m.toInt(), other.toInt()).Bytes())}
}

// Equal reports whether m == other.
func (m Mask) Equal(other Mask) bool { return m == other }

// Includes reports whether m has every index of other.
func (m Mask) Includes(other Mask) bool { return m.Union(other) == m }

// String returns the bits, the highest first.
func (m Mask) String() string { return m.toInt().Text(2) }

// MarshalCBOR writes a bignum only beyond 64 bits.
func (m Mask) MarshalCBOR() ([]byte, error) { return cbor.Marshal(m.toInt()) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (m *Mask) UnmarshalCBOR(data []byte) error { return m.decodeInt(data, cbor.Unmarshal) }

// MarshalJSON implements json.Marshaler.
func (m Mask) MarshalJSON() ([]byte, error) { return m.toInt().MarshalJSON() }

// UnmarshalJSON implements json.Unmarshaler.
func (m *Mask) UnmarshalJSON(data []byte) error { return m.decodeInt(data, json.Unmarshal) }

func (m Mask) toInt() *big.Int { return new(big.Int).SetBytes([]byte(m.bigEndian)) }

func (m *Mask) decodeInt(data []byte, unmarshal func([]byte, any) error) error {
	var value big.Int
	if err := unmarshal(data, &value); err != nil {
		return err
	}
	if value.Sign() < 0 || value.BitLen() > MaxMaskLength {
		return fmt.Errorf("the mask has %d bits or is negative, expected at most %d", value.BitLen(), MaxMaskLength)
	}
	m.bigEndian = string(value.Bytes())
	return nil
}
