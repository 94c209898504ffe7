package changelog

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/platform/disk/disktest"
)

// signText is appendText without a storage.
func signText(t testing.TB, keys *Keys, chain *Chain, text string, edits ...func(*Draft)) *Chain {
	t.Helper()
	draft := chain.NewDraft()
	draft.Payload = newPayload(text)
	for _, edit := range edits {
		edit(draft)
	}
	next, err := draft.Sign(keys)
	if err != nil {
		t.Fatalf("sign %q: %v", text, err)
	}
	return next
}

func encodeDelta(t testing.TB, chain *Chain, heads ...Stamp) []byte {
	t.Helper()
	encoded, err := chain.EncodeDelta(heads)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func checkBranches(t *testing.T, held *Copy, branches ...*Chain) {
	t.Helper()
	var expected []Stamp
	for _, branch := range branches {
		expected = append(expected, branch.Head().Stamp())
	}
	if actual := held.ListHeads(); !slices.Equal(actual, expected) {
		t.Errorf("heads are %v, expected %v", actual, expected)
	}
}

func TestCopyKeepsLosingBranchUntilMerge(t *testing.T) {
	keys := newKeys(t)
	common := signText(t, keys, nil, "0")
	left, right := signText(t, keys, signText(t, keys, common, "a1"), "a2"), signText(t, keys, common, "b1")
	held := NewCopy(keys.operatorKey)
	for _, delta := range [][]byte{encodeDelta(t, common), encodeDelta(t, right, common.Head().Stamp()), encodeDelta(t, left, common.Head().Stamp()), encodeDelta(t, common)} {
		if err := held.AcceptDelta(delta); err != nil {
			t.Fatal(err)
		}
	}
	checkBranches(t, held, left, right)
	checkTexts(t, held.Highest(), keys, nil, "0", "a1", "a2")

	covering := signText(t, keys, right, "covering", func(draft *Draft) { draft.Include(left.Head().Stamp()) })
	held.Add(covering)
	checkBranches(t, held, covering, left)
	merged := signText(t, keys, covering, "merged", func(draft *Draft) { draft.Merge(left) })
	held.Add(merged)
	checkBranches(t, held, merged)
}

func TestIncludeCoversEarlierDocumentsOfItsEpoch(t *testing.T) {
	keys := newKeys(t)
	chain := signText(t, keys, signText(t, keys, nil, "0"), "1", func(draft *Draft) { draft.Include(Stamp{Position{5, 50}, 1}) })
	chain = signText(t, keys, chain, "2", setSnapshot)
	for position, expected := range map[Position]bool{{5, 50}: true, {5, 49}: true, {5, 51}: false, {4, 1}: false} {
		if actual := chain.CoversDocument(Stamp{position, 2}); actual != expected {
			t.Errorf("CoversDocument(%v) is %v, expected %v", position, actual, expected)
		}
	}
}

func TestCopyRefusesEveryChangedByte(t *testing.T) {
	keys := newKeys(t)
	chain := signText(t, keys, signText(t, keys, nil, "0"), "1")
	encoded := encodeDelta(t, chain)
	for index := range encoded {
		damaged, held := slices.Clone(encoded), NewCopy(keys.operatorKey)
		damaged[index] ^= 0x10
		if err := held.AcceptDelta(damaged); !errors.Is(err, ErrInvalid) || held.Highest() != nil {
			t.Errorf("byte %d: error is %v, expected ErrInvalid and an empty copy", index, err)
		}
	}
	if err := NewCopy(newKeys(t).operatorKey).AcceptDelta(encoded); !errors.Is(err, ErrInvalid) {
		t.Errorf("another operator's log: error is %v, expected ErrInvalid", err)
	}
}

func TestSavedCopySurvivesPowerLossAtEveryWrite(t *testing.T) {
	keys := newKeys(t)
	former := signText(t, keys, signText(t, keys, nil, "0"), "1")
	next := signText(t, keys, signText(t, keys, former, "2", setSnapshot), "3")
	for writeNumber, isSaved := 1, false; !isSaved; writeNumber++ {
		for seed := range uint64(8) {
			fileSystem := disktest.New()
			if err := SaveBranches(fileSystem, "/log", []*Chain{former}, nil); err != nil {
				t.Fatal(err)
			}
			fileSystem.CrashAt(writeNumber)
			isSaved = SaveBranches(fileSystem, "/log", []*Chain{next}, []*Chain{former}) == nil
			fileSystem.LosePower(rand.New(rand.NewPCG(seed, 0)))
			held := NewCopy(keys.operatorKey)
			if err := held.LoadBranches(fileSystem, "/log"); err != nil || !held.Highest().Includes(former) || isSaved && !held.Highest().Includes(next) {
				t.Fatalf("write %d, seed %d, isSaved %v: loaded %v, %v", writeNumber, seed, isSaved, held.ListHeads(), err)
			}
			if names, _ := fileSystem.ListDirectory("/log"); isSaved && len(names) != 2 {
				t.Fatalf("files are %q, expected the record and one snapshot", names)
			}
		}
	}
}

func FuzzAcceptDelta(f *testing.F) {
	keys := newKeys(f)
	first := signText(f, keys, nil, "0")
	second := signText(f, keys, first, "1")
	f.Add(encodeDelta(f, second))
	f.Add(encodeDelta(f, second, first.Head().Stamp()))
	f.Add(second.getHeadEntry().encoded[1+64:])
	f.Add(first.snapshot.encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		held := NewCopy(keys.operatorKey)
		held.Add(first)
		if _ = held.AcceptDelta(data); !second.Includes(held.Highest()) {
			t.Errorf("the copy has entry %v, which was never signed", held.Highest().Head())
		}
		// With a valid signature or hash, the input reaches the checks behind them.
		if signed, err := decodeEntry(keys.operatorKey, append([]byte{formatVersion}, keys.sign(signatureDomain, data)...)); err == nil {
			if chain, err := first.extend(signed); err == nil {
				_, _ = chain.ReadRecords(keys, nil)
			}
		}
		if chain, err := newChain(keys.operatorKey, &entry{entryBody: entryBody{Snapshot: new(Hash(sha256.Sum256(data)))}}, data); err == nil {
			_, _ = chain.ReadRecords(keys, nil)
			_, _ = chain.Contains(1), chain.appendIDs(nil)
		}
	})
}
