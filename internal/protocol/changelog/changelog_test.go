package changelog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

func newKeys(t testing.TB) *Keys {
	t.Helper()
	authority, err := identity.NewAuthority(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return NewOperatorKeys(authority)
}

func newDirectory(t testing.TB) Directory { return Directory{FS: disk.OS{}, Path: t.TempDir()} }

func newPayload(text string) Payload {
	return Payload{Public: []byte("public " + text), Private: []byte("private " + text), Personal: []byte("personal " + text)}
}

// appendText appends newPayload(text) after edits have changed the draft.
func appendText(t testing.TB, storage Storage, keys *Keys, chain *Chain, text string, edits ...func(*Draft)) *Chain {
	t.Helper()
	draft := chain.NewDraft()
	draft.Payload = newPayload(text)
	for _, edit := range edits {
		edit(draft)
	}
	next, err := Append(t.Context(), storage, keys, draft)
	if err != nil {
		t.Fatalf("append %q: %v", text, err)
	}
	return next
}

func setSnapshot(draft *Draft) { draft.IsSnapshot = true }

func loadChain(t testing.TB, storage Storage, keys *Keys, known *Chain) *Chain {
	t.Helper()
	chain, err := Load(t.Context(), storage, keys.operatorKey, known)
	if err != nil {
		t.Fatal(err)
	}
	return chain
}

func checkTexts(t testing.TB, chain *Chain, keys *Keys, known *Chain, texts ...string) {
	t.Helper()
	records, err := chain.ReadRecords(keys, known)
	if err != nil {
		t.Fatal(err)
	}
	var actual, expected []Payload
	for _, record := range records {
		actual = append(actual, record.Payload)
	}
	for _, text := range texts {
		expected = append(expected, newPayload(text))
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("payloads (-expected +actual):\n%s", difference)
	}
}

func TestLoadReturnsNewestSnapshotAndChanges(t *testing.T) {
	storage, keys := newDirectory(t), newKeys(t)
	if chain := loadChain(t, storage, keys, nil); chain != nil {
		t.Fatalf("empty storage has head %v, expected no chain", chain.Head())
	}
	first := appendText(t, storage, keys, nil, "0")
	chain, texts := first, []string{"0"}
	for index := 1; index < 70; index++ {
		texts = append(texts, fmt.Sprint(index))
		chain = appendText(t, storage, keys, chain, texts[index])
	}
	checkTexts(t, loadChain(t, storage, keys, nil), keys, nil, texts...)
	checkTexts(t, loadChain(t, storage, keys, first), keys, first, texts[1:]...)
	chain = appendText(t, storage, keys, appendText(t, storage, keys, chain, "snapshot", setSnapshot), "last")
	checkTexts(t, loadChain(t, storage, keys, first), keys, first, "snapshot", "last")
	if !chain.Includes(first) || first.Includes(chain) {
		t.Error("expected the later chain to include the first, and not the reverse")
	}
}

func TestSecondWriterConflicts(t *testing.T) {
	storage, keys := newDirectory(t), newKeys(t)
	first := appendText(t, storage, keys, nil, "0")
	appendText(t, storage, keys, first, "1")
	for _, isSnapshot := range []bool{false, true} {
		draft := first.NewDraft()
		draft.Payload, draft.IsSnapshot = newPayload("1"), isSnapshot
		if _, err := Append(t.Context(), storage, keys, draft); !errors.Is(err, ErrConflict) {
			t.Errorf("isSnapshot %v: error is %v, expected ErrConflict", isSnapshot, err)
		}
	}
	checkTexts(t, loadChain(t, storage, keys, nil), keys, nil, "0", "1")
}

func TestMergeIncludesBothBranches(t *testing.T) {
	original, backup, keys := newDirectory(t), newDirectory(t), newKeys(t)
	common := appendText(t, original, keys, nil, "0")
	if isStored, err := FastForward(t.Context(), backup, nil, common); !isStored || err != nil {
		t.Fatalf("FastForward of an empty storage returned %v, %v", isStored, err)
	}
	middle := appendText(t, original, keys, common, "a1")
	left, right := appendText(t, original, keys, middle, "a2"), appendText(t, backup, keys, common, "b1")
	if isStored, err := FastForward(t.Context(), backup, right, left); isStored || err != nil {
		t.Fatalf("FastForward to another branch returned %v, %v", isStored, err)
	}
	if left.Includes(right) || right.Includes(left) || left.Compare(right) <= 0 {
		t.Fatal("expected a fork that the longer branch wins")
	}
	appendText(t, backup, keys, right, "merged", func(draft *Draft) { draft.Merge(left) })
	merged := loadChain(t, backup, keys, nil)
	for _, branch := range []*Chain{common, middle, left, right} {
		if !merged.Includes(branch) || merged.Compare(branch) <= 0 {
			t.Errorf("merge %v does not include and outrank %v", merged.Head().Position, branch.Head().Position)
		}
	}
}

func TestTransferContinuesAndRefusesAnotherLog(t *testing.T) {
	source, target, occupied, keys := newDirectory(t), newDirectory(t), newDirectory(t), newKeys(t)
	chain := appendText(t, source, keys, appendText(t, source, keys, nil, "0"), "1", setSnapshot)
	for _, text := range []string{"2", "3"} {
		chain = appendText(t, source, keys, chain, text)
		if err := Transfer(t.Context(), source, target, keys.operatorKey); err != nil {
			t.Fatal(err)
		}
	}
	checkTexts(t, loadChain(t, target, keys, nil), keys, nil, "1", "2", "3")
	appendText(t, occupied, keys, nil, "other")
	if err := Transfer(t.Context(), source, occupied, keys.operatorKey); err == nil {
		t.Error("Transfer has written to a storage with another log")
	}
	checkTexts(t, loadChain(t, occupied, keys, nil), keys, nil, "other")
}
