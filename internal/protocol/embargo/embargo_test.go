package embargo

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"pollen/internal/protocol/identity/identitytest"
)

func TestKeystreamDependsOnTheKeyTheContentsAndTheOffset(t *testing.T) {
	generate := func(key Key, contentHash byte, offset int64) []byte {
		keystream := make([]byte, 100-offset)
		key.DeriveContentKey([32]byte{contentHash}).XORKeyStream(keystream, keystream, offset)
		return keystream
	}
	whole := generate(Key{1}, 1, 0)
	for offset := range int64(len(whole)) {
		if actual := generate(Key{1}, 1, offset); !bytes.Equal(actual, whole[offset:]) {
			t.Errorf("keystream from offset %d = %x, expected %x", offset, actual, whole[offset:])
		}
	}
	if block := whole[:16]; bytes.Count(slices.Concat(whole, generate(Key{1}, 2, 0), generate(Key{2}, 1, 0)), block) != 1 {
		t.Errorf("keystream block %x is used twice", block)
	}
}

func TestOpenNeedsTheKeyAndIntactData(t *testing.T) {
	sealed, other := Key{1}.Seal(PadText("Moth")), Key{1}.Seal(PadText("A much longer title"))
	if actual, err := (Key{1}).Open(sealed); err != nil || UnpadText(actual) != "Moth" {
		t.Errorf("Open = %q, %v, expected the title", actual, err)
	}
	if len(sealed) != len(other) || bytes.Equal(sealed[:12], other[:12]) {
		t.Errorf("sealed titles are %x and %x, expected equal lengths and different nonces", sealed, other)
	}
	for key, data := range map[*Key][]byte{{2}: sealed, {1}: sealed[:len(sealed)-1], {1}: nil} {
		if _, err := key.Open(data); err == nil {
			t.Errorf("key %x opens %x", key[0], data)
		}
	}
}

func TestNodesWithDifferentKeysConverge(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	sets := []KeySet{{}, SignKey(authority, Key{1}), SignKey(authority, Key{2})}
	compareVersions := func(left, right KeySet) int { return cmp.Compare(left.Version(), right.Version()) }
	for slices.SortFunc(sets, compareVersions); compareVersions(sets[0], sets[2]) != 0; slices.SortFunc(sets, compareVersions) {
		var err error
		if sets[0], err = sets[0].Merge(authority.PublicKey(), sets[2].Signed()); err != nil {
			t.Fatal(err)
		}
	}
	if actual := sets[0]; actual.Len() != 2 || !actual.Contains(Key{1}.ID()) || (KeySet{}).Version() != 0 {
		t.Errorf("the nodes agree on %x, expected both keys", actual.Keys())
	}
	foreign := SignKey(identitytest.NewAuthority(t), Key{3}).Signed()
	for _, signed := range [][]byte{foreign, sets[0].Signed()[1:], bytes.Repeat(sets[0].Signed(), 4*MaxCount)} {
		if actual, err := sets[0].Merge(authority.PublicKey(), signed); err == nil || actual.Len() != 2 {
			t.Errorf("Merge of %d invalid bytes = %d keys, %v, expected 2 and an error", len(signed), actual.Len(), err)
		}
	}
}
