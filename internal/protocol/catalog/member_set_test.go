package catalog

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/identity"
)

// drawMembers returns each of the numbers up to memberCount with probability share.
func drawMembers(random *rand.Rand, memberCount int, share float64) (members MemberSet) {
	for member := range identity.MemberID(memberCount) {
		if random.Float64() < share {
			members = append(members, member+1)
		}
	}
	return members
}

// deflateSet returns format 2, as earlier releases wrote it.
func deflateSet(members MemberSet) []byte {
	encoded, previous := bytes.NewBuffer([]byte{deflatedSetFormat}), identity.MemberID(0)
	writer, _ := flate.NewWriter(encoded, flate.HuffmanOnly)
	for _, member := range members {
		_, _ = writer.Write(binary.AppendUvarint(nil, uint64(member-previous)))
		previous = member
	}
	_ = writer.Close()
	return encoded.Bytes()
}

func TestMemberSetReadsEveryFormat(t *testing.T) {
	const memberCount = 120_000
	for _, share := range []float64{0, 0.0001, 0.01, 0.05, 0.1, 0.3, 0.5, 0.83, 1} {
		expected := append(drawMembers(rand.New(rand.NewPCG(1, 1)), memberCount, share), 1_999_000_001, math.MaxUint32)
		for format, value := range map[int]any{1: []identity.MemberID(expected), 2: deflateSet(expected), 3: expected} {
			var actual MemberSet
			encoded, err := cbor.Marshal(value)
			if err == nil {
				err = cbor.Unmarshal(encoded, &actual)
			}
			if err != nil || !slices.Equal(actual, expected) || format == 3 && len(encoded) > memberCount/8*104/100 {
				t.Errorf("share %v, format %d: actual %d members from %d bytes, %v, expected %d", share, format, len(actual), len(encoded), err, len(expected))
			}
			t.Logf("share %v, format %d: %d bytes", share, format, len(encoded))
		}
	}
}

func FuzzDecodeBlocks(f *testing.F) {
	f.Add(appendBlocks(nil, MemberSet{0, 1, 1023, 1024, math.MaxUint32}))
	f.Add(appendBlocks(nil, MemberSet{5, 900})[:3])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		members, err := decodeBlocks(encoded)
		if repeated, repeatErr := decodeBlocks(appendBlocks(nil, members)); err == nil && (repeatErr != nil || !slices.IsSorted(members) || !slices.Equal(repeated, members)) {
			t.Errorf("actual %v, %v after encoding, expected %v", repeated, repeatErr, members)
		}
	})
}
