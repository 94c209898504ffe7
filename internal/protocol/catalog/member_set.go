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
	memberSetFormat = 2
	// maxMemberSetSize limits the decompressed differences, in bytes.
	maxMemberSetSize = 4 << 20
)

// MemberSet is ascending. Format 1 is a CBOR array. Format 2 is a byte string: the format, then
// the differences as varints under DEFLATE, which takes at most about one bit for each number up to the highest.
type MemberSet []identity.MemberID

// Contains reports whether member is in s.
func (s MemberSet) Contains(member identity.MemberID) bool {
	_, found := slices.BinarySearch(s, member)
	return found
}

// MarshalCBOR writes format 2.
func (s MemberSet) MarshalCBOR() ([]byte, error) {
	var differences []byte
	var previous identity.MemberID
	for _, member := range s {
		differences, previous = binary.AppendUvarint(differences, uint64(member-previous)), member
	}
	var shortest []byte
	for _, level := range []int{flate.DefaultCompression, flate.HuffmanOnly} { // Matches shorten runs, but lengthen a random set by a quarter.
		encoded := bytes.NewBuffer([]byte{memberSetFormat})
		writer, _ := flate.NewWriter(encoded, level) // The level is valid.
		_, err := writer.Write(differences)
		if err := errors.Join(err, writer.Close()); err != nil {
			return nil, err
		}
		if shortest == nil || encoded.Len() < len(shortest) {
			shortest = encoded.Bytes()
		}
	}
	return cbor.Marshal(shortest)
}

// UnmarshalCBOR reads either format. The caller checks the order.
func (s *MemberSet) UnmarshalCBOR(data []byte) error {
	if cbor.Unmarshal(data, (*[]identity.MemberID)(s)) == nil {
		return nil
	}
	var encoded []byte
	if err := cbor.Unmarshal(data, &encoded); err != nil {
		return err
	}
	compressed, hasFormat := bytes.CutPrefix(encoded, []byte{memberSetFormat})
	if !hasFormat {
		return fmt.Errorf("member set does not have format %d", memberSetFormat)
	}
	differences, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), maxMemberSetSize+1))
	var member identity.MemberID
	for err == nil && len(differences) > 0 {
		difference, size := binary.Uvarint(differences)
		if size <= 0 || len(differences) > maxMemberSetSize {
			return errors.New("member set is truncated or too large")
		}
		member += identity.MemberID(difference)
		*s, differences = append(*s, member), differences[size:]
	}
	return err
}
