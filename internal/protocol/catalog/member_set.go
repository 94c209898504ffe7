package catalog

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/identity"
)

const (
	deflatedSetFormat = 2
	blockSetFormat    = 3
	// maxSetLength limits the members of a decoded set.
	maxSetLength = 4 << 20
)

var errDamagedSet = errors.New("member set is truncated or too large")

// MemberSet is ascending. Format 1 is a CBOR array. The others are byte strings that start with the format. Format 2 has
// the differences as varints under DEFLATE, and format 3 the blocks of appendBlocks.
type MemberSet []identity.MemberID

// Contains reports whether member is in s.
func (s MemberSet) Contains(member identity.MemberID) bool {
	_, found := slices.BinarySearch(s, member)
	return found
}

// MarshalCBOR writes format 3, or format 1 if s is not strictly ascending.
func (s MemberSet) MarshalCBOR() ([]byte, error) {
	for index := 1; index < len(s); index++ {
		if s[index] <= s[index-1] {
			return cbor.Marshal([]identity.MemberID(s))
		}
	}
	return cbor.Marshal(appendBlocks([]byte{blockSetFormat}, s))
}

// UnmarshalCBOR reads every format. The caller checks the order.
func (s *MemberSet) UnmarshalCBOR(data []byte) (err error) {
	if cbor.Unmarshal(data, (*[]identity.MemberID)(s)) == nil {
		return nil
	}
	var encoded []byte
	if err := cbor.Unmarshal(data, &encoded); err != nil {
		return err
	}
	if blocks, hasFormat := bytes.CutPrefix(encoded, []byte{blockSetFormat}); hasFormat {
		*s, err = decodeBlocks(blocks)
	} else if compressed, hasFormat := bytes.CutPrefix(encoded, []byte{deflatedSetFormat}); hasFormat {
		*s, err = inflateSet(compressed)
	} else {
		err = fmt.Errorf("member set has neither format %d nor %d; a newer program may have written it", deflatedSetFormat, blockSetFormat)
	}
	return err
}

func inflateSet(compressed []byte) (members MemberSet, err error) {
	differences, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), maxSetLength+1))
	var member identity.MemberID
	for err == nil && len(differences) > 0 {
		difference, size := binary.Uvarint(differences)
		if size <= 0 || len(differences) > maxSetLength {
			return nil, errDamagedSet
		}
		member += identity.MemberID(difference)
		members, differences = append(members, member), differences[size:]
	}
	return members, err
}
