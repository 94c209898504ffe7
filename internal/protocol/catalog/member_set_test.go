package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/identity"
)

func TestMemberSetReadsBothFormats(t *testing.T) {
	expected := MemberSet{1_999_000_001}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(120_000)[:100_000] {
		expected = append(expected, identity.MemberID(index+1))
	}
	slices.Sort(expected)
	for format, value := range map[int]any{1: []identity.MemberID(expected), 2: expected} {
		var actual MemberSet
		encoded, err := cbor.Marshal(value)
		if err == nil {
			err = cbor.Unmarshal(encoded, &actual)
		}
		if err != nil || !slices.Equal(actual, expected) || format == 2 && len(encoded) > MaxSize/3 {
			t.Errorf("format %d: actual %d members from %d bytes, %v, expected %d", format, len(actual), len(encoded), err, len(expected))
		}
	}
}
