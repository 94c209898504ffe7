package bitmap

import (
	"encoding/json"
	"math/big"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestMaskIsStoredAsAnUnsignedInteger(t *testing.T) {
	for format, codec := range map[string]struct {
		marshal   func(any) ([]byte, error)
		unmarshal func([]byte, any) error
	}{"CBOR": {cbor.Marshal, cbor.Unmarshal}, "JSON": {json.Marshal, json.Unmarshal}} {
		convert := func(value any) (mask Mask, err error) {
			encoded, err := codec.marshal(value)
			if err == nil {
				err = codec.unmarshal(encoded, &mask)
			}
			return mask, err
		}
		wide := NewMask(1, 64, MaxMaskLength-1)
		for value, expected := range map[any]Mask{uint64(0): {}, uint64(1<<63 | 1): NewMask(0, 63), wide: wide} {
			if actual, err := convert(value); actual != expected || err != nil {
				t.Errorf("%s of %v: actual %v, %v, expected %v", format, value, actual, err, expected)
			}
		}
		for _, invalid := range []any{big.NewInt(-1), NewMask(MaxMaskLength), "1"} {
			if _, err := convert(invalid); err == nil {
				t.Errorf("%s: decoded %v", format, invalid)
			}
		}
	}
}

func TestMaskHasIndexesBeyondOneWord(t *testing.T) {
	mask := NewMask(3).Union(NewMask(200))
	for index := range 300 {
		if expected := index == 3 || index == 200; mask.Has(index) != expected {
			t.Errorf("Has(%d): expected %v", index, expected)
		}
	}
	if mask.Len() != 201 || !mask.Includes(NewMask(200)) || mask.Includes(NewMask(3, 199)) {
		t.Errorf("actual %v, expected the indexes 3 and 200", mask)
	}
}
